package replica

import (
	"bytes"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rule 24. A cluster may be stopped for an upgrade at any moment, so this build meets entries that an
// earlier release has recorded and not published, or that one replica has missed. It cannot judge those again, as it
// lacks their rules, and today's may refuse a push that was acknowledged. It need not either: whatever is recorded
// anywhere has a majority's votes behind it (rule 18).

// takeAsDecided returns the stored outcome of an accepted push with earlier rules.
// It checks only that the references hold the values which the push replaced, and that all of its objects are here.
func (e *evaluator) takeAsDecided(push *pb.Push, pack []byte, v *verdict) (_ *pb.Outcome, err error) {
	if o, err := e.compareDecided(push); o != nil || err != nil {
		return o, err
	}
	if protocol.IsInline(push.Pack) && !protocol.DescribesPack(push.Pack, pack) {
		return nil, ErrNoPack
	}
	if e.won.Meta != nil {
		v.meta = e.won.Meta
	}
	switch {
	case push.Pack == nil && len(push.Updates) == 0:
		return e.won, nil
	case push.Pack == nil && !protocol.ChangesRefs(push):
		v.checked, err = e.view.CheckFork(push, v.meta)
	case e.won.Landed != nil:
		v.checked, err = e.view.Check(push, pack, e.earlier)
	default:
		v.checked, err = e.view.Check(push, pack, nil)
	}
	if err == nil && e.won.Landed != nil {
		// If this makes other commits, the result is found missing below, and is copied from a peer.
		_, err = v.checked.Redo(e.won.Landed.Old, e.meta.Settings, e.won)
	}
	for _, u := range protocol.AppliedUpdates(&pb.Voted{Push: push, Outcome: e.won}) {
		if err == nil && len(u.New) > 0 {
			_, _, err = v.checked.Target(u.New)
		}
	}
	return e.won, err
}

// compareDecided returns a rejection if this replica's references are not those on which the majority decided.
func (e *evaluator) compareDecided(push *pb.Push) (*pb.Outcome, error) {
	landed := e.won.Landed
	switch {
	case landed != nil:
		if tip, err := e.tipOf(landed.Ref); err != nil || !bytes.Equal(tip, landed.Old) {
			return &pb.Outcome{Verdict: pb.Verdict_STALE, Ref: landed.Ref}, err
		}
	case protocol.ChangesRefs(push) || push.Replace != nil:
		return policy.CompareTo(e.view, push)
	}
	return nil, nil
}
