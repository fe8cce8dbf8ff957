package repair

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

// timers is an Env that keeps what is to happen later.
type timers struct {
	protocol.Env
	due []func()
}

func (e *timers) After(_ time.Duration, fn func()) { e.due = append(e.due, fn) }

func TestForksWaitForTheirHeadAndHoldUpNobodyElse(t *testing.T) {
	env, coming := &timers{}, map[string]bool{"large": true, "small": true}
	var r *Refills
	var batches [][]string
	var end func()
	r = NewRefills(env, NewQueue(func() int { return 2 }, 1, nil), func(_ string, repos []string, done func()) {
		batches, end = append(batches, repos), done
		for _, repo := range repos {
			r.Remove(repo)
		}
	}, func(head string) bool { return coming[head] })
	for _, repo := range []string{"large", "large~1", "large~2", "orphan~1", "small", "small~1"} {
		r.Add(repo, Ahead{Position: 1}, "peer", false)
	}
	r.Proceed()
	coming["small"] = false
	end()
	end()
	require.Equal(t, [][]string{{"large", "orphan~1", "small"}, {"small~1"}}, batches)
	require.Equal(t, 2, r.Len())

	require.Len(t, env.due, 1)
	coming["large"] = false
	env.due[0]()
	require.Equal(t, []string{"large~1", "large~2"}, batches[2])
	end()
	require.Zero(t, r.Len())
	require.Len(t, env.due, 1, "nothing is left to look at")
}

func TestSmallBatchesShareATurnOfThePace(t *testing.T) {
	turnsFor := func(repos, atOnce int) (turns int) {
		queue := NewQueue(func() int { return 2 }, 1, nil)
		queue.Pace = func(allow func()) {
			turns++
			allow()
		}
		var r *Refills
		r = NewRefills(&timers{}, queue, func(_ string, repos []string, done func()) {
			for _, repo := range repos {
				r.Remove(repo)
			}
			done()
		}, nil)
		for i := 1; i <= repos; i++ {
			if r.Add(strconv.Itoa(i), Ahead{Position: 1}, "peer", true); i%atOnce == 0 {
				r.Proceed()
			}
		}
		require.Zero(t, r.Len())
		return turns
	}
	require.Equal(t, 10, turnsFor(10*batchRepos, batchRepos))
	require.Equal(t, 26, turnsFor(10*batchRepos, 2))
}
