package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBlocksThatTheFilesystemKeepsBackDoNotMakeADiskTight(t *testing.T) {
	n, _, disk := onFaultyDisk(t, Options{})
	disk.Usage.Store(&vfs.DiskUsage{AvailBytes: 20 << 30, UsedBytes: 70 << 30, TotalBytes: 250 << 30})
	require.NoError(t, n.measureSpace())
	require.False(t, n.space.Tight())
	require.EqualValues(t, 90<<30, n.Usage().TotalBytes)

	disk.Usage.Store(&vfs.DiskUsage{AvailBytes: 8 << 30, UsedBytes: 82 << 30, TotalBytes: 250 << 30})
	require.NoError(t, n.measureSpace())
	require.True(t, n.space.Tight())
}
