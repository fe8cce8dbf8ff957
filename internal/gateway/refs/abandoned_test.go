package refs

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// abandon asks for the references of some repositories, and leaves before the replica answers. It returns once the reads have ended.
func abandon(t *testing.T, r *replica, c *Cache, repos int) {
	r.hold = make(chan struct{})
	for i := range repos {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, _, err := c.Current(ctx, fmt.Sprint(i), Everything)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	close(r.hold)
	synctest.Wait()
}

func TestListingsThatNobodyWaitedForStayWithinTheCachesLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repos, limit = 50, 1 << 20
		r := newReplica().fill(1000)
		c := New(r, r, limit)
		abandon(t, r, c, repos)
		var held int64
		for i := range repos {
			if view := c.Peek(fmt.Sprint(i)); view != nil {
				held += view.bytes()
			}
		}
		require.Positive(t, held)
		require.LessOrEqual(t, held, int64(limit))
	})
}

func TestALongListingThatNobodyWaitsForGivesUpItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica().fill(10)
		r.large = true
		c := New(r, r, 1<<20)
		abandon(t, r, c, 10)
		require.Zero(t, r.streamed.Load())
		_, view, err := c.Current(t.Context(), "0", Everything)
		require.NoError(t, err)
		require.True(t, view.Covers(Everything))
	})
}
