package report

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/bench/smart"
)

func TestTheWaitsOfGeneratorsThatBeganApartAreCutByTheClock(t *testing.T) {
	names := []string{"busy", "touched", "quiet"}
	save := func(began int64, samples ...Sample) string {
		var s Samples
		for _, sample := range samples {
			s.Add(sample)
		}
		path := filepath.Join(t.TempDir(), "waits")
		require.NoError(t, s.SaveWaits(path, time.Unix(began, 0), 10*time.Second, func(repo int32) string { return names[repo] }))
		return path
	}
	push := func(repo int32, second, wait time.Duration, outcome smart.Outcome) Sample {
		return Sample{Repo: repo, Due: second * time.Second, End: second*time.Second + wait*time.Millisecond, Outcome: outcome}
	}
	first := save(100, push(0, -1, 900, smart.Acknowledged), push(0, 1, 5, smart.Acknowledged), push(0, 6, 70, smart.Acknowledged))
	waits, err := LoadWaits([]string{first, save(104, push(1, 2, 1, smart.Refused), push(2, 1, 7, smart.Acknowledged))})
	require.NoError(t, err)
	slowest := func() map[string]float64 {
		found := map[string]float64{}
		periods := []Period{{"calm", Window{0, 105 * time.Second}}, {"fault", Window{105 * time.Second, 110 * time.Second}}}
		for _, row := range waits.Split(periods, func(repo string) bool { return repo == "touched" }) {
			found[row.Name] = row.Pushes.WaitMs.Max
		}
		return found
	}
	require.Equal(t, map[string]float64{"calm": 5, "calm, touched": 0, "calm, others": 5, "fault": 10_000, "fault, touched": 10_000, "fault, others": 70}, slowest())
	waits.DropBusiest(1)
	require.InDelta(t, 7, slowest()["fault, others"], 0.01)

	require.NoError(t, os.Truncate(first, 100))
	_, err = LoadWaits([]string{first})
	require.Error(t, err)
}
