package replica

import (
	"cmp"
	"errors"

	"quorate/internal/consensus/policy"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rules 19 and 21. A fork is a repository of its own, made by one entry that holds all its first references.
// Only its objects come from its parent, on each node apart. A replacement takes its objects from a stage in the same way.

// startAfterDonor starts a run once the parent or the stage that has its push's objects has come as far
// as the push says, or will not soon. It starts any other run at once.
func (p *repo) startAfterDonor(n *run) {
	donor, position := protocol.SourceOfObjects(p.name, n.Pushes[0])
	if donor == "" || n.asker.GetRun().DonorFallsShort {
		p.start(n)
		return
	}
	n.awaitsDonor = true
	p.replica.Await(donor, position, func(bool) { p.stopAwaitingDonor(n) })
}

func (p *repo) stopAwaitingDonor(n *run) {
	if n.awaitsDonor {
		n.awaitsDonor = false
		p.start(n)
	}
}

// setRefs checks the references of a fork or a replacement, which has passed the policy and leads to meta.
func (e *evaluator) setRefs(push *pb.Push, pack []byte, meta *pb.Meta, v *verdict) (_ *pb.Outcome, err error) {
	if push.Replace != nil {
		if o, err := policy.CompareTo(e.view, push); o != nil || err != nil {
			return o, err
		}
	}
	v.meta = meta
	switch {
	case push.Pack == nil:
		v.checked, err = e.view.CheckFork(push, meta)
	case protocol.IsInline(push.Pack) && !protocol.DescribesPack(push.Pack, pack):
		err = ErrNoPack
	default:
		v.checked, err = e.view.Check(push, pack, nil)
	}
	if err != nil {
		return nil, err
	}
	outcome, err := policy.CheckTargets(nil, push, v.checked)
	if outcome.GetVerdict() != pb.Verdict_ACCEPTED {
		return outcome, err
	}
	outcome.Meta = meta
	if push.Op != pb.Op_OP_CREATE && !protocol.IsVerbatim(push) {
		outcome.Rewound, err = e.rewound(push, v.checked)
	}
	return outcome, err
}

// inherit gets from a parent or a stage the objects that v found missing, and reports whether that is worth another run.
func (t *trial) inherit(v verdict) bool {
	var ids [][]byte
	for _, u := range v.Push.Updates {
		if len(u.New) > 0 {
			ids = append(ids, u.New)
		}
	}
	if stage := v.Push.Staging; stage != nil {
		return t.peers.Adopt(t.objectSources, t.repo, v.meta, stage, ids, t.lookedUp) == nil
	}
	return t.peers.Inherit(t.objectSources, t.repo, v.meta, ids) == nil
}

// confine has a push find missing what only a fork's relatives, or references that are hidden from the pusher, reach.
// Otherwise a pusher who knew an object's id could name it, and then fetch it.
//
// What the history reaches depends on references that the push does not queue on. So the
// verdict is one that blames no replica, and a push that has won is not asked again.
//
// It returns targets, the error of looking up the push's new values, if it finds nothing else.
// Whether such a value exists may depend on the content of a foreign object.
func (e *evaluator) confine(push *pb.Push, checked Checked, targets error) error {
	if !protocol.Confines(e.meta, push) || e.won != nil || targets != nil && !errors.As(targets, new(*git.Missing)) {
		return targets
	}
	foreign, err := e.view.Foreign(checked)
	if len(foreign) > 0 {
		return &git.Missing{IDs: foreign}
	}
	return cmp.Or(err, targets)
}
