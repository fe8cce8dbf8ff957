package test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/bench/report"
	"quorate/test/harness"
)

// BenchmarkCatchUp compares the processor time of a push that a node has missed with that of one which it takes live,
// as the follower in a busy repository. Run it with -benchtime 1x.
//
// "missed" counts all of the node's time from its start until it is current, and "live" all of the other's under the load.
// The "settled" figures go on until the node is idle, so they include the maintenance that either has put off.
func BenchmarkCatchUp(b *testing.B) {
	fleet := []string{"fleet", "--repos=1", "--aged=1", "--narrow", "--rate=1000", "--writers=2000"}
	for _, w := range []struct {
		name, repo  string
		load, reuse []string
	}{
		{"small", "bench/r0", append(slices.Clip(fleet), "--max-pack=4096"), []string{"--reuse"}},
		{"uneven", "bench/r0", fleet, []string{"--reuse"}},
		{"landings", "bench/monorepo-0.02", []string{"monorepo", "--land", "--scale=0.02", "--rate=500", "--max-pack=4096"}, nil},
	} {
		b.Run(w.name, func(b *testing.B) {
			c := harness.Start(b, "--gateways=1")
			load := slices.Concat([]string{"bench"}, w.load, []string{"--reads=0"})
			c.Quorate(append(load, "--set-up-only")...)
			c.Converge(w.repo)
			coordinator := c.Coordinator(w.repo)
			followers := slices.DeleteFunc([]string{"node1", "node2", "node3"}, func(node string) bool { return node == coordinator })
			live, late := followers[0], followers[1]
			settledTime(b, c, late)
			before := settledTime(b, c, live)
			c.Kill(late)

			var run report.Report
			output := c.Quorate(slices.Concat(load, w.reuse, []string{"--seed=2", "--warmup=0s", "--duration=30s", "--json"})...)
			require.NoError(b, json.Unmarshal([]byte(output), &run))
			liveTime, liveSettled := processorTime(b, c, live)-before, settledTime(b, c, live)-before
			c.Start(late)
			c.Converge(w.repo)
			missedTime, missedSettled := processorTime(b, c, late), settledTime(b, c, late)
			c.Quorate("verify", w.repo)

			pushes := float64(run.Rows[0].Pushes.OK)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(pushes, "pushes")
			b.ReportMetric(float64(liveTime.Microseconds())/pushes, "live-µs/push")
			b.ReportMetric(float64(missedTime.Microseconds())/pushes, "missed-µs/push")
			b.ReportMetric(float64(missedTime)/float64(liveTime), "missed/live")
			b.ReportMetric(float64(missedSettled)/float64(liveSettled), "missed/live-settled")
		})
	}
}

// processorTime returns what a process has used, without the repacks by stock Git that it starts.
func processorTime(t testing.TB, c *harness.Cluster, name string) time.Duration {
	const fieldsBeforeTimes, tick = 11, 10 * time.Millisecond // See proc_pid_stat(5).
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.PID(name)))
	require.NoError(t, err)
	_, afterName, _ := strings.Cut(string(stat), ") ")
	var user, system time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(afterName)[fieldsBeforeTimes:], " "), &user, &system)
	require.NoError(t, err)
	return (user + system) * tick
}

// settledTime is processorTime, once the process has been nearly idle for two seconds.
func settledTime(t testing.TB, c *harness.Cluster, name string) time.Duration {
	const window, idleTime = 2 * time.Second, 50 * time.Millisecond
	for used := processorTime(t, c, name); ; {
		time.Sleep(window)
		now := processorTime(t, c, name)
		if now-used <= idleTime {
			return used
		}
		used = now
	}
}
