package forge_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/test/harness"
)

func TestAnImportHidesWhatItsSourceHid(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	reader := tokenFor(c, "read", "*")
	for i, test := range []struct {
		config   [][2]string
		settings []string
	}{
		{[][2]string{{"transfer.hideRefs", "refs/pull"}, {"receive.hideRefs", "refs/later/"}},
			[]string{`"hidden_from_fetch":["refs/pull/"]`, `"hidden":["refs/later/"]`}},
		{[][2]string{{"uploadpack.hideRefs", "refs/"}, {"uploadpack.hideRefs", "!refs/heads"}, {"transfer.hideRefs", "!^refs/tags/v1"}},
			[]string{`"hidden_from_fetch":["refs/pull/","refs/stash","refs/tags/blob"]`}},
	} {
		source, name := varied(t, git.SHA1), "hiding"+strconv.Itoa(i)
		for _, setting := range test.config {
			source.Git("config", "--add", setting[0], setting[1])
		}
		require.Equal(t, 1, report(t, c, "import", name, source.Dir).Changed)
		require.Equal(t, listing(source, "."), listing(source, c.RemoteAs(reader, 0, name)))
		c.REST(c.Token, 0).Call("GET repos/"+name+"/-/settings", "").Is(http.StatusOK, test.settings...)
		require.Contains(t, c.Quorate("repo", "refs", name), "refs/pull/1/head")
		require.Equal(t, 1, report(t, c, "import", name, source.Dir).Unchanged)
	}
}
