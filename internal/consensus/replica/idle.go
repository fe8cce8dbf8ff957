package replica

import (
	"encoding/binary"
	"time"

	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A resting repository is its published state, and when that was published. All else is as if its row had just been read.

// repo returns a repository, and counts that as a use.
func (r *Replica) repo(name string) *repo {
	p := r.repos[name]
	if p == nil {
		p = &repo{replica: r, env: r.Env, name: name, group: r.group(r.Map.Group(name))}
		p.place = r.recent.Add(p)
		r.repos[name] = p
		if p.group.loaded == nil {
			p.group.loaded = map[string]*repo{}
		}
		p.group.loaded[name] = p
		if resting, found := r.recent.Take(&p.group.resting, name); found {
			state, publishedAt := stateOf(resting)
			p.row, p.progress.publishedAt, p.changedAt = &pb.Row{State: state}, publishedAt, resting.UsedAt
		}
		if ahead, source := r.refills.Find(name); ahead != nil {
			p.lineage, p.usedAt = ahead.Lineage, r.Env.Now()
			p.learn(ahead.Position, ahead.ID, source)
		}
		if p.row == nil {
			p.load()
		}
	}
	r.recent.Use(p.place)
	p.usedAt = r.Env.Now()
	p.followLineage()
	return p
}

// inMemory returns a repository, which it wakes if it rests, or nil if its row would have to be read.
func (r *Replica) inMemory(name string) *repo {
	if p := r.repos[name]; p != nil {
		return p
	}
	if _, found := r.resting(name); found {
		return r.repo(name)
	}
	return nil
}

func (r *Replica) resting(name string) (_ idle.Resting, found bool) {
	if g := r.groups[r.Map.Group(name)]; g != nil {
		return r.recent.Peek(&g.resting, name)
	}
	return idle.Resting{}, false
}

func stateOf(resting idle.Resting) (state *pb.State, publishedAt time.Time) {
	state = &pb.State{}
	protocol.Assert(state.UnmarshalVT(resting.Kept[8:]) == nil, "a resting repository has a state")
	return state, resting.UsedAt.Add(-time.Duration(binary.LittleEndian.Uint64(resting.Kept)))
}

// LastUsed implements idle.Repo.
func (p *repo) LastUsed() time.Time { return p.usedAt }

// isNeeded reports whether a write, a timeout or a repair is still to come.
func (p *repo) isNeeded() bool {
	return p.row == nil || p.busy || p.replica.watched[p.name] != nil || p.replica.repairs.Has(p.name) || p.repair.inBatch
}

// mayRest reports whether the published state is all that the replica knows of the repository, and no task or timer has it in hand.
func (p *repo) mayRest() bool {
	if p.isNeeded() || p.published() == 0 || p.row.Recorded != nil || p.row.Diverged || p.known.GetPosition() > p.published() {
		return false
	}
	d, repair := &p.doubt, &p.repair
	doubted := d.checking || d.compareDue || d.soundFor > 0 || d.forkedFrom != nil || !d.refsCheckedAt.IsZero() || !d.comparedAt.IsZero()
	repairing := repair.pulling || repair.queued || repair.needSnapshot || !repair.skippedAt.IsZero() || p.replica.refills.Has(p.name)
	return !doubted && !repairing && p.reads+p.looks == 0 && !p.awaitsPurge()
}

// Rest implements idle.Repo.
func (p *repo) Rest() bool {
	if !p.mayRest() {
		return false
	}
	kept := make([]byte, 8+p.row.State.SizeVT())
	binary.LittleEndian.PutUint64(kept, uint64(p.usedAt.Sub(p.progress.publishedAt)))
	if _, err := p.row.State.MarshalToSizedBufferVT(kept[8:]); err != nil {
		return false
	}
	p.evict()
	p.replica.recent.Put(&p.group.resting, p.name, idle.Resting{UsedAt: p.usedAt, Kept: kept})
	return true
}

// Forget implements idle.Repo.
func (p *repo) Forget() bool {
	if p.isNeeded() {
		return false
	}
	p.evict()
	return true
}

func (p *repo) evict() {
	if p.place == nil {
		return
	}
	p.replica.recent.Remove(p.place)
	p.place = nil
	delete(p.group.loaded, p.name)
	if len(p.group.loaded) == 0 {
		p.group.loaded = nil // An idle group costs no memory.
	}
	delete(p.replica.repos, p.name)
	p.unwatch()
	p.replica.repairs.Remove(p.name)
	p.replica.resume(&p.inbox, p.replica.abstain)
	p.release(false, func(waiter) bool { return true })
	p.discardAll()
}
