package changes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

func TestTheLagIsUnknownUntilWhatTheFirstSweepFoundIsCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Follower{
			Read: func(ctx context.Context, _ string, wait time.Duration) (types.FeedPage, error) {
				return types.FeedPage{Cursor: "end"}, wake.After(ctx, wait)
			},
			Sweep:    func(_ context.Context, differs func(string)) error { differs("large"); return nil },
			Sync:     func(ctx context.Context, _ string) error { return wake.After(ctx, time.Minute) },
			Parallel: 1, SweepEvery: time.Hour,
		}
		go f.Run(t.Context(), Checkpoint{})
		time.Sleep(2 * time.Second)
		p := f.Progress()
		require.False(t, p.Comparing)
		require.Zero(t, p.AsOf, "its pushes may be years old")
		require.Zero(t, p.Checkpoint.AsOf)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, f.Progress().Lag(time.Now()), 2*pollWait)
	})
}
