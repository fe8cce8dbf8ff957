package replica

import (
	"slices"

	"quorate/internal/consensus/repair"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Empty replicas are copied in batches: one request to a peer, and one write (rule 13). Whatever a batch does not fill, for any
// reason, is repaired by itself. So a source that dies, hangs or runs an earlier release costs only time.
//
// A replica is not busy while its snapshot travels, so a push that needs it does not wait for the batch.
// The snapshot is then dropped, as it is taken only by a replica that is still empty.

// Refill implements repair.Replica.
func (r *Replica) Refill(ahead []*pb.Summary, source string) { r.refill(ahead, source, false) }

// refill has those that a move waits for go first.
func (r *Replica) refill(ahead []*pb.Summary, source string, first bool) {
	// One that is found by itself has mostly just been created, and its few entries are on their way. A move's may have a long history.
	isAlone := !first && len(ahead)+r.refills.Len() == 1
	for _, s := range ahead {
		if p := r.inMemory(s.Repo); !isAlone && (p == nil || p.row == nil || p.fitsBatch()) {
			lineage := r.Map.Config(r.Map.Group(s.Repo)).GetLineage()
			r.refills.Add(s.Repo, repair.Ahead{Position: s.Position, ID: s.Id, Lineage: lineage}, source, first)
		}
		if isAlone || r.repos[s.Repo] != nil {
			r.Learn(s, source)
		}
	}
	r.refills.Proceed()
}

// isEmpty reports whether the store has nothing of the repository, and nothing is being written.
func (p *repo) isEmpty() bool {
	return p.row != nil && p.published() == 0 && p.row.Recorded == nil && !p.row.Diverged && !p.doubt.unflagged && !p.busy
}

func (p *repo) fitsBatch() bool {
	return p.isEmpty() && !p.repair.inBatch && !p.repair.passedOver && !p.replica.repairs.Started(p.name)
}

// reviewRefill reports whether the repository is left to a batch. While a refill is under way or many replicas are stale, batches
// also take the empty ones that pushes, reads and recovery find. One that a push cannot do without is repaired by itself at once.
func (p *repo) reviewRefill(stale bool) bool {
	r := p.replica
	if r.refills.Len() == 0 && !r.repairs.IsLong() {
		return false
	}
	if !stale || !p.repair.inBatch && !p.fitsBatch() || !p.group.member() || p.urgency() == repair.Awaited {
		r.refills.Remove(p.name)
		return false
	}
	if !p.repair.inBatch {
		p.repair.queued = true
		r.repairs.Remove(p.name)
		// Until it is filled, a replica that is pushed to keeps each entry in memory.
		r.refills.Add(p.name, repair.Ahead{Position: p.known.Position, ID: p.known.Id, Lineage: p.lineage}, p.source, len(p.offers)+len(p.waiters) > 0)
		r.refills.Proceed()
	}
	return p.isEmpty()
}

// batch is the copy of some repositories from one peer.
type batch struct {
	repos []*repo
	// lineages has that of each repository as the batch began.
	lineages []uint64
	done     func()
}

// startBatch copies those of the repositories for which source is the best one.
func (r *Replica) startBatch(source string, names []string, done func()) {
	b := &batch{done: done}
	var others []*repo
	for _, name := range names {
		p := r.repo(name)
		r.refills.Remove(name)
		p.source, p.repair.queued = source, true
		switch sources := p.others(); {
		case len(sources) == 0 || !p.group.member() || !p.identified(sources[0]):
			p.repair.passedOver, others = true, append(others, p)
		case sources[0] != source: // It joins that peer's line.
			p.source, others = sources[0], append(others, p)
		default:
			p.repair.inBatch, b.repos, b.lineages = true, append(b.repos, p), append(b.lineages, p.lineage)
		}
	}
	for _, p := range others {
		p.advance()
	}
	asked := namesOf(b.repos)
	if len(asked) == 0 {
		done()
		return
	}
	work(r, "", func() ([]*pb.Snapshot, error) {
		snapshots, err := r.Peers.Small(source, asked)
		for i, s := range snapshots {
			if !protocol.IsSealed(s.State) || !protocol.MatchesSnapshot(s) {
				snapshots[i] = &pb.Snapshot{}
			}
		}
		return snapshots, err
	}, func(snapshots []*pb.Snapshot, err error) {
		if err != nil {
			r.Log.Debug("no batch of snapshots", "source", source, "error", err)
			snapshots = slices.Repeat([]*pb.Snapshot{{}}, len(asked))
		}
		r.installBatch(b, snapshots)
	})
}

// installBatch takes the snapshots of the batch's first repositories. The rest wait for another.
// Each fork has a write of its own, as it links to packs first. Those share their syncs.
func (r *Replica) installBatch(b *batch, snapshots []*pb.Snapshot) {
	var filling []*repo
	var taken []*pb.Snapshot
	writes := 1
	written := func() {
		if writes--; writes > 0 {
			return
		}
		for _, p := range b.repos {
			p.repair.inBatch = false
			p.advance()
		}
		b.done()
	}
	for i, s := range snapshots {
		p := b.repos[i]
		p.repair.passedOver = true
		if p.place == nil || !p.group.member() { // The node has left the group.
			continue
		}
		if p.followLineage(); s.State.GetPosition() > 0 && p.isEmpty() && p.lineage == b.lineages[i] {
			p.occupy()
			if !protocol.IsFork(s.State.Meta) {
				filling, taken = append(filling, p), append(taken, s)
				continue
			}
			writes++
			r.write(func() error { return r.Store.InstallFork(p.name, s) }, func(err error) {
				p.filled(s, err)
				written()
			})
		}
	}
	names := namesOf(filling)
	r.write(func() error { return r.Store.InstallAll(names, taken) }, func(err error) {
		for i, p := range filling {
			p.filled(taken[i], err)
		}
		written()
	})
}

// filled ends the write of a batch's snapshot.
func (p *repo) filled(s *pb.Snapshot, err error) {
	p.vacate(func(err error) {
		if err != nil {
			p.replica.Log.Debug("a snapshot from a batch was not stored", "repo", p.name, "error", err)
			return
		}
		repairs.WithLabelValues("batch").Inc()
		p.setRow(&pb.Row{State: s.State})
		p.expireOffers(p.changedAt)
		p.heard(p.known)
	}, err)
}

// isComing reports whether the head of a family is on its way to this empty replica. Its forks wait, as they link to its packs.
// After a failed attempt they wait no longer: a reopening may have lost it for good.
func (r *Replica) isComing(head string) bool {
	p := r.repos[head]
	if p == nil || p.row == nil {
		return r.refills.Has(head) || p != nil && p.repair.inBatch
	}
	return p.published() == 0 && p.stale() && p.group.member() && p.repair.attempts == 0
}

func namesOf(repos []*repo) []string {
	names := make([]string, len(repos))
	for i, p := range repos {
		names[i] = p.name
	}
	return names
}
