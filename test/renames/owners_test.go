package renames_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// ownersServer is a customer's webhook, which approves every push and counts its calls.
type ownersServer struct {
	url   string
	calls atomic.Int32
}

func newOwnersServer(t *testing.T) *ownersServer {
	s := new(ownersServer)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { s.calls.Add(1) }))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// newHostWithWebhooks has one gateway, which may call this machine.
func newHostWithWebhooks(t *testing.T) *host {
	h := &host{Cluster: harness.StartForHooks(t, small...), t: t}
	h.acme, h.newco = h.token("admin:acme/*"), h.token("create:newco/*")
	return h
}

func (h *host) setWebhook(name, kind string, server *ownersServer) {
	h.t.Helper()
	h.REST(h.Token, 0).Call("PATCH repos/"+name+"/-/settings", `{"`+kind+`": {"url": "`+server.url+`", "secret": "`+harness.HookSecret+`"}}`).Is(http.StatusOK)
}

func (h *host) settingsOf(name string) string {
	return h.REST(h.Token, 0).Call("GET repos/"+name+"/-/settings", "").Is(http.StatusOK).Body
}

func TestATransferRemovesWhatLeadsToTheOldOwnersServers(t *testing.T) {
	t.Parallel()
	h, acme := newHostWithWebhooks(t), newOwnersServer(t)
	work := h.seed("acme/app")
	h.setWebhook("acme/app", "pre_receive", acme)
	h.Quorate("repo", "protect", "acme/app", "refs/heads/main", "--no-force")
	h.Quorate("repo", "rename", "acme/app", "acme/tool")
	require.NoError(t, push(work, h.Remote(0, "acme/tool")))
	require.EqualValues(t, 1, acme.calls.Load(), "a rename keeps the webhook")
	h.setWebhook("acme/tool", "post_receive", acme)
	h.REST(h.acme, 0).Call("PATCH repos/acme/tool/-/settings", `{"lfs_url": "`+acme.url+`"}`).Is(http.StatusOK)

	require.Contains(t, h.Quorate("repo", "rename", "acme/tool", "newco/app"), "pre_receive, post_receive, lfs_url")
	require.NotContains(t, h.settingsOf("newco/app"), acme.url)
	require.Contains(t, h.settingsOf("newco/app"), `"no_force":true`)
	require.NoError(t, push(work, h.RemoteAs(h.newco, 0, "newco/app")))
	require.EqualValues(t, 1, acme.calls.Load())
}

func TestOnlyWhoeverOwnsBothNamesKeepsAWebhookThroughATransfer(t *testing.T) {
	t.Parallel()
	h, server := newHostWithWebhooks(t), newOwnersServer(t)
	h.seed("acme/app")
	h.setWebhook("acme/app", "post_receive", server)
	rename := func(token, from, to string) harness.Answer {
		return h.REST(token, 0).Call("POST repos/"+from+"/-/rename", `{"name": "`+to+`", "same_owner": true}`)
	}
	rename(h.token("admin:acme/app", "create:newco/app"), "acme/app", "newco/app").Is(http.StatusForbidden, "one grant")
	creator := h.token("create:acme/*")
	h.rename(creator, 0, "acme/app", "acme/old/app").Is(http.StatusForbidden, "post_receive")
	rename(creator, "acme/app", "acme/old/app").Is(http.StatusOK)
	require.Contains(t, h.settingsOf("acme/old/app"), server.url)

	h.Quorate("tenant", "set", "acme/old/partner-")
	moved := h.rename(h.Token, 0, "acme/old/app", "acme/old/partner-app").Is(http.StatusOK)
	require.Equal(t, []string{"post_receive"}, harness.Decode[types.Summary](moved).RemovedSettings, "a tenant need not be a folder")
}

func TestNoNarrowerTokenMakesItsMakerAnAdmin(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	h.seed("acme/app")
	h.seed("acme/sandbox/toy")
	maker := h.token("create:acme/*", "admin:acme/sandbox/*")
	narrowed := func(maker string) string {
		env := []string{"QUORATE_URL=" + h.URLs[0], "QUORATE_TOKEN=" + maker}
		return strings.TrimSpace(harness.Run(t, env, "token", "create", "--grant", "create:acme/*").OK(t))
	}
	child := narrowed(maker)
	for _, token := range []string{maker, child, narrowed(child)} {
		h.rename(token, 0, "acme/app", "acme/sandbox/app").Is(http.StatusForbidden, "admin scope over acme/app")
	}
	h.rename(child, 0, "acme/app", "acme/tool").Is(http.StatusOK)
	h.rename(child, 0, "acme/sandbox/toy", "acme/sandbox/game").Is(http.StatusOK)
	h.rename(h.acme, 0, "acme/tool", "acme/sandbox/tool").Is(http.StatusOK) // The operator made this one.
}
