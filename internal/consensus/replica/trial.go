package replica

import (
	"errors"
	"slices"
	"sync/atomic"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var errMarkedDiverged = errors.New("the replica has diverged")

// trial runs pushes away from the events, and fetches from other nodes what it lacks to decide them.
type trial struct {
	store  Store
	peers  Peers
	repo   string
	pushes []*pb.Push
	// others may have a staged pack, and objectSources an object at a pack's edge.
	others, objectSources []string
	// won has the outcome of each push, if a majority has accepted them.
	won []*pb.Outcome
	// mayDefer lets it fail with unindexed.
	mayDefer bool
	// evenDiverged says that the replica need not be sound.
	evenDiverged bool
	// lookedUp is the repository's sign of progress.
	lookedUp *atomic.Bool
}

func (p *repo) trial(pushes []*pb.Push) trial {
	t := trial{store: p.replica.Store, peers: p.replica.Peers, repo: p.name, pushes: pushes, lookedUp: &p.progress.lookedUp}
	t.evenDiverged = needsNoData(pushes)
	if slices.ContainsFunc(pushes, func(push *pb.Push) bool { return push.Pack.GetStaged() }) {
		t.others = p.others()
	}
	return t
}

// run decides the pushes. Prepare vets the view, and returns the inline packs.
func (t *trial) run(prepare func(View) ([][]byte, error)) ([]verdict, error) {
	// Each round but the last brings something that a push lacked. A pack may
	// lack a thin base first, and only then be seen to lack more.
	for rounds := 3 * len(t.pushes); ; rounds-- {
		verdicts, storageID, err := t.once(prepare)
		switch lacking, lacks := errors.AsType[*lackingPack](err); {
		case rounds == 0:
		case lacks:
			if slices.ContainsFunc(t.others, func(node string) bool { return t.peers.CopyPack(node, t.repo, lacking.push) == nil }) {
				continue
			}
		case err == nil:
			i := slices.IndexFunc(verdicts, func(v verdict) bool { return v.missing != nil })
			if i >= 0 && t.supply(storageID, verdicts[i]) {
				continue
			}
		}
		return verdicts, err
	}
}

func (t *trial) once(prepare func(View) ([][]byte, error)) (verdicts []verdict, storageID uint64, err error) {
	view, err := t.store.View(t.repo)
	if err != nil {
		return nil, 0, err
	}
	defer view.Close()
	if view.Row().Diverged && !t.evenDiverged {
		return nil, 0, errMarkedDiverged
	}
	view.Signal(t.lookedUp)
	if t.mayDefer {
		view.AllowDeferring()
	}
	packs, err := prepare(view)
	if err != nil {
		return nil, 0, err
	}
	verdicts, err = evaluate(view, t.repo, t.pushes, packs, t.won)
	return verdicts, view.Row().State.GetMeta().GetStorageId(), err
}

// supply gets the objects that v found missing. It asks every object source, as one that has none of them does not say so.
func (t *trial) supply(storageID uint64, v verdict) (answered bool) {
	if protocol.MakesFork(v.Push) || v.Push.Staging != nil {
		return t.inherit(v)
	}
	for _, node := range t.objectSources {
		answered = t.peers.CopyObjects(node, t.repo, storageID, v.missing) == nil || answered
	}
	return answered
}

// trialFailed deals with a trial that gave no verdict.
func (p *repo) trialFailed(err error) {
	switch {
	case errors.Is(err, git.ErrDamaged):
		p.markDiverged(err.Error())
	case errors.Is(err, ErrShortHistory), errors.Is(err, git.ErrUnindexed):
	case err != nil && !errors.Is(err, errTouched) && !errors.Is(err, errMarkedDiverged) && !errors.Is(err, ErrNoPack):
		p.replica.failed("run", p.name, err)
	}
}

// packsOf returns the inline packs of an entry.
func packsOf(v View, e *pb.Entry) (packs [][]byte, err error) {
	packs = make([][]byte, len(e.Pushes))
	for i, voted := range e.Pushes {
		if packs[i], err = packOf(v, e.Position, voted, nil); err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// packOf returns the inline pack of a push in an entry. It reads the view only if have is empty.
func packOf(v View, position uint64, voted *pb.Voted, have []byte) ([]byte, error) {
	if len(have) == 0 && protocol.IsInline(voted.Push.Pack) && voted.Outcome.Verdict == pb.Verdict_ACCEPTED {
		return v.Pack(position, voted.Push)
	}
	return have, nil
}

// objectsOf checks only the objects of a push that a majority has accepted.
func (t *trial) objectsOf(position uint64, won *pb.Voted, pack []byte) (Checked, error) {
	view, err := t.store.View(t.repo)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	pack, err = packOf(view, position, won, pack)
	if err != nil {
		return nil, err
	}
	checked, err := view.Check(won.Push, pack, nil)
	for _, u := range won.Push.Updates {
		if err == nil && len(u.New) > 0 {
			_, _, err = checked.Target(u.New)
		}
	}
	return checked, err
}
