package staging

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStormOnOneRepositoryLeavesRoomAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, finish := newGate(4, time.Second), make(chan struct{})
		var running, refused atomic.Int32
		start := func(repo string) {
			go func() {
				if g.do(t.Context(), repo, func() error { running.Add(1); <-finish; return nil }) != nil {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		for range 1000 {
			start("storm")
		}
		require.EqualValues(t, 3, running.Load())
		require.EqualValues(t, 1000-3-4*waitersPerSlot/2, refused.Load(), "at once")
		start("neighbour")
		require.EqualValues(t, 4, running.Load())

		start("latecomer")
		finish <- struct{}{}
		synctest.Wait()
		require.Equal(t, 1, g.holding["latecomer"], "it goes ahead of the storm")

		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1000-3, refused.Load())
		close(finish)
		synctest.Wait()
		require.Empty(t, g.holding)
		require.Empty(t, g.waiters)
	})
}
