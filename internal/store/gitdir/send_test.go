package gitdir_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
	"quorate/internal/store/gitdir"
)

func TestDamageWhileGitSendsAPackIsFound(t *testing.T) {
	t.Parallel()
	small, large := strings.Repeat("small ", 100), strings.Repeat("large ", 100_000)
	for name, c := range map[string]struct {
		sent, ext, damaged string
		found              bool
	}{
		"in a small part of the packs": {small, ".pack", "small small", true},
		"in most of them":              {large, ".pack", "large large", true},
		"in an index":                  {small, ".idx", "\x00\x00\x00\x02", true},
		"not beside a small part, which is all that is read": {small, ".pack", "large large", false},
	} {
		t.Run(name, func(t *testing.T) {
			distrusted := false
			dir := &gitdir.Dir{Path: t.TempDir(), Distrust: func() { distrusted = true }}
			require.NoError(t, stock.Init(dir.Path, git.SHA1, "refs/heads/main"))
			repo := gittest.New(t, git.SHA1)
			repo.Commit("files", "small", small, "large", large)
			base := filepath.Join(dir.Path, "objects", "pack", "pack")
			name := repo.Pipe([]byte("main\n"), "-c", "pack.compression=0", "pack-objects", "--quiet", "--revs", "--window=0", base)
			path := base + "-" + strings.TrimSpace(string(name)) + c.ext
			damage := func() {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.Chmod(path, 0o600))
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				defer file.Close()
				_, err = file.WriteAt([]byte("!"), int64(bytes.Index(data, []byte(c.damaged))))
				require.NoError(t, err)
			}
			err := dir.SendPack(t.Context(), io.Discard, func(out io.Writer) error {
				if c.ext == ".pack" {
					damage()
				} else {
					defer damage()
				}
				cmd := dir.Git().Command(t.Context(), "pack-objects", "--quiet", "--stdout")
				cmd.Stdin, cmd.Stdout = stock.Revisions([][]byte{gittest.Hash(git.SHA1, gittest.Blob(c.sent)).Bytes()}, nil), out
				return stock.Run(cmd)
			})
			require.Equal(t, c.found, distrusted)
			if c.found {
				require.ErrorIs(t, err, git.ErrDamaged)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
