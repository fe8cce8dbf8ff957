package loop

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inTask runs fn as a task, and waits for it.
func inTask(fn func()) {
	var done Signal
	Go(func() {
		defer done.Set()
		fn()
	})
	done.Wait()
}

func TestTasksAndGoroutinesPassSignalsWithoutLosingOne(t *testing.T) {
	const pairs, rounds = 32, 2000
	var all sync.WaitGroup
	var passed atomic.Int64
	for pair := range pairs {
		var ping, pong Signal
		all.Add(2)
		Go(func() {
			defer all.Done()
			for round := range rounds {
				if round%97 == pair {
					Detach()
				}
				ping.Set()
				pong.Wait()
			}
		})
		echo := func() {
			defer all.Done()
			for range rounds {
				ping.Wait()
				passed.Add(1)
				pong.Set()
			}
		}
		if pair%2 == 0 {
			Go(echo)
		} else {
			go echo()
		}
	}
	all.Wait()
	require.EqualValues(t, pairs*rounds, passed.Load())
}

func TestTasksThatBlockHoldUpNoOther(t *testing.T) {
	for name, before := range map[string]func(){"detached": Detach, "unannounced": func() {}} {
		t.Run(name, func(t *testing.T) {
			const count = 200
			var released atomic.Int64
			var blocked, ended sync.WaitGroup
			release := make(chan struct{})
			blocked.Add(count)
			ended.Add(count)
			for range count {
				Go(func() {
					before()
					blocked.Done()
					<-release
					released.Add(1)
					ended.Done()
				})
			}
			blocked.Wait()
			After(time.Millisecond, func() { close(release) })
			ended.Wait()
			require.EqualValues(t, count, released.Load())
		})
	}
}

func TestOnlyATaskIsATask(t *testing.T) {
	var own, started bool
	inTask(func() {
		own = InTask()
		var done Signal
		go func() {
			started = InTask()
			done.Set()
		}()
		done.Wait()
	})
	require.True(t, own)
	require.False(t, started || InTask())
}

func TestTimersFireUnlessStoppedAndNeverEarly(t *testing.T) {
	stopped := After(time.Hour, func() { t.Error("a stopped timer fired") })
	began, fired := time.Now(), make(chan time.Duration)
	moved := After(time.Hour, func() { fired <- time.Since(began) })
	require.True(t, stopped.Stop())
	require.False(t, stopped.Stop())
	time.Sleep(5 * time.Millisecond) // The loop now sleeps for the hour.
	moved.Reset(20 * time.Millisecond)
	require.GreaterOrEqual(t, <-fired, 25*time.Millisecond)
	require.False(t, moved.Stop())
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	After(time.Millisecond, cancel)
	inTask(func() { new(Signal).WaitContext(ctx) })
	require.Error(t, ctx.Err())
}

func connected(t testing.TB) (*Conn, net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	accepted, err := l.Accept()
	require.NoError(t, err)
	c, err := Adopt(accepted.(*net.TCPConn))
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Close()
		peer.Close()
	})
	return c, peer
}

// There is more than the sockets hold, and enough events for the poller to change its way of sleeping.
func TestAConnectionEchoesEverythingAndThenEnds(t *testing.T) {
	c, peer := connected(t)
	Go(func() {
		_, _ = io.Copy(c, c)
		_ = c.CloseWrite()
	})
	one := make([]byte, 1)
	for began := time.Now(); time.Since(began) < 3*window; {
		_, err := peer.Write(one)
		require.NoError(t, err)
		_, err = io.ReadFull(peer, one)
		require.NoError(t, err)
	}
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = peer.Write(sent)
		_ = peer.(*net.TCPConn).CloseWrite()
	}()
	echoed, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, echoed))
}

func TestWaitsOnAConnectionEnd(t *testing.T) {
	read := func(c *Conn) (err error) {
		inTask(func() { _, err = c.Read(make([]byte, 8)) })
		return err
	}
	c, _ := connected(t)
	require.NoError(t, c.SetDeadline(time.Now().Add(5*time.Millisecond)))
	require.ErrorIs(t, read(c), os.ErrDeadlineExceeded)

	require.NoError(t, c.SetDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := c.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, c.SetDeadline(time.Time{}))
	After(5*time.Millisecond, func() { _ = c.SetReadDeadline(time.Unix(1, 0)) })
	require.ErrorIs(t, read(c), os.ErrDeadlineExceeded)

	require.NoError(t, c.SetDeadline(time.Time{}))
	After(5*time.Millisecond, func() { c.Close() })
	require.ErrorIs(t, read(c), net.ErrClosed)
	require.ErrorIs(t, read(c), net.ErrClosed)
}

func TestAHangUpIsSeenWithoutAReadAndLosesNothing(t *testing.T) {
	c, peer := connected(t)
	var hungUp Signal
	c.OnHangUp(hungUp.Set)
	_, err := peer.Write([]byte("last words"))
	require.NoError(t, err)
	peer.Close()
	hungUp.Wait()
	all, err := io.ReadAll(c)
	require.NoError(t, err)
	require.Equal(t, "last words", string(all))
}

func TestATaskIsReportedAsBlockedUnlessItHasDetached(t *testing.T) {
	for _, detaches := range []bool{false, true} {
		release, began := make(chan struct{}), make(chan stall, 1)
		Go(func() {
			seen := stall{current(), current().moves.Load()}
			if detaches {
				Detach()
			}
			began <- seen
			<-release
		})
		seen := <-began
		now := stall{seen.task, seen.task.moves.Load()}
		require.Eventually(t, func() bool {
			stacks := blockedAmong([]stall{now})
			return len(stacks) == 1 && strings.Contains(stacks[0], "[chan receive")
		}, time.Minute, time.Millisecond)
		require.Equal(t, detaches, len(blockedAmong([]stall{seen})) == 0)
		close(release)
	}
}

func TestWorkThatHasDetachedStaysOffTheLoopThroughItsWaits(t *testing.T) {
	turnsForAWait := func(start func(string, func())) (turns uint64) {
		var resume, done Signal
		start("", func() {
			defer done.Set()
			Detach()
			before := current().moves.Load()
			resume.Wait()
			turns = current().moves.Load() - before
		})
		require.Eventually(t, func() bool {
			resume.mu.Lock()
			defer resume.mu.Unlock()
			return resume.task != nil || resume.parked.L != nil
		}, time.Minute, time.Millisecond)
		resume.Set()
		done.Wait()
		return turns
	}
	require.Zero(t, turnsForAWait(Work))
	require.EqualValues(t, 1, turnsForAWait(GoFor))
}
