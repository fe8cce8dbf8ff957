package forge_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestEventsThatWaitForARepositorysWebhookAreKept(t *testing.T) {
	t.Parallel()
	nodes := []string{"node1", "node2", "node3"}
	c := harness.Start(t)
	configure(t, c, "[webhooks]", allowLoopback, nodes...)
	for name, meanwhile := range map[string]func(l *listener, repo string){
		"restored": func(l *listener, repo string) {
			dir := l.TempDir()
			l.c.Quorate("backup", dir, "--prefix", repo)
			l.push(1)
			l.c.Quorate("restore", dir, repo, "--force") // Its rewind is not heard.
			l.push(1)
		},
		"deleted": func(l *listener, repo string) { l.c.Quorate("repo", "delete", repo) },
		"undeleted": func(l *listener, repo string) {
			l.c.Quorate("repo", "delete", repo)
			l.c.Quorate("repo", "undelete", repo)
			l.push(1)
		},
		"off-and-on": func(l *listener, repo string) {
			was, err := l.c.API.Describe(l.Context(), repo, types.DescribeRepoParams{Secrets: true})
			require.NoError(l, err)
			_, err = l.c.API.Configure(l.Context(), repo, types.Settings{PostReceive: &types.Webhook{}})
			require.NoError(l, err)
			l.work.Git("push", "origin", "main:unheard")
			_, err = l.c.API.Configure(l.Context(), repo, was.Settings)
			require.NoError(l, err)
			l.push(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := listen(t, c.For(t), name)
			l.down.Store(true)
			l.push(2)
			meanwhile(l, name)
			l.down.Store(false)
			l.awaitAll()
			awaitRest(t, c, nodes...)
		})
	}
}

func TestEventsThatWaitForTheClustersWebhookAreKeptWhileItIsOff(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	configure(t, c, "[webhooks]", allowLoopback, "gateway1", "gateway2")
	l := &listener{T: t, c: c, work: c.NewRepo("app")}
	server := httptest.NewServer(l)
	defer server.Close()
	set := func(hook types.Webhook) {
		_, err := c.API.ChangeWebhooks(t.Context(), types.Webhooks{PostReceive: &hook})
		require.NoError(t, err)
	}
	set(types.Webhook{URL: server.URL, Secret: hookSecret})
	l.down.Store(true)
	l.push(2)
	c.Converge("app")
	set(types.Webhook{})
	other := c.NewRepo("other")
	other.Git("push", "origin", other.Commit("while it is off").String()+":refs/heads/main")
	c.Converge("other")
	time.Sleep(1500 * time.Millisecond) // The gateway notices within a second that it has no more to do.
	l.down.Store(false)
	set(types.Webhook{URL: server.URL, Secret: hookSecret})
	l.push(1)
	l.awaitAll()
}
