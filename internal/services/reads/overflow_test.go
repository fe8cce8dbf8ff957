package reads

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/services/reads/spool"
	"quorate/internal/tools/nodetest"
)

func TestAStalledCloneHoldsUpNoEqualOneWhenTheSpoolIsFull(t *testing.T) {
	c := newCluster(t)
	tip := c.Commit(100_000)
	c.Push(nodetest.Main, c.A)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(cacheHits)
	hits := func() float64 {
		all, _ := metrics.Gather()
		return all[0].GetMetric()[0].GetCounter().GetValue()
	}
	before := hits()
	packs := spool.New(t.TempDir(), time.Hour, func() int64 {
		for hits() == before && ctx.Err() == nil { // Until the second clone has joined the first.
			time.Sleep(time.Millisecond)
		}
		return 0
	})
	f := c.fetchOf(cloneOf(tip), "a")
	var readers [2]*spool.Reader
	var asking errgroup.Group
	for i := range readers {
		asking.Go(func() (err error) {
			readers[i], err = c.client.Pack(ctx, f, packs)
			return err
		})
	}
	require.NoError(t, asking.Wait())
	for _, r := range readers {
		data, err := io.ReadAll(r.Stream(ctx))
		r.Close()
		require.NoError(t, err)
		c.Work.Pipe(data, "unpack-objects", "-n")
	}
}
