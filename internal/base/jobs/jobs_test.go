package jobs

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
)

const patience = time.Minute

// model drives a scheduler by hand, with jobs that use as many cores as they are given here.
type model struct {
	*Scheduler
	now    time.Time
	demand map[*job]float64
	used   map[*job]time.Duration
}

func newModel(o Options) *model {
	m := &model{Scheduler: New(o), now: time.Now(), demand: map[*job]float64{}, used: map[*job]time.Duration{}}
	m.ticking, m.tickedAt = true, m.now
	return m
}

func (m *model) job(spec Spec, cores float64) *job {
	j := m.add(spec)
	m.demand[j] = cores
	return j
}

// run passes time, and returns how many cores each of those jobs has used on average.
func (m *model) run(d time.Duration, pushes bool, delay time.Duration, of ...*job) (cores []float64) {
	clear(m.used)
	for range d / tick {
		m.now = m.now.Add(tick)
		for j, demand := range m.demand {
			if j.running() {
				j.unpaid += time.Duration(demand * float64(tick))
				m.used[j] += time.Duration(demand * float64(tick))
			}
		}
		m.pushed.Store(pushes)
		m.adjust(m.now, delay)
		m.charge(m.now)
		m.plan(m.now)
	}
	for _, j := range of {
		cores = append(cores, float64(m.used[j])/float64(d))
	}
	return cores
}

func TestJobsUseWhatPushesLeaveAndNeverLessThanTheFloors(t *testing.T) {
	m := newModel(Options{Cores: 8})
	all := []*job{m.job(Spec{Class: Staging}, 1), m.job(Spec{Class: Request}, 2), m.job(Spec{Class: Maintenance}, 4)}
	require.InDeltaSlice(t, []float64{1, 2, 4}, m.run(10*time.Second, false, time.Second, all...), 0.05, "there is no push to give way to")
	require.InDeltaSlice(t, []float64{1, 2, 4}, m.run(10*time.Second, true, 0, all...), 0.05, "pushes do not wait")
	m.run(time.Second/5, true, time.Second)
	require.InDeltaSlice(t, []float64{1, 1, 0.25}, m.run(10*time.Second, true, time.Second, all...), 0.05)
	m.run(2*time.Second, true, 0)
	require.InDeltaSlice(t, []float64{1, 2, 4}, m.run(10*time.Second, true, 0, all...), 0.05)
}

func TestUpkeepLeavesPushesMostOfWhatAStarvedProcessGets(t *testing.T) {
	m := newModel(Options{Cores: 1})
	upkeep := []*job{m.job(Spec{Class: Cleaning}, 1), m.job(Spec{Class: Maintenance}, 1)}
	var own time.Duration
	// getting has pushes wait while the process and its children get so many cores, and returns what upkeep then uses of them.
	getting := func(process, children float64) []float64 {
		for range 10 * time.Second / tick {
			m.run(tick, true, time.Second)
			own += time.Duration(process * float64(tick))
			upkeep[0].advance(&worker{pid: 1}, time.Duration(children*float64(tick)))
			m.got.note(m.now, own)
		}
		return m.run(time.Minute, true, time.Second, upkeep...)
	}
	require.InDeltaSlice(t, []float64{0.25, 0.25}, getting(4, 0), 0.005)
	require.InDeltaSlice(t, []float64{1.0 / 16, 1.0 / 16}, getting(0.5, 0), 0.005)
	require.InDeltaSlice(t, []float64{1.0 / 16, 1.0 / 16}, getting(0.25, 0.25), 0.005, "Git's time counts too")
	require.InDeltaSlice(t, []float64{1.0 / 32, 1.0 / 32}, getting(0, 0), 0.005, "every job ends")
}

func TestBurstsOfRequestsKeepToFewCoresAndASteadyLoadGetsAll(t *testing.T) {
	m := newModel(Options{Cores: 10, MemoryBytes: 1 << 40})
	burst := func(lasts time.Duration, pushes bool) (cores float64) {
		var all []*job
		for range 20 {
			all = append(all, m.job(Spec{Class: Request}, 1))
		}
		for i, used := range m.run(lasts, pushes, 0, all...) {
			cores += used
			m.remove(all[i])
			delete(m.demand, all[i])
		}
		return cores
	}
	m.run(2*time.Second, true, 0)
	for range 20 {
		require.InDelta(t, 3, burst(5*tick, true), 0.5)
		m.run(10*tick, true, 0)
	}
	require.Greater(t, burst(20*time.Second, true), 9.5)
	m.run(2*time.Second, false, 0)
	require.InDelta(t, 10, burst(5*tick, false), 0.5, "there is no push to give way to")
}

func TestRepositoriesAndThenSubjectsGetEqualTime(t *testing.T) {
	m := newModel(Options{Cores: 1})
	all := []*job{
		m.job(Spec{Class: Request, Repo: "a", Subject: "bot"}, 1), m.job(Spec{Class: Request, Repo: "a", Subject: "bot"}, 1),
		m.job(Spec{Class: Request, Repo: "a", Subject: "ann"}, 1), m.job(Spec{Class: Request, Repo: "b"}, 4),
	}
	require.InDeltaSlice(t, []float64{0.25, 0, 0.25, 0.5}, m.run(time.Minute, false, 0, all...), 0.02)
}

func TestATenantGainsNothingBySpreadingItsJobsOverForks(t *testing.T) {
	m := newModel(Options{Cores: 1, MemoryBytes: 1 << 40})
	var all []*job
	for i := range 150 {
		all = append(all, m.job(Spec{Class: Request, Repo: fmt.Sprint("noisy/app~", i)}, 1))
	}
	all = append(all, m.job(Spec{Class: Request, Repo: "quiet/app"}, 1), m.job(Spec{Class: Request, Repo: "quiet/lib"}, 1))
	cores := m.run(30*time.Second, false, 0, all...)
	require.InDeltaSlice(t, []float64{0.25, 0.25}, cores[150:], 0.02)
	require.Positive(t, slices.Min(cores), "each fork gets its turn")
}

func TestATenantsShareFollowsItsWeight(t *testing.T) {
	m := newModel(Options{Cores: 1})
	all := []*job{m.job(Spec{Class: Request, Repo: "a/app"}, 1), m.job(Spec{Class: Request, Repo: "b/app"}, 1)}
	all[0].path.tenant().weight = 3
	require.InDeltaSlice(t, []float64{0.75, 0.25}, m.run(time.Minute, false, 0, all...), 0.02)
}

func TestASubjectsFetchesDoNotWaitOutItsClone(t *testing.T) {
	m := newModel(Options{Cores: 8})
	of := func(subject, kind string) *job { return m.job(Spec{Class: Request, Subject: subject, Kind: kind}, 1) }
	all := []*job{of("bot", "clone"), of("bot", "clone")}
	m.run(time.Second, true, time.Second) // Pushes leave the class only its floor, of one core.
	all = append(all, of("bot", "fetch"))
	require.InDeltaSlice(t, []float64{0.5, 0, 0.5}, m.run(time.Minute, true, time.Second, all...), 0.02)
	all = append(all, of("ann", "fetch"))
	require.InDeltaSlice(t, []float64{0.25, 0, 0.25, 0.5}, m.run(time.Minute, true, time.Second, all...), 0.02, "a subject has one share")
}

func TestNewcomersDoNotStarveALongJob(t *testing.T) {
	m := newModel(Options{Cores: 1})
	long, total := m.job(Spec{Class: Request, Repo: "long"}, 1), 0.0
	for i := range 100 {
		short := m.job(Spec{Class: Request, Repo: fmt.Sprint(i)}, 1)
		total += m.run(4*tick, false, 0, long)[0] / 100
		m.remove(short)
		delete(m.demand, short)
	}
	require.InDelta(t, 0.5, total, 0.1)
}

func TestJobsThatOnlyWaitKeepNobodyFromRunning(t *testing.T) {
	m := newModel(Options{Cores: 1})
	for range 10 {
		m.job(Spec{Class: Request}, 0)
	}
	last := m.job(Spec{Class: Request}, 1)
	m.run(time.Second, false, 0)
	require.InDelta(t, 1, m.run(time.Second, false, 0, last)[0], 0.05)
}

func TestJobsStartOnlyWithinMemoryAndDiskButForOne(t *testing.T) {
	for _, large := range []Spec{{MemoryBytes: 600 << 20}, {DiskPart: 0.6}} {
		m := newModel(Options{Cores: 8, MemoryBytes: 1 << 30})
		fits, extra, waits, small := m.job(large, 0), m.job(large, 0), m.job(large, 0), m.job(Spec{}, 0)
		m.run(time.Second, false, 0)
		require.Equal(t, []bool{true, true, false, true}, []bool{fits.started, extra.started, waits.started, small.started})
		Unreserve(context.WithValue(t.Context(), jobKey{}, fits))
		m.run(tick, false, 0)
		require.True(t, waits.started)
	}
}

func TestOneTenantsJobsLeaveMemoryForAnothers(t *testing.T) {
	m := newModel(Options{Cores: 1, MemoryBytes: 20 * leastMemoryBytes})
	for i := range 150 {
		m.job(Spec{Class: Request, Repo: fmt.Sprint("noisy/app~", i)}, 1)
	}
	m.run(10*time.Second, false, 0)
	quiet := m.job(Spec{Class: Request, Repo: "quiet/app"}, 1)
	m.run(10*tick, false, 0)
	require.True(t, quiet.started)
}

func TestTheHolderOfALockIsNotPausedWhileAnybodyWaitsForIt(t *testing.T) {
	m := newModel(Options{Cores: 8})
	holder := m.job(Spec{Class: Maintenance}, 1)
	var lock Mutex
	lock.Lock(context.WithValue(t.Context(), jobKey{}, holder))
	require.InDelta(t, 0.25, m.run(10*time.Second, true, time.Second, holder)[0], 0.05)
	taken := make(chan struct{})
	go func() {
		lock.Lock(t.Context())
		close(taken)
	}()
	require.Eventually(t, func() bool { return lock.waiters.Load() == 1 }, patience, time.Millisecond)
	require.InDelta(t, 1, m.run(10*time.Second, true, time.Second, holder)[0], 0.05)
	lock.Unlock()
	<-taken
}

func TestATimeoutDoesNotCountPauses(t *testing.T) {
	m := newModel(Options{Cores: 1})
	j := m.job(Spec{Class: Request}, 1)
	j.pause(time.Now())
	ctx, cancel := WithTimeout(context.WithValue(t.Context(), jobKey{}, j), time.Millisecond)
	defer cancel()
	time.Sleep(5 * tick)
	require.NoError(t, ctx.Err())
	m.mu.Lock()
	j.resume(time.Now())
	m.mu.Unlock()
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
}

// pressed returns a scheduler on which pushes always wait.
func pressed() (s *Scheduler) {
	s = New(Options{Cores: 1, Delay: func() time.Duration {
		s.NotePush()
		return time.Second
	}})
	return s
}

func TestAChildIsStoppedAndContinuedAndEndsWithItsAsker(t *testing.T) {
	s := pressed()
	ctx, leave := context.WithCancel(t.Context())
	pids, ended := make(chan int), make(chan error, 4)
	// With several, some have to be paused however little of a busy machine each gets.
	for i := range cap(ended) {
		go func() {
			ended <- s.Run(ctx, Spec{Class: Maintenance, Repo: fmt.Sprint(i)}, func(ctx context.Context) error {
				cmd := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
				cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
				if err := cmd.Start(); err != nil {
					return err
				}
				defer Adopt(ctx, cmd.Process.Pid)(0)
				select {
				case pids <- cmd.Process.Pid:
				case <-ctx.Done():
				}
				return cmd.Wait()
			})
		}()
	}
	pid := <-pids
	for _, state := range []string{") T ", ") R ", ") T "} {
		require.Eventually(t, func() bool {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			return strings.Contains(string(stat), state)
		}, patience, time.Millisecond)
	}
	leave()
	for range cap(ended) {
		require.Error(t, <-ended)
	}
}

func TestGoCodeIsChargedAndPausedAndStillFinishes(t *testing.T) {
	s := pressed()
	var paused atomic.Int32
	ended := make(chan error, 4)
	for i := range cap(ended) {
		go func() {
			ended <- s.Run(t.Context(), Spec{Class: Maintenance, Repo: fmt.Sprint(i)}, func(ctx context.Context) error {
				for began := time.Now(); jobOf(ctx).running() && time.Since(began) < patience && paused.Load() == 0; {
					runtime.Gosched()
				}
				if !jobOf(ctx).running() {
					paused.Add(1)
				}
				return Yield(ctx)
			})
		}()
	}
	for range cap(ended) {
		require.NoError(t, <-ended)
	}
	require.NotZero(t, paused.Load())
	require.Empty(t, s.classes[Maintenance].accounts.children)
}

func TestAJobWhoseAskerHasLeftNeverStarts(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	leave()
	err := New(Options{}).Run(ctx, Spec{}, func(context.Context) error { return nil })
	require.ErrorIs(t, err, context.Canceled)
}

func TestOneSubjectsTransfersTakeTurnsAndLeaveNothingBehind(t *testing.T) {
	transfers := NewTransfers()
	var sending sync.WaitGroup
	var behind atomic.Int32
	behind.Store(20)
	// None ends before each has sent some megabytes.
	for range behind.Load() {
		sending.Go(func() {
			transfer := transfers.Begin("repo", "bot")
			defer transfer.End()
			for sent, began := 0, time.Now(); behind.Load() > 0 && time.Since(began) < patience; sent++ {
				assert.NoError(t, transfer.Sent(t.Context(), 1<<20))
				if sent == 4 {
					behind.Add(-1)
				}
				time.Sleep(time.Millisecond)
			}
			assert.Zero(t, behind.Load())
		})
	}
	sending.Wait()
	require.Empty(t, transfers.scheduler.classes[Request].accounts.children)
}

func TestALongAnswersReaderIsATransferUntilItIsClosed(t *testing.T) {
	transfers := NewTransfers()
	open := func() int {
		transfers.scheduler.mu.Lock()
		defer transfers.scheduler.mu.Unlock()
		return len(transfers.scheduler.classes[Request].jobs)
	}
	r := transfers.Reader(t.Context(), "repo", "bot", io.NopCloser(bytes.NewReader(make([]byte, 3*unscheduledBytes))))
	_, err := io.CopyN(io.Discard, r, 2*unscheduledBytes)
	require.NoError(t, err)
	require.Equal(t, 1, open())
	for range 2 {
		require.NoError(t, r.Close())
		_, _ = r.Read(make([]byte, 1))
		require.Zero(t, open())
	}
}

func TestATenantLeavesMemoryForAWholeJob(t *testing.T) {
	m := newModel(Options{Cores: 8, MemoryBytes: 4*leastMemoryBytes - 1})
	for i := range 10 {
		m.job(Spec{Class: Request, Repo: fmt.Sprint("slow/app", i)}, 0) // They wait for their clients.
	}
	m.run(time.Second, false, 0)
	quiet := m.job(Spec{Class: Request, Repo: "quiet/app"}, 1)
	m.run(10*tick, false, 0)
	require.True(t, quiet.started)
}

func TestAClientWhoseJobsPileUpIsToldBusyAndNobodyElseIs(t *testing.T) {
	m := newModel(Options{Cores: 1})
	bot := Spec{Class: Request, Repo: "ci/app", Subject: "bot", MayRefuse: true}
	for range 100 {
		require.False(t, m.isStanding(bot), "a burst is served whole")
		m.job(bot, 1)
	}
	m.classes[Request].jobs[0].arrived = time.Now().Add(-time.Minute)
	require.ErrorIs(t, m.Run(t.Context(), bot, nil), admission.ErrBusy)
	ada := bot
	ada.Subject = "ada"
	require.False(t, m.isStanding(ada))
}

func TestTheHolderOfAPermitIsNotPausedWhileAnybodyWaitsForOne(t *testing.T) {
	m := newModel(Options{Cores: 8})
	holder, permits := m.job(Spec{Class: Maintenance}, 1), NewPermits(1)
	inJob := context.WithValue(t.Context(), jobKey{}, holder)
	require.NoError(t, permits.Acquire(inJob))
	require.InDelta(t, 0.25, m.run(10*time.Second, true, time.Second, holder)[0], 0.05)
	taken := make(chan error)
	go func() { taken <- permits.Acquire(t.Context()) }()
	require.Eventually(t, func() bool { return permits.waiters.Load() == 1 }, patience, time.Millisecond)
	require.InDelta(t, 1, m.run(10*time.Second, true, time.Second, holder)[0], 0.05)
	permits.Release(inJob)
	require.NoError(t, <-taken)
	require.Empty(t, holder.held)
}

func TestUpkeepWaitsForAReplicaThatCatchesUpButNotForEver(t *testing.T) {
	m := newModel(Options{Cores: 8})
	all := []*job{m.job(Spec{Class: Repair}, 1), m.job(Spec{Class: Cleaning}, 1), m.job(Spec{Class: Maintenance}, 1)}
	catchUp := func(lasts time.Duration) (cores []float64) {
		const step = remembered / 2
		cores = make([]float64, len(all))
		for range lasts / step {
			m.catchUp.note(m.now)
			for i, used := range m.run(step, false, 0, all...) {
				cores[i] += used * float64(step) / float64(lasts)
			}
		}
		return cores
	}
	require.InDeltaSlice(t, []float64{1, 0, 0}, catchUp(5*time.Second), 0.05)
	m.run(catchUpLingers, false, 0)
	require.InDeltaSlice(t, []float64{1, 1, 1}, m.run(10*time.Second, false, 0, all...), 0.05)
	require.InDeltaSlice(t, []float64{1, 0.5, 0.5}, catchUp(4*maxHold), 0.05)
}
