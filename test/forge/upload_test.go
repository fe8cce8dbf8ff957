package forge_test

import (
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/git/wire"
	"quorate/test/harness"
)

// halfPushed is a push of 4 MiB, of which the client has sent half.
type halfPushed struct {
	sender *io.PipeWriter
	rest   []byte
	report chan string
}

// beginPush returns once every node is taking in the pack, which the gateway does not have whole yet.
func beginPush(t *testing.T, c *harness.Cluster, work *gittest.Repo, branch string) *halfPushed {
	tip := work.Commit(branch, branch, noise(4<<20)).String()
	command := wire.Append(nil, strings.Repeat("0", len(tip)), " ", tip, " refs/heads/", branch, "\x00report-status")
	whole := slices.Concat(command, []byte(wire.FlushPacket), work.Pack("HEAD", "^main"))
	body, sender := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Remote(0, "app")+"/git-receive-pack", body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	p := &halfPushed{sender: sender, rest: whole[len(whole)/2:], report: make(chan string, 1)}
	go func() {
		defer close(p.report)
		if response, err := http.DefaultClient.Do(request); err == nil {
			defer response.Body.Close()
			report, _ := io.ReadAll(response.Body)
			p.report <- string(report)
		}
	}()
	_, err = sender.Write(whole[:len(whole)/2])
	require.NoError(t, err)
	awaitPartialPacks(t, c, 1)
	return p
}

func (p *halfPushed) finish() string {
	_, _ = p.sender.Write(p.rest) // The report shows a failure.
	p.sender.Close()
	return <-p.report
}

func awaitPartialPacks(t *testing.T, c *harness.Cluster, each int) {
	t.Helper()
	for _, node := range []string{"node1", "node2", "node3"} {
		pattern := filepath.Join(c.Process(node).Data, "tmp", "*.pack")
		require.Eventually(t, func() bool {
			files, _ := filepath.Glob(pattern)
			return len(files) == each
		}, harness.Timeout, 10*time.Millisecond, node)
	}
}

func TestALargePushReachesTheNodesWhileItArrivesAndEndsWellWhateverFails(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("first")
	work.Git("push", "origin", "main")
	work.Git("checkout", "--quiet", "--detach")
	begin := func(branch string) *halfPushed {
		c.Converge("app")
		awaitPartialPacks(t, c, 0)
		work.Git("checkout", "--quiet", "--detach", "main")
		return beginPush(t, c, work, branch)
	}

	begin("vanished").sender.CloseWithError(io.ErrClosedPipe)

	push := begin("corrupt")
	push.rest[0] ^= 1
	require.Contains(t, push.finish(), "its checksum does not match")

	push = begin("paused")
	c.Pause("node3")
	require.Contains(t, push.finish(), "ok refs/heads/paused")
	c.Resume("node3")

	push = begin("restarted")
	c.Kill("node1", "node2")
	c.Up()
	require.Contains(t, push.finish(), "ok refs/heads/restarted")

	push = begin("over-quota")
	c.Quorate("repo", "settings", "app", "--quota", "10MiB")
	require.Contains(t, push.finish(), "over quota")

	c.Converge("app")
	awaitPartialPacks(t, c, 0)
	work.Git("clone", "--quiet", "--bare", "--config", "transfer.fsckObjects=true", c.Remote(0, "app"), "clone.git")
	require.Equal(t, []string{"main", "paused", "restarted"}, strings.Fields(work.Git("-C", "clone.git", "branch", "--format=%(refname:short)")))
	c.Quorate("verify")
}
