package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/services/feed"
	"quorate/test/harness"
)

// startRegion starts a cluster of one machine with a build.
func startRegion(t *testing.T, binary string, flags ...string) *harness.Cluster {
	c := harness.Prepare(t)
	usual := []string{"up", "--detach", "--dir", c.Dir, fmt.Sprint("--port=", c.Port), "--nodes=1", "--replicas=1", "--controls=1", "--gateways=1", "--groups=4"}
	out, err := exec.Command(binary, append(usual, flags...)...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	c.Up() // It only reads what runs.
	t.Cleanup(func() {
		c.Kill(slices.DeleteFunc(processesOn("1"), func(name string) bool { return c.PID(name) == 0 })...)
	})
	return c
}

// upgradeRegions starts them again with this build, and lets them call a test's webhook.
func upgradeRegions(t *testing.T, regions ...*harness.Cluster) {
	for _, c := range regions {
		c.Kill(processesOn("1")...)
		addSetting(t, c, "gateway1", "[webhooks]", `allow = ["127.0.0.1/32"]`)
		c.Up()
		c.Quorate("status", "--wait", harness.Timeout.String())
	}
}

func promote(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		_, err := c.API.PromoteRegion(t.Context(), types.PromoteRequest{})
		return err
	})
}

// finalize returns once the gateway works at the new level, which it would otherwise learn a moment later.
func finalize(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		_, err := c.API.FinalizeUpgrade(t.Context())
		return err
	})
	c.Kill("gateway1")
	c.Up()
	c.Quorate("status", "--wait", harness.Timeout.String())
}

// inEachOrder runs a test with each release as a primary, east, and its follower, west. An order is a list of words.
func inEachOrder(t *testing.T, orders []string, test func(t *testing.T, regions map[string]*harness.Cluster, order []string)) {
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		for _, order := range orders {
			t.Run(order, func(t *testing.T) {
				t.Parallel()
				east := startRegion(t, r.command(t, "quorate"))
				west := startRegion(t, r.command(t, "quorate"), "--follow", east.Dir)
				test(t, map[string]*harness.Cluster{"east": east, "west": west}, strings.Fields(order))
			})
		}
	})
}

func TestFinalizingResetsNothingInARegionThatWasOncePromoted(t *testing.T) {
	t.Parallel()
	inEachOrder(t, []string{"east west", "west east"}, func(t *testing.T, regions map[string]*harness.Cluster, order []string) {
		west := regions["west"]
		promote(t, west)
		upgradeRegions(t, regions["east"], west)
		work := west.NewRepo("app")
		work.Commit("one", "file", "one")
		work.Git("push", west.Remote(0, "app"), "main")
		before, position := work.Git("ls-remote", west.Remote(0, "app")), west.LastWrite("app")
		for _, name := range order {
			finalize(t, regions[name])
			west.Quorate("status", "--wait", harness.Timeout.String())
			work.Git("push", west.Remote(0, "app"), "main:"+name)
		}
		page := harness.Decode[types.EventPage](west.REST(regions["east"].Token, 0).Call("GET repos/app/-/events?after=0", "").Is(http.StatusOK))
		require.Len(t, page.Events, 3, "the pushes, and no reset")
		west.Quorate("repo", "restore", "app", "--position", fmt.Sprint(position))
		require.Equal(t, before, work.Git("ls-remote", west.Remote(0, "app")))
	})
}

// receiver is a post-receive webhook that takes no call until it is up.
type receiver struct {
	up    atomic.Bool
	mu    sync.Mutex
	heard []string
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var d feed.Delivery
	if !r.up.Load() || json.NewDecoder(call.Body).Decode(&d) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if d.LostThrough != 0 {
		r.heard = append(r.heard, "lost_through")
	}
	for _, e := range d.Events {
		r.heard = append(r.heard, e.Updates[0].Ref)
	}
}

func (r *receiver) await(t *testing.T, wanted string) {
	r.up.Store(true)
	harness.Eventually(t, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !slices.Contains(r.heard, wanted) {
			return fmt.Errorf("the webhook has heard only of %q", r.heard)
		}
		return nil
	})
}

func TestASwitchDuringAnUpgradeDropsNoCallOfTheClustersWebhook(t *testing.T) {
	t.Parallel()
	orders := []string{"push switch east west", "west push switch east", "east push switch west"}
	inEachOrder(t, orders, func(t *testing.T, regions map[string]*harness.Cluster, order []string) {
		east, west, hook := regions["east"], regions["west"], new(receiver)
		upgradeRegions(t, west, east)
		server := httptest.NewServer(hook)
		defer server.Close()
		east.REST(east.Token, 0).Call("PATCH webhooks", `{"post_receive": {"url": "`+server.URL+`", "secret": "0123456789abcdef"}}`).Is(http.StatusOK)
		work := east.NewRepo("app")
		work.Commit("one", "file", "one")
		for _, step := range order {
			switch step {
			case "push":
				work.Git("push", east.Remote(0, "app"), "main")
			case "switch":
				promote(t, west)
			default:
				finalize(t, regions[step])
			}
		}
		hook.await(t, "refs/heads/main")
	})
}
