package forge_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/store/quarantine"
	"quorate/test/harness"
)

// leak is a secret that does not compress, so that it shows in any file that holds it.
type leak struct {
	text, commit, blob string
}

// traces returns the files of a cluster that hold the secret, those with no name too.
func (l leak) traces(c *harness.Cluster) (found []string) {
	var files []string
	for _, p := range c.Processes {
		if p.Role == "control" {
			continue // It is sent no object, and its log is large.
		}
		for _, dir := range []string{p.Data, filepath.Join(c.Dir, "state", p.Name), filepath.Join(c.Dir, "logs")} {
			_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // Files come and go.
				files = append(files, path)
				return nil
			})
		}
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID))
		files = append(files, open...)
	}
	for _, path := range files {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(l.text[100:132])) {
			target, _ := os.Readlink(path)
			found = append(found, path+" "+target)
		}
	}
	return found
}

func (l leak) awaitNoTrace(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		if found := l.traces(c); found != nil {
			return fmt.Errorf("%d bytes are still in %q", len(l.text), found)
		}
		return nil
	})
}

// fetches tries each way to get the secret from each gateway, and counts those that work.
func (l leak) fetches(t *testing.T, c *harness.Cluster) (worked int) {
	for gateway := range c.URLs {
		for _, how := range [][]string{{l.commit}, {l.blob}, {l.commit, "--depth=1"}} {
			if _, err := gittest.New(t, git.SHA1).Try(nil, append([]string{"fetch", c.Remote(gateway, "app")}, how...)...); err == nil {
				worked++
			}
		}
	}
	return worked
}

func TestADestroyedSecretLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"prune", "purge"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t)
			work := c.NewRepo("app")
			clean := work.Commit("clean", "a", "1").String()
			work.Git("push", "origin", "main")
			commit := func(size int) leak {
				text := noise(size)
				return leak{text, work.Commit("oops", "secret", text).String(), work.ID("HEAD:secret").String()}
			}

			// A small pack goes in the log and a large one in a file. Node3 has the first two, and misses the others.
			var leaks []leak
			for i, size := range []int{1000, 2_000_000, 1000, 2_000_000} {
				if i == 2 {
					c.Converge("app")
					c.Kill("node3")
				}
				l := commit(size)
				work.Git("push", "origin", "main")
				require.Equal(t, 6, l.fetches(t, c))
				leaks = append(leaks, l)
			}
			work.Git("push", "--force", "origin", clean+":refs/heads/main")
			// A pack is staged before its push is judged.
			work.Git("push", "origin", work.Git("commit-tree", "-m", "kept", clean+"^{tree}")+":refs/heads/kept")
			c.Quorate("repo", "protect", "app", "refs/heads/kept", "--no-force")
			leaks = append(leaks, commit(2_000_000))
			_, err := work.Try(nil, "push", "--force", "origin", "main:kept")
			require.ErrorContains(t, err, "protected")
			for _, l := range leaks {
				require.NotEmpty(t, l.traces(c))
			}

			c.Quorate("repo", command, "app", "--yes")
			c.Quorate("repo", "create", "app")
			c.Up()
			c.Converge("app")
			for _, l := range leaks {
				l.awaitNoTrace(t, c)
				require.Zero(t, l.fetches(t, c))
			}
			c.Quorate("verify")
			work.Git("push", "origin", clean+":refs/heads/after")
			work.Git("clone", c.Remote(1, "app"), t.TempDir())
		})
	}
}

func TestAPurgeReachesADiskThatIsSetAsideLater(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	var leaks []leak
	for _, name := range []string{"gone", "anew"} {
		work, l := c.NewRepo(name), leak{text: noise(1000)}
		work.Commit("oops", "secret", l.text)
		work.Git("push", "origin", "main")
		c.Converge(name)
		leaks = append(leaks, l)
	}
	c.Stop("node3")
	c.Quorate("repo", "purge", "gone", "--yes")
	c.Quorate("repo", "purge", "anew", "--yes")
	c.Quorate("repo", "create", "anew")

	data := c.Process("node3").Data
	manifests, err := filepath.Glob(filepath.Join(data, "db", "MANIFEST-*"))
	require.NoError(t, err)
	for _, manifest := range manifests {
		require.NoError(t, os.WriteFile(manifest, []byte(noise(1000)), 0o600))
	}
	c.Up()
	c.Quorate("status", "--wait=2m")
	aside, err := filepath.Glob(filepath.Join(data, "aside", "disk-*"))
	require.NoError(t, err)
	require.Len(t, aside, 1)
	for _, l := range leaks {
		l.awaitNoTrace(t, c)
	}
}

func TestAPurgeReachesTheSetAsideDiskOfAFormerMember(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, l := c.NewRepo("app"), leak{text: noise(1000)}
	work.Commit("oops", "secret", l.text)
	work.Git("push", "origin", "main")
	c.Converge("app")
	c.Stop("node3")
	require.NoError(t, quarantine.SetDiskAside(c.Process("node3").Data))
	c.Up("--nodes=4")
	c.Quorate("nodes", "drain", "node3")
	require.NotEmpty(t, l.traces(c))
	c.Quorate("repo", "purge", "app", "--yes")
	l.awaitNoTrace(t, c)
}

func TestEraseEndsWhenTheSecretIsGoneAndNamesEachCopy(t *testing.T) {
	t.Parallel()
	c, backups := harness.Start(t), t.TempDir()
	work := c.NewRepo("app")
	work.Commit("clean", "a", "1")
	l := leak{text: noise(1000)}
	l.commit, l.blob = work.Commit("oops", "secret", l.text).String(), work.ID("HEAD:secret").String()
	work.Git("push", "origin", "main", "main:refs/tags/forgotten")
	c.NewRepo("app~fork")
	work.Git("push", c.Remote(0, "app~fork"), "main")
	c.Quorate("backup", backups)
	work.Git("push", "--force", "origin", "main~:main")

	erase := func(name string, flags ...string) harness.Result {
		return c.Try(append([]string{"repo", "erase", name, l.blob, "--yes"}, flags...)...)
	}
	result := erase("app", "--backup", backups)
	result.Fails(t, "copies remain")
	for _, place := range []string{"a reference reaches it", "app~fork", filepath.Join(backups, "app.git")} {
		require.Contains(t, result.Stdout, place)
	}

	work.Git("push", "origin", ":refs/tags/forgotten")
	c.Quorate("repo", "delete", "app~fork")
	erase("app~fork").Fails(t, "undelete it or purge it")
	c.Converge("app")
	c.Kill("node3")
	c.Quorate("repo", "purge", "app~fork", "--yes")
	result = erase("app", "--timeout=1s")
	result.Fails(t, "copies remain")
	require.Regexp(t, `node3 +it does not answer`, result.Stdout)
	c.REST(c.Token, 0).Call("GET repos/app/-/remains?object="+l.blob, "").Is(http.StatusOK, `"state":"down"`)

	c.Up()
	c.Quorate("backup", backups)
	erase("app~fork")
	result = erase("app", "--backup", backups)
	result.Fails(t, "copies remain")
	require.Contains(t, result.Stdout, filepath.Join(backups, "app~fork.git"), "the purged fork's backup still has the secret")
	require.NoError(t, os.RemoveAll(filepath.Join(backups, "app~fork.git")))
	erase("app", "--backup", backups).OK(t)
	require.Empty(t, l.traces(c), "the command ended before the secret was gone")
	require.Zero(t, l.fetches(t, c))
}

func TestEraseOutlastsThePackThatAGatewayKeeps(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("clean", "a", "1")
	l := leak{text: noise(1000)}
	l.commit, l.blob = work.Commit("oops", "secret", l.text, "a", noise(600<<10), "z", noise(600<<10)).String(), work.ID("HEAD:secret").String()
	work.Git("push", "origin", "main")
	gittest.New(t, git.SHA1).Git("fetch", c.Remote(0, "app"), "main")
	work.Git("push", "--force", "origin", "main~:main")
	c.Quorate("repo", "erase", "app", l.blob, "--yes")
	require.Empty(t, l.traces(c))
}
