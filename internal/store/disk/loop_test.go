package disk

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAReadIsTheSameWhateverThePageCacheHolds(t *testing.T) {
	data, path := make([]byte, 4*MaxLoopBytes+100), filepath.Join(t.TempDir(), "file")
	rand.Read(data)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, Sync(vfs.Default, path))
	file, err := Open(vfs.Default, path)
	require.NoError(t, err)
	defer file.Close()
	for _, evictedFrom := range []int{0, MaxLoopBytes, len(data) - 100, 2 * len(data)} {
		for _, offset := range []int{0, MaxLoopBytes - 10, len(data) - 200, len(data)} {
			for _, size := range []int{1, 200, 5000, MaxLoopBytes + 1} {
				require.NoError(t, unix.Fadvise(int(file.Fd()), int64(evictedFrom), 0, unix.FADV_DONTNEED))
				got, want := make([]byte, size), data[offset:min(offset+size, len(data))]
				n, err := file.ReadAt(got, int64(offset))
				require.Equal(t, want, got[:n])
				if n < size {
					require.Equal(t, io.EOF, err)
				} else {
					require.NoError(t, err)
				}
			}
		}
	}
}
