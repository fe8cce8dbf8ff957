package statuspage

import (
	"context"
	"sync"
	"time"

	"quorate/internal/api/types"
)

// A survey reads every node's report, so larger clusters are asked less often.
const (
	leastInterval   = 5 * time.Second
	intervalPerNode = 30 * time.Millisecond
	// almostDue is how long a viewer waits for the next survey to be due. The page's script asks once in leastInterval,
	// so it comes a moment early as often as not, and would then be shown the last survey again.
	almostDue = time.Second
	// staleAfter is how many intervals make a survey too old to judge progress by.
	staleAfter = 6
)

// surveys shares one survey among all who look.
type surveys struct {
	ask   func(context.Context) *types.Status
	now   func() time.Time
	sleep func(time.Duration)

	// mu is held while the cluster is asked, so that the others wait for that answer.
	mu   sync.Mutex
	last *survey
}

// survey never changes once it is made.
type survey struct {
	*types.Status
	// Time is when the cluster was asked.
	Time time.Time
	// began has, for each node with stale replicas, where it stood when the page first saw them.
	began map[string]milestone
	// onsets has one for each of the Problems.
	onsets []onset
}

type milestone struct {
	repaired int
	time     time.Time
}

// Interval is how long the survey is used.
func (s *survey) Interval() time.Duration {
	return max(leastInterval, time.Duration(len(s.Nodes))*intervalPerNode).Round(time.Second)
}

// latest returns a survey that began less than an interval before the call.
func (s *surveys) latest() *survey {
	arrived := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	before := &survey{}
	if s.last != nil {
		if arrived.Sub(s.last.Time) < s.last.Interval()-almostDue {
			return s.last
		}
		age := s.now().Sub(s.last.Time)
		s.sleep(s.last.Interval() - age)
		if age < staleAfter*s.last.Interval() {
			before = s.last
		}
	}
	// Not the request's context: if its browser left, every node would seem down to the others.
	next := &survey{Time: s.now(), began: map[string]milestone{}}
	next.Status = s.ask(context.Background())
	for _, n := range next.Nodes {
		if first, seen := before.began[n.Name]; n.Stale > 0 && seen && first.repaired <= n.Repaired {
			next.began[n.Name] = first
		} else if n.Stale > 0 {
			next.began[n.Name] = milestone{n.Repaired, next.Time}
		}
	}
	next.onsets = next.onsetsAfter(before)
	s.last = next
	return next
}
