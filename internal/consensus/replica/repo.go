package replica

import (
	"container/list"
	"errors"
	"slices"
	"sort"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// failurePause spaces attempts on a disk that fails.
const failurePause = 250 * time.Millisecond

// repo is one repository while it is in use. What must outlive half a second without a use belongs in mayRest.
type repo struct {
	progress progress

	replica *Replica
	env     protocol.Env
	name    string
	group   *group
	// row is what the store holds, leaving out a write in progress. It is nil
	// until it has been read, and requests wait in inbox. It is replaced, never changed.
	row   *pb.Row
	inbox []request

	// known is the highest position known to be committed, and source a node that said so at knownAt.
	known   *pb.Publish
	source  string
	knownAt time.Time
	// lineage is the one in which known, offers and runs were heard of.
	lineage uint64
	// offers holds entries past the published position, by position.
	offers map[uint64]*offer
	// runs holds runs by the id of each of their pushes.
	runs     map[string]*run
	runBytes int
	// waiters is in order of position, and then of arrival.
	waiters []waiter
	// reads counts those being served, and looks the other tasks that view the repository.
	reads, looks int
	// busy is set while the one write, replay or copy is in progress.
	busy bool
	// pausedUntil holds back the next of those after a failure.
	pausedUntil time.Time
	// changedAt is when row last changed, or the replica last asked about its recorded entry.
	changedAt time.Time
	doubt     doubt
	obstacle  obstacle
	repair    repairState

	// sweepTick is the tick at which it is next swept, if it is watched.
	sweepTick uint64

	usedAt time.Time
	place  *list.Element // Nil once the repository rests or is forgotten.
}

// waiter waits for the replica to be sound and to have published a position.
type waiter struct {
	position uint64
	since    time.Time
	// committed is set if the position is known to exist.
	committed bool
	// evenDiverged is set if the replica need not be sound.
	evenDiverged bool
	done         func(reached bool)
}

// followLineage has the survivor of a reopened group forget the commits that were lost with the others.
func (p *repo) followLineage() {
	if lineage := p.replica.Map.Config(p.group.id).GetLineage(); lineage != p.lineage {
		p.lineage, p.known = lineage, nil
		p.discardAll()
	}
}

func (p *repo) load() {
	work(p.replica, "", func() (*pb.Row, error) { return p.replica.Store.Row(p.name) }, func(row *pb.Row, err error) {
		if err == nil && !protocol.IsSealed(row.State) {
			// The replica cannot say truthfully what it once acknowledged.
			err = errors.New("the stored state of " + p.name + " does not match its id")
			p.replica.Damaged(err)
		}
		switch {
		case err != nil:
			p.replica.failed("load", "", err)
			p.evict()
		case p.place != nil:
			p.setRow(row)
			if row.Diverged {
				p.checkSelfAfter(selfCheckAfter)
			}
			p.heard(p.known)
			p.replica.resume(&p.inbox, p.receive)
			p.advance()
		}
	})
}

func (p *repo) published() uint64 { return p.row.GetState().GetPosition() }

// setRow takes note of a finished write, and wakes those who waited for it.
func (p *repo) setRow(row *pb.Row) {
	// No write ends a suspicion that has yet to be stored, as one that came meanwhile. The store would be flagged
	// afterwards and refuse every run, while nothing in memory asked for a repair.
	if p.doubt.unflagged {
		row.Diverged = true
	}
	if p.changedAt = p.env.Now(); p.row != nil && row.State.GetPosition() > p.published() {
		p.progress.publishedAt = p.changedAt
	}
	p.row = row
	p.replica.Recovery.Published(p.name, p.published())
	if row.Recorded != nil {
		p.watch()
	}
	p.group.noteHeld(p)
	p.releaseAmong(p.waitersUpTo(p.published()), true, p.satisfies)
}

// waitersUpTo counts the waiters for a position or an earlier one. A replica that is catching up has thousands for later ones.
func (p *repo) waitersUpTo(position uint64) int {
	return sort.Search(len(p.waiters), func(i int) bool { return p.waiters[i].position > position })
}

func (p *repo) satisfies(w waiter) bool {
	return p.row != nil && (!p.row.Diverged || w.evenDiverged) && p.published() >= w.position
}

// release ends the waits that match.
func (p *repo) release(reached bool, match func(waiter) bool) {
	p.releaseAmong(len(p.waiters), reached, match)
}

// releaseAmong is release for so many of the first waiters.
func (p *repo) releaseAmong(count int, reached bool, match func(waiter) bool) {
	var ended []waiter
	left := slices.DeleteFunc(p.waiters[:count], func(w waiter) bool {
		if !match(w) {
			return false
		}
		ended = append(ended, w)
		return true
	})
	p.waiters = slices.Delete(p.waiters, len(left), count)
	for _, w := range ended {
		p.replica.heldBytes -= requestOverheadBytes
		w.done(reached)
	}
}

func (p *repo) await(w waiter) {
	switch {
	case p.satisfies(w):
		w.done(true)
	case p.row.GetDiverged() && !w.evenDiverged || p.replica.heldBytes >= maxHeldBytes():
		w.done(false)
	default:
		w.since = p.env.Now()
		p.waiters = slices.Insert(p.waiters, p.waitersUpTo(w.position), w)
		p.replica.heldBytes += requestOverheadBytes
		p.watch()
	}
}

// awaitFor calls serve once a committed position is reached, or else abstains from req.
func (p *repo) awaitFor(req request, position uint64, serve func()) {
	p.await(waiter{position: position, committed: true, done: func(reached bool) {
		if reached {
			serve()
		} else {
			p.replica.abstain(req)
		}
	}})
}

// Await calls done once the replica is sound and has published a committed
// position of a repository, or with false if that does not happen soon.
func (r *Replica) Await(name string, position uint64, done func(reached bool)) {
	r.repo(name).await(waiter{position: position, committed: true, done: done})
}

func (r *Replica) failed(step, repo string, err error) {
	failures.WithLabelValues(step).Inc()
	failureLog.Do(func() { r.Log.Error("the replica could not "+step, "repo", repo, "error", err) })
}
