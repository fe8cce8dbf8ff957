// Package hooks tests `quorate hooks serve` with real scripts.
package hooks

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth/webhook"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const secret = harness.HookSecret

var push = harness.PushAloud

// host is a cluster whose webhooks go to a hook server.
type host struct {
	*testing.T
	*harness.Cluster
	*harness.HookServer
}

func newHost(t *testing.T, flags ...string) *host {
	t.Parallel()
	c := harness.StartForHooks(t)
	return &host{t, c, c.ServeHooks(flags...)}
}

// report asks what hook scripts usually do.
const report = `
echo "in $(basename "$PWD") with $GIT_PUSH_OPTION_COUNT options: $GIT_PUSH_OPTION_0"
while read old new ref; do
  echo "$old $new $ref"
  case $new in *[!0]*) ;; *) git log -1 --format='deleting %s' $old; continue;; esac
  for commit in $(git rev-list $new --not --all); do git show --format='%an: %s' --numstat $commit; done
  git cat-file -t $new
  git show $new:deep/untouched/file; echo
  git ls-tree -r --name-only $new | wc -l
  case $old in *[!0]*) echo "lost $(git rev-list --count $new..$old), gained $(git rev-list --count $old..$new), base $(git merge-base $old $new)";; esac
done
git for-each-ref --format='%(refname) %(objecttype) %(subject)'
`

func TestAScriptSeesWhatItWouldUnderGit(t *testing.T) {
	h := newHost(t)
	h.Script("pre-receive", report)
	h.Script("update", `echo "update $*"`)
	h.Script("post-receive", `sed 's/^/applied: /' >&2; false`)
	h.Script("post-update", `echo "updated $*"`)
	work := h.NewRepo("team/app")
	stock := filepath.Join(t.TempDir(), "app.git")
	work.Git("init", "--quiet", "--bare", "--initial-branch=main", stock)
	work.Git("-C", stock, "config", "receive.advertisePushOptions", "true")
	both := func(args ...string) {
		t.Helper()
		want, _ := push(work, append([]string{"--receive-pack=git -c core.hooksPath=" + h.Scripts + " receive-pack", stock}, args...)...)
		said, applied := push(work, append([]string{"origin"}, args...)...)
		require.True(t, applied, said)
		require.Contains(t, want, "update refs/")
		require.Contains(t, want, "applied: ")
		require.Equal(t, want, said)
	}
	work.Commit("first", "deep/untouched/file", "never changes")
	for i := range 12 {
		work.Commit(fmt.Sprint("commit ", i), fmt.Sprint("src/", i%3), fmt.Sprintln("version", i))
	}
	both("-o", "ci.skip", "main")
	work.Commit("large", "large", strings.Repeat(harness.LFSID("a")+"\n", 1<<20))
	both("-o", "two words", "main")
	work.Git("checkout", "--quiet", "-b", "topic", "main~9")
	work.Commit("on an old commit", "src/topic", "new\n")
	work.Git("tag", "--annotate", "--message=old", "v1", "main~11")
	both("-o", "x", "topic", "v1")
	work.Git("merge", "--quiet", "--no-edit", "main~4")
	both("-o", "x", "topic")
	both("-o", "x", "--force", "main~7:refs/heads/topic")
	both("-o", "x", ":topic")
}

func TestScriptsFindWhatAServersRepositoryHas(t *testing.T) {
	h := newHost(t)
	work := h.NewRepo("team/app")
	work.Commit("first", "dir/a", "text")
	work.Git("push", "origin", "main")
	work.Commit("second", "b", "more")
	h.File("team/app.git/config", "[hooks]\n\tallowunannotated = yes\n")
	h.Script("team/app.git/hooks/helper", "echo helped")
	h.Script("pre-receive", `read old new ref; cat description; git config hooks.allowunannotated; "$GIT_DIR/hooks/helper"
git -c protocol.allow=never grep -l text $new | cut -d: -f2`)
	said, _ := push(work, "origin", "main")
	require.Equal(t, "team/app\nyes\nhelped\ndir/a\n", said)
}

func TestAPushAppliesOnlyIfEveryScriptPasses(t *testing.T) {
	h := newHost(t)
	work, other := h.NewRepo("team/app"), h.NewRepo("team/other")
	work.Commit("first")
	other.Commit("first")
	refused := func(text string) {
		t.Helper()
		said, applied := push(work, "origin", "main")
		require.False(t, applied)
		require.Contains(t, said, text)
	}
	h.Script("pre-receive", `echo "no, $REMOTE_USER, not to $QUORATE_REPOSITORY$QUORATE_WEBHOOK_SECRET." >&2; exit 1`)
	refused("no, admin, not to team/app.")
	h.Script("pre-receive", "exit 3")
	refused("the script pre-receive ended with exit status 3")
	h.Script("pre-receive", "seq 100000; echo the reason; kill -9 $$")
	refused("100000\nthe reason")
	h.File("pre-receive", "#!/bin/sh\r\nexit 0\r\n")
	refused("CRLF")
	h.File("pre-receive", "echo no first line")
	h.Script("pre-receive.d/10-second", "echo the second says no; false")
	refused("no first line\nthe second says no")
	require.NoError(t, os.Chmod(filepath.Join(h.Scripts, "pre-receive.d/10-second"), 0o600))
	h.Script("team/app.git/hooks/update", "echo not $1; false")
	refused("not refs/heads/main")
	_, applied := push(other, "origin", "main")
	require.True(t, applied)
	require.NoError(t, os.RemoveAll(h.Scripts))
	refused("no such file")

	h.Script("pre-receive", `touch "$NOTES/ran"`)
	body := `{"repository": "team/app", "token": "x", "updates": [{"ref": "refs/heads/a", "old": "", "new": "1"}]}`
	require.Equal(t, http.StatusUnauthorized, h.call("pre-receive", "another secret", body))
	require.Equal(t, http.StatusServiceUnavailable, h.call("pre-receive", secret, body))
	require.Equal(t, http.StatusBadRequest, h.call("pre-receive", secret, strings.Replace(body, "team/app", "../app", 1)))
	require.NoFileExists(t, filepath.Join(h.Notes, "ran"))

	h.Kill(h.Coordinator("team/app"))
	_, applied = push(work, "origin", "main")
	require.True(t, applied)
	require.FileExists(t, filepath.Join(h.Notes, "ran"))
}

func (h *host) call(event, secret, body string) int {
	request, err := http.NewRequestWithContext(h.Context(), http.MethodPost, h.HookURL, strings.NewReader(body))
	require.NoError(h, err)
	request.Header.Set(webhook.EventHeader, event)
	request.Header.Set(webhook.SignatureHeader, webhook.Sign(secret, []byte(body)))
	response, err := http.DefaultClient.Do(request)
	require.NoError(h, err)
	require.NoError(h, response.Body.Close())
	return response.StatusCode
}

func TestAScriptThatRunsTooLongRefusesThePush(t *testing.T) {
	h := newHost(t, "--timeout=1s")
	h.Script("pre-receive", "sleep 1000 & sleep 1000")
	work := h.NewRepo("app")
	work.Commit("first")
	said, applied := push(work, "origin", "main")
	require.False(t, applied)
	require.Contains(t, said, "did not finish within 1s")

	// After a push, only the pusher's wait ends. The script goes on.
	require.NoError(t, os.Remove(filepath.Join(h.Scripts, "pre-receive")))
	h.Script("post-receive", `while [ -d "$NOTES" ] && [ ! -e "$NOTES/go" ]; do sleep 0.1; done; rm "$NOTES/go"`)
	said, applied = push(work, "origin", "main")
	require.True(t, applied, said)
	require.Contains(t, said, "The push has applied. Its post-receive scripts")
	require.NoError(t, os.WriteFile(filepath.Join(h.Notes, "go"), nil, 0o600))
	harness.Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(h.Notes, "go")); err == nil {
			return errors.New("the script has not gone on")
		}
		return nil
	})
}

func TestALandingIsShownAsAFastForwardOfItsOwnCommits(t *testing.T) {
	h := newHost(t)
	work := h.NewRepo("app")
	work.Commit("root")
	base := work.Commit("base")
	for i := range 5 {
		work.Commit("other", "other", fmt.Sprint(i))
	}
	work.Git("push", "origin", "main")
	h.Quorate("repo", "settings", "app", "--landing")
	work.Git("reset", "--hard", base.String())
	work.Commit("mine", "mine", "text")
	h.Script("pre-receive", `read old new ref; echo "$ref: $(git log --format=%s $old..$new) on $(git log -1 --format=%s $old)"`)
	h.Script("post-receive", `read old new ref; echo "$(git log --format=%s $old..$new) is now on $(git log -1 --format=%s $old)"`)
	said, applied := push(work, "origin", "main:refs/land/main")
	require.True(t, applied, said)
	require.Contains(t, said, "refs/heads/main: mine on base\nmine is now on other\n")
}

func TestPostReceiveRunsOnceForEachPushInOrder(t *testing.T) {
	h := newHost(t)
	h.Script("post-receive", `read old new ref
case $old in *[!0]*) range="$(git log --format=+%s $old..$new) $(git log --format=-%s $new..$old)";; esac
echo $QUORATE_PUSHER $GIT_PUSH_OPTION_0 $ref $range >>"$NOTES/log"; false`)
	h.Script("post-update", `echo "updated $*" >>"$NOTES/log"`)
	work := h.NewRepo("app")
	want := ""
	expect := func(line string) {
		t.Helper()
		want += line + "\nupdated refs/heads/main\n"
		harness.Eventually(t, func() error {
			if log, _ := os.ReadFile(filepath.Join(h.Notes, "log")); string(log) != want {
				return fmt.Errorf("the log is %q, and not %q", log, want)
			}
			return nil
		})
	}
	first := work.Commit("first")
	work.Git("push", "-o", "deploy", "origin", "main")
	expect("admin deploy refs/heads/main")
	work.Commit("second")
	work.Commit("third")
	work.Git("push", "origin", "main")
	expect("admin refs/heads/main +third +second")
	work.Git("reset", "--hard", "main^")
	work.Commit("again")
	work.Git("push", "--force", "origin", "main")
	expect("admin refs/heads/main +again -third")

	// A call that is sent again, as after a failover, runs nothing.
	body := fmt.Sprintf(`{"repository": "app", "events": [{"position": 99, "pusher": "ada", "updates": [{"ref": "refs/heads/main", "old": "%040d", "new": "%s"}]}]}`, 0, first)
	for range 3 {
		require.Equal(t, http.StatusOK, h.call("post-receive", secret, body))
	}
	expect("ada refs/heads/main")
	require.Equal(t, http.StatusOK, h.call("post-receive", secret, strings.Replace(body, `"app"`, `"purged"`, 1)))

	// A call that was waiting at a rename has the old name.
	h.Quorate("repo", "rename", "app", "renamed")
	require.Equal(t, http.StatusOK, h.call("post-receive", secret, strings.Replace(body, `"position": 99`, `"position": 100`, 1)))
	expect("ada refs/heads/main")
}

func TestTheServerRefusesToStartIfItWouldCheckNothing(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	env := []string{"QUORATE_URL=http://127.0.0.1:1", "QUORATE_TOKEN=x", "TMPDIR=" + t.TempDir()}
	serve := func(env ...string) harness.Result {
		return harness.Run(t, env, "hooks", "serve", folder, "--listen=127.0.0.1:0")
	}
	serve(env...).Fails(t, "QUORATE_WEBHOOK_SECRET")
	env = append(env, "QUORATE_WEBHOOK_SECRET="+secret)
	serve(env...).Fails(t, "is empty")
	require.NoError(t, os.WriteFile(filepath.Join(folder, "pre-receive"), []byte("exit 1"), 0o600))
	serve(env...).Fails(t, "chmod +x")
}
