// Package renames_test renames, transfers and forks repositories on running clusters.
package renames_test

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// small has one node, and two gateways that each remember routes of their own.
var small = []string{"--nodes=1", "--replicas=1", "--controls=1"}

// host is a cluster with two customers, each of whose tokens runs its own prefix.
type host struct {
	*harness.Cluster
	t           *testing.T
	acme, newco string
}

func newHost(t *testing.T, flags ...string) *host {
	h := &host{Cluster: harness.Start(t, flags...), t: t}
	h.acme, h.newco = h.token("create:acme/*"), h.token("create:newco/*")
	return h
}

func (h *host) token(grants ...string) string {
	args := []string{"token", "create"}
	for _, grant := range grants {
		args = append(args, "--grant", grant)
	}
	return strings.TrimSpace(h.Quorate(args...))
}

// seed makes a repository with one commit.
func (h *host) seed(name string) *gittest.Repo {
	work := h.NewRepo(name)
	require.NoError(h.t, push(work, "origin"))
	return work
}

// push sends a new commit to main.
func push(work *gittest.Repo, remote string) error {
	work.Commit("change", "file", rand.Text())
	_, err := work.Try(nil, "push", remote, "HEAD:refs/heads/main")
	if err != nil {
		work.Git("reset", "--hard", "HEAD~")
	}
	return err
}

// serves requires that a token can fetch a work tree's commit at a name, through every gateway and in both protocols.
func (h *host) serves(token, name string, work *gittest.Repo) {
	h.t.Helper()
	for gateway := range h.URLs {
		for _, version := range []string{"0", "2"} {
			reader := gittest.New(h.t, git.SHA1)
			reader.Git("-c", "protocol.version="+version, "fetch", h.RemoteAs(token, gateway, name), "main")
			require.Equal(h.t, work.ID("HEAD"), reader.ID("FETCH_HEAD"))
		}
	}
}

// hides requires that a name looks to a token as one does that was never used.
func (h *host) hides(token, name string) {
	h.t.Helper()
	reader := gittest.New(h.t, git.SHA1)
	for gateway := range h.URLs {
		answers := func(name string) (all []string) {
			_, err := reader.Try(nil, "ls-remote", h.RemoteAs(token, gateway, name))
			require.Error(h.t, err)
			answer := h.REST(token, gateway).Call("GET repos/"+name, "")
			require.Empty(h.t, answer.Header.Get("Location"))
			for _, text := range []string{err.Error(), answer.Body, http.StatusText(answer.Status)} {
				all = append(all, strings.ReplaceAll(text, name, "NAME"))
			}
			return all
		}
		require.Equal(h.t, answers(name+"-never"), answers(name))
	}
}

// names returns a token's listing.
func (h *host) names(token, query string) (names []string) {
	h.t.Helper()
	for _, repo := range harness.Decode[types.RepoPage](h.REST(token, 0).Call("GET repos?"+query, "").Is(http.StatusOK)).Repos {
		names = append(names, repo.Name)
	}
	return names
}

func (h *host) rename(token string, gateway int, from, to string) harness.Answer {
	h.t.Helper()
	return h.REST(token, gateway).Call("POST repos/"+from+"/-/rename", `{"name": "`+to+`"}`)
}
