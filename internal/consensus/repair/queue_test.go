package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// newPullingQueue has room for four repairs to start and one to run. Each is ready as soon as it starts.
func newPullingQueue() (q *Queue, started, ran *[]string) {
	started, ran = new([]string), new([]string)
	q = NewQueue(func() int { return 1 }, 4, func(repo string) {
		*started = append(*started, repo)
		q.Run(repo, Replaying, func() { *ran = append(*ran, repo) })
	})
	for i := range 6 {
		q.Add(fmt.Sprint("r", i), Rest)
	}
	return q, started, ran
}

func TestManyRepairsPullWhileFewRun(t *testing.T) {
	q, started, ran := newPullingQueue()
	require.Equal(t, []string{"r0", "r1", "r2", "r3"}, *started)
	require.Equal(t, []string{"r0"}, *ran)

	q.Add("r5", Busy)
	q.Remove("r1")
	q.Remove("r0")
	require.Equal(t, []string{"r0", "r1", "r2", "r3", "r5", "r4"}, *started)
	require.Equal(t, []string{"r0", "r5"}, *ran)
}

func TestARepairThatAPushAwaitsWaitsForNoOther(t *testing.T) {
	q, _, ran := newPullingQueue()
	q.Raise("r2", Awaited)
	q.Add("r5", Awaited)
	require.Equal(t, []string{"r0", "r2", "r5"}, *ran)
}

func TestOnlyTheRepairsOfQuietRepositoriesArePaced(t *testing.T) {
	var started []string
	var allow func()
	q := NewQueue(func() int { return 1 }, 10, func(repo string) { started = append(started, repo) })
	q.Pace = func(next func()) { allow = next }
	q.Add("quiet", Rest)
	q.Add("scarce", Scarce)
	q.Add("busy", Rest)
	q.Add("busy", Busy)
	q.Add("awaited", Awaited)
	require.Equal(t, []string{"busy", "awaited"}, started)
	allow()
	require.Equal(t, []string{"scarce"}, started[2:])
	allow()
	require.Equal(t, []string{"scarce", "quiet"}, started[2:])
}

func TestFewerReplaysRunAtOnceThanCopies(t *testing.T) {
	for cost, want := range map[Cost]int{Copying: 8, Replaying: 2} {
		var q *Queue
		ran := 0
		q = NewQueue(func() int { return 8 }, 20, func(repo string) {
			q.Run(repo, cost, func() { ran++ })
		})
		for i := range 20 {
			q.Add(fmt.Sprint("r", i), Rest)
		}
		require.Equal(t, want, ran)
	}
}
