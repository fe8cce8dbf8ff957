package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// fixedSeeds takes about 20 s on two cores.
const fixedSeeds = 8000

var (
	firstSeed   = flag.Uint64("from", 1, "the first seed that TestSeeds runs")
	seedCount   = flag.Uint64("seeds", fixedSeeds, "how many seeds TestSeeds runs")
	maxFailures = flag.Int("failures", 10, "how many failures end TestSeeds early")
	replaySeed  = flag.Uint64("seed", 0, "have TestSeeds run only this seed, and print its trace")
)

func TestSeeds(t *testing.T) {
	if *replaySeed != 0 {
		_, err := Run(*replaySeed, os.Stdout)
		require.NoError(t, err)
		return
	}
	total, failures := runSeeds(*firstSeed, *seedCount)
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[what], what)
	}
	for _, seed := range slices.Sorted(maps.Keys(failures)) {
		t.Errorf("seed %d: %v", seed, failures[seed])
	}
	if t.Failed() {
		t.Fatal("replay one with: go test ./internal/tools/sim -run Seeds -seed N")
	}
	// A workload that stops reaching these would pass and prove nothing. Trusted disks are never put back, and have a test of their own.
	for _, what := range []string{
		"pushes ACCEPTED", "pushes STALE", "pushes NAME_CLASH", "pushes CONFLICT", "pushes MISSING_OBJECT",
		"pushes refused", "pushes unknown", "reads", "landings", "snapshots",
		"replacements", "stages adopted", "forks linked", "foreign objects refused", "objects copied", "packs copied", "replicas marked diverged", "suspicions cleared",
		"unvoted records", "unsettled records", "records not confirmed", "moves finished", "moves abandoned",
		"foreign disks refused", "former disks that returned", "old disks that a restarted witness remembered", "reopenings that lost pushes", "disks set aside",
		"handovers", "resets", "writes settled", "pushes OVERTAKEN", "pushes DENIED", "gateways paused in a write", "times that messages were held back",
		"old disks noticed", "old disks that nobody could notice", "ops that had to succeed after a fault",
		"notes saved", "notes voided", "state folders put back", "controls put back", "nodes trusted", "checks that nobody waits",
		"checks that nobody waits for the dead",
		"nodes found overdue", "nodes found with a slow network", "nodes found with a slow disk",
	} {
		require.True(t, total[what] > 0 || *seedCount < fixedSeeds || *firstSeed >= FirstTrustingSeed, "no seed reached: %s", what)
	}
}

func TestTrustedDisksNeedNoOperator(t *testing.T) {
	total, failures := runSeeds(FirstTrustingSeed, fixedSeeds/4)
	require.Empty(t, failures)
	require.Positive(t, total["checks that trusted disks serve"])
	require.Zero(t, total["nodes trusted"])
}

// runSeeds spreads seeds over the processors.
func runSeeds(first, count uint64) (Counts, map[uint64]error) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // Runs keep little and allocate much.
	total, failures := Counts{}, map[uint64]error{}
	var mu sync.Mutex
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				counts, err := Run(first+n-1, nil)
				mu.Lock()
				total["seeds"]++
				for what, n := range counts {
					total[what] += n
				}
				if err != nil {
					if failures[first+n-1] = err; len(failures) >= *maxFailures {
						taken.Store(count)
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return total, failures
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	traceOf := func(seed uint64) (string, Counts) {
		var trace strings.Builder
		counts, _ := Run(seed, &trace)
		lines := slices.DeleteFunc(strings.Split(trace.String(), "\n"), func(line string) bool { return strings.Contains(line, logPrefix) })
		return strings.Join(lines, "\n"), counts
	}
	var previous string
	for seed := range uint64(100) {
		first, counts := traceOf(seed)
		second, _ := traceOf(seed)
		untraced, _ := Run(seed, nil)
		require.Equal(t, first, second, "seed %d", seed)
		require.Equal(t, counts, untraced, "tracing changed seed %d", seed)
		require.NotEqual(t, previous, first)
		previous = first
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		if _, err := Run(seed, nil); err != nil {
			b.Fatal(fmt.Errorf("seed %d: %w", seed, err))
		}
	}
}
