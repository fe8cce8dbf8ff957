package forge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/test/harness"
)

func TestAnImportedEmptyDeltaNeverReachesGit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	for name, padding := range map[string]int{"inline": 1, "staged": 900 << 10} {
		var commit git.Object
		source := gittest.New(t, git.SHA1)
		source.Pipe(gittest.WritePack(git.SHA1, 5, func(w *pack.Writer) {
			base, empty := gittest.WriteEmptyDelta(w, git.SHA1)
			file := gittest.Blob(noise(padding))
			tree := gittest.Tree(gittest.Entry("100644 base", base), gittest.Entry("100644 empty", empty),
				gittest.Entry("100644 padding", gittest.Hash(git.SHA1, file)))
			commit = gittest.Commit(gittest.Hash(git.SHA1, tree), 1, "odd")
			for _, object := range []git.Object{file, tree, commit} {
				w.Object(git.ID{}, object.Kind, object.Data)
			}
		}), "index-pack", "--stdin")
		source.Git("update-ref", "refs/heads/main", gittest.Hash(git.SHA1, commit).String())
		c.Quorate("import", name, source.Dir)

		clone := gittest.New(t, git.SHA1)
		clone.Git("clone", "--bare", "--filter=blob:limit=20k", c.Remote(0, name), "copy")
		require.Equal(t, "0", clone.Git("-C", "copy", "cat-file", "-s", "main:empty"))
		c.Quorate("verify", name)
	}
}
