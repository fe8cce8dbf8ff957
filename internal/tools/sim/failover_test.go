package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
)

func TestScenariosOfAFailover(t *testing.T) {
	playAll(t, []scenario{
		{"a push says what a failover cost it", (*scene).costOfAFailover},
	})
}

// pauseUnnoticed pauses a, and no failure detector finds it down. Only pings show it.
func (s *scene) pauseUnnoticed() {
	for _, m := range s.machines { // As the pings of idle pairs would have.
		for _, node := range s.nodes {
			m.process.ping(node)
		}
	}
	s.wait(moment)
	for _, m := range s.machines {
		s.during(2*time.Second, nil, &s.lies[m.index][s.a.index])
	}
	s.a.process.pausedUntil = s.now + 2*time.Second
}

func (s *scene) costOfAFailover() {
	s.create(s.a)
	calm := s.pushX(s.g1, nil)
	require.Equal(s.t, router.Failover{}, calm.Failover)

	s.pauseUnnoticed()
	began := s.now
	answer := s.pushX(s.g1, s.r.head().refs[refX])
	s.until(func() bool { return answer.Status == router.Decided })
	f := answer.Failover
	require.Positive(s.t, min(f.Detect, f.Elect, f.Resolve))
	require.InDelta(s.t, s.now-began, f.Detect+f.Elect+f.Resolve, float64(moment), "the rest is one commit")
	s.wait(2 * time.Second)
}
