package clients

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/config"
	"quorate/test/harness"
)

func TestAPruneFailsNoLargePushInFlight(t *testing.T) {
	t.Parallel()
	c := newForge(t)
	c.restartGateway(t, func(cfg *config.Gateway) {
		cfg.Webhooks.Allow, cfg.Webhooks.Timeout.Duration = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, time.Hour
	})
	asked, answer := make(chan struct{}, 8), make(chan struct{})
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked <- struct{}{}; <-answer }))
	t.Cleanup(hook.Close)
	accept := sync.OnceFunc(func() { close(answer) })
	defer accept()
	work := c.NewRepo("app")
	work.Commit("base")
	junk := work.Commit("junk").String()
	work.Git("push", "origin", "HEAD~:refs/heads/main", "HEAD:refs/heads/junk")
	work.Git("push", "origin", ":refs/heads/junk")
	c.REST(c.Token, 0).Call("PATCH repos/app/-/settings", `{"pre_receive": {"url": "`+hook.URL+`", "secret": "secret"}}`).Is(http.StatusOK)
	work.Git("reset", "--hard", "HEAD~")
	work.Commit("large", "picture", noise(0, 1<<20))
	pushed := make(chan error, 1)
	go func() {
		_, err := work.Try(nil, "push", "origin", "HEAD:refs/heads/main")
		pushed <- err
	}()
	select {
	case <-asked:
	case err := <-pushed:
		require.NoError(t, errors.Join(err, errors.New("the webhook was not asked")))
	}

	c.Quorate("repo", "prune", "app", "--yes")
	harness.Eventually(t, func() error {
		remains, err := c.API.Remains(t.Context(), "app", types.ShowRemainsParams{Object: []string{junk}})
		if err == nil && slices.ContainsFunc(remains.Nodes, func(n types.NodeRemains) bool { return len(n.Objects) > 0 }) {
			err = errors.New("a node has yet to repack")
		}
		return err
	})
	accept()
	require.NoError(t, <-pushed)
	c.Quorate("repo", "erase", "app", junk, "--yes")
}
