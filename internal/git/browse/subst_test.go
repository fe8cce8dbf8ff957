package browse

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAnArchivesAbbreviatedIDsTellNothingOfWhatIsHidden(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.Commit("first", ".gitattributes", "version export-subst", "dir/version", "$Format:%(describe:abbrev=4) %h %t %p (%D) %aN$")
	f.Git("tag", "-am", "v1", "v1")
	f.Git("tag", "-am", "of a tag", "nested", "v1")
	f.Git("tag", "-am", "of a file", "file", "HEAD:dir/version")
	archived := f.Commit("second").String()
	f.Commit("third", ".mailmap", "Lovelace <ada@example.com>\n")
	f.Git("tag", "-am", "later", "v2")
	want := f.Pipe(nil, "archive", "--prefix=top/", archived)
	require.Contains(t, string(want), "-1-g"+archived[:4]+" ")
	require.Contains(t, string(want), "Lovelace")

	secret := ""
	for i := 0; !strings.HasPrefix(gittest.Hash(git.SHA1, gittest.Blob(secret)).String(), archived[:4]); i++ {
		secret = fmt.Sprint(i)
	}
	f.Git("checkout", "-qb", "secret")
	f.Commit("hidden", "secret", secret)
	f.Git("checkout", "-q", "main")
	f.refresh()
	require.NotEqual(t, want, f.Pipe(nil, "archive", "--prefix=top/", archived), "Git lengthens an id that is ambiguous")

	f.repo.Hidden, f.repo.StoresUnreadable = func(ref string) bool { return ref == "refs/heads/secret" }, true
	_, body := f.try(archiveQuestion("tar", "", archived))
	require.Equal(t, string(want), string(body))
}
