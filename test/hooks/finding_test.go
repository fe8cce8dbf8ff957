package hooks

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

func TestScriptsAreFoundWhereTheImportFindsThem(t *testing.T) {
	h := newHost(t)
	h.Script("gitaly.git/custom_hooks/pre-receive.d/a", "echo gitaly; false")
	h.File("shared.git/config", "[core]\n\thooksPath = ../policy\n")
	h.Script("policy/pre-receive", "echo shared; false")
	h.Script("bare/hooks/pre-receive", "echo bare; false")
	h.Script("checkout/.git/hooks/pre-receive", "echo checkout; false")
	for _, name := range []string{"gitaly", "shared", "bare", "checkout"} {
		work := h.NewRepo(name)
		work.Commit("first")
		said, applied := push(work, "origin", "main")
		require.Equal(t, name+"\n", said)
		require.False(t, applied)
		if name == "shared" { // A volume that has gone lets nothing pass.
			require.NoError(t, os.RemoveAll(filepath.Join(h.Scripts, "policy")))
			said, applied = push(work, "origin", "main")
			require.Contains(t, said, "no such file")
			require.False(t, applied)
		}
	}
}

func TestNoRenameShedsACheck(t *testing.T) {
	h := newHost(t)
	work := h.NewRepo("acme/first")
	work.Commit("first")
	h.Quorate("repo", "rename", "acme/first", "acme/app")
	h.Script("acme/app.git/hooks/pre-receive", `echo checked; [ -e "$NOTES/pass" ]`)
	h.Script("acme/app.git/hooks/post-receive", `echo "told of $QUORATE_REPOSITORY"`)
	owner, name := h.REST(strings.TrimSpace(h.Quorate("token", "create", "--repo=acme/*", "--scope=admin")), 0), "acme/app"
	for i := range protocol.MaxFormerNames {
		owner.Call("POST repos/"+name+"/-/rename", fmt.Sprintf(`{"name": "acme/%d"}`, i)).Is(http.StatusOK)
		name = fmt.Sprint("acme/", i)
	}
	said, applied := push(work, "origin", "main")
	require.Equal(t, "checked\n", said)
	require.False(t, applied)
	owner.Call("POST repos/"+name+"/-/rename", `{"name": "acme/free"}`).Is(http.StatusForbidden, "former names")

	h.note("pass")
	said, _ = push(work, "origin", "main")
	require.Equal(t, "checked\ntold of "+name+"\n", said)

	// After a transfer the check stays. The old owner's notices end, as they could carry the new owner's pushes away.
	owner.Call("POST repos/"+name+"/-/rename", `{"name": "acme/app"}`).Is(http.StatusOK)
	h.Quorate("repo", "rename", "acme/app", "acme/first")
	h.Script("acme/first.git/hooks/update", "echo updated")
	h.Script("acme/first.git/hooks/post-update", "echo leaked")
	h.Quorate("repo", "rename", "acme/first", "newco/app")
	h.Script("post-receive", "echo everyone")
	work.Commit("second")
	said, _ = push(work, "origin", "main")
	require.Equal(t, "checked\nupdated\neveryone\n", said)
}

func TestAScriptsTokenOnlyReadsItsOwnRepository(t *testing.T) {
	h := newHost(t)
	h.useWriteToken()
	h.Script("post-receive", `git config --get-regexp '^http\.'`)
	work := h.NewRepo("acme/site")
	h.NewRepo("other/private")
	work.Commit("first")
	said, _ := push(work, "origin", "main")
	token := regexp.MustCompile(`Bearer (\S+)`).FindStringSubmatch(said)
	require.NotNil(t, token, said)
	script := h.REST(token[1], 0)
	script.Call("GET repos/acme/site/-/refs", "").Is(http.StatusOK)
	script.Call("GET repos/other/private/-/refs", "").Is(http.StatusForbidden)
	script.Call("POST repos/acme/site/-/refs", fmt.Sprintf(`{"updates": [{"ref": "refs/heads/a", "new": %q}]}`, work.ID("HEAD"))).Is(http.StatusForbidden)
	require.NotContains(t, script.Call("GET repos/acme/site/-/excerpt?token=true", "").Is(http.StatusOK).Body, `"token"`)
}
