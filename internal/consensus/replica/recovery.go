package replica

import (
	"errors"
	"maps"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is the replica's side of rule 20. Package recovery has the rest.

// mayHaveHeld returns an entry past the published ones that the replica may have acknowledged before it restarted, or nil.
func (p *repo) mayHaveHeld() *pb.Held { return p.replica.Recovery.Lacks(p.name, p.published()) }

// excluded returns the nodes that the replica's acknowledgement of req must not count with. It is not ok if the replica must give none.
func (r *Replica) excluded(req request) (nodes []string, ok bool) {
	var members []protocol.Peer
	switch config := r.Map.Config(req.Group); {
	case config.GetVersion() > req.Epoch.GetVersion(): // Its sender may have left the group, and is then told of no restart.
		return nil, false
	case config.GetVersion() == req.Epoch.GetVersion():
		members = r.Recovery.Excluded(config)
	default:
		members = r.Recovery.ExcludedAnywhere()
	}
	// The sender's former disk gives no acknowledgement while the sender runs.
	nodes = slices.DeleteFunc(protocol.NamesOf(members), func(node string) bool { return node == req.from.Node })
	return nodes, !slices.Contains(members, req.from) && !r.Recovery.MustWait(req.Group) && !r.Recovery.IsFenced(req.from.Node)
}

// mayAcknowledge reports whether the replica's word counts for the sender of req.
func (r *Replica) mayAcknowledge(req request) bool {
	_, ok := r.excluded(req)
	return ok
}

// withhold abstains as the replica's word does not count for the sender. Unless the group waits, it would for another coordinator.
func (r *Replica) withhold(req request) {
	if r.Recovery.Waits(req.Group) || !r.Store.Writable() {
		r.abstain(req)
	} else {
		r.answer(req, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_ABSTAIN, Excludes: true}})
	}
}

// acknowledge says yes to a coordinator, and with whom that makes no majority.
func (r *Replica) acknowledge(req request) {
	switch excluded, ok := r.excluded(req); {
	case !ok:
		r.withhold(req)
	case len(excluded) == 0:
		r.answer(req, protocol.Yes)
	default:
		r.answer(req, &pb.Message_Done{Done: &pb.Done{Excluded: excluded}})
	}
}

// Promised implements recovery.Replica.
func (r *Replica) Promised(group uint32) *pb.Epoch {
	if g := r.groups[group]; g != nil {
		return g.promised
	}
	return nil
}

// Promise implements recovery.Replica.
func (r *Replica) Promise(group uint32, epoch *pb.Epoch) (durable bool) {
	g := r.group(group)
	if protocol.CompareEpochs(g.durable, epoch) >= 0 {
		return true
	}
	g.promised = protocol.MaxEpoch(g.promised, epoch)
	g.proceed()
	return false
}

// Position implements recovery.Replica.
func (r *Replica) Position(name string) uint64 {
	if p := r.repos[name]; p != nil {
		return p.published()
	} else if resting, found := r.resting(name); found {
		state, _ := stateOf(resting)
		return state.Position
	}
	return 0
}

// Unfinished implements recovery.Replica.
func (r *Replica) Unfinished() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.watched)), func(name string) bool {
		return r.watched[name].row != nil && r.watched[name].row.Recorded == nil
	})
}

// Furthest implements recovery.Replica. An entry whose packs are lost cannot be recorded again, so nobody may wait for it.
// This disk is then the one that has failed, and the asker's is sound.
func (r *Replica) Furthest(name string) (*pb.Held, error) {
	view, err := r.Store.View(name)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	row := view.Row()
	if row.Recorded != nil {
		e := row.Recorded.Entry
		if _, err := packsOf(view, e); !errors.Is(err, ErrNoPack) && !errors.Is(err, git.ErrDamaged) {
			return &pb.Held{Repo: name, Position: e.Position, Id: e.Id, RecordedIn: row.Recorded.Epoch}, nil
		}
	}
	return &pb.Held{Repo: name, Position: row.State.GetPosition(), Id: row.State.GetId()}, nil
}
