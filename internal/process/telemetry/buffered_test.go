package telemetry

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

type lineFunc func()

func (f lineFunc) Log() { f() }

func TestNobodyWaitsForAStalledLogAndItKeepsWhatItHasRoomFor(t *testing.T) {
	collector, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer collector.Close()
	stderr.to = pipe
	stop, err := Start(&config.Process{Name: "node1"}, "node")
	require.NoError(t, err)

	const lines = 3 * maxBufferedBytes >> 10
	for range lines {
		slog.Warn(strings.Repeat("x", 1<<10))
	}
	made := make(chan struct{})
	Later(lineFunc(func() { close(made) }))
	<-made // Or it would keep its request in memory.
	stop()

	read := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(collector)
		read <- all
	}()
	stderr.flush(time.Minute)
	Later(lineFunc(func() { slog.Warn("the last") }))
	Flush()
	pipe.Close()
	all := <-read
	require.GreaterOrEqual(t, len(all), maxBufferedBytes)
	require.Less(t, bytes.Count(all, []byte("\n")), lines)
	require.True(t, bytes.HasSuffix(all, []byte("\"the last\" process=node1\n")))
}

func TestALogWhoseReaderHasGoneEndsNoProcess(t *testing.T) {
	const inChild = "QUORATE_TEST_LOG_CHILD"
	if os.Getenv(inChild) != "" {
		stop, err := Start(&config.Process{Name: "node1"}, "node")
		require.NoError(t, err)
		slog.Warn("nobody reads this")
		stop()
		require.HTTPBodyContains(t, routes().ServeHTTP, "GET", "/metrics", nil, "quorate_log_dropped_lines_total 1\n")
		return
	}
	collector, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer pipe.Close()
	collector.Close()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+t.Name())
	child.Env, child.Stderr = append(os.Environ(), inChild+"=1"), pipe
	out, err := child.Output()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "--- PASS")
}
