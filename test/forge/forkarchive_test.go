package forge_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAForksArchiveTellsNothingOfItsParentsObjects(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	work := c.NewRepo("app")
	work.Commit("first", ".gitattributes", "version export-subst", "version", "$Format:%(describe:abbrev=4) (%D)$")
	work.Git("tag", "--message=v1", "v1")
	tip := work.Commit("second").String()
	secret := ""
	for i := 0; !strings.HasPrefix(gittest.Hash(git.SHA1, gittest.Blob(secret)).String(), tip[:4]); i++ {
		secret = fmt.Sprint(i)
	}
	work.Commit("hidden", "secret", secret)
	work.Git("push", "origin", tip+":refs/heads/main", "v1", "HEAD:refs/keep/secret")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch=refs/keep/")
	c.Quorate("repo", "fork", "app", "app~a")
	for _, name := range []string{"app", "app~a"} {
		answer := c.REST(tokenFor(c, "read", name), 0).Call("GET repos/"+name+"/-/archive?format=tar", "").Is(http.StatusOK)
		require.Contains(t, answer.Body, "v1-1-g"+tip[:4]+" (HEAD -> main)")
	}
}
