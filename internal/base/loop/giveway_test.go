package loop

import (
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// setProcessors is runtime.GOMAXPROCS, of which it tells the loop at once.
func setProcessors(n int) (before int) {
	start()
	before = runtime.GOMAXPROCS(n)
	shared.mu.Lock()
	defer shared.unlock()
	shared.countProcessors(now())
	return before
}

// onOneProcessor has four goroutines work beside the loop until the test ends. They call step between their steps.
func onOneProcessor(t testing.TB, step func()) {
	before := setProcessors(1)
	var ended atomic.Bool
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for data := make([]byte, 16<<10); !ended.Load(); step() {
				sha256.Sum256(data)
			}
		})
	}
	t.Cleanup(func() {
		ended.Store(true)
		all.Wait()
		setProcessors(before)
	})
}

// echoes returns a function that passes one byte between two tasks, through the poller.
func echoes(t testing.TB) (once func()) {
	c, peer := connected(t)
	back, err := Adopt(peer.(*net.TCPConn))
	require.NoError(t, err)
	t.Cleanup(func() { back.Close() })
	Go(func() { _, _ = io.Copy(c, c) })
	one := make([]byte, 1)
	return func() {
		time.Sleep(time.Microsecond) // The runner goes to sleep.
		_, err := back.Write(one)
		require.NoError(t, err)
		_, err = io.ReadFull(back, one)
		require.NoError(t, err)
	}
}

func TestNoEventIsLostWhileLongWorkWakesThePoller(t *testing.T) {
	once := echoes(t)
	onOneProcessor(t, GiveWay)
	for range 100 {
		once()
	}
}

func TestABusyProcessWithOneProcessorDoesNotRelyOnGoToPoll(t *testing.T) {
	p := newPoller()
	defer func() {
		_ = errors.Join(p.nested.Close(), unix.Close(p.epoll), unix.Close(p.bell), unix.Close(p.alarm))
	}()
	at := now()
	p.windowBegan, p.wakes = at-window, busyWakes
	p.countWake(at, 1)
	require.Empty(t, p.wait(at, never, 1), "only a timer can end this sleep")

	p.countWake(at+window, 1)
	require.False(t, p.naps, "a quiet process sleeps until there is an event")
}

func BenchmarkEchoBesideLongWork(b *testing.B) {
	for name, step := range map[string]func(){"plain": func() {}, "gosched": runtime.Gosched, "giving way": GiveWay} {
		b.Run(name, func(b *testing.B) {
			once := echoes(b)
			defer setProcessors(setProcessors(1))
			for began := now(); now()-began < 3*window; { // The process turns busy.
				once()
			}
			onOneProcessor(b, step)
			for b.Loop() {
				once()
			}
		})
	}
}

// BenchmarkShareBesideLongWork reports how much of one processor a loop that always has tasks gets.
func BenchmarkShareBesideLongWork(b *testing.B) {
	const taskTime = 50 * time.Microsecond
	for name, step := range map[string]func(){"plain": func() {}, "giving way": GiveWay} {
		b.Run(name, func(b *testing.B) {
			onOneProcessor(b, step)
			var tasks sync.WaitGroup
			var next func()
			left := b.N
			next = func() {
				for began := now(); now()-began < taskTime; {
					continue
				}
				if left--; left > 0 {
					Go(next)
				} else {
					tasks.Done()
				}
			}
			tasks.Add(1)
			Go(next)
			tasks.Wait()
			b.ReportMetric(float64(b.N)*float64(taskTime)/float64(b.Elapsed()), "share")
		})
	}
}
