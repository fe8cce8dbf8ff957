package forge_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// bulkBytes is the size of the file that makes a repository's packs stand out from all else.
const bulkBytes = 6 << 20

// bulky returns the work tree of a repository that has a large pack, a tag, a branch, and small pushes since.
func bulky(c *harness.Cluster) *gittest.Repo {
	work := c.NewRepo("app")
	work.Commit("bulk", "bulk", noise(bulkBytes), "dir/file", strings.Repeat("a line\n", 100))
	work.Git("tag", "-a", "-m", "first", "v1")
	work.Git("push", "origin", "main", "main:side", "v1")
	work.Commit("small", "a", "1")
	work.Git("push", "origin", "main")
	c.Converge("app")
	return work
}

// packedCopies returns how many times a node's packs hold the bulk. A file with several names counts once.
func packedCopies(t *testing.T, c *harness.Cluster, node string) int {
	sizes := map[uint64]int64{}
	require.NoError(t, filepath.WalkDir(filepath.Join(c.Process(node).Data, "packs"), func(_ string, file fs.DirEntry, err error) error {
		if err == nil {
			if info, _ := file.Info(); info != nil { // Files come and go.
				sizes[info.Sys().(*syscall.Stat_t).Ino] = info.Size()
			}
		}
		return nil
	}))
	var total int64
	for _, size := range sizes {
		total += size
	}
	return int(total / bulkBytes)
}

func awaitOneCopy(t *testing.T, c *harness.Cluster, nodes ...string) {
	harness.Eventually(t, func() error {
		for _, node := range nodes {
			if copies := packedCopies(t, c, node); copies != 1 {
				return fmt.Errorf("%s has %d copies", node, copies)
			}
		}
		return nil
	})
}

func cloneOf(t *testing.T, remote string, flags ...string) *gittest.Repo {
	clone := gittest.New(t, git.SHA1)
	require.NoError(t, os.RemoveAll(filepath.Join(clone.Dir, ".git")))
	clone.Git(append([]string{"clone", remote, "."}, flags...)...)
	clone.Git("fsck", "--connectivity-only")
	return clone
}

func TestAForkSharesItsParentsObjectsAndIsARepositoryOfItsOwn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, admin := bulky(c), c.REST(c.Token, 0)
	admin.Call("PUT repos/app~a", `{"fork_of": "app"}`).Is(http.StatusCreated, `"fork_of":"app"`)
	admin.Call("PUT repos/app~a", `{"fork_of": "app"}`).Is(http.StatusOK)
	require.Equal(t, listing(work, c.Remote(0, "app")), listing(work, c.Remote(1, "app~a")))

	work.Commit("mine", "dir/file", strings.Repeat("a line\n", 101))
	work.Git("push", c.Remote(0, "app~a"), "main")
	c.Quorate("repo", "fork", "app~a", "app~b", "--refs=default")
	require.Equal(t, work.ID("HEAD"), cloneOf(t, c.Remote(1, "app~b")).ID("HEAD"))
	require.NotContains(t, listing(work, c.Remote(0, "app~b")), "side")
	require.NotContains(t, listing(work, c.Remote(0, "app")), work.ID("HEAD").String())
	c.Converge("app~b")
	awaitOneCopy(t, c, "node1", "node2", "node3")

	partial := cloneOf(t, c.Remote(0, "app~a"), "--filter=blob:none", "--no-checkout")
	partial.Git("-c", "fetch.negotiationAlgorithm=noop", "fetch", "origin", work.ID("HEAD~2:dir/file").String())
	require.Equal(t, strings.Repeat("a line\n", 100), partial.Git("show", "HEAD~2:dir/file")+"\n")
	cloneOf(t, c.Remote(0, "app~a"), "--depth=1").Git("fetch", "--unshallow")

	// Its own forced push can be undone, as in any repository.
	work.Git("push", c.Remote(0, "app~a"), ":side", "+main~2:main")
	c.Quorate("repo", "update", "app~a", "refs/heads/main", "--old", work.ID("HEAD~2").String(), "--new", work.ID("HEAD").String())

	c.Quorate("repo", "purge", "app~b", "--yes")
	c.Quorate("repo", "prune", "app~a", "--yes")
	c.Quorate("repo", "erase", "app~a", strings.Repeat("1", 40), "--yes")
	awaitOneCopy(t, c, "node1", "node2", "node3")
	c.Quorate("repo", "fork", "app", "app~c")
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "erase", "app", strings.Repeat("1", 40), "--yes")
	awaitOneCopy(t, c, "node1", "node2", "node3")
	require.Equal(t, work.ID("HEAD"), cloneOf(t, c.Remote(1, "app~a")).ID("HEAD"))
	require.Equal(t, work.ID("HEAD~"), cloneOf(t, c.Remote(1, "app~c")).ID("HEAD"))
	c.Quorate("verify")
}

func TestForkingIsRefusedWithAReason(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	c.NewRepo("app~plain")
	admin := c.REST(c.Token, 0)
	admin.Call("PUT repos/app~a", `{"fork_of": "app~a"}`).Is(http.StatusBadRequest)
	admin.Call("PUT repos/app~a", `{"fork_refs": "all"}`).Is(http.StatusBadRequest)
	admin.Call("PUT repos/app~a", `{"fork_of": "app", "fork_refs": "some"}`).Is(http.StatusBadRequest)
	admin.Call("PUT repos/app~a", `{"fork_of": "app", "object_format": "sha256"}`).Is(http.StatusBadRequest, "sha1")
	admin.Call("PUT repos/none~a", `{"fork_of": "none"}`).Is(http.StatusNotFound)
	admin.Call("PUT repos/app~plain", `{"fork_of": "app"}`).Is(http.StatusConflict, "not a fork")
	owner := c.REST(tokenFor(c, "admin", "app~*"), 0)
	owner.Call("PUT repos/app~a", `{"fork_of": "app"}`).Is(http.StatusForbidden, "read app")
	owner.Call("PUT repos/app~a", `{"fork_of": "app~plain"}`).Is(http.StatusCreated)
	c.Quorate("repo", "settings", "app", "--blocked")
	admin.Call("PUT repos/app~b", `{"fork_of": "app"}`).Is(http.StatusForbidden, "blocked")
	admin.Call("GET repos/app~b", "").Is(http.StatusNotFound)

	admin.Call("PUT repos/wide", `{"object_format": "sha256", "default_branch": "trunk"}`).Is(http.StatusCreated)
	wide := gittest.New(t, git.SHA256)
	wide.Commit("first", "a", "1")
	wide.Git("push", c.Remote(0, "wide"), "main:trunk")
	admin.Call("PUT repos/wide~a", `{"fork_of": "wide"}`).Is(http.StatusCreated, "sha256", "refs/heads/trunk")
	require.Equal(t, listing(wide, c.Remote(0, "wide")), listing(wide, c.Remote(0, "wide~a")))
}

func tokenFor(c *harness.Cluster, scope string, repos ...string) string {
	args := []string{"token", "create", "--scope", scope}
	for _, repo := range repos {
		args = append(args, "--repo", repo)
	}
	return strings.TrimSpace(c.Quorate(args...))
}

func TestAForkGivesAwayNothingThatOnlyItsParentHas(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := bulky(c)
	clean := work.ID("HEAD").String()
	secret := func(ref string) leak {
		l := leak{text: noise(1000)}
		work.Git("reset", "--hard", clean)
		l.commit, l.blob = work.Commit("oops", "secret", l.text).String(), work.ID("HEAD:secret").String()
		work.Git("push", "origin", "HEAD:"+ref)
		return l
	}
	hidden, forced := secret("refs/heads/private/x"), secret("refs/heads/main")
	work.Git("push", "origin", "+"+clean+":main")
	c.Quorate("repo", "settings", "app", "--hidden=refs/heads/private/")
	c.Quorate("repo", "fork", "app", "app~a")
	later := secret("refs/heads/later")
	c.Converge("app")

	fork, api := c.Remote(0, "app~a"), c.REST(c.Token, 0)
	tryAll := func(l leak) {
		tree := work.ID(l.commit + "^{tree}").String()
		for _, how := range [][]string{{l.commit}, {l.blob}, {tree}, {l.commit, "--depth=1"}} {
			_, err := gittest.New(t, git.SHA1).Try(nil, append([]string{"fetch", fork}, how...)...)
			require.ErrorContains(t, err, "not our ref")
		}
		for _, id := range []string{l.commit, l.blob, tree} {
			api.Call("POST repos/app~a/-/refs", `{"updates": [{"ref": "refs/tags/t", "new": "`+id+`"}]}`).Is(http.StatusUnprocessableEntity)
		}
		api.Call("GET repos/app~a/-/raw?path=secret&rev="+l.commit, "").Is(http.StatusNotFound)
		api.Call("GET repos/app~a/-/tree?rev="+tree, "").Is(http.StatusNotFound)
		// These packs leave out the secret, and name it.
		child := work.Git("commit-tree", "-m", "child", "-p", l.commit, clean+"^{tree}")
		holder := work.Git("commit-tree", "-m", "holder", "-p", clean, tree)
		for _, objects := range [][]string{{child}, {holder}, {holder, tree}} {
			pack := work.Pipe([]byte(strings.Join(objects, "\n")+"\n"), "pack-objects", "--stdout")
			require.Contains(t, rawPush(t, c, "app~a", objects[0], pack), "ng refs/heads/raw")
		}
		acknowledged, _ := work.Try(nil, "fetch", "--negotiate-only", "--negotiation-tip="+l.commit, fork)
		require.NotContains(t, string(acknowledged), l.commit)
		require.Contains(t, string(acknowledged), clean)
	}
	for _, l := range []leak{hidden, forced, later} {
		tryAll(l)
	}
	// A repack links the fork to all that the parent has now.
	require.Contains(t, c.Try("repo", "erase", "app~a", hidden.blob, "--yes").Stdout, "related repository")
	tryAll(later)

	// Whoever has such a commit may still push it.
	work.Git("push", fork, later.commit+":refs/heads/later")
	require.Equal(t, later.commit, cloneOf(t, fork).ID("origin/later").String())

	c.Converge("app~a")
	c.Stop("node1")
	out := filepath.Join(t.TempDir(), "out.git")
	harness.Run(t, nil, "export", "--data", c.Process("node1").Data, "app~a", out).OK(t)
	exported := work.Git("--git-dir", out, "cat-file", "--batch-all-objects", "--batch-check")
	require.Contains(t, exported, later.blob)
	require.NotContains(t, exported, hidden.blob)
}

// rawPush pushes any pack, and returns the report.
func rawPush(t *testing.T, c *harness.Cluster, repo, id string, pack []byte) string {
	line := strings.Repeat("0", 40) + " " + id + " refs/heads/raw\x00report-status"
	body := fmt.Sprintf("%04x%s0000%s", len(line)+4, line, pack)
	response, err := http.Post(c.Remote(0, repo)+"/git-receive-pack", "application/x-git-receive-pack-request", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	report, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(report)
}

func TestErasingASecretReachesThePacksThatForksShareAndNamesTheForksThatHaveIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("clean", "bulk", noise(bulkBytes))
	l := leak{text: noise(1000)}
	l.commit, l.blob = work.Commit("oops", "secret", l.text).String(), work.ID("HEAD:secret").String()
	work.Git("push", "origin", "main")
	c.Quorate("repo", "fork", "app", "app~early")
	work.Git("push", "origin", "+main~:main")
	c.Quorate("repo", "fork", "app", "app~late")

	result := c.Try("repo", "erase", "app", l.blob, "--yes")
	result.Fails(t, "copies remain")
	require.Contains(t, result.Stdout, "app~early")
	require.NotContains(t, result.Stdout, "app~late")
	c.REST(c.Token, 0).Call("GET repos/app~early/-/raw?rev=main&path=secret", "").Is(http.StatusOK, l.text)

	work.Git("push", c.Remote(0, "app~early"), "+main~:main")
	c.Quorate("repo", "erase", "app~early", l.blob, "--yes")
	require.Empty(t, l.traces(c))
	for _, node := range []string{"node1", "node2", "node3"} {
		require.Equal(t, 1, packedCopies(t, c, node))
	}
	c.Quorate("verify")
}

func TestRepairAndMovesCopyAFamilysObjectsOnce(t *testing.T) {
	t.Parallel()
	for _, purged := range []bool{false, true} {
		t.Run(fmt.Sprint("the parent is purged: ", purged), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t)
			work := bulky(c)
			forks := []string{"app~a", "app~b", "app~c", "app~d"}
			for i, name := range forks {
				if i == 2 {
					c.Kill("node3") // It misses the making of the last two.
				}
				c.Quorate("repo", "fork", "app", name)
				work.Commit("more", "a", name)
				work.Git("push", c.Remote(0, name), "main")
			}
			if purged {
				c.Quorate("repo", "purge", "app", "--yes")
			}
			c.Up()
			c.Quorate("status", "--wait=2m")
			awaitOneCopy(t, c, "node1", "node2", "node3")

			c.Stop("node2")
			require.NoError(t, os.RemoveAll(c.Process("node2").Data))
			c.Up("--nodes=4")
			c.Quorate("nodes", "drain", "node1")
			c.Quorate("status", "--wait=2m")
			for _, node := range []string{"node2", "node4"} {
				require.Equal(t, 1, packedCopies(t, c, node), node)
			}
			c.Quorate("verify")
			require.Equal(t, work.ID("HEAD"), cloneOf(t, c.Remote(0, "app~d")).ID("HEAD"))
		})
	}
}

func TestACommitIsBroughtFromAForkByWhoeverMayReadItAndWriteTheParent(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := bulky(c)
	c.Quorate("repo", "fork", "app", "app~a")
	fork := c.Remote(0, "app~a")

	// The contributor builds on a later commit of the parent's, which then moves on.
	work.Commit("upstream", "second-bulk", noise(bulkBytes))
	work.Git("push", "origin", "main:side")
	small := work.Commit("small", "dir/file", strings.Repeat("a line\n", 101)).String()
	work.Git("push", fork, "main:feature")
	work.Commit("moved on", "b", "1")
	work.Git("push", "origin", work.Git("commit-tree", "-m", "next", "-p", small+"~", "HEAD^{tree}")+":refs/heads/side")
	large := work.Commit("large", "large", noise(1<<20)).String()
	work.Git("push", fork, "main:large")
	private := work.Commit("private", "c", "1").String()
	work.Git("push", fork, "main:private/x")
	c.Quorate("repo", "settings", "app~a", "--hidden-from-fetch=refs/heads/private/")

	bring := func(token, ref, id string, headers ...string) harness.Answer {
		body := fmt.Sprintf(`{"from": "app~a", "updates": [{"ref": %q, "new": %q}]}`, ref, id)
		return c.REST(token, 0).Call("POST repos/app/-/refs", body, headers...)
	}
	both := tokenFor(c, "write", "app", "app~a")
	bring(tokenFor(c, "write", "app"), "refs/pull/1/head", small).Is(http.StatusForbidden, "read app~a")
	bring(tokenFor(c, "read", "app", "app~a"), "refs/pull/1/head", small).Is(http.StatusForbidden)
	bring(both, "refs/pull/1/head", private).Is(http.StatusNotFound, "app~a")
	bring(both, "refs/pull/1/head", strings.Repeat("1", 40)).Is(http.StatusNotFound)
	bring(both, "refs/pull/1/head", work.ID("HEAD:a").String()).Is(http.StatusBadRequest, "not a commit")

	c.Converge("app~a")
	before := packedCopies(t, c, "node1")
	bring(both, "refs/pull/1/head", small, "Idempotency-Key", "k").Is(http.StatusOK)
	c.Converge("app")
	require.LessOrEqual(t, packedCopies(t, c, "node1"), before, "the parent got again what it had")
	bring(both, "refs/pull/1/head", small).Is(http.StatusConflict)
	c.Quorate("repo", "update", "app", "refs/pull/2/head", "--from=app~a", "--old", strings.Repeat("0", 40), "--new", large)

	c.Quorate("repo", "purge", "app~a", "--yes")
	bring(both, "refs/pull/1/head", small, "Idempotency-Key", "k").Is(http.StatusOK)
	clone := cloneOf(t, c.Remote(1, "app"), "--config=remote.origin.fetch=refs/pull/*:refs/pull/*")
	require.Equal(t, small+"\n"+large, clone.Git("rev-parse", "refs/pull/1/head", "refs/pull/2/head"))
	c.Quorate("verify")
}

func TestARestoredForkIsAForkAgainEvenWithoutItsParent(t *testing.T) {
	t.Parallel()
	c, backups := harness.Start(t), t.TempDir()
	work := bulky(c)
	for _, name := range []string{"app~a", "app~b"} {
		c.Quorate("repo", "fork", "app", name)
		work.Commit("more", "a", name)
		work.Git("push", c.Remote(0, name), "main")
	}
	c.Quorate("backup", backups)

	other := harness.Start(t)
	other.Quorate("restore", backups, "app~b")
	other.Quorate("restore", backups, "app", "app~a")
	other.Converge("app") // A fork's repack can share only what its node has of the parent.
	for _, name := range []string{"app~a", "app~b"} {
		require.Equal(t, "app", other.Show(name).ForkOf)
		require.Equal(t, listing(work, c.Remote(0, name)), listing(work, other.Remote(0, name)))
		other.Quorate("repo", "erase", name, strings.Repeat("1", 40), "--yes") // Its repack then need not wait for its turn.
	}
	awaitOneCopy(t, other, "node1") // The files of the parent's stage go in the background.
	other.Quorate("verify")
}

func TestAForkTakesItsParentsLFSServerAndNoOtherSetting(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.NewRepo("app")
	c.Quorate("repo", "settings", "app", "--lfs-url=https://lfs.example.com/app", "--read-only")
	c.Quorate("repo", "fork", "app", "app~ada")
	c.REST(c.Token, 0).Call("GET repos/app~ada/-/settings", "").
		Is(http.StatusOK, `"lfs_url":"https://lfs.example.com/app"`, `"read_only":false`)
}
