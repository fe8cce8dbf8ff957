package report

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/bench/smart"
)

func TestThePushesOfAGeneratorAreSplitByTheirGatewaysLog(t *testing.T) {
	const ms = time.Millisecond
	var samples Samples
	var log bytes.Buffer
	lines := gzip.NewWriter(&log)
	for i := range 100 {
		commit := 4 * ms
		if i == 17 {
			commit = 204 * ms
		}
		id := fmt.Sprintf("%016x", i)
		samples.Add(Sample{End: commit + 13*ms, Requests: &Requests{Get: 3 * ms, Post: commit + 5*ms, ID: id, Gateway: "gw:7400"}})
		fmt.Fprintf(lines, "time=0 level=INFO msg=push process=gateway1 request=%s ref=x took=%v advertise=2ms receive=500µs commit=%v\n", id, commit+3*ms, commit)
	}
	samples.Add(Sample{End: ms, Outcome: smart.Refused})
	samples.Add(Sample{End: ms, Requests: &Requests{ID: "unlogged"}})
	samples.Add(Sample{End: ms, Read: true})
	require.NoError(t, lines.Close())
	waitsPath, logPath := filepath.Join(t.TempDir(), "waits"), filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(logPath, log.Bytes(), 0o600))
	require.NoError(t, samples.SaveWaits(waitsPath, time.Unix(100, 0), time.Second, func(int32) string { return "app" }))
	waits, err := LoadWaits([]string{waitsPath})
	require.NoError(t, err)

	rows, err := waits.SplitSteps([]Period{{"all", Window{0, 200 * time.Second}}}, nil, []string{logPath})
	require.NoError(t, err)
	require.Equal(t, [2]int{100, 2}, [2]int{rows[0].Pushes, rows[0].LeftOut})
	found := map[string]string{}
	for _, s := range rows[0].Steps {
		found[s.Name] = fmt.Sprintf("%.1f %.1f %.0f", s.UsualMs, s.SlowestMs, s.Longest)
	}
	require.Equal(t, map[string]string{
		"generator": "5.0 5.0 0", "GET in transit": "1.0 1.0 0", "advertise": "2.0 2.0 0", "POST in transit": "4.0 4.0 0",
		"receive": "0.5 0.5 0", "commit": "4.0 204.0 1", "rest in gateway": "0.5 0.5 0", "whole push": "17.0 217.0 0",
	}, found)

	_, err = waits.SplitSteps(nil, nil, []string{waitsPath})
	require.ErrorContains(t, err, "no push's line")
}
