package node

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/wake"
)

func TestWatermarksAreWrittenPromptlyAfterAStartThenOnceASecondAndAtAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, err := openWatermarks(t.TempDir())
		require.NoError(t, err)
		var heard, writes atomic.Uint64
		ctx, stop := context.WithCancel(t.Context())
		go f.keep(ctx, slog.Default(), func() []*pb.Watermark {
			writes.Add(1)
			return []*pb.Watermark{{Disk: 1, Writes: heard.Load()}}
		})
		hearFor := func(d time.Duration) {
			for range d / (2 * meetingGap) {
				heard.Add(1)
				wake.Signal(f.rose)
				time.Sleep(2 * meetingGap)
			}
			synctest.Wait()
		}
		saved := func() uint64 {
			data, err := os.ReadFile(f.file.Name())
			require.NoError(t, err)
			return decodeWatermarks(data)[0].Writes
		}

		hearFor(saveGap / 2)
		require.Equal(t, heard.Load(), saved())
		hearFor(saveGap)
		writes.Store(0)
		hearFor(10 * saveGap)
		require.EqualValues(t, 10, writes.Load())
		require.Less(t, saved(), heard.Load())
		stop()
		synctest.Wait()
		require.Equal(t, heard.Load(), saved())
	})
}
