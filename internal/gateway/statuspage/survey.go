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
	Time, answered time.Time
	// peaks has, for each node with stale replicas, the most that it has had since it had none.
	peaks map[string]peak
}

type peak struct {
	stale int
	time  time.Time
}

// Interval is how long the survey is used.
func (s *survey) Interval() time.Duration {
	return max(leastInterval, time.Duration(len(s.Nodes))*intervalPerNode).Round(time.Second)
}

func (s *surveys) latest() *survey {
	arrived := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	var before map[string]peak
	if s.last != nil {
		age := s.now().Sub(s.last.Time)
		if age < s.last.Interval()-almostDue || arrived.Before(s.last.answered) {
			return s.last
		}
		s.sleep(s.last.Interval() - age)
		if age < staleAfter*s.last.Interval() {
			before = s.last.peaks
		}
	}
	// Not the request's context: if its browser left, every node would seem down to the others.
	next := &survey{Time: s.now(), peaks: map[string]peak{}}
	next.Status = s.ask(context.Background())
	next.answered = s.now()
	for _, n := range next.Nodes {
		if n.Stale > before[n.Name].stale {
			next.peaks[n.Name] = peak{n.Stale, next.Time}
		} else if n.Stale > 0 {
			next.peaks[n.Name] = before[n.Name]
		}
	}
	s.last = next
	return next
}
