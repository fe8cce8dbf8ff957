package store

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

func TestACopiedPackIsVerifiedWhetherOrNotItsHelpersCanStart(t *testing.T) {
	t.Parallel()
	const count = 5000
	write := func(wrong int) *pack.Source {
		var data, index bytes.Buffer
		w := pack.NewWriter(&data, git.SHA1, count)
		for n := range count {
			content := []byte(strconv.Itoa(n))
			id := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: content})
			if n == wrong {
				content = []byte("other")
			}
			w.Object(id, git.Blob, content)
		}
		_, err := w.Close()
		require.NoError(t, err)
		require.NoError(t, w.WriteIndex(&index))
		path := filepath.Join(t.TempDir(), "copied.pack")
		require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
		require.NoError(t, os.WriteFile(pack.Sibling(path, ".idx"), index.Bytes(), 0o600))
		store := gittest.NewStore(t, git.SHA1)
		store.Open(path)
		return &store.Source
	}
	claimed := objects.Size{Objects: 200_000} // That is worth four more cores.
	for _, memoryBytes := range []int64{1, 1 << 40} {
		scheduler := jobs.New(jobs.Options{MemoryBytes: memoryBytes})
		require.NoError(t, verifyCopied(t.Context(), scheduler, "r", write(-1), claimed))
		for _, wrong := range []int{0, count / 2, count - 1} {
			require.ErrorIs(t, verifyCopied(t.Context(), scheduler, "r", write(wrong), claimed), git.ErrDamaged)
		}
	}
}
