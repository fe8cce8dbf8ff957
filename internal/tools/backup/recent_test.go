package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/git"
)

func TestARunRemovesTheChainsOfKilledRunsOnly(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	start := func() (*recentChains, string) {
		r := &recentChains{}
		r.open()
		t.Cleanup(r.close)
		scratch, err := newScratch(git.SHA1, noBranch)
		require.NoError(t, err)
		chain := &unbundled{scratch, []bundle{{}}}
		r.keep("app", chain)
		require.DirExists(t, chain.Dir)
		return r, chain.Dir
	}
	_, live := start()
	killed, left := start()
	require.NoError(t, unix.Flock(int(killed.home.Fd()), unix.LOCK_UN))
	start()
	require.DirExists(t, live)
	require.NoDirExists(t, left)
}
