//go:build root

package disks_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/store"
	"quorate/test/faults/trial"
)

func TestTheProbeForAHungDiskReachesTheDevice(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "256M")
	c.Stop("node1")
	data := c.Process("node1").Data
	s, err := store.Open(store.Options{Dir: data})
	require.NoError(t, err)
	defer s.Close()
	var folder unix.Stat_t
	require.NoError(t, unix.Stat(data, &folder))
	reads := func() (count int) {
		stat, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(folder.Dev), unix.Minor(folder.Dev)))
		require.NoError(t, err)
		_, err = fmt.Sscan(string(stat), &count)
		require.NoError(t, err)
		return count
	}
	for range 10 { // The first may find the caches cold.
		before := reads()
		s.Touch()
		require.Greater(t, reads(), before)
	}
}
