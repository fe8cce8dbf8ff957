package flight

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThoseWhoComeDuringAReadGetItsResultAndLaterOnesDoNot(t *testing.T) {
	const callers = 10
	var g Group[string, int]
	waiting := func() int {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.waiters["key"])
	}
	reads := 0
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			got, err := g.ShareOwn(t.Context(), "key", func(context.Context) (int, error) {
				for reads == 0 && waiting() < callers {
					runtime.Gosched()
				}
				reads++
				return reads, nil
			})
			assert.NoError(t, err)
			assert.Equal(t, 1, got)
		})
	}
	all.Wait()
	_, err := g.ShareOwn(t.Context(), "key", func(context.Context) (int, error) { return 0, context.Canceled })
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, g.IsReading("key"))
}
