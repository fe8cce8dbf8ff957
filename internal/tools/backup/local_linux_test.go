package backup

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAFolderOfReferencesThatCannotBeReadIsAFailure(t *testing.T) {
	source := gittest.New(t, git.SHA1)
	source.Commit("first")
	source.Git("branch", "release/1")
	t.Chdir(gitDir(source.Dir)) // The folders above may be closed to others.
	runtime.LockOSThread()      // The thread ends with the test.
	const nobody = 65534
	for mode, readable := range map[os.FileMode]bool{0o755: true, 0: false} {
		require.NoError(t, os.Chmod("refs/heads/release", mode))
		require.NoError(t, unix.Setfsuid(nobody)) // Root may read anything. For others this changes nothing.
		_, err := openLocal(".").contents(t.Context())
		require.NoError(t, unix.Setfsuid(os.Geteuid()))
		require.Equal(t, readable, err == nil, err)
	}
	require.NoError(t, os.Chmod("refs/heads/release", 0o700))
}
