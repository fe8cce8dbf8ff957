package regions_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/client"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// startWithHTTPS starts a cluster from init, and returns what restarts one of its processes.
func startWithHTTPS(t *testing.T, flags ...string) (_ *harness.Cluster, restart func(role string)) {
	c := harness.Prepare(t)
	c.Quorate(append([]string{"init", "127.0.0.1", "--replicas=1", "--groups=16", "--root", t.TempDir(), "--port", strconv.Itoa(c.Port)}, flags...)...)
	start := func(role string) (stop func()) {
		process := harness.Command(t.Context(), role, "--config", filepath.Join(c.Dir, "config", "127.0.0.1", role+"1", "config.toml"))
		logs := filepath.Join(c.Dir, "logs") // The harness reports their warnings if the test fails.
		require.NoError(t, os.MkdirAll(logs, 0o700))
		log, err := os.OpenFile(filepath.Join(logs, role+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(t, err)
		process.Stderr = log
		require.NoError(t, errors.Join(process.Start(), log.Close()))
		stop = func() {
			_ = process.Process.Kill() // It may have ended already.
			_ = process.Wait()
		}
		t.Cleanup(stop)
		return stop
	}
	stops := map[string]func(){"control": start("control"), "node": start("node"), "gateway": start("gateway")}
	c.Quorate("control", "found")
	c.Quorate("status", "--wait=2m")
	return c, func(role string) {
		stops[role]()
		stops[role] = start(role)
	}
}

func TestRegionsLearnEachOthersNewAuthorities(t *testing.T) {
	t.Parallel()
	east, restartEast := startWithHTTPS(t)
	west, restartWest := startWithHTTPS(t, "--follow", east.Dir)
	east.Quorate("repo", "create", "app")
	await := func(c *harness.Cluster, args ...string) {
		harness.Eventually(t, func() error {
			if result := c.Try(args...); result.Code != 0 {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
	east.Quorate("renew", "--authority=add")
	restartEast("control")
	east.Quorate("renew", "--authority=switch")
	restartWest("gateway")
	await(west, "repo", "events", "app")
	east.Quorate("renew", "--authority=drop")

	west.Quorate("renew", "--authority=add")
	restartWest("control")
	west.Quorate("renew", "--authority=switch")
	restartEast("gateway")
	await(west, "promote")
	await(east, "repo", "events", "app")
}

func TestAFollowerWhoseTokenWasRetiredCanBePromoted(t *testing.T) {
	t.Parallel()
	east := start(t, small...)
	west := follow(t, east, &relay.Link{}, small...)
	first, err := east.API.OwnToken(t.Context())
	require.NoError(t, err)
	east.Quorate("token", "rotate")
	east.Quorate("token", "retire", first.Key)
	require.Eventually(t, func() bool {
		_, err := west.API.GetStatus(t.Context())
		return client.Status(err) == http.StatusUnauthorized
	}, harness.Timeout, 50*time.Millisecond)
	killAll(east)
	result := west.Try("promote", "--accept-loss")
	require.Contains(t, result.OK(t), "This cluster is the primary")
	require.Contains(t, result.Stderr, "token")
}
