package replica

import (
	"cmp"
	"errors"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// This file is rule 19. A fork is a repository of its own, made by one entry that holds
// all its first references. Only its objects come from its parent, on each node apart.

// afterParent calls start once the parent of a fork that push makes has come as far
// as the fork, or will not soon. For any other push it calls start at once.
func (p *repo) afterParent(push *pb.Push, start func()) {
	if !protocol.MakesFork(push) {
		start()
		return
	}
	p.replica.Await(push.Meta.ForkOf, push.Meta.ForkPosition, func(bool) { start() })
}

// fork checks the references of a new fork, whose creation with meta has passed the policy.
func (e *evaluator) fork(push *pb.Push, meta *pb.Meta, v *verdict) (_ *pb.Outcome, err error) {
	v.fork = meta
	v.checked, err = e.view.CheckFork(push, meta)
	if err != nil {
		return nil, err
	}
	outcome, err := policy.CheckTargets(meta.Settings, push, v.checked)
	if outcome.GetVerdict() == pb.Verdict_ACCEPTED {
		outcome.Meta = meta
	}
	return outcome, err
}

// inherit gets the objects of a fork that v found missing, and reports whether that is worth another run.
func (t *trial) inherit(v verdict) bool {
	ids := make([][]byte, len(v.Push.Updates))
	for i, u := range v.Push.Updates {
		ids[i] = u.New
	}
	return t.peers.Inherit(t.objectSources, t.repo, v.fork, ids) == nil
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
	if !protocol.Confines(e.meta, push) || e.won || targets != nil && !errors.As(targets, new(*git.Missing)) {
		return targets
	}
	foreign, err := e.view.Foreign(checked)
	if len(foreign) > 0 {
		return &git.Missing{IDs: foreign}
	}
	return cmp.Or(err, targets)
}
