package protocol

import (
	"fmt"

	"quorate/internal/protocol/pb"
)

// A level names one set of messages, checking rules and stored formats. A cluster is at one level, and only
// `quorate control finalize` raises that, once every process has a later one. Whatever an earlier build could
// not read, or would decide differently, waits until the cluster is at its level.
const (
	// Level9 began to record, at a switch of regions, how much of the earlier history a copy includes.
	// Stored entries name their level, so their readers can tell.
	Level9 = 9
	// Level13 is that of release 0.8.0.
	Level13 = 13
	// Level14 is that of release 0.9.0.
	Level14 = 14

	// OldestLevel and NewestLevel bound the levels at which this build works with other processes.
	OldestLevel = Level13
	NewestLevel = Level14
)

// UpgradeStep tells an operator what to do with a cluster that is at a level before OldestLevel.
const UpgradeStep = "an upgrade to this release rolls only from 0.8.0: " +
	"roll to that and run `quorate control finalize`, or stop every process and start them all with this release"

// HasEarlierRules reports whether a push names rules from before OldestLevel, by which this build cannot decide (rule 24).
// A node's note that a webhook has been called names no rules, as they never differed for it.
func HasEarlierRules(push *pb.Push) bool {
	return push.Rules.GetVersion() < OldestLevel && push.Op != pb.Op_OP_DELIVERED
}

// Versions is the range of levels whose messages a process speaks. Two processes talk if their ranges overlap.
//
// Before its level is finalized, a build may send a new kind of message or of read, which an older process
// refuses as UNSUPPORTED. It may add a field only if an older process is right to ignore it,
// and may give a new kind of answer only to a new kind of request.
type Versions struct{ Oldest, Newest uint64 }

// WireVersions returns the range that this build speaks.
func WireVersions() Versions { return Versions{Oldest: OldestLevel, Newest: NewestLevel} }

// From leaves out the versions before a cluster's level, so that a process which has missed the finalizing cannot take part.
// If the level is older than all of v, only the newest is left: the previous release would still send pushes with that level's rules.
func (v Versions) From(level uint32) Versions {
	if uint64(level) < v.Oldest {
		return Versions{Oldest: v.Newest, Newest: v.Newest}
	}
	v.Oldest = min(max(v.Oldest, uint64(level)), v.Newest)
	return v
}

// Overlaps reports whether some version is in both ranges.
func (v Versions) Overlaps(other Versions) bool {
	return max(v.Oldest, other.Oldest) <= min(v.Newest, other.Newest)
}

func (v Versions) String() string {
	if v.Oldest == v.Newest {
		return fmt.Sprintf("version %d", v.Newest)
	}
	return fmt.Sprintf("versions %d to %d", v.Oldest, v.Newest)
}

// IsSupported reports whether this build knows m's kind and the role that it is for.
func IsSupported(m *pb.Message) bool {
	_, known := pb.Role_name[int32(m.GetTo())]
	return known && m.GetBody() != nil
}

// IsSupportedRead reports whether this build knows all that read asks for. One of an unknown kind would pass for a read of the state alone.
func IsSupportedRead(read *pb.Read) bool {
	return read.What != nil || len(read.ProtoReflect().GetUnknown()) == 0
}

// Unsupported returns the refusal of a message that IsSupported rejects.
func Unsupported(m *pb.Message) *pb.Message {
	return AnswerTo(m, Refuse(pb.Why_UNSUPPORTED, "this node speaks wire "+WireVersions().String()))
}
