package forge_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/test/harness"
)

func TestARestoreUndoesNoChangeOfAWebhooksSecret(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	c := harness.Start(t, "--gateways=1")
	b := backups{t, c, c, "secret", t.TempDir()}
	l := timeline{b, b.imported(git.SHA1)}

	var mu sync.Mutex
	var secrets []string
	rotate := func() {
		mu.Lock()
		defer mu.Unlock()
		secret := fmt.Sprintf("secret-%032d", len(secrets))
		secrets = append(secrets, secret)
		_, err := c.API.Configure(t.Context(), l.repo, types.Settings{PostReceive: &types.Webhook{URL: receiver.URL, Secret: secret}})
		assert.NoError(t, err)
	}
	rotate()
	l.save()
	l.spoil()
	l.runThrough(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet {
			rotate()
		}
		return false
	}, "restore", l.dir, l.repo, "--force").OK(t)

	there, err := c.API.Describe(t.Context(), l.repo, types.DescribeRepoParams{Secrets: true})
	require.NoError(t, err)
	mu.Lock()
	defer mu.Unlock()
	require.Greater(t, len(secrets), 1)
	require.Equal(t, secrets[len(secrets)-1], there.Settings.PostReceive.Secret)
}

func TestARestoreKeepsAWebhookThatTheClusterGotMeanwhile(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	c := harness.Start(t, "--gateways=1")
	b := backups{t, c, c, "hook", t.TempDir()}
	l := timeline{b, b.imported(git.SHA1)}
	set := func(hook types.Webhook) {
		_, err := c.API.ChangeWebhooks(t.Context(), types.Webhooks{PreReceive: &hook})
		assert.NoError(t, err)
	}
	set(types.Webhook{URL: receiver.URL, Secret: hookSecret})
	l.save()
	set(types.Webhook{})
	newer := types.Webhook{URL: receiver.URL + "/new", Secret: hookSecret + "-new"}
	l.runThrough(func(_ http.ResponseWriter, r *http.Request) bool {
		// A change before each write with a version would overtake them all. The restore has read that the webhook is off by now.
		if r.Method == http.MethodPatch && r.Header.Get(types.VersionHeader) == types.AskVersion {
			set(newer)
		}
		return false
	}, "restore", l.dir, "--force").OK(t)

	access, err := c.API.ShowAccess(t.Context())
	require.NoError(t, err)
	require.Equal(t, &newer, access.Webhooks.PreReceive)
}
