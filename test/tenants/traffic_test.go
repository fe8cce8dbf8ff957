package tenants_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

const overRate = "over the tenant's rate"

// post sends the last request of a command of Git's without its first.
func post(c *harness.Cluster, repo, service string, lines ...string) harness.Answer {
	var body strings.Builder
	for _, line := range lines {
		if len(line) != len("0000") || line[0] != '0' {
			fmt.Fprintf(&body, "%04x", len(line)+4)
		}
		body.WriteString(line)
	}
	server := c.LFS(c.Token, 0, repo)
	server.URL = strings.TrimSuffix(server.URL, "/info/lfs")
	return server.Call("POST "+service, body.String(), "Content-Type", "application/x-"+service+"-request", "Git-Protocol", "version=2")
}

// Each tenant here has one command, and the next after 100 seconds.
func TestEachCommandCountsOnceAgainstTheRate(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, small...)
	run := func(name, prefix string, test func(_ *testing.T, _ *harness.Cluster, tip string)) {
		t.Run(name, func(t *testing.T) {
			c := c.For(t)
			work := c.NewRepo(prefix + "app")
			require.NoError(t, pushNoise(work, "origin", 10))
			work.Git("push", "origin", "HEAD:refs/heads/1", "HEAD:refs/heads/2")
			c.Quorate("tenant", "set", prefix, "--max-rate=0.01")
			test(t, c, strings.TrimSpace(work.Git("rev-parse", "HEAD")))
		})
	}

	run("a push that skips its first request", "push/", func(_ *testing.T, c *harness.Cluster, tip string) {
		remove := func(branch string) harness.Answer {
			return post(c, "push/app", "git-receive-pack", fmt.Sprintf("%s %040d refs/heads/%s\x00report-status\n", tip, 0, branch), "0000")
		}
		remove("1").Is(http.StatusOK, "ok refs/heads/1")
		remove("2").Is(http.StatusTooManyRequests, overRate)
	})

	run("a fetch that skips its first request", "fetch/", func(t *testing.T, c *harness.Cluster, tip string) {
		list := []string{"command=ls-refs\n", "0000"}
		fetch := []string{"command=fetch\n", "0001", "want " + tip + "\n", "done\n", "0000"}
		post(c, "fetch/app", "git-upload-pack", list...).Is(http.StatusOK, tip)
		post(c, "fetch/app", "git-upload-pack", fetch...).Is(http.StatusOK, "PACK")
		require.Contains(t, post(c, "fetch/app", "git-upload-pack", list...).Body, overRate)
		require.Contains(t, post(c, "fetch/app", "git-upload-pack", fetch...).Body, overRate)
	})

	run("a push with many calls of Git LFS", "lfs/", func(_ *testing.T, c *harness.Cluster, _ string) {
		server := c.LFS(c.Token, 0, "lfs/app")
		opening := server
		opening.URL = strings.TrimSuffix(server.URL, "/lfs")
		opening.Call("GET refs?service=git-receive-pack", "").Is(http.StatusOK)
		for range 20 {
			file := noise(10)
			server.Call("POST locks/verify", "{}").Is(http.StatusOK)
			server.Batch("upload", file).Is(http.StatusOK)
			server.Upload(file)
		}
		opening.Call("GET refs?service=git-receive-pack", "").Is(http.StatusTooManyRequests)
	})

	run("calls that name no repository", "list/", func(_ *testing.T, c *harness.Cluster, _ string) {
		own := c.REST(c.Quorate("token", "create", "--grant=read:shared/*", "--grant=create:list/*"), 0)
		own.Call("GET repos?prefix=list/", "").Is(http.StatusOK)
		own.Call("GET repos?prefix=list/", "").Is(http.StatusTooManyRequests)
		own.Call("GET tenants", "").Is(http.StatusTooManyRequests)
		own.Call("POST tokens", `{"repo": "list/app", "scope": "read"}`).Is(http.StatusTooManyRequests)
		c.Quorate("repo", "list", "list/")
	})

	run("the hook server's reads", "hooks/", func(_ *testing.T, c *harness.Cluster, _ string) {
		server := c.REST(c.Quorate("token", "create", "--repo=*", "--scope=write"), 0)
		server.Call("GET repos/hooks/app/-/refs", "", types.HooksHeader, "1").Is(http.StatusOK)
		server.Call("GET repos/hooks/app/-/refs", "", types.HooksHeader, "1").Is(http.StatusOK)
		own := c.REST(c.Quorate("token", "create", "--repo=hooks/*", "--scope=admin"), 0)
		own.Call("GET repos/hooks/app/-/refs", "", types.HooksHeader, "1").Is(http.StatusOK)
		own.Call("GET repos/hooks/app/-/refs", "", types.HooksHeader, "1").Is(http.StatusTooManyRequests)
	})
}

func TestTheOperatorsWorkIsNotOnTheBill(t *testing.T) {
	t.Parallel()
	c, folder := harness.Start(t, small...), filepath.Join(t.TempDir(), "backup")
	work := c.NewRepo("acme/app")
	require.NoError(t, pushNoise(work, "origin", 500_000))
	c.LFS(c.Token, 0, "acme/app").Upload(noise(500_000))
	c.Quorate("tenant", "set", "acme/")
	c.Quorate("backup", folder)
	c.Quorate("repo", "purge", "acme/app", "--yes")
	c.Quorate("restore", folder, "acme/app", "--force")
	c.Quorate("import", "acme/lib", work.Dir)
	c.LFS(c.Token, 0, "acme/app").Upload(noise(100_000))
	used := awaitUsage(t, c, "acme/", func(u types.Tenant) bool { return u.BytesIn >= 100_000 })
	require.Less(t, used.BytesIn+used.BytesOut, uint64(110_000))
	require.Zero(t, used.Pushes)
}

func TestUsageOutlastsARestartWhileControlIsAway(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, append([]string{"--controls=1"}, small...)...)
	c.Quorate("tenant", "set", "acme/")
	work := c.NewRepo("acme/app")
	require.NoError(t, pushNoise(work, "origin", 10))
	awaitUsage(t, c, "acme/", func(u types.Tenant) bool { return u.Pushes == 1 })
	c.Stop("control1")
	require.NoError(t, pushNoise(work, "origin", 10))
	c.Stop("gateway1")
	c.Up()
	require.NoError(t, pushNoise(work, "origin", 10))
	awaitUsage(t, c, "acme/", func(u types.Tenant) bool { return u.Pushes == 3 })
}

func TestProcessorTimeIsJustTheTenants(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, small...)
	work := c.NewRepo("other/app")
	work.Commit("one")
	c.Quorate("tenant", "set", "acme/")
	c.Quorate("import", "acme/app", work.Dir)
	var broken error
	for began := time.Now(); broken == nil && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if usage(t, c, "acme/").CPUSeconds > 0 {
			broken = errors.New("the operator's import is in the tenant's time")
		}
	}
	knownissue.Expect(t, "processor-time-is-inexact", "operator's import", broken)
}
