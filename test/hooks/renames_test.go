package hooks

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
