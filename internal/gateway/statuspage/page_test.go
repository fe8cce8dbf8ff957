package statuspage

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
)

// rig is a cluster that counts how often it is asked, and a clock.
type rig struct {
	surveys
	time  time.Time
	nodes []types.NodeStatus
	asked int
}

func newRig(nodes int) *rig {
	r := &rig{time: time.Unix(1e9, 0), nodes: make([]types.NodeStatus, nodes)}
	r.now = func() time.Time { return r.time }
	r.sleep = func(d time.Duration) { r.time = r.time.Add(max(d, 0)) }
	r.ask = func(context.Context) *types.Status {
		r.asked++
		return &types.Status{Nodes: append([]types.NodeStatus{}, r.nodes...)}
	}
	return r
}

func (r *rig) after(d time.Duration) *view {
	r.time = r.time.Add(d)
	return newView("gateway1", r.latest(), &activity.Tally{}, r.time)
}

func TestManyViewersShareOneSurvey(t *testing.T) {
	r := newRig(3)
	var viewers sync.WaitGroup
	for range 50 {
		viewers.Go(func() { r.latest() })
	}
	viewers.Wait()
	require.Equal(t, 1, r.asked)
	r.after(5 * time.Second)
	require.Equal(t, 2, r.asked)
}

func TestEachRefreshGetsANewSurveyAndNoneComesEarly(t *testing.T) {
	r := newRig(3)
	ask, start := r.ask, r.time
	r.ask = func(ctx context.Context) *types.Status {
		r.time = r.time.Add(300 * time.Millisecond)
		return ask(ctx)
	}
	var last time.Time
	for i, delay := range []time.Duration{20, 5, 30, 10, 10} {
		r.time = start.Add(time.Duration(i)*5*time.Second + delay*time.Millisecond)
		asked := r.latest().Time
		require.Equal(t, i+1, r.asked)
		require.GreaterOrEqual(t, asked.Sub(last), 5*time.Second)
		last = asked
	}
}

func TestALargeClusterIsAskedLessOften(t *testing.T) {
	r := newRig(1100)
	r.after(0)
	r.after(30 * time.Second)
	require.Equal(t, 1, r.asked)
	r.after(5 * time.Second)
	require.Equal(t, 2, r.asked)
}

func TestARepairShowsProgressWhileItStillFindsMore(t *testing.T) {
	r := newRig(1)
	see := func(after time.Duration, stale, repaired int) []repair {
		r.nodes[0] = types.NodeStatus{Name: "node1", Up: true, Stale: stale, Repaired: repaired}
		return r.after(after).Repairs
	}
	require.Zero(t, see(0, 100, 20)[0].Left)
	progress := see(10*time.Second, 4000, 1020)[0]
	require.Equal(t, repair{r.nodes[0], 5000, 1000, 40 * time.Second}, progress)
	require.Equal(t, 30, see(time.Hour, 30, 5000)[0].All, "nobody looked meanwhile")
	require.Equal(t, 20, see(5*time.Second, 20, 3)[0].All, "the node has restarted")
	require.Empty(t, see(5*time.Second, 0, 23))
	require.Equal(t, 7, see(5*time.Second, 7, 23)[0].All)
}

func TestAViewerWhoComesLateInASlowSurveyGetsTheNext(t *testing.T) {
	r := newRig(3)
	r.latest()
	ask, late, waits := r.ask, r.time.Add(time.Minute), make(chan struct{})
	r.now = func() time.Time { return late }
	shown := make(chan *survey)
	r.ask = func(ctx context.Context) *types.Status {
		r.ask, late = ask, late.Add(time.Minute)
		arrive := sync.OnceFunc(func() { close(waits) })
		r.now = func() time.Time { arrive(); return late }
		go func() { shown <- r.latest() }()
		<-waits
		return ask(ctx)
	}
	slow := r.latest()
	require.Equal(t, slow.Time.Add(time.Minute), (<-shown).Time)
}

func TestNothingIsChartedFromBeforeTheGatewayStarted(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := rateChart((&activity.Tally{Since: now.Add(-7 * time.Second)}).Samples(now))
	require.Equal(t, "M116.5 100.0h0L117.5 100.0h0", c.Lines[2].Path)
	require.Contains(t, c.Tips[0], "failed: –")
}

func TestANodeThatDoesNotCountIsNotGreen(t *testing.T) {
	for state, n := range map[string]types.NodeStatus{
		"waiting": {WaitingGroups: 1}, "other version": {Incompatible: true}, "refilling": {RefillingGroups: 1, Stale: 9},
		"lost its data": {LostGroups: 1},
	} {
		n.Up = true
		require.Equal(t, state, describe(n).State)
		require.NotEqual(t, "good", describe(n).Level)
	}
}

func TestLatencyHasAGapWhereThereWereNoPushes(t *testing.T) {
	c := latencyChart([]activity.Sample{{Median: 2 * time.Millisecond, P99: 35 * time.Millisecond}, {}, {Median: 10 * time.Millisecond}, {Median: 20 * time.Millisecond}})
	require.Equal(t, "40", c.Top)
	require.Equal(t, line{"median", "first", "M0.5 95.0h0M2.5 75.0h0L3.5 50.0h0", "20 ms"}, c.Lines[0])
	require.Equal(t, "–", c.Lines[1].Now)
}

func TestAmountsAreRounded(t *testing.T) {
	for x, text := range map[float64]string{0: "0", 0.2: "0.2", 1.26: "1.3", 3: "3", 9.99: "10", 12345.6: "12,346"} {
		require.Equal(t, text, amount(x))
	}
}
