package regions_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestEachObjectCrossesOnce(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	a, link := start(t), new(relay.Link)
	work := a.NewRepo("app")
	work.Commit("large", "large", noise(size))
	work.Git("tag", "--annotate", "--message=first", "v1")
	work.Git("push", a.Remote(0, "app"), "main", "v1")
	forks := []string{"app~one", "app~two", "app~three"}
	for i, fork := range forks {
		a.REST(a.Token, 0).Call("PUT repos/"+fork, `{"fork_of": "`+append([]string{"app"}, forks...)[i]+`"}`).Is(201)
	}
	for _, repo := range []string{"app", "app~one", "app~three"} {
		work.Git("checkout", "--quiet", "--detach", "v1")
		work.Commit(repo, "own", repo)
		work.Git("push", a.Remote(0, repo), "HEAD:main", ":refs/tags/v1")
	}
	b := follow(t, a, link)
	awaitSameList(t, a, b, "")
	for _, repo := range append(forks, "app") {
		requireSame(t, a, b, repo)
	}
	// These are the packs that were committed. One whose attempt failed crosses again, and a slow machine can cause that.
	received := func() float64 { return b.Metric("quorate_gateway_pack_bytes_total", "gateway1", "gateway2") }
	require.InDelta(t, 1.5*size, received(), 0.5*size, "forks share")

	work.Commit("more", "more", noise(size))
	work.Git("push", a.Remote(0, "app"), "HEAD:refs/heads/topic")
	awaitSameList(t, a, b, "")
	work.Commit("stacked", "stacked", "on a branch that has crossed")
	work.Git("push", a.Remote(0, "app"), "HEAD:refs/heads/stacked")
	for i := range 4 {
		clone := gittest.New(t, git.SHA1)
		clone.Git("fetch", b.Remote(i%2, "app"), "stacked")
		require.Equal(t, work.ID("HEAD"), clone.ID("FETCH_HEAD"))
	}
	require.InDelta(t, 2.5*size, received(), 0.5*size)
	require.Zero(t, a.Metric("quorate_gateway_fetches_total", "gateway1", "gateway2"), "the follower serves the clones")
	b.Quorate("verify")
}

func TestAFollowerHasAllThatAPromotionNeeds(t *testing.T) {
	t.Parallel()
	a, link := start(t, small...), new(relay.Link)
	work := a.NewRepo("app")
	api := a.REST(a.Token, 0)
	api.Call("PATCH repos/app/-/settings", `{"landing": true, "hidden_from_fetch": ["refs/private/"]}`).Is(200)
	base := work.Commit("base", "file", "base")
	for _, repo := range []string{"app", "deleted", "purged", "anew", "pruned"} {
		api.Call("PUT repos/"+repo, "")
		work.Git("push", a.Remote(0, repo), "main")
	}
	land := func(c *harness.Cluster, name string) git.ID {
		work.Git("checkout", "--quiet", "--detach", base.String())
		id := work.Commit(name, name, name)
		work.Git("push", c.Remote(0, "app"), "HEAD:refs/land/main")
		return id
	}
	land(a, "first")
	early := land(a, "early")
	secret := work.Commit("secret", "secret", noise(100))
	work.Git("push", a.Remote(0, "pruned"), "HEAD:refs/heads/leak")
	api.Call("PUT repos/wide", `{"object_format": "sha256"}`).Is(201)
	wide := gittest.New(t, git.SHA256)
	wide.Commit("wide", "file", "wide")
	wide.Git("push", a.Remote(0, "wide"), "main")
	b := follow(t, a, link, small...)
	awaitSameList(t, a, b, "")

	heal := link.Hold()
	defer heal()
	late := land(a, "late")
	kept := strings.Fields(work.Git("ls-remote", a.Remote(0, "app"), "refs/heads/main"))[0]
	forcedOff := land(a, "forced")
	work.Git("fetch", a.Remote(0, "app"), "main")
	work.Git("push", "--force", a.Remote(0, "app"), kept+":main")
	work.Git("push", a.Remote(0, "deleted"), late.String()+":refs/heads/last")
	api.Call("DELETE repos/deleted", "").Is(204)
	api.Call("POST repos/purged/-/purge", "").Is(204)
	api.Call("POST repos/anew/-/purge", "").Is(204)
	api.Call("PUT repos/anew", `{"default_branch": "trunk"}`).Is(201)
	work.Git("push", a.Remote(0, "pruned"), ":leak")
	api.Call("POST repos/pruned/-/prune", "").Is(204)
	api.Call("PATCH repos/pruned/-/settings", `{"read_only": true}`).Is(200)
	signer := a.Quorate("signing-key")
	heal()
	awaitSameList(t, a, b, "")
	harness.Eventually(t, func() error {
		remains := harness.Decode[types.Remains](b.REST(b.Token, 0).Call("GET repos/pruned/-/remains?object="+secret.String(), ""))
		if n := remains.Nodes; len(n) != 1 || n[0].State != types.Erased || len(n[0].Objects) > 0 {
			return fmt.Errorf("the secret is not erased: %+v", n)
		}
		return nil
	})

	remembered := func(c *harness.Cluster) (bodies []string) {
		for _, path := range []string{"rewinds", "landings"} {
			bodies = append(bodies, c.REST(c.Token, 0).Call("GET repos/app/-/"+path, "").Is(200).Body)
		}
		return bodies
	}
	before := remembered(a)
	killAll(a)
	b.Try("promote").Fails(t, "--accept-loss")
	b.Quorate("promote", "--accept-loss")
	require.Equal(t, before, remembered(b))
	require.Equal(t, signer, b.Quorate("signing-key"))
	for _, landed := range []git.ID{early, late} {
		work.Git("push", b.Remote(0, "app"), landed.String()+":refs/land/main")
	}
	require.Contains(t, work.Git("ls-remote", b.Remote(0, "app"), "refs/heads/main"), kept, "nothing lands twice")
	work.Git("push", b.Remote(0, "anew"), forcedOff.String()+":refs/heads/trunk")
	b.Quorate("repo", "undelete", "deleted")
	require.Contains(t, work.Git("ls-remote", b.Remote(0, "deleted"), "last"), late.String())
	gitFails(t, work, "read-only", "push", b.Remote(0, "pruned"), "HEAD:refs/heads/more")
	gitFails(t, work, "not found", "ls-remote", b.Remote(0, "purged"))
	b.Quorate("verify")
}

func TestAFollowerKeepsAPushThatItsPrimaryLoses(t *testing.T) {
	t.Parallel()
	a := start(t, "--gateways=1", "--groups=16")
	b := follow(t, a, new(relay.Link), small...)
	work := a.NewRepo("app")
	survives := work.Commit("survives", "file", "one")
	work.Git("push", a.Remote(0, "app"), "main")
	a.Converge("app")
	a.Quorate("status", "--wait", harness.Timeout.String())
	a.Stop("node3")
	lost := work.Commit("lost", "file", "two")
	harness.Eventually(t, func() error {
		_, err := work.Try(nil, "push", a.Remote(0, "app"), "main")
		return err
	})
	awaitSameList(t, a, b, "")

	a.Kill("node1", "node2")
	a.Start("node3")
	harness.Eventually(t, func() error {
		said := a.Try("control", "reopen", "node1", "node2", "--accept-loss")
		if listed, err := work.Try(nil, "ls-remote", b.Remote(0, "app")); !strings.Contains(string(listed), survives.String()) {
			return errors.Join(err, fmt.Errorf("the follower lists %q after %+v", listed, said))
		}
		return nil
	})
	list, err := b.API.ListUnsent(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Unsent, 1)
	require.Contains(t, work.Git("ls-remote", b.Remote(0, list.Unsent[0].KeptIn)), lost.String())
}

func TestAFollowerAnswersAsItsPrimaryAfterAGap(t *testing.T) {
	t.Parallel()
	a := start(t, small...)
	b := follow(t, a, new(relay.Link), small...)
	work, api := gittest.New(t, git.SHA1), a.REST(a.Token, 0)
	base := work.Commit("base", "file", "base")
	for _, repo := range []string{"app", "pruned", "large"} {
		api.Call("PUT repos/"+repo, "").Is(201)
		work.Git("push", a.Remote(0, repo), "main")
	}
	awaitSameList(t, a, b, "")

	b.Kill("gateway1")
	api.Call("PUT repos/app~ada", `{"fork_of": "app"}`).Is(201)
	api.Call("POST repos/pruned/-/prune", "").Is(204)
	amended := work.Commit("amended", "file", "amended")
	for _, repo := range []string{"app~ada", "pruned"} {
		work.Git("push", a.Remote(0, repo), "main")
		work.Git("push", "--force", a.Remote(0, repo), base.String()+":main")
	}
	for range 3 {
		work.Commit("large", "file", noise(700<<10))
		work.Git("push", a.Remote(0, "large"), "main")
	}
	configure(t, b, "[limits]", "max_pack_bytes = '1MiB'", "gateway1")
	awaitSameList(t, a, b, "")
	reader := strings.TrimSpace(a.Quorate("token", "create", "--repo=*", "--scope=read"))
	for _, repo := range []string{"app~ada", "pruned"} {
		requireSame(t, a, b, repo)
		gittest.New(t, git.SHA1).Git("fetch", b.RemoteAs(reader, 0, repo), amended.String())
	}
	requireSame(t, a, b, "large")

	a.Kill("gateway1")
	opening, err := http.NewRequestWithContext(t.Context(), http.MethodGet, b.Remote(0, "app")+"/info/refs?service=git-upload-pack", nil)
	require.NoError(t, err)
	opening.Header.Set("Git-Protocol", "version=2")
	response, err := http.DefaultClient.Do(opening)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "only the primary knows the object format")
}
