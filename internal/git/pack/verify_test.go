package pack_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

func TestNoFlippedBitGivesAWrongKindOrSizeThatVerifies(t *testing.T) {
	work, text := gittest.New(t, git.SHA1), strings.Repeat("some line\n", 100)
	work.Commit("one", "file", text)
	work.Commit("two", "file", text+"and one more\n")
	sizes := map[git.ID]uint64{work.ID("main~:file"): 1000, work.ID("main:file"): 1013} // One is a delta to the other.
	base := filepath.Join(t.TempDir(), "pack")
	ids := work.ID("main~:file").String() + "\n" + work.ID("main:file").String() + "\n"
	path := base + "-" + strings.TrimSpace(string(work.Pipe([]byte(ids), "pack-objects", "-q", "--delta-base-offset", base))) + ".pack"
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o600))
	caught := 0
	for bit := 8 * pack.HeaderBytes; bit < 8*(len(data)-git.SHA1.Size()); bit++ {
		data[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		data[bit/8] ^= 1 << (bit % 8)
		file, err := pack.Open(path, git.SHA1)
		require.NoError(t, err)
		source := &pack.Source{ObjectFormat: git.SHA1, Files: []*pack.File{file}}
		for id, right := range sizes {
			kind, noKind := source.Kind(id)
			size, noSize := source.Size(id)
			if noKind == nil && noSize == nil && (kind != git.Blob || size != right) {
				require.ErrorIs(t, source.Verify(id), git.ErrDamaged, "bit %d", bit)
				caught++
			}
		}
		require.NoError(t, file.Close())
	}
	require.Positive(t, caught)
}
