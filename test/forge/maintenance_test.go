package forge_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/store/disk"
	"quorate/test/harness"
)

// troubledGit is a git that passes each command on, unless the repository has a branch that names the command and a fault.
const troubledGit = `#!/bin/sh
echo "$1" >>"$0.log"
if grep -qs "refs/heads/hang-$1" "$GIT_DIR/packed-refs"; then echo "$1" >>"$0.hung"; exec sleep 3600; fi
if grep -qs "refs/heads/fail-$1" "$GIT_DIR/packed-refs"; then exit 1; fi
if grep -qs "refs/heads/pause-$1" "$GIT_DIR/packed-refs"; then
	touch "$0.paused"
	while [ -e "$0.paused" ]; do sleep 0.05; done
fi
exec %q "$@"
`

// startTroubled starts a cluster of one node that runs troubledGit, whose path it returns. The node has one worker for repacks.
func startTroubled(t *testing.T) (c *harness.Cluster, script string) {
	stock, err := exec.LookPath("git")
	require.NoError(t, err)
	c, script = harness.Prepare(t), filepath.Join(t.TempDir(), "git")
	// Another process writes it: a file that this one had open for writing could be inherited, and then not be run.
	write := exec.CommandContext(t.Context(), "sh", "-c", `cat >"$0" && chmod +x "$0"`, script)
	write.Stdin = strings.NewReader(fmt.Sprintf(troubledGit, stock))
	require.NoError(t, write.Run())
	env := []string{"PATH=" + filepath.Dir(script) + ":" + os.Getenv("PATH"), "GOMAXPROCS=2"}
	size := []string{"--nodes=1", "--replicas=1", "--gateways=1", "--controls=1", "--groups=256"}
	harness.Run(t, env, append([]string{"up", "--detach", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)}, size...)...).OK(t)
	c.Up()
	return c, script
}

// leakIn makes a repository from whose main branch a secret has been forced away.
func leakIn(c *harness.Cluster, name string) (*gittest.Repo, leak) {
	work, l := c.NewRepo(name), leak{text: noise(1000)}
	work.Commit("clean", "a", "1")
	l.commit, l.blob = work.Commit("oops", "secret", l.text).String(), work.ID("HEAD:secret").String()
	work.Git("push", "origin", "main")
	work.Git("reset", "--hard", "HEAD~")
	work.Git("push", "--force", "origin", "main")
	return work, l
}

func (l leak) erase(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	c.Quorate("repo", "erase", name, l.blob, "--yes")
	require.Empty(t, l.traces(c))
}

// pushWide gives a branch so many objects that the repository gets a commit-graph.
func pushWide(work *gittest.Repo, branch string) {
	var stream strings.Builder
	stream.WriteString("commit refs/heads/" + branch + "\ncommitter A <a@example.com> 1 +0000\ndata 0\n")
	for i := range 20_000 {
		fmt.Fprintf(&stream, "M 100644 inline %d/%d\ndata 6\n%06d\n", i%100, i, i)
	}
	work.Pipe([]byte(stream.String()), "fast-import", "--quiet")
	work.Git("push", "origin", branch)
}

func TestEveryEraseEndsThoughGitHangsOrFailsInOneRepository(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"hang-pack-objects", "hang-commit-graph", "fail-pack-objects", "fail-commit-graph"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			c, script := startTroubled(t)
			work, own := leakIn(c, "bad")
			_, others := leakIn(c, "good")
			pushWide(work, trouble)
			hung := func() error {
				_, err := os.Stat(script + ".hung")
				return err
			}
			if trouble == "hang-commit-graph" { // The push alone makes that due.
				harness.Eventually(t, hung)
			}
			c.Quorate("repo", "prune", "bad", "--yes")
			if strings.HasPrefix(trouble, "hang") {
				harness.Eventually(t, hung)
			}
			others.erase(t, c, "good")
			own.erase(t, c, "bad")
			require.Equal(t, work.ID(trouble), cloneOf(t, c.Remote(0, "bad")).ID("origin/"+trouble))
			c.Quorate("verify")
			work.Git("push", "origin", ":"+trouble) // Git then works again, and nothing stays overdue.
			c.Quorate("status", "--wait=90s")
		})
	}
}

func TestStatusNamesARepackThatKeepsFailing(t *testing.T) {
	t.Parallel()
	c, _ := startTroubled(t)
	_, l := leakIn(c, "app")
	// Its objects are all in the log, so it has no folder for packs yet.
	obstacle := filepath.Join(c.Process("node1").Data, disk.PacksDir, disk.NameOf("app"))
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	c.Quorate("repo", "prune", "app", "--yes")
	require.Eventually(t, func() bool { return strings.Contains(c.Try("status").Stdout, "prune of app on node1") }, harness.Timeout, time.Second)
	require.NoError(t, os.Remove(obstacle))
	l.erase(t, c, "app")
	c.Quorate("status", "--wait=90s")
}

func TestAnEraseEndsWhileAPusherLandsOnTopOfItsOwnCommits(t *testing.T) {
	t.Parallel()
	c, script := startTroubled(t)
	work, l := leakIn(c, "app")
	work.Git("push", "origin", "main:pause-pack-objects")
	c.Quorate("repo", "settings", "app", "--landing")
	work.Git("push", "origin", work.Git("commit-tree", "-m", "ahead", "-p", "main", "main^{tree}")+":refs/heads/main")
	land := func(i int) {
		work.Commit("more", "count", strconv.Itoa(i))
		work.Git("push", "origin", "HEAD:refs/land/main")
	}
	land(0)
	erased := make(chan harness.Result, 1)
	go func() { erased <- c.Try("repo", "erase", "app", l.blob, "--yes") }()
	landings := 1
	for ; len(erased) == 0; landings++ {
		_, running := os.Stat(script + ".paused")
		land(landings)
		if running == nil { // So a landing falls inside every repack.
			require.NoError(t, os.Remove(script+".paused"))
		}
	}
	(<-erased).OK(t)
	require.Empty(t, l.traces(c))
	require.Equal(t, strconv.Itoa(landings-1), cloneOf(t, c.Remote(0, "app")).Git("show", "HEAD:count"))
	c.Quorate("verify")
}

func TestAnEraseRunsNoGitForTheForksThatHaveLittleOfTheirOwn(t *testing.T) {
	t.Parallel()
	c, script := startTroubled(t)
	work, l := leakIn(c, "app")
	for i := range 20 {
		fork := fmt.Sprint("app~", i)
		c.Quorate("repo", "fork", "app", fork)
		work.Commit("own", "a", fork)
		work.Git("push", c.Remote(0, fork), "main")
	}
	l.erase(t, c, "app")
	commands, err := os.ReadFile(script + ".log")
	require.NoError(t, err)
	require.LessOrEqual(t, strings.Count(string(commands), "pack-objects"), 2, "the parent's repack takes two")
	require.Equal(t, work.ID("HEAD"), cloneOf(t, c.Remote(0, "app~19")).ID("HEAD"))
	c.Quorate("verify")
}
