package flights

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/assert"
)

func TestACallerSharesOnlyARunThatBeganAfterItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fs Group[time.Time]
		var runs atomic.Int32
		var callers sync.WaitGroup
		for range 25 {
			callers.Go(func() {
				called := time.Now()
				began, err := fs.Do(t.Context(), "repo", func() (time.Time, error) {
					defer time.Sleep(95 * time.Millisecond)
					runs.Add(1)
					return time.Now(), nil
				})
				assert.NoError(t, err)
				assert.False(t, began.Before(called))
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		require.EqualValues(t, 4, runs.Load())
	})
}
