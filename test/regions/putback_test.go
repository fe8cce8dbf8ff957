package regions_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestABacklogThatWasHandedOverOutlastsControlBeingPutBack(t *testing.T) {
	t.Parallel()
	a, hooks := start(t, small...), newReceiver(t)
	allowWebhooks(t, a)
	b := follow(t, a, new(relay.Link), small...)
	allowWebhooks(t, b)
	work := a.NewRepo("app")
	a.REST(a.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	promote(t, b)
	data, copied := a.Process("control1").Data, t.TempDir()
	a.Stop("control1")
	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	a.Start("control1")
	a.Quorate("status", "--wait", harness.Timeout.String())

	hooks.down.Store(true)
	work.Commit("owed")
	work.Git("push", b.Remote(0, "app"), "main")
	promote(t, a)
	a.Quorate("status", "--wait", harness.Timeout.String())
	killAll(b)
	a.Kill("gateway1", "control1")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(copied)))
	hooks.down.Store(false)
	a.Start("control1", "gateway1")
	require.Eventually(t, func() bool {
		hooks.mu.Lock()
		defer hooks.mu.Unlock()
		return slices.Contains(hooks.heard["/all/app"], "main")
	}, harness.Timeout, 50*time.Millisecond)
}
