package regions_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"quorate/internal/tools/bench"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

var (
	repos  = flag.Int("repos", 100_000, "how many repositories BenchmarkFollower has")
	rate   = flag.Float64("rate", 1000, "its pushes a second")
	length = flag.Duration("length", 15*time.Second, "how long each of its loads lasts")
)

// BenchmarkFollower times a follower 80 ms from its primary: the first copy, the lag, a planned switch under load, and a forced one.
func BenchmarkFollower(t *testing.B) {
	a, link := start(t), &relay.Link{Delay: 40 * time.Millisecond}
	seed := uint64(0)
	load := func(setUp bool) *report.Report {
		seed++
		options := bench.Options{Duration: *length, Warmup: time.Second, Timeout: 30 * time.Second, Seed: seed, Prefix: "load/", SetUpOnly: setUp}
		result, err := bench.Run(t.Context(), bench.Target{URLs: a.URLs, Token: a.Token}, options,
			&bench.Fleet{Repos: *repos, Rate: *rate, Clients: 64, Zipf: 1, Reuse: !setUp})
		if assert.NoError(t, err) && !setUp {
			assert.Empty(t, result.Check.Breaches)
		}
		return result
	}
	timed := func(unit string, do func()) {
		began := time.Now()
		do()
		t.ReportMetric(time.Since(began).Seconds(), unit)
	}
	pushed := func(name string) {
		pushes := load(false).Rows[0].Pushes
		t.ReportMetric(pushes.WaitMs.Quantile(0.99), name+"-p99-ms")
		t.ReportMetric(float64(pushes.Refused), name+"-refused")
		t.ReportMetric(float64(pushes.Unknown), name+"-unknown")
	}
	load(true)
	pushed("alone")

	b := follow(t, a, link)
	timed("first-copy-s", func() { b.Quorate("status", "--wait", harness.Timeout.String()) })
	bounds := []float64{.1, .15, .2, .25, .3, .4, .5, .75, 1, 1.5, 2, 5, 15, 60, 600}
	copies := func() []float64 {
		var series []string
		for _, bound := range bounds {
			series = append(series, fmt.Sprintf(`quorate_follower_copy_seconds_bucket{le="%v"}`, bound))
		}
		return b.Metrics(series, "gateway1", "gateway2")
	}
	before := copies()
	pushed("followed")
	after := copies()
	for i := range after {
		after[i] -= before[i]
	}
	for unit, share := range map[string]float64{"lag-p50-under-s": 0.5, "lag-p99-under-s": 0.99, "lag-max-under-s": 1} {
		t.ReportMetric(bounds[slices.IndexFunc(after, func(n float64) bool { return n >= share*after[len(after)-1] })], unit)
	}

	var pushing sync.WaitGroup
	pushing.Go(func() { pushed("switch") })
	time.Sleep(*length / 3)
	timed("planned-s", func() { b.Quorate("promote") })
	pushing.Wait()
	a.Quorate("status", "--wait", harness.Timeout.String())
	killAll(b)
	timed("forced-s", func() { a.Quorate("promote", "--accept-loss") })
}
