package renames_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

// between returns a remote whose advertisement comes from one gateway and whose push goes to another, with something done between the two.
func (h *host) between(token, name string, from, to int, do func()) string {
	var once sync.Once
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		gateway := from
		if r.In.Method == http.MethodPost {
			once.Do(do)
			gateway = to
		}
		target, _ := url.Parse(h.URLs[gateway])
		r.SetURL(target)
	}})
	h.t.Cleanup(proxy.Close)
	return strings.Replace(proxy.URL, "://", "://git:"+token+"@", 1) + "/" + name + ".git"
}

func TestAPushThatBeganBeforeARenameGoesByTheNewName(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	renames := func(from, to string) func() {
		return func() { _, _ = h.API.Rename(t.Context(), from, types.RenameRequest{Name: to}) }
	}
	require.NoError(t, push(work, h.between(h.acme, "acme/app", 1, 1, renames("acme/app", "acme/tool"))))
	require.Equal(t, "acme/tool", h.Show("acme/app").Name)
	require.ErrorContains(t, push(work, h.between(h.acme, "acme/tool", 1, 1, renames("acme/tool", "newco/app"))), "not found")
	h.serves(h.newco, "newco/app", work)

	// Behind a load balancer, a gateway may first hear of a name once a large pack is arriving for it.
	_, err := client.New(h.URLs[:1], h.Token, nil).Rename(t.Context(), "newco/app", types.RenameRequest{Name: "newco/new"})
	require.NoError(t, err)
	noise := make([]byte, 3<<20)
	_, _ = rand.Read(noise)
	work.Commit("large", "noise", string(noise))
	require.NoError(t, push(work, h.between(h.newco, "newco/new", 0, 1, func() {})))
	h.serves(h.newco, "newco/new", work)
}

// settle repeats a call until its outcome is known, as the manual tells a client to, and reports whether it has the name.
func settle(t *testing.T, call func() error) (won bool) {
	harness.Eventually(t, func() error {
		err := call()
		if won = err == nil; won || client.Status(err) == http.StatusConflict {
			return nil
		}
		return err
	})
	return won
}

func TestANameHasOneWinnerWhileMachinesDie(t *testing.T) {
	t.Parallel()
	h := newHost(t, "--groups=4")
	h.seed("parent")
	const names = 12
	var racers sync.WaitGroup
	var winners [names][4]bool
	started := make(chan struct{}, names*4)
	for n := range names {
		name := fmt.Sprint("newco/app", n)
		for i := range 4 {
			api, old := client.New([]string{h.URLs[i%2], h.URLs[1]}, h.Token, nil), fmt.Sprintf("acme/app%d-%d", n, i)
			call := func() error {
				_, err := api.Rename(t.Context(), old, types.RenameRequest{Name: name})
				return err
			}
			if i < 2 {
				h.NewRepo(old)
			} else {
				call = func() error { // Each is told of any repository that has the name, and can tell its own by the default branch.
					made, err := api.Create(t.Context(), name, types.CreateRequest{DefaultBranch: old, ForkOf: []string{"", "parent"}[i-2], ForkRefs: []string{"", "none"}[i-2]})
					if err == nil && made.Head != "refs/heads/"+old {
						err = types.Errorf(http.StatusConflict, "another has it")
					}
					return err
				}
			}
			racers.Go(func() {
				<-started
				winners[n][i] = settle(t, call)
			})
		}
	}
	close(started)
	h.Kill("gateway1", "node1")
	racers.Wait()
	h.Up()
	listed := h.names(h.Token, "limit=1000")
	for n, won := range winners {
		require.Equal(t, 1, strings.Count(fmt.Sprint(won), "true"), "the winners of name %d are %v", n, won)
		require.Contains(t, listed, fmt.Sprint("newco/app", n))
		for i := range 2 {
			old := fmt.Sprintf("acme/app%d-%d", n, i)
			require.Equal(t, won[i], h.Show(old).Name != old)
		}
	}
	h.Quorate("status", "--wait", harness.Timeout.String())
	h.Quorate("verify")
}

func TestANameThatWasClaimedAndNeverTakenIsFree(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	for _, name := range []string{"newco/forked", "newco/made", "newco/renamed"} {
		// The replicas refuse the write that follows the alias, which leaves what a gateway's death between the two does.
		h.REST(h.Token, 0).Call("PUT repos/"+name, `{"fork_of": "acme/app"}`, "If-Match", `"1"`).Is(http.StatusPreconditionFailed)
		h.hides(h.newco, name)
	}
	require.Empty(t, append(h.names(h.newco, ""), h.names(h.Token, "deleted=true")...))
	h.Quorate("repo", "fork", "acme/app", "newco/forked")
	h.Quorate("repo", "rename", "acme/app", "newco/renamed")
	h.serves(h.newco, "newco/made", h.seed("newco/made"))
	h.serves(h.newco, "newco/forked", work)
	h.serves(h.newco, "newco/renamed", work)
	require.Equal(t, []string{"newco/forked", "newco/made", "newco/renamed"}, h.names(h.Token, ""))
	require.Empty(t, h.names(h.Token, "deleted=true"))
}

func TestAnExportFindsARepositoryOnANodeThatLacksItsAlias(t *testing.T) {
	t.Parallel()
	h := newHost(t, "--nodes=2", "--replicas=1", "--controls=1", "--gateways=1", "--groups=8")
	work, name := h.seed("acme/app"), "newco/app"
	h.Quorate("status", "--wait", harness.Timeout.String()) // No group is still on its way to the second node.
	holder := h.Show("acme/app").Replicas[0].Node
	for h.NewRepo(name + "~probe"); h.Show(name + "~probe").Replicas[0].Node == holder; h.NewRepo(name + "~probe") {
		name += "s"
	}
	h.Quorate("repo", "rename", "acme/app", name)
	h.Stop(holder)
	out := filepath.Join(t.TempDir(), "out.git")
	harness.Run(t, nil, "export", "--data", h.Process(holder).Data, name, out).OK(t)
	require.Equal(t, work.ID("HEAD").String(), work.Git("--git-dir", out, "rev-parse", "main"))
}

func TestNamesOutlastADoublingOfTheGroups(t *testing.T) {
	t.Parallel()
	h := newHost(t, append([]string{"--groups=1"}, small...)...)
	work, name := h.seed("acme/app"), "newco/app"
	for protocol.GroupOf(name, 2) == protocol.GroupOf("acme/app", 2) {
		name += "s"
	}
	h.Quorate("repo", "rename", "acme/app", name)
	harness.Eventually(t, func() error {
		_, err := h.API.ConfigureControl(t.Context(), types.ControlSettings{Groups: 2})
		return err
	})
	h.Quorate("status", "--wait", harness.Timeout.String())
	h.Kill("gateway1", "gateway2") // They would remember the route.
	h.Up()
	require.NoError(t, push(work, h.RemoteAs(h.newco, 0, name)))
	h.serves(h.newco, name, work)
	h.hides(h.acme, "acme/app")
	require.Equal(t, []string{name}, h.names(h.Token, ""))
}
