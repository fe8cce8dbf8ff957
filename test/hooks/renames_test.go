package hooks

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestScriptsGoByThePresentNameAndApproveNoPushOfTheOldOwner(t *testing.T) {
	h := newHost(t)
	token := func(glob string) string {
		return strings.TrimSpace(h.Quorate("token", "create", "--repo", glob, "--scope=write"))
	}
	awaitNote := func(name, want string) {
		t.Helper()
		harness.Eventually(t, func() error {
			if text, err := os.ReadFile(filepath.Join(h.Notes, name)); err != nil || string(text) != want {
				return fmt.Errorf("%s has %q, and not %q", name, text, want)
			}
			return nil
		})
	}
	h.Script("pre-receive", `read old new ref; echo "$QUORATE_REPOSITORY $(git log -1 --format=%s $new)" >>"$NOTES/asked"
until [ -e "$NOTES/go" ]; do sleep 0.1; done`)
	h.Script("post-receive", `read old new ref; until [ $ref = refs/heads/main -o -e "$NOTES/on" ]; do sleep 0.1; done
echo "$QUORATE_REPOSITORY $(git log -1 --format=%s $new)" >>"$NOTES/told"`)
	work, old := h.NewRepo("acme/app"), h.RemoteAs(token("acme/*"), 0, "acme/app")
	runs := strings.TrimSpace(h.Quorate("token", "create", "--repo=acme/*", "--scope=create"))
	h.REST(runs, 0).Call("POST repos/acme/app/-/rename", `{"name": "acme/unchecked"}`).Is(http.StatusForbidden, "pre-receive")
	work.Commit("late")
	failed := make(chan error)
	go func() {
		_, err := work.Try(nil, "push", old, "main")
		failed <- err
	}()
	awaitNote("asked", "acme/app late\n") // The gateway has checked all that it can, so only the replicas stand in the way.
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	require.NoError(t, os.WriteFile(filepath.Join(h.Notes, "go"), nil, 0o600))
	require.ErrorContains(t, <-failed, "not found")
	require.Empty(t, work.Git("ls-remote", "origin"))

	work.Commit("welcome")
	work.Git("push", h.RemoteAs(token("newco/*"), 0, "newco/app"), "main")
	awaitNote("asked", "acme/app late\nnewco/app welcome\n")
	awaitNote("told", "newco/app welcome\n")

	// A call that is still due at a rename has the name of its time, and must not hold up those after it.
	for _, branch := range []string{"slow", "due"} { // The API does not wait for the scripts' output.
		update := fmt.Sprintf(`{"updates": [{"ref": "refs/heads/%s", "new": %q}]}`, branch, work.ID("HEAD"))
		h.REST(h.Token, 0).Call("POST repos/newco/app/-/refs", update).Is(http.StatusOK)
	}
	h.Quorate("repo", "rename", "newco/app", "newco/tool")
	require.NoError(t, os.WriteFile(filepath.Join(h.Notes, "on"), nil, 0o600))
	work.Commit("last")
	work.Git("push", "origin", "main")
	awaitNote("told", strings.Repeat("newco/app welcome\n", 3)+"newco/tool last\n")
}

func TestARunThatWaitsThroughATransferShowsTheOldOwnerNothingNew(t *testing.T) {
	h := newHost(t)
	var tip string
	for _, name := range []string{"quiet", "busy"} {
		h.Script("acme/"+name+".git/hooks/post-receive", `read old new ref
echo ${ref##*/} $(git log --all --format=%s) $(git config --get-regexp extraheader | wc -l) >>"$NOTES/`+name+`"
[ $ref = refs/heads/slow ] || exit 0`+untilGo)
		work := h.seeded("acme/" + name)
		tip = work.ID("HEAD").String()
		h.create("acme/"+name, "slow", work).Is(http.StatusOK)
		h.awaitNote(name, "main first 1\nslow first 1\n")
		h.create("acme/"+name, "due", work).Is(http.StatusOK)
		h.Quorate("repo", "rename", "acme/"+name, "newco/"+name)
	}
	h.REST(h.Token, 0).Call("POST repos/newco/busy/-/commits", `{"branch": "main", "message": "plans", "old": "`+tip+`",
		"author": {"name": "a", "email": "a@example.com"}, "changes": [{"path": "file", "delete": true}]}`).Is(http.StatusOK)
	h.Script("newco/busy.git/hooks/post-receive", `read old new ref; echo $ref >>"$NOTES/new"`)
	h.note("go")

	h.awaitNote("quiet", "main first 1\nslow first 1\ndue first 0\n")
	h.awaitNote("new", "refs/heads/due\nrefs/heads/main\n")
	h.awaitNote("busy", "main first 1\nslow first 1\n")
}

func TestAScriptsTokenEndsWithItsRepository(t *testing.T) {
	h := newHost(t)
	h.Script("app.git/hooks/post-receive", `git config --get-regexp extraheader | sed 's/.* //' >>"$NOTES/token"`)
	h.seeded("app")
	token, err := os.ReadFile(filepath.Join(h.Notes, "token"))
	require.NoError(t, err)
	secret := strings.TrimSpace(string(token))
	api, work := h.REST(secret, 0), h.seeded("older")
	require.Contains(t, work.Git("ls-remote", h.RemoteAs(secret, 0, "app")), "refs/heads/main")
	require.Contains(t, api.Call("GET repos", "").Is(http.StatusOK).Body, `"app"`)
	for _, takeName := range []func(){func() { h.seeded("app") }, func() { h.Quorate("repo", "rename", "older", "app") }} {
		h.Quorate("repo", "purge", "app", "--yes")
		takeName()
		_, err := work.Try(nil, "ls-remote", h.RemoteAs(secret, 0, "app"))
		require.ErrorContains(t, err, "not found")
		for _, call := range []string{"", "/-/refs", "/-/events", "/-/settings"} {
			require.Contains(t, []int{http.StatusNotFound, http.StatusForbidden}, api.Call("GET repos/app"+call, "").Status, call)
		}
		h.LFS(secret, 0, "app").Call("GET locks", "").Is(http.StatusNotFound)
		require.NotContains(t, api.Call("GET repos", "").Is(http.StatusOK).Body, `"app"`)
	}
}

// A gateway repeats a call that it has read, even if the repository is purged meanwhile and an older one takes its name.
func TestAPurgedRepositorysPushRunsNoScriptInAnother(t *testing.T) {
	h := newHost(t)
	work := h.seeded("older")
	h.seeded("app")
	var purged struct{ Generation uint64 }
	require.NoError(t, json.Unmarshal([]byte(h.Quorate("repo", "show", "app", "--json")), &purged))
	h.Quorate("repo", "delete", "app")
	h.Quorate("repo", "purge", "app", "--yes")
	h.Quorate("repo", "rename", "older", "app")
	h.Script("post-receive", `grep refs/heads/purged >"$NOTES/ran" || rm "$NOTES/ran"`)
	require.Equal(t, http.StatusOK, h.call("post-receive", secret, fmt.Sprintf(`{"repository": "app", "generation": %d,
		"events": [{"position": 9, "updates": [{"ref": "refs/heads/purged", "old": "", "new": %q}]}]}`, purged.Generation, work.ID("HEAD"))))
	require.NoFileExists(t, filepath.Join(h.Notes, "ran"))
}

// The undelete gives the older repository a range of generations that includes the purged one's.
func TestAPurgedRepositorysPushRunsNoScriptInOneThatWasUndeleted(t *testing.T) {
	h := newHost(t)
	h.seeded("older")
	work, calls := h.seeded("app"), make(chan string, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "refs/heads/purged") && len(calls) == 0 {
			calls <- string(body)
		}
	}))
	defer receiver.Close()
	h.REST(h.Token, 0).Call("PATCH webhooks", `{"post_receive": {"url": "`+receiver.URL+`", "secret": "s"}}`).Is(http.StatusOK)
	work.Git("push", "origin", "main:purged")
	require.Eventually(t, func() bool { return len(calls) > 0 }, harness.Timeout, 20*time.Millisecond)
	h.Quorate("repo", "purge", "app", "--yes")
	h.Quorate("repo", "delete", "older")
	h.Quorate("repo", "undelete", "older")
	h.Quorate("repo", "rename", "older", "app")
	h.Script("post-receive", `grep refs/heads/purged >"$NOTES/ran" || rm "$NOTES/ran"`)
	require.Equal(t, http.StatusOK, h.call("post-receive", secret, <-calls))
	require.NoFileExists(t, filepath.Join(h.Notes, "ran"))
}

func TestADeployDeletesRemovedFilesAfterARenameBack(t *testing.T) {
	h := newHost(t)
	h.Script("app.git/hooks/post-receive", `git --work-tree="$NOTES" checkout --quiet --force main`)
	work := h.seeded("app")
	require.FileExists(t, filepath.Join(h.Notes, "file"))
	h.Quorate("repo", "rename", "app", "tool")
	h.Quorate("repo", "rename", "tool", "app")
	h.loseCache()
	work.Git("mv", "file", "moved")
	work.Git("commit", "--quiet", "--message=moved")
	work.Git("push", "origin", "main")
	require.FileExists(t, filepath.Join(h.Notes, "moved"))
	require.NoFileExists(t, filepath.Join(h.Notes, "file"))
}
