package witness

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Behind reports whether the disk at own lacks something that it had at seen.
func Behind(own, seen *pb.Watermark) bool {
	return own.GetDisk() == seen.GetDisk() && (own.GetStarts() < seen.GetStarts() || own.GetWrites() < seen.GetWrites())
}

// Record is what control knows of a node's disks.
type Record struct {
	// Usable has the highest reported watermark of each disk that may serve: the
	// present one, and former ones for which MayReturn holds. One with no
	// starts means that control has lost its reports.
	Usable []*pb.Watermark
	// Replaced lists every disk that the node had before its present one.
	Replaced []uint64
	// Reopened says that some group has been reopened, or is about to be without
	// this node. A disk of unknown age may then hold a history that has been given up.
	Reopened bool
	// Reopenings counts them. It is zero while one is about to go on without this node.
	Reopenings uint64
	// Doublings counts those of the groups, each of which doubles Reopenings too.
	Doublings uint32
	// Failed lists the former disks that the node found damaged, or put back in time.
	Failed []uint64
}

// GivesUp reports whether no restart need wait for a disk (rule 20). Either it is the one disk that has failed,
// or an operator has accepted its loss. A disk that has only been left behind, or whose node was removed, may yet return.
func (r Record) GivesUp(disk uint64) bool {
	return slices.Contains(r.Failed, disk) || slices.Contains(r.Replaced, disk) && r.Of(disk) == nil
}

// MayReturn reports whether a former disk may serve again, given the groups that have been reopened
// and the count of reopenings for which it had left what it had to (rule 17). Otherwise it could hold
// a history that was given up, in a group that has since taken its node in on the word of another disk.
func MayReturn(disk protocol.Peer, heeded uint64, reopened []*pb.Config) bool {
	var reopenings uint64
	named := false
	for _, c := range reopened {
		reopenings += c.Lineage
		named = named || slices.Contains(protocol.NodesOf(c), disk.Node) && !protocol.HasMember(c, disk)
	}
	return heeded >= reopenings || !named
}

// Of returns control's watermark of a disk, or nil unless the disk may serve.
func (r Record) Of(disk uint64) *pb.Watermark {
	if i := slices.IndexFunc(r.Usable, func(w *pb.Watermark) bool { return w.Disk == disk }); i >= 0 {
		return r.Usable[i]
	}
	return nil
}

// Knows reports whether a disk is, or once was, this node's.
func (r Record) Knows(disk uint64) bool {
	return r.Of(disk) != nil || slices.Contains(r.Replaced, disk)
}

// Disproves reports whether the record shows that a disk was old when it had a watermark.
func (r Record) Disproves(watermark *pb.Watermark) bool {
	return Behind(watermark, r.Of(watermark.GetDisk()))
}

// Heeded says that a disk, from a watermark on, holds nothing that so many reopenings gave up (rule 17).
type Heeded struct {
	Reopenings uint64
	// Doublings is as in the Record of that time.
	Doublings uint32
	From      *pb.Watermark
}

// FollowsReopenings reports whether the disk, even if it is an old copy, is from after the last reopening.
func (e Evidence) FollowsReopenings() bool {
	h, r := e.Heeded, e.Record
	return r.Reopenings > 0 && h.Reopenings<<r.Doublings == r.Reopenings<<h.Doublings && e.Own.GetDisk() == h.From.GetDisk() && !Behind(e.Own, h.From)
}

// Evidence is all that a starting node knows of its disk.
type Evidence struct {
	Own *pb.Watermark
	// Unconfirmed is the watermark with which the disk first started on its peers'
	// word alone, if control has not been asked since. Its later writes prove nothing:
	// they may have taken the place of lost ones.
	Unconfirmed *pb.Watermark
	// Heeded is from the data folder.
	Heeded Heeded
	// Record is from control if ControlUp, and otherwise from the saved map, which may be as old as the disk.
	Record    Record
	ControlUp bool
	Peers     Testimony
	// TrustDisks is the operator's word that no disk is ever put back.
	TrustDisks bool
}

// Verdict is what a node does with its disk.
type Verdict int

const (
	// Wait means that the node must not serve yet, and asks again.
	Wait Verdict = iota
	// Keep means that the disk keeps its id, and so its place in its groups.
	Keep
	// Renew means that it takes a new id, which makes it a new member. What it holds is a head start.
	Renew
	// Quarantine means that what it holds is set aside, which leaves an empty disk.
	Quarantine
	// Refuse means that the disk is another's. The node stops, and changes nothing on it.
	Refuse
)

// Owner names the cluster and the node that a data folder belongs to.
type Owner struct {
	Cluster uint64
	Node    string
}

// Claim says whether a data folder is self's: Keep, Wait or Refuse. One that
// names no owner, as the first release wrote it, is known by its disk's id, which is random.
func Claim(self Owner, named *Owner, disk uint64, record Record, controlUp bool) Verdict {
	switch {
	case named != nil && *named != self:
		return Refuse
	case named != nil || disk == 0 || record.Knows(disk):
		return Keep
	case controlUp:
		return Refuse
	}
	return Wait
}

// Decide applies rule 16.
func Decide(e Evidence) Verdict {
	disk, peers := e.Own.GetDisk(), e.Peers
	replaced := slices.Contains(e.Record.Replaced, disk)
	if !e.ControlUp {
		// Any one peer may be the only witness of the disk's last write.
		unanimous := len(peers.Silent) == 0 && len(peers.Unknown) == 0
		if peers.Vouching > 0 && (unanimous || e.TrustDisks) && !peers.Later && !peers.Replaced && !replaced {
			return Keep
		}
		return Wait
	}
	recorded := e.Record.Of(disk)
	old := peers.Later || e.Record.Disproves(e.Own) || e.Unconfirmed.GetDisk() == disk && e.Record.Disproves(e.Unconfirmed)
	// An id that control has never heard of was taken just before a crash.
	unusable := recorded == nil && (replaced || e.Record.Reopened)
	switch {
	case disk == 0:
		return Renew
	case (old && !e.FollowsReopenings() || unusable) && e.Record.Reopened:
		return Quarantine
	case old || unusable:
		return Renew
	case recorded != nil && recorded.Starts == 0 && len(peers.Silent) > 0 && !e.TrustDisks:
		return Wait
	}
	return Keep
}
