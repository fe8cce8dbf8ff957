// Package hooks tests `quorate hooks serve` with real scripts.
package hooks

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth/webhook"
	"quorate/internal/config"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const secret = "a secret that is long enough"

// host is a cluster whose webhooks go to a hook server.
type host struct {
	*testing.T
	*harness.Cluster
	// scripts is the server's folder, notes one that its scripts know as $NOTES, and scratch its $TMPDIR.
	scripts, notes, scratch, url string
}

// start returns a cluster whose gateways may call this machine.
func start(t *testing.T, flags ...string) *harness.Cluster {
	c := harness.Start(t, append([]string{"--gateways=1"}, flags...)...)
	path := filepath.Join(c.Dir, "config", "gateway1", "config.toml")
	cfg := config.DefaultGateway()
	require.NoError(t, config.Load(path, cfg))
	cfg.Webhooks.Allow, cfg.Webhooks.Timeout.Duration, cfg.Stop.Notice.Duration = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, harness.Timeout, 0
	text, err := config.Format(cfg, config.DefaultGateway())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	c.Kill("gateway1")
	c.Up()
	return c
}

func newHost(t *testing.T, flags ...string) *host {
	t.Parallel()
	h := &host{T: t, Cluster: start(t), scripts: t.TempDir(), notes: t.TempDir(), scratch: t.TempDir()}
	h.write("pre-receive", "exit 0")
	args := []string{"hooks", "serve", h.scripts, "--listen=127.0.0.1:0", "--dir", h.Dir, "--timeout=100s"}
	server := harness.Command(t.Context(), append(args, flags...)...)
	server.Env = append(server.Env, "QUORATE_WEBHOOK_SECRET="+secret, "NOTES="+h.notes, "TMPDIR="+h.scratch)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := server.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	lines := bufio.NewReader(log)
	first, _ := lines.ReadString('\n')
	require.Contains(t, first, "listen=")
	rest := make(chan []byte)
	go func() { text, _ := io.ReadAll(lines); rest <- text }()
	t.Cleanup(func() {
		if text := <-rest; t.Failed() {
			t.Logf("the hook server's log:\n%s", text)
		}
		_ = server.Wait() // It was killed.
	})
	h.url = "http://" + regexp.MustCompile(`listen=(\S+)`).FindStringSubmatch(first)[1]
	harness.Run(t, []string{"QUORATE_WEBHOOK_SECRET=" + secret}, "webhooks", "--dir", h.Dir, "--pre-receive", h.url, "--post-receive", h.url).OK(t)
	return h
}

func (h *host) write(name, script string) { h.writeFile(name, "#!/bin/sh\nset -e\n"+script+"\n") }

func (h *host) writeFile(name, text string) {
	path := filepath.Join(h.scripts, name)
	require.NoError(h, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(h, os.WriteFile(path, []byte(text), 0o700))
}

// push returns what the pusher is shown of the scripts' output, and whether the push applied.
func push(work *gittest.Repo, args ...string) (said string, applied bool) {
	out := work.Git(append([]string{"-c", `alias.loud=!f() { git push "$@" 2>&1 && echo applied; true; }; f`, "loud"}, args...)...)
	for _, line := range regexp.MustCompile(`(?m)^remote: (.*?) *$`).FindAllStringSubmatch(out, -1) {
		said += line[1] + "\n"
	}
	return said, strings.HasSuffix(out, "applied")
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
	h := newHost(t, "--depth=2")
	h.write("pre-receive", report)
	h.write("update", `echo "update $*"`)
	work := h.NewRepo("team/app")
	stock := filepath.Join(t.TempDir(), "app.git")
	work.Git("init", "--quiet", "--bare", "--initial-branch=main", stock)
	work.Git("-C", stock, "config", "receive.advertisePushOptions", "true")
	both := func(args ...string) {
		t.Helper()
		want, _ := push(work, append([]string{"--receive-pack=git -c core.hooksPath=" + h.scripts + " receive-pack", stock}, args...)...)
		said, applied := push(work, append([]string{"origin"}, args...)...)
		require.True(t, applied, said)
		require.Contains(t, want, "update refs/")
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
	harness.Eventually(t, func() error {
		if left, _ := filepath.Glob(filepath.Join(h.scratch, "*", "*")); len(left) > 0 {
			return fmt.Errorf("the server keeps %s", left)
		}
		return nil
	})
}

func TestWhatAPushAddsIsExactWithNoOtherReferences(t *testing.T) {
	h := newHost(t, "--depth=0", "--max-refs=0")
	work := h.NewRepo("app")
	work.Commit("first")
	work.Git("checkout", "--quiet", "-b", "topic")
	for i := range 5 {
		work.Commit(fmt.Sprint("topic ", i))
	}
	work.Git("push", "origin", "main", "topic", "main:refs/heads/unrelated")
	work.Git("reset", "--hard", "topic~2")
	work.Commit("mine")
	h.write("pre-receive", `read old new ref; git log --format=%s $new --not --all; git for-each-ref --format='%(refname)'`)
	said, _ := push(work, "origin", "topic:refs/heads/mine")
	require.Equal(t, "mine\nrefs/heads/main\nrefs/heads/topic\n", said)
}

func TestScriptsFindWhatAServersRepositoryHas(t *testing.T) {
	h := newHost(t, "--max-refs=2")
	work := h.NewRepo("team/app")
	work.Commit("first", "dir/a", "text")
	work.Git("push", "origin", "main")
	work.Commit("second", "b", "more")
	h.writeFile("team/app.git/config", "[hooks]\n\tallowunannotated = yes\n")
	h.write("team/app.git/hooks/helper", "echo helped")
	h.write("pre-receive", `read old new ref; cat description; git config hooks.allowunannotated; "$GIT_DIR/hooks/helper"
git -c protocol.allow=never grep -l text $new | cut -d: -f2`)
	said, _ := push(work, "origin", "main")
	require.Equal(t, "team/app\nyes\nhelped\ndir/a\n", said)

	// A mirror must not lose the references that the scripts are not given.
	h.write("pre-receive", "exit 0")
	mirror := filepath.Join(h.notes, "mirror.git")
	work.Git("init", "--quiet", "--bare", mirror)
	for _, remote := range []string{"origin", mirror} {
		work.Git("push", remote, "main", "main:refs/tags/1", "main:refs/tags/2", "main:refs/tags/3")
	}
	h.write("pre-receive", `git push --quiet --mirror "$NOTES/mirror.git"`)
	said, _ = push(work, "origin", "main:refs/heads/other")
	require.Contains(t, said, "raise --max-refs")
	require.Equal(t, "1\n2\n3", work.Git("-C", mirror, "tag"))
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
	h.write("pre-receive", `echo "no, $REMOTE_USER, not to $QUORATE_REPOSITORY$QUORATE_WEBHOOK_SECRET." >&2; exit 1`)
	refused("no, admin, not to team/app.")
	h.write("pre-receive", "exit 3")
	refused("the script pre-receive ended with exit status 3")
	h.write("pre-receive", "seq 100000; echo the reason; kill -9 $$")
	refused("100000\nthe reason")
	h.writeFile("pre-receive", "#!/bin/sh\r\nexit 0\r\n")
	refused("CRLF")
	h.writeFile("pre-receive", "echo no first line")
	h.write("pre-receive.d/10-second", "echo the second says no; false")
	refused("no first line\nthe second says no")
	require.NoError(t, os.Chmod(filepath.Join(h.scripts, "pre-receive.d/10-second"), 0o600))
	h.write("team/app.git/hooks/update", "echo not $1; false")
	refused("not refs/heads/main")
	_, applied := push(other, "origin", "main")
	require.True(t, applied)
	require.NoError(t, os.RemoveAll(h.scripts))
	refused("no such file")

	h.write("pre-receive", `touch "$NOTES/ran"`)
	body := `{"repository": "team/app", "token": "x", "updates": [{"ref": "refs/heads/a", "old": "", "new": "1"}]}`
	require.Equal(t, http.StatusUnauthorized, h.call("pre-receive", "another secret", body))
	require.Equal(t, http.StatusForbidden, h.call("pre-receive", secret, body))
	require.Equal(t, http.StatusBadRequest, h.call("pre-receive", secret, strings.Replace(body, "team/app", "../app", 1)))
	require.NoFileExists(t, filepath.Join(h.notes, "ran"))

	h.Kill(h.Coordinator("team/app"))
	_, applied = push(work, "origin", "main")
	require.True(t, applied)
	require.FileExists(t, filepath.Join(h.notes, "ran"))
}

func (h *host) call(event, secret, body string) int {
	request, err := http.NewRequestWithContext(h.Context(), http.MethodPost, h.url, strings.NewReader(body))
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
	h.write("pre-receive", "sleep 1000 & sleep 1000")
	work := h.NewRepo("app")
	work.Commit("first")
	said, applied := push(work, "origin", "main")
	require.False(t, applied)
	require.Contains(t, said, "did not finish within 1s")
}

func TestALandingIsShownAsAFastForwardOfItsOwnCommits(t *testing.T) {
	h := newHost(t, "--depth=0")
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
	h.write("pre-receive", `read old new ref; echo "$ref: $(git log --format=%s $old..$new) on $(git log -1 --format=%s $old)"`)
	said, applied := push(work, "origin", "main:refs/land/main")
	require.True(t, applied, said)
	require.Contains(t, said, "refs/heads/main: mine on base\n")
}

func TestPostReceiveRunsOnceForEachPushInOrder(t *testing.T) {
	h := newHost(t, "--depth=1")
	h.write("post-receive", `read old new ref
case $old in *[!0]*) range="$(git log --format=+%s $old..$new) $(git log --format=-%s $new..$old)";; esac
echo $QUORATE_PUSHER $GIT_PUSH_OPTION_0 $ref $range >>"$NOTES/log"; false`)
	h.write("post-update", `echo "updated $*" >>"$NOTES/log"`)
	work := h.NewRepo("app")
	want := ""
	expect := func(line string) {
		t.Helper()
		want += line + "\nupdated refs/heads/main\n"
		harness.Eventually(t, func() error {
			if log, _ := os.ReadFile(filepath.Join(h.notes, "log")); string(log) != want {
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
}

func TestAPushThroughAFollowerIsCheckedBeforeAndAfterASwitch(t *testing.T) {
	h := newHost(t)
	h.write("pre-receive", `read old new ref; git log -1 --format=%s $new; git show $new:kept; echo; test "$(git log -1 --format=%s $new)" != bad`)
	work := h.NewRepo("app")
	work.Commit("first", "kept", "kept")
	work.Git("push", "origin", "main")
	follower := start(t, "--nodes=1", "--replicas=1", "--groups=64", "--follow", h.Dir)
	for _, step := range []string{"before", "after"} {
		work.Commit(step, "file", step)
		said, applied := push(work, follower.Remote(0, "app"), "main")
		require.True(t, applied, said)
		require.Equal(t, step+"\nkept\n", said)
		work.Commit("bad")
		_, applied = push(work, follower.Remote(0, "app"), "main")
		require.False(t, applied)
		if step == "before" {
			follower.Quorate("promote")
		}
	}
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
