package admission

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type stoppedTimer struct{}

func (stoppedTimer) Reset(time.Duration) {}

func oneNode(string) []string { return []string{"node"} }

func (p *places) total() int {
	sum := p.working.Len() + p.atGateway + p.anywhere + p.reserved
	for _, count := range p.atNode {
		sum += int(max(count, -count))
	}
	return sum
}

func TestCallsWaitForTheirTurnOrUntilTheirClientsLeave(t *testing.T) {
	g := NewGate(GateOptions{Backlog: func(string) time.Duration { return time.Hour }, Nodes: oneNode, MaxWaiting: 1000, MaxWait: time.Hour})
	var first []*Permit
	g.slowest, g.tickGap, g.timer = time.Hour, idleTick, stoppedTimer{} // It has seen that backlog, and takes no place away.
	g.contended.Store(true)
	for range fewestPlaces {
		p, err := g.Enter(t.Context(), Call{Repo: "r"})
		require.NoError(t, err)
		first = append(first, p)
	}
	g.held.reserved = mostPlaces
	var waiters sync.WaitGroup
	for range 100 {
		waiters.Go(func() {
			if p, err := g.Enter(t.Context(), Call{Repo: "r"}); assert.NoError(t, err) {
				p.Release()
			}
		})
	}
	impatient, cancel := context.WithTimeout(t.Context(), 2*busyTick)
	defer cancel()
	_, err := g.Enter(impatient, Call{Repo: "r"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	for _, p := range first {
		p.Release()
	}
	waiters.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	require.Zero(t, g.line.len()+g.held.total()-mostPlaces)
}
