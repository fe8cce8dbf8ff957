package faults_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/dev/bench"
	"quorate/internal/dev/bench/content"
	"quorate/internal/dev/bench/report"
	"quorate/test/harness"
)

// The workloads are small enough for two cores.
func fleet() bench.Workload {
	return &bench.Fleet{Repos: 4, Rate: 100, Clients: 1, Zipf: 1, Writers: 64}
}

func storm(land bool) bench.Workload {
	return &bench.Monorepo{Bots: 20, Refs: 1000, Shape: content.Shape{20, 4, 12}, Land: land, Machines: 2, Backoff: 50 * time.Millisecond}
}

// load is a workload that runs until it is finished.
type load struct {
	*trial
	// repos are its repositories, the busiest first.
	repos  []string
	enough chan struct{}
	done   chan struct{}
	report *report.Report
	err    error
}

// startLoad returns once pushes are being acknowledged.
func (c *trial) startLoad(prefix string, workload bench.Workload) *load {
	c.t.Helper()
	l := &load{trial: c, enough: make(chan struct{}), done: make(chan struct{})}
	began := make(chan struct{})
	target := bench.Target{URLs: c.URLs, Token: c.Token, Enough: l.enough, Failed: c.failures.add, Progress: func(phase string) {
		if phase == "warming up" {
			close(began)
		}
	}}
	go func() {
		defer close(l.done)
		options := bench.Options{Duration: *length + 5*harness.Timeout, Timeout: 30 * time.Second, Reads: 2, Seed: *seed, Prefix: prefix}
		l.report, l.err = bench.Run(c.t.Context(), target, options, workload)
	}()
	select {
	case <-began:
	case <-l.done:
		require.NoError(c.t, l.err)
	}
	l.repos = c.repos(prefix)
	l.awaitProgress()
	return l
}

// awaitProgress waits until the busiest repository has committed more entries.
func (l *load) awaitProgress() {
	l.t.Helper()
	const entries = 20
	from := l.awaitShown(l.repos[0], func(shown types.Repo) bool { return shown.Quorum }).Position
	l.awaitShown(l.repos[0], func(shown types.Repo) bool { return shown.Position >= from+entries })
}

func (l *load) coordinator() string {
	l.t.Helper()
	return l.awaitShown(l.repos[0], func(shown types.Repo) bool { return shown.Coordinator != "" }).Coordinator
}

// finish ends the load, and requires that it broke no promise and met no failure that an outage does not explain.
func (l *load) finish() {
	l.t.Helper()
	l.awaitProgress()
	close(l.enough)
	<-l.done
	requireKept(l.trial, l.report, l.err)
}

func requireKept(c *trial, result *report.Report, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
	pushes := result.Rows[0].Pushes
	c.t.Logf("%s: %d pushes acknowledged, %d lost a race, %d refused, %d unknown", result.Workload, pushes.OK, pushes.Lost, pushes.Refused, pushes.Unknown)
	require.Empty(c.t, result.Check.Breaches)
	require.Empty(c.t, c.failures.unexplained())
}
