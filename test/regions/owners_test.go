package regions_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// These tests are of whose a copy or an unsent fork is, after renames and transfers.

func tokenFor(c *harness.Cluster, pattern, scope string) string {
	return strings.TrimSpace(c.Quorate("token", "create", "--repo", pattern, "--scope", scope, "--subject", "someone"))
}

// keptIn returns the names of a region's unsent forks by their repositories' stored names, once it has made them all.
func keptIn(t *testing.T, c *harness.Cluster) map[string]string {
	awaitStatus(t, c, "this cluster, a follower", "Healthy.")
	list, err := c.API.ListUnsent(t.Context())
	require.NoError(t, err)
	forks := map[string]string{}
	for _, fork := range list.Unsent {
		forks[fork.Repository] = fork.KeptIn
	}
	return forks
}

func TestTheRescueOfAnUnsentForkGetsAllOfThatVeryFork(t *testing.T) {
	t.Parallel()
	east, west, work := pairWithApp(t, new(relay.Link))
	east.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/keep/")
	awaitSameList(t, east, west, "")
	west.Kill("gateway1")
	hidden := work.Commit("hidden").String()
	work.Git("push", east.Remote(0, "app"), "main:topic")
	east.Quorate("repo", "update", "app", "refs/keep/1", "--old", strings.Repeat("0", 40), "--new", hidden)
	work.Git("push", east.Remote(0, "app"), ":topic")
	east.Quorate("repo", "create", "new")
	other := gittest.New(t, git.SHA1)
	lost := other.Commit("lost", "other", "lost").String()
	other.Git("push", east.Remote(0, "new"), "main")
	lose(east, west)
	west.Quorate("repo", "rename", "app", "new")
	east.Up()
	forks := keptIn(t, east)

	east.Kill("control1") // The status must find the forks again without the word that it had left there.
	require.NoError(t, os.RemoveAll(east.Process("control1").Data+"/etcd"))
	east.Up()
	awaitStatus(t, east, "Healthy.", "see `quorate regions unsent`")

	for repo, id := range map[string]string{"new": lost, "app": hidden} {
		rescue := gittest.New(t, git.SHA1)
		rescue.Git("fetch", east.Remote(0, forks[repo]), "refs/*:refs/unsent/*")
		require.Contains(t, rescue.Git("for-each-ref"), id)
		east.Quorate("repo", "purge", "--yes", forks[repo])
		delete(forks, repo)
		require.Equal(t, forks, keptIn(t, east))
	}
}

func TestALostTransferShowsTheOldOwnerNothingOfTheNew(t *testing.T) {
	t.Parallel()
	east := start(t, small...)
	west, work := follow(t, east, new(relay.Link), small...), gittest.New(t, git.SHA1)
	first := work.Commit("first").String()
	for _, name := range []string{"app", "undone"} {
		east.Quorate("repo", "create", "acme/"+name)
		work.Git("push", east.Remote(0, "acme/"+name), "main")
	}
	awaitSameList(t, east, west, "")
	west.Kill("gateway1")
	secret := work.Commit("secret", "file", "newco's").String()
	for _, name := range []string{"app", "undone"} {
		east.Quorate("repo", "rename", "acme/"+name, "newco/"+name)
		work.Git("push", "-o", "newco's option", east.Remote(0, "newco/"+name), "main:newcos-branch")
	}
	work.Git("push", east.Remote(0, "newco/undone"), ":newcos-branch")
	lose(east, west)
	east.Up()
	forks := keptIn(t, east)
	promote(t, east)

	acme := tokenFor(east, "acme/*", "admin")
	for _, repo := range []string{"acme/app", "acme/undone"} {
		thief, remote := gittest.New(t, git.SHA1), strings.Replace(east.Remote(0, repo), east.Token, acme, 1)
		require.Contains(t, thief.Git("ls-remote", remote), first)
		_, err := thief.Try(nil, "fetch", remote, secret)
		require.Error(t, err, "the old owner has fetched the new one's commit by its id")
		for after := range 10 {
			events := east.REST(acme, 0).Call(fmt.Sprint("GET repos/", repo, "/-/events?all=true&after=", after), "").Body
			require.NotContains(t, events, "newco")
			require.NotContains(t, events, secret)
		}
		gone := harness.Decode[types.ErrorBody](east.REST(acme, 0).Call("GET repos/"+repo+"/-/events", "").Is(http.StatusGone))
		east.REST(acme, 0).Call(fmt.Sprint("GET repos/", repo, "/-/events?after=", *gone.Resume), "").Is(http.StatusOK)
	}
	require.NotContains(t, east.REST(acme, 0).Call("GET events", "").Body, secret)
	rescue := gittest.New(t, git.SHA1)
	rescue.Git("fetch", east.Remote(0, forks["acme/app"]), "refs/*:refs/unsent/*")
	require.Equal(t, "newco's", strings.TrimSpace(rescue.Git("show", secret+":file")))
	east.Quorate("verify")
}

func TestAPromotionThatCutsASecondCopyShortLeavesTheRepositoryBlocked(t *testing.T) {
	t.Parallel()
	east, west, toEast, toWest, work := filteredPair(t, "--gateways=1")
	west.Kill("gateway1")
	lost := advance(work, east)
	lose(east, west)
	west.Quorate("repo", "rename", "app", "tool")
	var stalled atomic.Bool
	toWest.drop(func(verb string) bool { // East gets no answer once it has set its pushes aside, and so purges its copy.
		if verb != "changes" {
			return false
		}
		page, err := east.API.ListRepos(t.Context(), types.ListReposParams{})
		if slices.ContainsFunc(page.Repos, func(r types.ListedRepo) bool { return strings.Contains(r.Name, "~unsent@") }) {
			stalled.Store(true)
		}
		return err != nil || stalled.Load()
	})
	east.Start("gateway1")
	require.Eventually(t, stalled.Load, harness.Timeout, 25*time.Millisecond)
	toEast.cut()
	toWest.cut()
	east.Quorate("promote", "--accept-loss")

	gitFails(t, work, "blocked", "ls-remote", east.Remote(0, "tool"))
	list, err := east.API.ListUnsent(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Unsent, 1)
	require.Contains(t, work.Git("ls-remote", east.Remote(0, list.Unsent[0].KeptIn)), lost)
}

func TestAFollowerOfAPrefixKeepsNothingThatHasLeftIt(t *testing.T) {
	t.Parallel()
	east := start(t, small...)
	cache, work := follow(t, east, new(relay.Link), "--follow-prefix=acme/", "--gateways=1"), gittest.New(t, git.SHA1)
	first := work.Commit("first", "file", "first").String()
	for _, repo := range []string{"acme/app", "acme/lib", "acme/gone", "other/app"} {
		east.Quorate("repo", "create", repo)
		work.Git("push", east.Remote(0, repo), "main")
	}
	awaitSameList(t, east, cache, "acme/")
	require.Contains(t, work.Git("ls-remote", cache.Remote(0, "acme/app")), first)
	cache.Stop("node3")
	east.Quorate("repo", "rename", "acme/app", "newco/app")
	east.Quorate("repo", "fork", "acme/lib", "newco/lib")
	east.Quorate("repo", "purge", "--yes", "acme/gone")
	east.Quorate("repo", "rename", "other/app", "acme/gone")
	secret := work.Commit("secret", "file", "newco's").String()
	for _, repo := range []string{"newco/app", "newco/lib"} {
		work.Git("push", east.Remote(0, repo), "main")
		require.Contains(t, work.Git("ls-remote", cache.Remote(0, repo)), secret, "the primary answers")
	}
	gitFails(t, work, "not found", "ls-remote", strings.Replace(cache.Remote(0, "acme/app"), east.Token, tokenFor(east, "acme/*", "read"), 1))
	harness.Eventually(t, func() error {
		page, err := cache.API.ListRepos(t.Context(), types.ListReposParams{}, func(h http.Header) { h.Set(types.StoredNamesHeader, "true") })
		if err == nil && (len(page.Repos) != 1 || page.Repos[0].Name != "acme/lib") {
			err = fmt.Errorf("the follower has %+v", page.Repos)
		}
		return err
	})

	remains, err := cache.API.Remains(t.Context(), "newco/app", types.ShowRemainsParams{Object: []string{first}})
	require.NoError(t, err)
	require.Contains(t, remains.Nodes, types.NodeRemains{Node: "node3", Replica: true, State: types.Down}, "that node still has the old copy")
	cache.Up()
	awaitStatus(t, cache, "Healthy.")
	cache.Quorate("verify")
	require.Empty(t, keptIn(t, cache))

	east.Quorate("repo", "rename", "newco/app", "acme/app")
	require.Contains(t, work.Git("ls-remote", cache.Remote(0, "acme/app")), secret)
	awaitSameList(t, east, cache, "acme/app")
}

func TestAFollowerThatIsCutOffServesStaleReadsOfARenamedRepository(t *testing.T) {
	t.Parallel()
	east, west, work := pairWithApp(t, new(relay.Link))
	east.Quorate("repo", "rename", "app", "tool")
	east.Quorate("repo", "settings", "tool", "--stale-reads")
	awaitSameList(t, east, west, "")
	killAll(east)
	west.Kill("gateway1") // It forgets the name.
	west.Up()
	refs := work.Git("-c", "http.extraHeader=Quorate-Stale-Reads: any", "ls-remote", west.Remote(0, "tool"))
	require.Contains(t, refs, work.ID("main").String())
}

func TestAnOldPrimaryUndoesNoChangeOfATenant(t *testing.T) {
	t.Parallel()
	east, west, _ := pairWithApp(t, new(relay.Link))
	for _, prefix := range []string{"changed/", "confirmed/"} {
		east.Quorate("tenant", "set", prefix, "--max-repos", "5")
	}
	harness.Eventually(t, func() error {
		if list := west.Try("tenant", "list").Stdout; !strings.Contains(list, "confirmed/") {
			return fmt.Errorf("the tenants have not crossed: %s", list)
		}
		return nil
	})
	west.Stop("gateway1")
	for _, prefix := range []string{"changed/", "confirmed/", "untouched/"} {
		east.Quorate("tenant", "set", prefix, "--max-repos", "2")
		east.Quorate("tenant", "set", prefix, "--max-repos", "3")
	}
	lose(east, west)
	west.Quorate("tenant", "set", "changed/", "--max-repos", "500")
	west.Quorate("tenant", "set", "confirmed/", "--max-repos", "5")
	east.Up()
	limits := map[string]string{}
	harness.Eventually(t, func() error {
		list, err := west.API.ListTenants(t.Context(), types.ListTenantsParams{})
		for _, tenant := range list.Tenants {
			limits[tenant.Prefix] = fmt.Sprint(tenant.MaxRepos)
		}
		if err == nil && len(limits) < 3 {
			err = fmt.Errorf("the old primary's rows have not come: %v", limits)
		}
		return err
	})
	require.Equal(t, map[string]string{"changed/": "500", "confirmed/": "5", "untouched/": "3"}, limits)
}

func TestWhatAFollowerPassesOnCountsOnlyAgainstItsOwnRate(t *testing.T) {
	t.Parallel()
	east, west, _ := pairWithApp(t, new(relay.Link))
	east.Quorate("repo", "create", "acme/app")
	east.Quorate("tenant", "set", "acme/", "--max-rate", "1")
	harness.Eventually(t, func() error {
		if list := west.Try("tenant", "list").Stdout; !strings.Contains(list, "acme/") {
			return fmt.Errorf("the tenant has not crossed: %s", list)
		}
		return nil
	})
	token := tokenFor(east, "acme/*", "write")
	refuses := func(c *harness.Cluster, admittedBy string) bool {
		call, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URLs[0]+"/acme/app.git/info/refs?service=git-receive-pack", nil)
		require.NoError(t, err)
		call.SetBasicAuth("", token)
		call.Header.Set(request.AdmittedHeader, admittedBy)
		answer, err := http.DefaultClient.Do(call)
		require.NoError(t, err)
		defer answer.Body.Close()
		require.Contains(t, []int{http.StatusOK, http.StatusTooManyRequests}, answer.StatusCode)
		return answer.StatusCode != http.StatusOK
	}
	useUp := func(c *harness.Cluster) {
		for tries := 0; !refuses(c, "a guess"); tries++ {
			require.Less(t, tries, 1000, "a client has passed the rate")
		}
	}
	useUp(east)
	require.False(t, refuses(west, ""))
	useUp(west)
}

func TestALookUpWaitsForASwitch(t *testing.T) {
	t.Parallel()
	east, west, toEast, _, work := filteredPair(t, "--gateways=1")
	east.Quorate("repo", "fork", "app", "acme/fork")
	// A follower's --primary-url becomes the primary's address for every region. With any other, west would get round the filter.
	cache := prepare(t)
	cache.Up(append([]string{"--controls=1", "--groups=64", "--follow", east.Dir, "--primary-url", toEast.url, "--follow-prefix=acme/"}, small...)...)
	awaitStatus(t, cache, "Healthy.")
	planned := beginSwitch(t, west, toEast)
	harness.Eventually(t, func() error {
		if list := cache.Try("regions", "list").Stdout; !strings.Contains(list, "taking over") {
			return fmt.Errorf("the follower has not heard of the switch: %s", list)
		}
		return nil
	})
	defer time.AfterFunc(2*time.Second, toEast.heal).Stop() // The read is under way by then, or else it only proves less.
	require.Contains(t, work.Git("ls-remote", cache.Remote(0, "acme/fork")), work.ID("main").String())
	require.NoError(t, <-planned)
}

func TestALostRepositoryIsNamedAsItWasKnown(t *testing.T) {
	t.Parallel()
	east, west, _ := pairWithApp(t, new(relay.Link))
	west.Kill("gateway1")
	east.Quorate("repo", "fork", "app", "bob/app")
	lose(east, west)
	east.Up()
	keptIn(t, east)
	harness.Eventually(t, func() error {
		page := harness.Decode[types.FeedPage](west.REST(west.Token, 0).Call("GET events", "").Is(http.StatusOK))
		if !slices.ContainsFunc(page.Events, func(e types.FeedEvent) bool { return e.IsReset() && e.Repository == "bob/app" }) {
			return fmt.Errorf("no reset names the fork: %+v", page.Events)
		}
		return nil
	})
	west.Quorate("repo", "create", "bob/app")
}
