package disk

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAScratchFileThatStaysIsWrittenBackUntilItIsClosed(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "answer"))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		f := &scratchFile{disk: &Disk{sharing: sharing{turn: make(chan struct{}, 1)}}, file: file}
		pushFor := func(wait time.Duration) (steps int64) {
			for range wait / (logLinger / 2) {
				f.disk.sharing.logged(time.Now())
				time.Sleep(logLinger / 2)
			}
			synctest.Wait()
			return f.sent.Load() / stepBytes
		}
		require.NoError(t, file.Truncate(3*stepBytes))
		f.watch()
		require.Zero(t, pushFor(scratchAge/2))
		require.EqualValues(t, 3, pushFor(scratchAge))
		require.NoError(t, file.Truncate(40*stepBytes))
		require.EqualValues(t, 40, pushFor(scratchAge))
		require.NoError(t, file.Truncate(50*stepBytes))
		require.NoError(t, file.Close())
		require.EqualValues(t, 40, pushFor(2*scratchAge))
	})
}
