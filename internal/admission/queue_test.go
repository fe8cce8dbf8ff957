package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These tests run on synctest's clock, so their times are exact on any machine.

func queueOf(p Policy) *Queue {
	return NewQueue(&Load{}, Policies{Live: p})
}

// order queues works behind a held turn, and returns them as they are served.
func order(t *testing.T, q *Queue, first Work, works ...Work) (served []Work) {
	turn, err := q.Acquire(t.Context(), first)
	require.NoError(t, err)
	var all sync.WaitGroup
	for _, w := range works {
		all.Go(func() {
			_ = q.Do(t.Context(), w, func() error { served = append(served, w); return nil })
		})
		time.Sleep(time.Microsecond)
	}
	turn.Release()
	all.Wait()
	time.Sleep(reviewGap)
	return served
}

func TestTurnsGoByRepositoryThenBySubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bot, ada := Work{Class: Read, Repo: "storm", Subject: "bot"}, Work{Class: Read, Repo: "storm", Subject: "ada"}
		push, quiet := Work{Class: Push, Repo: "storm", Subject: "bot"}, Work{Class: Read, Repo: "quiet"}
		served := order(t, queueOf(Policy{Least: 1, Most: 1, MaxWaiting: 10}), bot, bot, bot, bot, ada, push, quiet)
		require.Equal(t, []Work{quiet, push, bot, ada, bot, bot}, served)
	})
}

func TestPushesDoNotStarveTheirRepositorysReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		push, read := Work{Class: Push}, Work{Class: Read}
		served := order(t, queueOf(Policy{Least: 1, Most: 1, MaxWaiting: 30}), push, append(slices.Repeat([]Work{push}, 20), read)...)
		require.Equal(t, begunInARow, slices.Index(served, read))
	})
}

func TestAFullQueueRefusesTheLongestLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storm, quiet := Work{Class: Read, Repo: "storm"}, Work{Class: Read, Repo: "quiet"}
		served := order(t, queueOf(Policy{Least: 1, Most: 1, MaxWaiting: 3}), storm, storm, storm, storm, storm, quiet)
		require.Equal(t, []Work{quiet, storm, storm}, served)
	})
}

func TestStormsLeaveAQuarterOfTheTurns(t *testing.T) {
	q, taken := queueOf(Policy{Least: 8, Most: 8}), 0
	for i := range 20 {
		if q.TryAcquire(Work{Class: Read, Repo: fmt.Sprint("storm", i%2)}) != nil {
			taken++
		}
	}
	require.Equal(t, 6, taken)
	require.NotNil(t, q.TryAcquire(Work{Class: Read, Repo: "quiet"}))
}

func TestAWaiterThatLeavesHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, w := queueOf(Policy{Least: 1, Most: 1, MaxWaiting: 1, MaxWait: time.Minute}), Work{Class: Read}
		q.pools[Read].live = false // Or the first turn would lapse.
		first := q.TryAcquire(w)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := q.Acquire(ctx, w)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = q.Acquire(t.Context(), w)
		require.ErrorIs(t, err, ErrBusy)
		first.Release()
		first.Release()
		require.NotNil(t, q.TryAcquire(w))
		require.Nil(t, q.TryAcquire(w))
		time.Sleep(reviewGap)
	})
}

// model is a gateway's queue before a cluster that serves in order of arrival.
type model struct {
	queue *Queue
	cores chan struct{}
	// route is the time of a request that is not spent in the cluster.
	route   atomic.Int64
	clients sync.WaitGroup
}

const (
	modelCores    = 16
	modelWork     = 4 * time.Millisecond
	modelCapacity = modelCores * int(time.Second/modelWork)
)

// tally is how one kind of client fared.
type tally struct {
	mu             sync.Mutex
	waits, refused []time.Duration
}

func p99(waits []time.Duration) time.Duration {
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func runModel(t *testing.T, test func(*testing.T, *model)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &model{queue: NewQueue(&Load{}, GatewayPolicies(8192, 5*time.Second)), cores: make(chan struct{}, modelCores)}
		m.route.Store(int64(time.Millisecond))
		m.offer(100, time.Second, m.serve, "warm-up")
		m.clients.Wait()
		test(t, m)
		time.Sleep(reviewGap)
	})
}

func (m *model) serve(turn *Turn) {
	m.cores <- struct{}{}
	time.Sleep(modelWork)
	<-m.cores
	time.Sleep(time.Duration(m.route.Load()))
	turn.Observe()
}

func (m *model) regime() regime {
	live := m.queue.pools[Read]
	live.mu.Lock()
	defer live.mu.Unlock()
	return live.detector.regime
}

// offer sends requests at a steady rate, to each of repos in turn.
func (m *model) offer(rate int, length time.Duration, serve func(*Turn), repos ...string) *tally {
	result := &tally{}
	m.clients.Go(func() {
		for i := range rate * int(length/time.Second) {
			time.Sleep(time.Second / time.Duration(rate))
			m.clients.Go(func() {
				began, list := time.Now(), &result.refused
				if turn, err := m.queue.Acquire(context.Background(), Work{Class: Read, Repo: repos[i%len(repos)]}); err == nil {
					serve(turn)
					turn.Release()
					list = &result.waits
				}
				result.mu.Lock()
				defer result.mu.Unlock()
				*list = append(*list, time.Since(began))
			})
		}
	})
	return result
}

// crowd starts clients that each wait for an answer before they ask again, until end. Check sees each turn.
func (m *model) crowd(t *testing.T, clients int, end time.Time, repoOf func(request int) string, check func(*Turn)) {
	for client := range clients {
		m.clients.Go(func() {
			for i := client; time.Now().Before(end); i += clients + 1 {
				if turn, err := m.queue.Acquire(t.Context(), Work{Class: Read, Repo: repoOf(i)}); assert.NoError(t, err) {
					check(turn)
					m.serve(turn)
					turn.Release()
				}
			}
		})
	}
}

func names(prefix string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprint(prefix, i))
	}
	return all
}

func TestAQuietRepositoryIsServedAtThreeTimesCapacity(t *testing.T) {
	for _, storms := range []int{1, 2, 40} {
		t.Run(fmt.Sprint(storms, " storms"), func(t *testing.T) {
			runModel(t, func(t *testing.T, m *model) {
				storm := m.offer(3*modelCapacity, 8*time.Second, m.serve, names("storm", storms)...)
				m.offer(100, 4*time.Second, m.serve, names("early", 100)...)
				time.Sleep(4 * time.Second)
				quiet := m.offer(100, 4*time.Second, m.serve, names("quiet", 100)...)
				m.clients.Wait()
				require.Zero(t, len(quiet.refused))
				require.Less(t, p99(quiet.waits), 2*(modelWork+time.Millisecond))
				require.Greater(t, len(storm.waits), 7*modelCapacity, "the cluster stays busy")
				require.Less(t, median(storm.refused), 10*time.Millisecond, "refusals are prompt")
			})
		})
	}
}

// A real cluster does more for each write to the disk and the network, the more work it is given at once.
func TestBroadWorkMayFillAClusterThatBatches(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		const rate, batchTime = 8000, 20 * time.Millisecond
		var inside atomic.Int32
		serve := func(turn *Turn) {
			time.Sleep(modelWork + batchTime*time.Duration(min(inside.Add(1), 100))/100)
			inside.Add(-1)
			turn.Observe()
		}
		all := m.offer(rate, 4*time.Second, serve, names("r", 5000)...)
		m.clients.Wait()
		require.Zero(t, len(all.refused))
		require.Less(t, p99(all.waits), 2*(modelWork+batchTime))
	})
}

// batching is a cluster whose calls take longer the more there are at once, but less than in proportion.
func batching() func(*Turn) {
	var inside atomic.Int32
	return func(turn *Turn) {
		time.Sleep(modelWork + time.Duration(inside.Add(1))*100*time.Microsecond)
		inside.Add(-1)
		turn.Observe()
	}
}

func TestAStormThatTheClusterCanServeIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		serve := batching() // It serves 10,000 calls a second when full, and a third of that at the tolerance.
		quiet := m.offer(100, 20*time.Second, serve, names("quiet", 100)...)
		busy := m.offer(8000, 20*time.Second, serve, "busy")
		m.clients.Wait()
		require.Zero(t, len(quiet.refused)+len(busy.refused))
		require.Less(t, median(busy.waits), 30*time.Millisecond)
	})
}

func TestAStormIsNeverRefusedForADelayThatALimitCannotCure(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.crowd(t, 1500, time.Now().Add(15*time.Second), func(int) string { return "storm" }, func(turn *Turn) {
			assert.Less(t, turn.Waited(), 2*fairWait)
		})
		m.route.Store(int64(7 * time.Millisecond))
		m.offer(100, 15*time.Second, m.serve, names("quiet", 100)...)
		m.clients.Wait()
	})
}

func TestALimitThatAStallCausedIsLifted(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		fast := batching()
		serve := func(turn *Turn) {
			m.cores <- struct{}{}
			<-m.cores
			fast(turn)
		}
		m.offer(100, 30*time.Second, serve, names("quiet", 100)...)
		m.offer(7000, 25*time.Second, serve, names("busy", 40)...)
		time.Sleep(5 * time.Second)
		for range modelCores {
			m.cores <- struct{}{}
		}
		time.Sleep(2 * time.Second)
		for range modelCores {
			<-m.cores
		}
		time.Sleep(18 * time.Second)
		late := m.offer(7000, 5*time.Second, serve, names("busy", 40)...)
		m.clients.Wait()
		require.Zero(t, len(late.refused))
		require.Less(t, p99(late.waits), 30*time.Millisecond)
	})
}

func TestABusyRepositoryDoesNotWaitBecauseAnotherStorms(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.route.Store(int64(6 * time.Millisecond)) // No limit brings the delay back to calm, so it sinks.
		end := time.Now().Add(12 * time.Second)
		m.crowd(t, 1000, end, func(int) string { return "storm" }, func(*Turn) {})
		m.offer(100, 12*time.Second, m.serve, names("quiet", 100)...)
		time.Sleep(3 * time.Second)
		busy := m.offer(900, 9*time.Second, m.serve, names("busy", 3)...)
		m.clients.Wait()
		require.Zero(t, len(busy.refused))
		require.Less(t, p99(busy.waits), 20*time.Millisecond)
	})
}

// A backlog from an outage has been taken for an overload. A few bots, who are spared, keep the cluster too slow for the limit to rise.
func TestALimitThatSinksToNothingRefusesNobody(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		for range modelCores - 6 {
			m.cores <- struct{}{}
		}
		m.crowd(t, stormTurns-4, time.Now().Add(30*time.Second), func(int) string { return "bots" }, func(*Turn) {})
		busy := m.offer(250, 30*time.Second, m.serve, "busy")
		time.Sleep(time.Second)
		live := m.queue.pools[Read]
		live.mu.Lock()
		live.detector.regime, live.detector.changed, live.detector.stormed = overload, time.Now(), true
		live.limit.startAt(time.Now(), 1)
		live.mu.Unlock()
		m.offer(1000, time.Second, m.serve, "busy")
		m.clients.Wait()
		require.Zero(t, len(busy.refused))
	})
}

func TestNoiseMakesNobodyWait(t *testing.T) {
	for _, repos := range []int{1, 20, 2000} {
		t.Run(fmt.Sprint(repos, " repositories"), func(t *testing.T) {
			runModel(t, func(t *testing.T, m *model) {
				var waited atomic.Int64
				serve := func(turn *Turn) {
					waited.Add(int64(turn.Waited()))
					m.serve(turn)
				}
				m.offer(50, 20*time.Second, serve, names("quiet", 100)...)
				m.offer(500, 20*time.Second, serve, names("r", repos)...)
				noise := rand.New(rand.NewPCG(1, 2))
				for range 50 {
					m.route.Store(int64(time.Millisecond) << noise.IntN(7))
					time.Sleep(400 * time.Millisecond)
				}
				m.clients.Wait()
				require.Zero(t, waited.Load())
			})
		})
	}
}

func TestClientsThatWaitForEachAnswerAreLimitedOnlyIfTheyShareFewRepositories(t *testing.T) {
	for repos, limited := range map[int]bool{2: true, 5000: false} {
		t.Run(fmt.Sprint(repos, " repositories"), func(t *testing.T) {
			runModel(t, func(t *testing.T, m *model) {
				var waited atomic.Bool
				m.crowd(t, 1000, time.Now().Add(8*time.Second), func(i int) string { return fmt.Sprint("r", i%repos) }, func(turn *Turn) {
					waited.CompareAndSwap(false, turn.Waited() > 0)
				})
				m.offer(100, 4*time.Second, m.serve, names("early", 100)...)
				time.Sleep(4 * time.Second)
				quiet := m.offer(100, 4*time.Second, m.serve, names("quiet", 100)...)
				m.clients.Wait()
				require.Equal(t, limited, waited.Load())
				require.Equal(t, limited, p99(quiet.waits) < 2*(modelWork+time.Millisecond))
			})
		})
	}
}

func TestABurstThatCanWaitIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.offer(100, 3*time.Second, m.serve, names("quiet", 100)...)
		burst := m.offer(2*modelCapacity, time.Second, m.serve, "storm")
		m.clients.Wait()
		require.Zero(t, len(burst.refused))
		require.Greater(t, p99(burst.waits), 100*time.Millisecond)
		require.NotEqual(t, unlimited, m.regime())
		time.Sleep(2 * idleTime)
		require.Equal(t, unlimited, m.regime(), "the limit ends by itself")
	})
}

func TestALongerRouteIsNotTakenForAQueue(t *testing.T) {
	for _, lasting := range []time.Duration{300 * time.Millisecond, 8 * time.Second} {
		t.Run(lasting.String(), func(t *testing.T) {
			runModel(t, func(t *testing.T, m *model) {
				const route = 100 * time.Millisecond
				all := m.offer(modelCapacity/2, 18*time.Second, m.serve, names("r", 2000)...)
				time.Sleep(9 * time.Second)
				usual := m.route.Swap(int64(route))
				time.Sleep(lasting)
				m.route.Store(usual)
				m.clients.Wait()
				require.Zero(t, len(all.refused))
				require.Less(t, slices.Max(all.waits), route+2*modelWork, "nothing waited")
			})
		})
	}
}

func TestALongerRouteAndMoreWorkAtOnceAreGotOver(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		const route = 100 * time.Millisecond
		m.route.Store(int64(route))
		early := m.offer(modelCapacity/4, 8*time.Second, m.serve, names("r", 2000)...)
		time.Sleep(8 * time.Second)
		late := m.offer(modelCapacity/4, 2*time.Second, m.serve, names("r", 2000)...)
		m.clients.Wait()
		require.Zero(t, len(early.refused))
		require.Less(t, p99(late.waits), route+2*modelWork)
	})
}

func TestLostCapacityIsShared(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.offer(modelCapacity*3/4, 20*time.Second, m.serve, "busy")
		m.offer(100, 16*time.Second, m.serve, names("early", 100)...)
		time.Sleep(9 * time.Second)
		for range modelCores / 2 {
			m.cores <- struct{}{}
		}
		time.Sleep(7 * time.Second)
		quiet := m.offer(100, 4*time.Second, m.serve, names("quiet", 100)...)
		m.clients.Wait()
		require.Less(t, p99(quiet.waits), 2*(modelWork+time.Millisecond))
	})
}

func TestWorkThatIsStuckGivesUpItsTurn(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.offer(2*modelCapacity, 4*time.Second, m.serve, "storm")
		m.offer(100, time.Second, m.serve, names("early", 100)...)
		time.Sleep(time.Second)
		m.offer(200, 3*time.Second, func(*Turn) { time.Sleep(3 * time.Second) }, names("lost", 600)...)
		quiet := m.offer(100, 3*time.Second, m.serve, names("quiet", 100)...)
		m.clients.Wait()
		require.Zero(t, len(quiet.refused))
		require.Less(t, p99(quiet.waits), minLapse)
	})
}
