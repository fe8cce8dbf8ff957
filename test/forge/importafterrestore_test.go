package forge_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/test/harness"
)

func TestAnImportDoesNotTakeARestoresWritesForItsOwn(t *testing.T) {
	t.Parallel()
	from, to := harness.Start(t), harness.Start(t)
	push := func(refspec string) func(backups) {
		return func(b backups) {
			work := b.from.NewRepo(b.repo)
			work.Git("fetch", "origin", "trunk")
			work.Git("push", "origin", refspec)
		}
	}
	for name, change := range map[string]func(backups){
		"a-new-branch":   push("FETCH_HEAD:refs/heads/theirs"),
		"a-rewind":       push("+FETCH_HEAD~:refs/heads/trunk"),
		"default-branch": func(b backups) { b.configure(b.from, types.Settings{DefaultBranch: new("theirs")}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := backups{t, from.For(t), to.For(t), name, t.TempDir()}
			source := b.imported(git.SHA1)
			change(b)
			b.save()
			saved := listing(source, b.from.Remote(0, b.repo))
			for range 2 { // The first restore creates the repository, and the second overwrites it.
				b.to.Quorate("restore", b.dir, "--force")
				b.to.Try("import", b.repo, source.Dir).Fails(t, "give --force")
				require.Equal(t, saved, listing(source, b.to.Remote(0, b.repo)))
				b.to.Quorate("import", b.repo, source.Dir, "--force")
				b.requireRestored(source)
			}
			source.Commit("later")
			b.to.Quorate("import", b.repo, source.Dir)
			b.requireRestored(source)
		})
	}
}
