package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksThatWaitKeepNoneOfTheirAccountFromStartingOrComputing(t *testing.T) {
	const account = "waits"
	for name, before := range map[string]func(){"detached": Detach, "computing": Compute, "unannounced": func() {}} {
		t.Run(name, func(t *testing.T) {
			count, release := 3*turnsOn(runtime.GOMAXPROCS(0)), make(chan struct{})
			defer close(release)
			var waiting atomic.Int64
			for range count {
				GoFor(account, func() {
					before()
					waiting.Add(1)
					<-release
				})
			}
			require.Eventually(t, func() bool { return waiting.Load() == int64(count) }, 20*time.Second, time.Millisecond)
			var ran atomic.Bool
			GoFor(account, func() {
				Compute()
				ran.Store(true)
			})
			require.Eventually(t, ran.Load, 20*time.Second, time.Millisecond)
		})
	}
}

func TestAnAccountsLongWorkTakesTurnsAndShowsAsBacklog(t *testing.T) {
	const rounds = 24
	var all sync.WaitGroup
	var sawBacklog atomic.Bool
	release, began := make(chan struct{}), time.Now()
	defer close(release)
	for range rounds * turnsOn(runtime.GOMAXPROCS(0)) {
		all.Add(1)
		GoFor("computes", func() {
			Compute()
			if Backlog() > 2*turnTime {
				sawBacklog.Store(true)
			}
			all.Done()
			<-release
		})
	}
	all.Wait()
	require.GreaterOrEqual(t, time.Since(began), (rounds-1)*turnTime)
	require.True(t, sawBacklog.Load())
}

func TestAWaitIsNotWork(t *testing.T) {
	const wait = 300 * time.Millisecond
	var worked time.Duration
	inTask(func() {
		Compute()
		Detach()
		before := current().worked
		time.Sleep(wait)
		current().stopWork()
		worked = current().worked - before
	})
	require.Zero(t, worked)
}
