package forge_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// requireHead checks that Git's two protocols and the API all take branch, which is at tip, for HEAD.
func requireHead(t *testing.T, c *harness.Cluster, repo, branch, tip string) {
	t.Helper()
	api, full, reader := c.REST(c.Token, 0), "refs/heads/"+branch, gittest.New(t, git.SHA1)
	for _, version := range []string{"protocol.version=0", "protocol.version=2"} {
		require.Equal(t, "ref: "+full+"\tHEAD\n"+tip+"\tHEAD", reader.Git("-c", version, "ls-remote", "--symref", c.Remote(1, repo), "HEAD"))
	}
	require.Equal(t, full, c.Converge(repo).Head)
	require.Equal(t, full, harness.Decode[types.Description](api.Call("GET repos/"+repo+"/-/description", "")).Head)
	require.Equal(t, full, harness.Decode[types.Summary](api.Call("PUT repos/"+repo, "{}").Is(http.StatusOK)).Head)
	require.Equal(t, full, harness.Decode[types.RepoPage](api.Call("GET repos?prefix="+repo, "")).Repos[0].Head)
	api.Call("GET repos/"+repo+"/-/commits?limit=1", "").Is(http.StatusOK, `"id":"`+tip)
}

func TestHeadHasOneMeaningBeforeTheDefaultBranchExists(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	api := c.REST(c.Token, 0)
	for _, branch := range []string{"master", "trunk"} {
		repo := "only-" + branch
		work := c.NewRepo(repo)
		old, tip := work.Commit("old", "file", "1").String(), work.Commit("tip", "file", "2").String()
		work.Git("push", "origin", "HEAD:refs/heads/"+branch)
		requireHead(t, c, repo, branch, tip)
		harness.Eventually(t, func() error { return advertises(c, repo, old+" .have") })

		for _, refs := range []string{"default", "all"} {
			fork := repo + "~" + refs
			api.Call("PUT repos/"+fork, fmt.Sprintf(`{"fork_of": %q, "fork_refs": %q}`, repo, refs)).Is(http.StatusCreated, "refs/heads/"+branch)
			requireHead(t, c, fork, branch, tip)
		}
		api.Call("POST repos/"+repo+"/-/commits", `{"branch": "work", "old": "", "message": "m", "changes": []}`).Is(http.StatusOK)
		work.Git("fetch", "origin", "work")
		require.Equal(t, tip, work.ID("FETCH_HEAD^").String())
	}

	backup := t.TempDir()
	c.Quorate("backup", backup)
	bundles, err := filepath.Glob(filepath.Join(backup, "only-trunk.git", "*.bundle"))
	require.NoError(t, err)
	require.Len(t, bundles, 1)
	reader := gittest.New(t, git.SHA1)
	require.Equal(t, reader.Git("ls-remote", c.Remote(0, "only-trunk"), "HEAD"), reader.Git("ls-remote", bundles[0], "HEAD"))

	c.Converge("only-trunk")
	c.Stop("node1", "node2", "node3")
	exported := t.TempDir()
	harness.Run(t, nil, "export", "--data", c.Process("node1").Data, "only-trunk", exported).OK(t)
	require.Equal(t, "refs/heads/trunk", reader.Git("--git-dir", exported, "symbolic-ref", "HEAD"))
	c.Up()
	listed := harness.Decode[types.RepoPage](api.Call("GET repos?prefix=only-trunk", "").Is(http.StatusOK))
	require.Equal(t, "refs/heads/trunk", listed.Repos[0].Head, "in a repository that no node has loaded")
}

// advertises fails unless a repository's advertisement to pushers has the text.
func advertises(c *harness.Cluster, repo, text string) error {
	response, err := http.Get(c.Remote(0, repo) + "/info/refs?service=git-receive-pack")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), text) {
		err = fmt.Errorf("%q is not in %q", text, body)
	}
	return err
}

func TestMasterIsGuardedWhileItIsHead(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	base, secret := work.Commit("base").String(), work.Commit("secret", "key", "1").String()
	work.Git("push", "origin", "HEAD:refs/heads/master", base+":refs/heads/a-topic")
	for gateway := range 2 {
		_, err := work.Try(nil, "push", c.Remote(gateway, "app"), ":master")
		require.ErrorContains(t, err, "deletion of the current branch prohibited")
	}

	work.Git("push", "--force", "origin", base+":master")
	c.Quorate("repo", "settings", "app", "--landing")
	work.Commit("on top", "file", "1")
	_, err := work.Try(nil, "push", "origin", "HEAD:refs/land/master")
	require.ErrorContains(t, err, secret+" was forced off the branch")

	work.Git("push", "origin", base+":refs/heads/main", ":master")
	requireHead(t, c, "app", "main", base)
}

func TestAHiddenBranchDoesNotStandInForTheDefault(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	shown := work.Commit("shown").String()
	work.Commit("secret")
	work.Git("push", "origin", shown+":refs/heads/trunk", "HEAD:refs/heads/embargo/a", "HEAD:refs/heads/embargo/b", "HEAD:refs/heads/master")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/heads/embargo/,refs/heads/master")
	requireHead(t, c, "app", "trunk", shown)
}

func TestAnImportKeepsTheSourcesHeadWhenItBringsMain(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Git("checkout", "--quiet", "-b", "master")
	tip := work.Commit("tip").String()
	work.Git("push", "origin", "master")
	work.Git("branch", "main")
	c.Quorate("import", "app", work.Dir)
	requireHead(t, c, "app", "master", tip)
}
