package backup

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAStateIsJudgedOnTheBundlesThatWereUnbundledAhead(t *testing.T) {
	source, dir, temp, noise := gittest.New(t, git.SHA1), t.TempDir(), t.TempDir(), make([]byte, minIndexedBytes)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("TMPDIR", temp)
	b, err := bucket.Create(dir)
	require.NoError(t, err)
	f := newFolder(t.Context(), b)
	defer f.Close()
	require.NoError(t, b.Lock(t.Context()))
	with := func(m manifest, revisions ...string) manifest {
		require.NoError(t, f.claim("app"+repoSuffix, func(f folder) error {
			added, err := f.putBundle("state", branches+"main", git.SHA1, bundleHeader{refs: refs{branches + "main": source.ID("HEAD").String()}},
				func(w io.Writer) error { _, err := w.Write(source.Pack(revisions...)); return err }, nil)
			m.Bundles = append(m.Bundles[:len(m.Bundles):len(m.Bundles)], added)
			return err
		}))
		return m
	}
	_, _ = rand.Read(noise)
	source.Commit("large", "file", string(noise))
	last := chainOf("app", nil)
	last.ObjectFormat = git.SHA1.String()
	last, err = f.verify(t.Context(), with(last, "HEAD"))
	require.NoError(t, err)
	source.Commit("second", "second", "2")
	source.Commit("third", "third", "3")

	for want, next := range map[verdict]manifest{complete: with(last, "HEAD", "^HEAD~2"), incomplete: with(last, "HEAD", "^HEAD~")} {
		var ahead unbundling
		ahead.begin(t.Context(), f, last)
		ahead.running.Wait()
		require.True(t, ahead.scratch.starts(next))
		judged, err := (&saver{}).verifyNext(t.Context(), f, next, Checked, &ahead)
		require.NoError(t, err)
		require.Equal(t, want, judged.lastBundle().Verdict)
	}

	var unused, damaged unbundling
	unused.begin(t.Context(), f, last)
	unused.discard()
	require.NoError(t, os.Truncate(filepath.Join(dir, fileOf("app", last.Bundles[0].File)), minIndexedBytes))
	damaged.begin(t.Context(), f, last)
	require.Empty(t, damaged.take().bundles)
	left, err := os.ReadDir(temp)
	require.NoError(t, err)
	require.Empty(t, left)
}
