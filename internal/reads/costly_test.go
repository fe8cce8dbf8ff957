package reads

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/nodetest"
	"quorate/internal/git/stock"
	"quorate/internal/store"
)

func TestWorkThatPassesGitsLimitsIsTriedOnOneMoreReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var attempts atomic.Int32
	for _, service := range c.services {
		service.Answer = func(ctx context.Context, _ *store.View, _ []byte, _ io.Writer) error {
			cmd := stock.Git{Config: []string{"alias.linger=!sleep 600"}}.Command(ctx, "linger")
			cmd.Limits.Deadline = time.Millisecond
			err := stock.Run(cmd)
			if ctx.Err() == nil { // On a busy machine the client may give a slow replica up, and so never hear of the limit.
				attempts.Add(1)
			}
			return err
		}
	}
	_, err := c.client.Compute(t.Context(), Question{From: c.source("a", "b", "c"), Generation: 1}, c.spool(nodetest.Unlimited))
	require.ErrorIs(t, err, ErrTooCostly)
	require.EqualValues(t, 2, attempts.Load())
}
