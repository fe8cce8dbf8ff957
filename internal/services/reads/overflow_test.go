package reads

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/services/reads/spool"
	"quorate/internal/services/streams/streamspb"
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

// stalledStream takes a pack's key, and then nothing until its context ends.
type stalledStream struct{ packStream }

func (s *stalledStream) Send(chunk *streamspb.Chunk) error {
	if len(chunk.Data) == len(spool.Key{}) {
		return nil
	}
	<-s.ctx.Done()
	return s.ctx.Err()
}

// keptStream keeps a pack's key and then its bytes.
type keptStream struct {
	packStream
	data []byte
}

func (s *keptStream) Send(chunk *streamspb.Chunk) error {
	s.data = append(s.data, chunk.Data...)
	return nil
}

// waitedOn tells when something first waits for a context, once it is armed.
type waitedOn struct {
	context.Context
	armed *atomic.Bool
	tell  func()
}

func (w waitedOn) Done() <-chan struct{} {
	if w.armed.Load() {
		w.tell()
	}
	return w.Context.Done()
}

func TestAStalledCloneHoldsUpNoEqualOneWhenTheNodesCacheIsFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	tip := c.Commit(1 << 20)
	c.Push(nodetest.Main, c.A)
	service, request := c.services[c.A], c.fetchOf(cloneOf(tip), "a").request()
	var stalling sync.WaitGroup
	defer stalling.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	// The cache turns out to be full only when the second clone has joined the first.
	begun, begin := context.WithCancel(ctx)
	joined, join := context.WithCancel(ctx)
	service.packs.Take = func(uint64) error {
		begin()
		<-joined.Done()
		return io.ErrShortWrite
	}
	stalling.Go(func() { _ = service.Pack(&stalledStream{packStream{ctx: ctx, request: request, afterKey: func() {}}}) })
	<-begun.Done()
	var asked atomic.Bool
	second := &keptStream{packStream: packStream{ctx: waitedOn{ctx, &asked, join}, request: request, afterKey: func() { asked.Store(true) }}}
	require.NoError(t, service.Pack(second))
	require.NoError(t, ctx.Err())
	require.Greater(t, len(second.data), 1<<20)
	c.Work.Pipe(second.data[len(spool.Key{}):], "unpack-objects", "-n")
}
