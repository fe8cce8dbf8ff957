package forge_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAQuotaHoldsAgainstPushesThatComeTogether(t *testing.T) {
	t.Parallel()
	const pushers, quota = 12, 2 << 20
	c := harness.Start(t)
	for _, way := range []struct {
		name  string
		bytes int
	}{{"staged", 900 << 10}, {"inline", 300 << 10}, {"landing", 300 << 10}, {"api", 300 << 10}} {
		work := c.NewRepo(way.name)
		base := work.Commit("base").String()
		work.Git("push", "origin", "HEAD:refs/heads/main")
		c.Quorate("repo", "settings", way.name, "--quota", "2MiB", "--landing")
		var sends []func() error
		for i := range pushers {
			name, content := fmt.Sprint("p", i), noise(way.bytes)
			if way.name == "api" {
				body := fmt.Sprintf(`{"branch": %q, "old": "", "message": "m", "changes": [{"path": "file", "content_base64": %q}]}`,
					name, base64.StdEncoding.EncodeToString([]byte(content)))
				sends = append(sends, func() error {
					if a := c.REST(c.Token, i%2).Call("POST repos/api/-/commits", body, "Idempotency-Key", name); a.Status != http.StatusOK {
						return types.Errorf(a.Status, "%s", a.Body)
					}
					return nil
				})
				continue
			}
			work.Git("checkout", "--quiet", "--detach", base)
			refspec := work.Commit(name, name, content).String() + ":refs/heads/" + name
			if way.name == "landing" {
				refspec = strings.Replace(refspec, "heads/"+name, "land/main", 1)
			}
			sends = append(sends, func() error {
				_, err := work.Try(nil, "push", c.Remote(i%2, way.name), refspec)
				return err
			})
		}
		var all sync.WaitGroup
		var accepted atomic.Int64
		for _, send := range sends {
			all.Go(func() {
				if err := send(); err == nil {
					accepted.Add(1)
				} else {
					assert.ErrorContains(t, err, "over quota", way.name)
				}
			})
		}
		all.Wait()
		require.EqualValues(t, quota/way.bytes, accepted.Load(), way.name)
		require.LessOrEqual(t, *c.Converge(way.name).SizeBytes, uint64(quota), way.name)
	}
	c.Quorate("verify")
}

func TestOverQuotaOnlyAForcedPushThatShrinksTheHistoryPasses(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	kept := noise(100 << 10)
	base := work.Commit("base", "kept", kept).String()
	large := work.Commit("mistake", "folder/large", noise(900<<10), "notes", "1").String()
	work.Git("push", "origin", "HEAD:refs/heads/main", "HEAD:refs/heads/other", "HEAD:refs/heads/third")
	c.Quorate("repo", "settings", "app", "--quota", "900KiB")
	force := func(branch, parent string, files ...string) error {
		work.Git("checkout", "--quiet", "--detach", parent)
		work.Commit("rewritten", files...)
		_, err := work.Try(nil, "push", "--force", "origin", "HEAD:"+branch)
		return err
	}

	require.ErrorContains(t, force("main", large, "notes", "2"), "over quota", "a fast-forward")
	require.ErrorContains(t, force("main", base, "other", noise(600<<10)), "over quota", "one large file for another")
	require.NoError(t, force("main", base, "notes", "1"))
	require.ErrorContains(t, force("main", base, "notes", "another"), "over quota", "there is nothing more to remove")

	// A rewrite from the root sends again what it keeps.
	fresh := gittest.New(t, work.Format)
	fresh.Commit("anew", "kept", kept)
	fresh.Git("push", "--force", c.Remote(1, "app"), "HEAD:other")

	c.Quorate("repo", "settings", "app", "--quota", "400KiB")
	require.ErrorContains(t, force("third", base, "notes", noise(200<<10)), "over quota", "it is at twice its quota")
	require.NoError(t, force("third", base, "notes", "1"))
	c.Quorate("repo", "prune", "app", "--yes")
	harness.Eventually(t, func() error { return force("main", "origin/main", "more", "1") })
	c.Quorate("verify")
}

func TestALandingThatIsSentAgainIsNotRefusedForTheQuotaThatItFilled(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	configure(t, c, "[webhooks]", allowLoopback, "gateway1", "gateway2")
	agrees := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer agrees.Close()
	for name, size := range map[string]int{"inline": 300 << 10, "staged": 3 << 20, "hooked": 300 << 10} {
		work := c.NewRepo(name)
		base := work.Commit("base").String()
		work.Commit("theirs", "theirs", "1")
		work.Git("push", "origin", "HEAD:refs/heads/main")
		c.Quorate("repo", "settings", name, "--quota", fmt.Sprint(size*3/2), "--landing")
		if name == "hooked" {
			_, err := c.API.Configure(t.Context(), name, types.Settings{PreReceive: &types.Webhook{URL: agrees.URL, Secret: hookSecret}})
			require.NoError(t, err)
		}
		land := func(commit string) (tip string, _ error) {
			_, err := work.Try(nil, "push", "origin", commit+":refs/land/main")
			return work.Git("ls-remote", "origin", "main"), err
		}
		work.Git("checkout", "--quiet", "--detach", base)
		mine := work.Commit("mine", "mine", noise(size)).String()
		first, err := land(mine)
		require.NoError(t, err)
		again, err := land(mine)
		require.NoError(t, err, name)
		require.Equal(t, first, again)

		work.Git("checkout", "--quiet", "--detach", base)
		after, err := land(work.Commit("more", "more", noise(size)).String())
		require.ErrorContains(t, err, "over quota", name)
		require.Equal(t, first, after)
	}
}
