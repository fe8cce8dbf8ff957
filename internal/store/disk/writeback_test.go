package disk

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeWritesTakeTurnsAndLeaveTheLogTheTimeThatItUses(t *testing.T) {
	const writers, steps, step = 20, 10, 2 * time.Millisecond
	for logTime, want := range map[time.Duration]time.Duration{0: step, step / 4: step + restRatio*step/4, 5 * step: step + restRatio*step} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &sharing{turn: make(chan struct{}, 1)}, time.Now()
			var writing atomic.Int32
			var all sync.WaitGroup
			for range writers * steps {
				all.Go(func() {
					assert.NoError(t, s.inTurn(func() error {
						defer writing.Add(-1)
						assert.EqualValues(t, 1, writing.Add(1))
						time.Sleep(step)
						s.logged(time.Now().Add(-logTime))
						return nil
					}))
				})
			}
			all.Wait()
			s.turn <- struct{}{}
			require.Equal(t, writers*steps*want, time.Since(began))
			require.True(t, s.logInUse())
			time.Sleep(logLinger)
			require.False(t, s.logInUse())
		})
	}
}
