package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/consensus/policy"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// verdict is the replica's own decision on one push.
type verdict struct {
	// These are as in pb.Voted.
	Push    *pb.Push
	Outcome *pb.Outcome
	Vote    []byte
	// checked holds an accepted push's objects, if it has to do with any.
	checked Checked
	// missing lists what was lacking, if that is the verdict.
	missing [][]byte
	// meta names the storage id on which the push needs its objects.
	meta *pb.Meta
}

// lackingPack says that a push's pack is not on this node.
type lackingPack struct{ push *pb.Push }

func (*lackingPack) Error() string { return ErrNoPack.Error() }
func (*lackingPack) Unwrap() error { return ErrNoPack }

// unindexed has the ids of the landings that the replica cannot decide until its index is ready.
type unindexed [][]byte

func (unindexed) Error() string { return git.ErrUnindexed.Error() }
func (unindexed) Unwrap() error { return git.ErrUnindexed }

// unjudged has the ids of the pushes for which the replica's history is too short.
type unjudged [][]byte

func (unjudged) Error() string { return ErrShortHistory.Error() }
func (unjudged) Unwrap() error { return ErrShortHistory }

// evaluator decides pushes one after another. What it decides depends only on
// them and on the repository's logical content, so sound replicas agree.
type evaluator struct {
	view  View
	state *pb.State
	meta  *pb.Meta
	// landed holds the branches that earlier landings moved, and earlier their objects.
	landed  map[string][]byte
	earlier Checked
	// consumed holds the rows that earlier pushes added.
	consumed map[consumedKey][]*pb.Consumed
	// won is the outcome that a majority has given the push in question, if it has.
	won *pb.Outcome
}

// evaluate decides pushes. Won is nil, or has the majority's outcome for each.
func evaluate(view View, repo string, pushes []*pb.Push, packs [][]byte, won []*pb.Outcome) ([]verdict, error) {
	e := evaluator{view: view, state: view.Row().State, meta: view.Row().State.GetMeta()}
	verdicts := make([]verdict, len(pushes))
	if len(pushes) > 1 {
		view.Expect(pushes, packs)
	}
	var deferred unindexed
	var beyondHistory unjudged
	for i, push := range pushes {
		v := &verdicts[i]
		v.meta = e.meta
		if won != nil {
			e.won = won[i]
		}
		outcome, err := e.decide(push, packs[i], v)
		if err == nil && outcome.Verdict == pb.Verdict_ACCEPTED {
			outcome, err = e.unlessLate(push, outcome, v.checked)
		}
		if errors.Is(err, git.ErrUnindexed) {
			deferred = append(deferred, push.Id)
			continue
		} else if errors.Is(err, ErrShortHistory) {
			beyondHistory = append(beyondHistory, push.Id)
			continue
		}
		if rejection, ok := errors.AsType[*git.Rejection](err); ok {
			outcome = &pb.Outcome{Verdict: rejection.Verdict, Reason: rejection.Reason}
		} else if missing, ok := errors.AsType[*git.Missing](err); ok {
			outcome, v.missing = &pb.Outcome{Verdict: pb.Verdict_MISSING_OBJECT, Reason: missing.Error()}, missing.IDs
		} else if errors.Is(err, ErrNoPack) {
			return nil, &lackingPack{push}
		} else if err != nil {
			return nil, err
		}
		if outcome.Verdict != pb.Verdict_ACCEPTED {
			v.checked = nil
		} else if outcome.Landed != nil {
			if e.landed == nil {
				e.landed = map[string][]byte{}
			}
			e.landed[outcome.Landed.Ref], e.earlier = outcome.Landed.New, v.checked
			e.noteConsumed(outcome.Consumed...)
		}
		v.Push, v.Outcome, v.Vote = push, outcome, protocol.VoteOn(repo, e.meta.GetGeneration(), push, outcome)
	}
	if beyondHistory != nil {
		return nil, beyondHistory
	} else if deferred != nil {
		return nil, deferred
	}
	return verdicts, nil
}

// decide checks the cheap things first: a push that has lost costs no look at its pack.
func (e *evaluator) decide(push *pb.Push, pack []byte, v *verdict) (*pb.Outcome, error) {
	earlier := e.view.HasDroppedRules(push)
	if earlier && e.won != nil {
		return e.takeAsDecided(push, pack, v)
	}
	if earlier || push.Rules.GetVersion() > protocol.RulesVersion {
		return nil, fmt.Errorf("this node does not know version %d of the checking rules", push.Rules.GetVersion())
	}
	if o, err := e.repeated(push); o != nil || err != nil {
		return o, err
	}
	if o := policy.CheckCopy(e.state, push); o != nil {
		return o, nil
	}
	if o := policy.Permit(e.state, push); o != nil {
		return o, nil
	}
	if !protocol.ChangesRefs(push) {
		return e.administer(push, pack, v)
	}
	if push.Op != pb.Op_OP_LAND {
		if o, err := policy.CompareTo(e.view, push); o != nil || err != nil {
			return o, err
		}
		if o, err := policy.CheckClashes(e.view, push); o != nil || err != nil {
			return o, err
		}
	}
	needsObjects := func(u *pb.Update) bool { return len(u.New) > 0 || policy.MayRewind(e.meta, push, u) }
	if !slices.ContainsFunc(push.Updates, needsObjects) && push.Pack == nil {
		return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, nil
	}
	if protocol.IsInline(push.Pack) && !protocol.DescribesPack(push.Pack, pack) {
		return nil, ErrNoPack
	}
	if push.Op == pb.Op_OP_LAND {
		return e.land(push, pack, v)
	}
	var err error
	v.checked, err = e.view.Check(push, pack, nil)
	if err != nil {
		return nil, err
	}
	outcome, err := policy.CheckTargets(e.meta.Settings, push, v.checked)
	err = e.confine(push, v.checked, err)
	if err != nil || outcome.Verdict != pb.Verdict_ACCEPTED {
		return outcome, err
	}
	if push.Allowance.GetMustShrink() {
		if shrinks, err := v.checked.Shrinks(); !shrinks {
			return &pb.Outcome{Verdict: pb.Verdict_OVER_QUOTA}, err
		}
	}
	outcome.Rewound, err = e.rewound(push, v.checked)
	return outcome, err
}

// unlessLate returns the outcome of a push that has passed every other rule, unless rule 26 refuses it.
// A majority's acceptance stands, as a replica that replays an entry may no longer have the history before it.
func (e *evaluator) unlessLate(push *pb.Push, accepted *pb.Outcome, objects Checked) (*pb.Outcome, error) {
	if e.won != nil {
		return accepted, nil
	}
	if o, err := policy.CheckErased(e.meta, push, objects); o != nil || err != nil {
		return o, err
	}
	o, err := policy.CheckOvertaken(e.state, e.view, push, accepted)
	if errors.Is(err, ErrTrimmed) { // Another replica may have more, so this one abstains.
		err = ErrShortHistory
	}
	return cmp.Or(o, accepted), err
}

func (e *evaluator) administer(push *pb.Push, pack []byte, v *verdict) (outcome *pb.Outcome, err error) {
	outcome = policy.Administer(e.state, push)
	if outcome.Verdict == pb.Verdict_ACCEPTED && len(push.Updates) > 0 {
		outcome, err = e.setRefs(push, pack, outcome.Meta, v)
	}
	if err == nil && outcome.Verdict == pb.Verdict_ACCEPTED {
		outcome.Rewound, err = e.withAddedRewinds(outcome.Rewound, push)
	}
	if err == nil && outcome.Verdict == pb.Verdict_ACCEPTED {
		outcome.Consumed, err = e.addedConsumed(push)
	}
	return outcome, err
}

// repeated returns the first outcome of a push whose key has been used.
func (e *evaluator) repeated(push *pb.Push) (*pb.Outcome, error) {
	if push.Key == "" || !protocol.Exists(e.state) {
		return nil, nil
	}
	first, position, err := e.view.Keyed(push.Key)
	if errors.Is(err, ErrShortHistory) && e.won != nil { // A majority has found the key unused.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return policy.Repeat(e.state, e.view, push, first, position)
}

// tipOf returns a branch's value, as earlier landings of the chain left it.
func (e *evaluator) tipOf(branch string) ([]byte, error) {
	if tip, chained := e.landed[branch]; chained {
		return tip, nil
	}
	return e.view.Ref(branch)
}

// land replays a push on its branch, as earlier landings of the chain left it.
func (e *evaluator) land(push *pb.Push, pack []byte, v *verdict) (_ *pb.Outcome, err error) {
	u := push.Updates[0]
	tip, err := e.tipOf(u.Ref)
	if err != nil {
		return nil, err
	}
	if tip == nil {
		return &pb.Outcome{Verdict: pb.Verdict_CONFLICT, Ref: u.Ref, Reason: "there is no such branch to land on"}, nil
	}
	v.checked, err = e.view.Check(push, pack, e.earlier)
	if err != nil {
		return nil, err
	}
	isCommit, _, err := v.checked.Target(u.New)
	if err := e.confine(push, v.checked, err); err != nil || !isCommit {
		return &pb.Outcome{Verdict: pb.Verdict_INVALID, Ref: u.Ref, Reason: "only a commit can land"}, err
	}
	if e.won != nil {
		if same, err := v.checked.Redo(tip, e.meta.Settings, e.won); same || err != nil {
			return e.won, err
		}
	}
	rewinds, err := e.view.Rewinds(u.Ref)
	if err != nil {
		return nil, err
	}
	heeded, err := e.withUnwatched(u.Ref, rewinds)
	if err != nil {
		return nil, err
	}
	return v.checked.Land(tip, e.meta.Settings, heeded, e.consumedOn(u.Ref))
}
