package protocol

import (
	"fmt"

	"quorate/internal/protocol/pb"
)

// A level names one set of messages, checking rules and stored formats. A cluster is at one level, and only
// `quorate control finalize` raises that, once every process has a later one. Whatever an earlier build could
// not read, or would decide differently, waits until the cluster is at its level.
const (
	// FirstRollingLevel is the first from which a cluster can be upgraded while it runs.
	FirstRollingLevel = 6
	// CompactMapsLevel has saved maps and control's checkpoint name each disk once.
	CompactMapsLevel = 7
	// RegionsLevel has followers, and the doubling of groups.
	RegionsLevel = 8
	// ProofsLevel has landings and regions skip or overwrite a change only with proof that it is kept.
	ProofsLevel = 9
	// DoubtsLevel records what is in doubt: unnamed commits from the future, a handover's last position, uncrossed repositories and removed disks.
	DoubtsLevel = 10
	// LineageLevel has regions and landings go by what a history is known to hold, and not by its positions or dates.
	LineageLevel = 11
	// ReplacementsLevel keeps keys through any number of resets, ends those and the rows of landings of a history that was replaced,
	// and copies the records of deleted branches in pages.
	ReplacementsLevel = 12
	// Level13 is that of release 0.8.0.
	Level13 = 13

	// OldestLevel and NewestLevel bound the levels at which this build works with other processes.
	OldestLevel = ReplacementsLevel
	NewestLevel = Level13
)

// Versions is the range of levels whose messages a process speaks. Two processes talk if their ranges overlap.
//
// Before its level is finalized, a build may send a new kind of message or of read, which an older process
// refuses as UNSUPPORTED. It may add a field only if an older process is right to ignore it,
// and may give a new kind of answer only to a new kind of request.
type Versions struct{ Oldest, Newest uint64 }

// WireVersions returns the range that this build speaks.
func WireVersions() Versions { return Versions{Oldest: OldestLevel, Newest: NewestLevel} }

// From leaves out the versions before a cluster's level, so that a process which has missed the finalizing cannot take part.
func (v Versions) From(level uint32) Versions {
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
