package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// BenchmarkHeap reports what a node's heap grows by for each small repository that has just been pushed to, with its group and the caches.
// A collection's time follows the objects. TestAnIdleRepositoryKeepsFewObjects holds the store's part of them. Use -benchtime 20000x.
func BenchmarkHeap(b *testing.B) {
	c := harness.Start(b, "--gateways=1")
	c.Quorate("status", "--wait=60s")
	live := func() []float64 {
		response, err := http.Get(strings.TrimSuffix(c.Process("node1").Metrics, "/metrics") + "/debug/pprof/heap?gc=1")
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		require.Equal(b, http.StatusOK, response.StatusCode)
		return c.Metrics([]string{"go_memstats_heap_alloc_bytes", "go_memstats_heap_objects"}, "node1")
	}
	before := live()
	c.Quorate("bench", "fleet", fmt.Sprint("--repos=", b.N), "--set-up-only", "--timeout=60s")
	time.Sleep(5 * time.Second) // The last repositories come to rest.
	after := live()
	for i, unit := range []string{"heap-bytes/repo", "heap-objects/repo"} {
		b.ReportMetric((after[i]-before[i])/float64(b.N), unit)
	}
}
