package push

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHungSpoolHoldsNoPushUntilItAnswersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk SpoolDisk
		require.NoError(t, disk.Do(func() error { time.Sleep(hungAfter / 2); return nil }), "it is only slow")

		thawed, ended, began := make(chan struct{}), make(chan error), time.Now()
		hang := func() error { <-thawed; return io.ErrShortWrite }
		for range 2 {
			go func() { ended <- disk.Do(hang) }()
			time.Sleep(hungAfter / 4)
		}
		require.ErrorIs(t, <-ended, errHung)
		require.ErrorIs(t, <-ended, errHung)
		require.ErrorIs(t, disk.Do(hang), errHung)
		require.Equal(t, hungAfter, time.Since(began))

		close(thawed)
		synctest.Wait()
		require.ErrorIs(t, disk.Do(hang), io.ErrShortWrite, "the step runs again")
	})
}
