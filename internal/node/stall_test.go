package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestOnlyADiskThatFailsToWriteIsProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s stallWatch
		var writes, probes atomic.Uint64
		thaw, publish := make(chan struct{}), &pb.Message{Body: &pb.Message_Publish{Publish: &pb.Publish{}}}
		go s.watch(t.Context(), writes.Load, func() { probes.Add(1); <-thaw })
		time.Sleep(time.Minute + probeGap/2)
		s.note(publish)
		writes.Add(1)
		time.Sleep(time.Minute)
		require.Zero(t, probes.Load())

		s.note(publish)
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute-probeGap/2, s.delay())
		close(thaw)
		synctest.Wait()
		require.Zero(t, s.delay())
	})
}
