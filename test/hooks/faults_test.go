package hooks

// These tests fail the server's cache, its gateway and the server itself.

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// note makes a file that a script waits for.
func (h *host) note(name string) {
	require.NoError(h, os.WriteFile(filepath.Join(h.Notes, name), nil, 0o600))
}

func (h *host) awaitNote(name, want string) {
	h.Helper()
	harness.Eventually(h, func() error {
		if text, err := os.ReadFile(filepath.Join(h.Notes, name)); err != nil || string(text) != want {
			return fmt.Errorf("%s has %.1000q, and not %q", name, text, want)
		}
		return nil
	})
}

// untilGo is a line of a script that waits for the note "go", or for its test to end.
const untilGo = "\n" + `until [ -e "$NOTES/go" ] || [ ! -d "$NOTES" ]; do sleep 0.05; done` + "\n"

// packs returns those that the server keeps.
func (h *host) packs() (paths []string) {
	_ = filepath.WalkDir(h.Scratch, func(path string, _ fs.DirEntry, _ error) error { // Folders go while it looks.
		if strings.HasSuffix(path, ".pack") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (h *host) awaitPacks(most int) {
	h.Helper()
	harness.Eventually(h, func() error {
		if packs := h.packs(); len(packs) > most {
			return fmt.Errorf("the server keeps %s", packs)
		}
		return nil
	})
}

// loseCache deletes the server's folders, as a cleaner of /tmp may.
func (h *host) loseCache() {
	folders, _ := filepath.Glob(filepath.Join(h.Scratch, "*", "server-*"))
	for _, folder := range folders {
		harness.Eventually(h, func() error { return os.RemoveAll(folder) })
	}
}

// useWriteToken replaces the server with one that has the token which the manual advises.
func (h *host) useWriteToken() {
	token := strings.TrimSpace(h.Quorate("token", "create", "--repo=*", "--scope=write"))
	require.NoError(h, h.Server.Kill())
	h.StartServer([]string{"QUORATE_URL=" + h.URLs[0], "QUORATE_TOKEN=" + token})
}

// create makes a branch through the API, which does not wait for the scripts that run after it.
func (h *host) create(repo, branch string, work *gittest.Repo, headers ...string) harness.Answer {
	update := fmt.Sprintf(`{"updates": [{"ref": "refs/heads/%s", "new": %q}]}`, branch, work.ID("HEAD"))
	return h.REST(h.Token, 0).Call("POST repos/"+repo+"/-/refs", update, headers...)
}

// seeded returns a clone of a new repository that has one commit.
func (h *host) seeded(name string) *gittest.Repo {
	work := h.NewRepo(name)
	work.Commit("first", "file", name)
	work.Git("push", "origin", "main")
	return work
}

func TestAMirrorThatIsDamagedUnderAScriptPassesNothingAndFinishesNothing(t *testing.T) {
	h := newHost(t)
	h.Script("post-receive", "true") // The first push then waits for its run, which the later script must not get.
	work := h.seeded("app")
	const damage = `if mkdir "$NOTES/$(basename $0)" 2>/dev/null; then find "$TMPDIR" -name '*.pack' -delete; fi` + "\n"
	h.Script("pre-receive", damage+"git log -p main 2>/dev/null | grep -q SECRET && exit 1; exit 0")
	h.Script("post-receive", damage+`git log --format=%s main >>"$NOTES/log" 2>/dev/null`)
	h.create("app", "topic", work, "Idempotency-Key", "k").Is(http.StatusServiceUnavailable, "was damaged")
	h.create("app", "topic", work, "Idempotency-Key", "k").Is(http.StatusOK)
	h.awaitNote("log", "first\n")
}

func TestAPushThatWaitsForAFirstCopyIsToldSoAndTheCopyGoesOn(t *testing.T) {
	h := newHost(t)
	require.NoError(t, os.Remove(filepath.Join(h.Scripts, "pre-receive")))
	work := h.seeded("app")
	git, err := exec.LookPath("git")
	require.NoError(t, err)
	h.Script("bin/git", `case "$1 $GIT_OBJECT_DIRECTORY" in index-pack*/objects) echo copy >>"$NOTES/copies";`+untilGo+`;; esac`+"\nexec "+git+` "$@"`)
	text, err := os.ReadFile(filepath.Join(h.Scripts, "bin/git"))
	require.NoError(t, err)
	h.File("bin/git", strings.ReplaceAll(string(text), "$NOTES", h.Notes))
	h.Script("pre-receive", "git log --format=%s main")
	h.StartServer([]string{"PATH=" + filepath.Join(h.Scripts, "bin") + ":" + os.Getenv("PATH")}, "--dir", h.Dir, "--timeout=2s")
	pushUntil := func(want string) {
		harness.Eventually(t, func() error {
			if said, _ := push(work, "origin", "main:refs/heads/topic"); !strings.Contains(said, want) {
				return errors.New(said)
			}
			return nil
		})
	}
	pushUntil("still copying the repository")
	h.note("go")
	pushUntil("first\n")
	h.awaitNote("copies", "copy\n")
}

func TestTheCacheIsBoundedAndEndsWithAPruneOrAPurge(t *testing.T) {
	h := newHost(t)
	h.Script("post-receive", "true")
	pruned := h.seeded("pruned")
	h.seeded("purged")
	for i := range 20 {
		pruned.Commit("more", "file", strconv.Itoa(i))
		pruned.Git("push", "origin", "main")
	}
	h.awaitPacks(17)
	require.NotEmpty(t, h.packs())
	h.Quorate("repo", "prune", "pruned", "--yes")
	h.Quorate("repo", "delete", "purged")
	h.Quorate("repo", "purge", "purged", "--yes")
	h.awaitPacks(0)

	h.StartServer(nil, "--dir", h.Dir, "--cache-size=1", "--depth=5", "--max-refs=5")
	for i := range 3 {
		h.seeded(fmt.Sprint("app", i))
	}
	h.awaitPacks(1)
}

func TestAHungGatewayHoldsNoScript(t *testing.T) {
	t.Parallel()
	c := harness.StartForHooks(t, "--gateways=3")
	h := &host{t, c, c.ServeHooks()}
	work := h.seeded("app")
	// The server chooses the second gateway, as the third is paused at its first read. Then that one hangs. Pushes use the first.
	h.Script("pre-receive", "git log --format=%s main")
	h.StartServer([]string{"QUORATE_URL=" + h.URLs[1] + "," + h.URLs[2], "QUORATE_TOKEN=" + h.Token}, "--timeout=25s")
	for _, hung := range []string{"gateway3", "gateway2"} {
		h.Pause(hung)
		said, applied := push(work, "origin", "main:refs/heads/"+hung)
		h.Resume(hung)
		require.Equal(t, "first\n", said)
		require.True(t, applied)
	}
}

func TestAScriptThatAStopCutsShortRunsAgain(t *testing.T) {
	h := newHost(t)
	work := h.seeded("app")
	h.Script("post-receive", `read old new ref; [ $ref != refs/heads/main ] || exit 0
echo $$ >"$NOTES/pid"; echo $ref >"$NOTES/began"`+untilGo+`echo $ref >>"$NOTES/log"`)
	h.create("app", "a", work).Is(http.StatusOK)
	h.awaitNote("began", "refs/heads/a\n")
	text, err := os.ReadFile(filepath.Join(h.Notes, "pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	require.NoError(t, h.Server.Signal(syscall.SIGTERM))
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	h.StartServer(nil, "--dir", h.Dir)
	h.note("go")
	h.awaitNote("log", "refs/heads/a\n")
}

func TestAServerThatStartsLeavesAStoppingOneItsRepository(t *testing.T) {
	h := newHost(t)
	work := h.seeded("app")
	h.Script("post-receive", `read old new ref; [ $ref = refs/heads/a ] && mkdir "$NOTES/once" || exit 0
echo >"$NOTES/began"`+untilGo+`git log --format=%s main >"$NOTES/log"`)
	h.create("app", "a", work).Is(http.StatusOK)
	h.awaitNote("began", "\n")
	require.NoError(t, h.Server.Signal(syscall.SIGTERM))
	harness.Eventually(t, func() error { // It has freed its address.
		response, err := http.Get(h.HookURL + "/healthz") //nolint:noctx // The server is local.
		if err == nil {
			return errors.Join(errors.New("it still listens"), response.Body.Close())
		}
		return nil
	})
	h.StartServer(nil, "--dir", h.Dir, "--listen="+strings.TrimPrefix(h.HookURL, "http://"))
	h.note("go")
	h.awaitNote("log", "first\n")
	h.create("app", "b", work).Is(http.StatusOK)
}

func TestAWaitingRunOutlastsARenameAndADelete(t *testing.T) {
	h := newHost(t)
	work := h.seeded("team/app")
	h.Script("team/app.git/hooks/post-receive", `read old new ref; [ $ref != refs/heads/main ] || exit 0
echo $ref >>"$NOTES/log"`+untilGo)
	h.create("team/app", "a", work).Is(http.StatusOK)
	h.awaitNote("log", "refs/heads/a\n")
	h.create("team/app", "b", work).Is(http.StatusOK)
	h.Quorate("repo", "rename", "team/app", "team/tool")
	require.NoError(t, os.Rename(filepath.Join(h.Scripts, "team/app.git"), filepath.Join(h.Scripts, "team/tool.git")))
	h.Quorate("repo", "delete", "team/tool")
	h.note("go")
	harness.Eventually(t, func() error {
		if h.Metric(`quorate_webhook_calls_total{result="failed"}`, "gateway1") == 0 {
			return errors.New("the run has not been put off")
		}
		return nil
	})
	h.Quorate("repo", "undelete", "team/tool")
	h.awaitNote("log", "refs/heads/a\nrefs/heads/b\n")
}

func TestNoPushIsTooLargeOrTooOddForItsRun(t *testing.T) {
	h := newHost(t)
	h.useWriteToken()
	h.Script("post-receive", `wc -l`)
	h.Script("post-update", `for ref; do echo; done >>"$NOTES/refs"`)
	work := h.NewRepo("app")
	id := work.Commit("first")
	addRefs(work, "refs/tags/"+strings.Repeat(strings.Repeat("x", 240)+"/", 12), id.String(), 2500)
	said, applied := push(work, "--quiet", "--tags", "origin")
	require.True(t, applied, said)
	require.Equal(t, "2500\n", said)
	h.awaitNote("refs", strings.Repeat("\n", 2500))

	said, _ = push(work, "origin", ":refs/heads/absent")
	require.Empty(t, said, "it made no event, so nothing is waited for")

	h.Script("post-receive", `echo "$GIT_PUSH_OPTION_0" >"$NOTES/option"`)
	body := fmt.Sprintf(`{"repository": "app", "events": [{"position": 99, "options": ["a\u0000b"], "updates": [{"ref": "refs/a", "old": "%040d", "new": "%s"}]}]}`, 0, id)
	require.Equal(t, http.StatusOK, h.call("post-receive", secret, body))
	h.awaitNote("option", "a\n")
}

func TestAForcedPushKeepsItsOldValueInARepositoryWithHiddenReferences(t *testing.T) {
	h := newHost(t)
	work := h.seeded("app")
	h.Quorate("repo", "settings", "app", "--hidden-from-fetch=refs/keep-around/")
	require.NoError(t, os.Remove(filepath.Join(h.Scripts, "pre-receive")))
	h.Script("post-receive", `read old new ref; [ "$GIT_PUSH_OPTION_0" ] || exit 0; git log --format=%s $new..$old`)
	h.useWriteToken()
	work.Git("commit", "--quiet", "--amend", "--message=amended")
	said, _ := push(work, "-o", "ask", "origin", "+main")
	require.Equal(t, "first\n", said)
}

func TestAWriteIsRefusedIfTheServerMayNotReadItsOldValue(t *testing.T) {
	h := newHost(t)
	work := h.seeded("app")
	first, second := work.ID("HEAD").String(), work.Commit("second").String()
	work.Git("push", "origin", "main:refs/heads/release")
	h.Quorate("repo", "settings", "app", "--hidden-from-fetch=refs/heads/release")
	h.Script("pre-receive", `read old new ref; [ -z "$(git rev-list $new..$old)" ] || { echo not forced; exit 1; }`)
	move := func(ref, from, to string) harness.Answer {
		return h.REST(h.Token, 0).Call("POST repos/app/-/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "old": %q, "new": %q}]}`, ref, from, to))
	}
	move("refs/heads/release", second, first).Is(http.StatusForbidden, "not forced")
	h.useWriteToken()
	move("refs/heads/release", second, first).Is(http.StatusServiceUnavailable, "admin scope")
	move("refs/heads/main", strings.Repeat("1", len(first)), first).Is(http.StatusConflict, "stale info")
}
