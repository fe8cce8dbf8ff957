package loop

import "time"

// Long work takes turns on some of the processors. If it could have them all, the loop's runners would wait behind it in Go's scheduler,
// which knows nothing of accounts. The turns go to tenants and their repositories in the order of account.go.
//
// Invariants:
//   - Only a task that calls Compute waits for a turn, and only there. So every task starts, whatever others do.
//   - A turn ends after turnTime, whatever its holder does. So a task may wait for one while it holds a lock.

const (
	turnTime = stallAfter
	// maxTurnBacklog is the most that the wait for a turn adds to the backlog. It is mostly one account's own
	// wait, so it must show as a queue, but not grow to where gateways start no call for any repository.
	maxTurnBacklog = 400 * time.Millisecond
)

// turnsOn returns how many turns there are on so many processors.
func turnsOn(processors int) int { return max(2, processors*3/4) }

// turns is guarded by the scheduler's lock.
type turns struct {
	taken int
	// waiting has a stand-in for each task that waits, whose fn gives it a turn.
	waiting account
}

// turn is one task's right to work for long.
type turn struct {
	account string
	began   time.Duration
	expiry  *time.Timer
}

// Compute is Detach for a task that is about to work for long. It may first wait for others' long work.
// Long work calls it again every millisecond or so. Outside a task it does nothing.
func Compute() {
	t := current()
	if t == nil || t.turn != nil && now()-t.turn.began < turnTime/2 { // It ends its own turn in time, so that the next does not overlap.
		return
	}
	t.detach()
	if name := t.nextAccount; name != "" {
		t.turn = shared.awaitTurn(name)
	}
	t.workingSince = now()
}

func (s *scheduler) awaitTurn(account string) *turn {
	s.mu.Lock()
	if s.turns.taken < turnsOn(s.load.processors) && s.turns.waiting.isEmpty() {
		s.turns.taken++
		s.mu.Unlock()
	} else {
		given, asked := make(chan struct{}), now()
		s.turns.waiting.push(&task{account: account, fn: func() {
			at := now()
			s.load.noteBacklog(at, min(at-asked, maxTurnBacklog))
			close(given)
		}})
		s.mu.Unlock()
		<-given
	}
	held := &turn{account: account, began: now()}
	held.expiry = time.AfterFunc(turnTime, func() { s.passOn(held) })
	return held
}

// passOn ends a turn.
func (s *scheduler) passOn(ended *turn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := &s.turns.waiting
	if !waiting.isEmpty() {
		waiting.charge(ended.account, min(now()-ended.began, turnTime))
	}
	for s.turns.taken--; s.turns.taken < turnsOn(s.load.processors) && !waiting.isEmpty(); s.turns.taken++ {
		waiting.pop(waiting.next()).fn()
	}
}

// stopWork gives back the task's turn, and adds the time since it began to work to what it has used on its runner.
func (t *task) stopWork() {
	if t.turn != nil && t.turn.expiry.Stop() {
		shared.passOn(t.turn)
	}
	if t.workingSince != 0 {
		t.worked += now() - t.workingSince
	}
	t.turn, t.workingSince = nil, 0
}
