//go:build otherclients

// These need Debian's jgit-cli and python3-pygit2: go test -tags otherclients ./test/clients

package clients

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
)

func run(s *stage, dir string, command ...string) {
	cmd := exec.CommandContext(s.Context(), command[0], command[1:]...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	require.NoError(s, err, "%s", out)
}

// Debian's jgit command leaves some of its own libraries off the class path.
func jgit(s *stage, dir string, args ...string) {
	remote, err := url.Parse(s.url)
	require.NoError(s, err)
	home := s.TempDir()
	token, _ := remote.User.Password()
	require.NoError(s, os.WriteFile(filepath.Join(home, ".netrc"), []byte("machine 127.0.0.1\nlogin git\npassword "+token+"\n"), 0o600))
	run(s, dir, append([]string{"java", "-Duser.home=" + home, "-cp", "/usr/share/java/*", "org.eclipse.jgit.pgm.Main"}, args...)...)
}

func pygit2(script string) func(*stage, string) {
	return func(s *stage, dir string) {
		run(s, dir, "/usr/bin/python3", "-c", "import pygit2, sys; "+script, s.url)
	}
}

func TestOtherClientsJGitFollowsARename(t *testing.T) {
	f := newForge(t)
	s, dir := f.stage(t, way{version: 2}), t.TempDir()
	s.publish(1)
	jgit(s, dir, "clone", s.url, dir)
	f.Quorate("repo", "rename", s.name, s.name+"-renamed")
	s.publish(1)
	jgit(s, dir, "fetch", "origin")
	require.Equal(t, s.work.Git("rev-parse", "main"), s.work.Git("-C", dir, "rev-parse", "origin/main"))
}

func TestOtherClients(t *testing.T) {
	f := newForge(t)
	for name, c := range map[string]otherClient{
		"JGit": {
			clone: func(s *stage, dir string) { jgit(s, dir, "clone", s.url, dir) },
			push:  func(s *stage, dir string) { jgit(s, dir, "push", "origin", "main") },
			fetch: func(s *stage, dir string) { jgit(s, dir, "fetch", "origin") },
		},
		"libgit2": {
			clone: pygit2("pygit2.clone_repository(sys.argv[1], '.')"),
			push:  pygit2("pygit2.Repository('.').remotes['origin'].push(['refs/heads/main'])"),
			fetch: pygit2("pygit2.Repository('.').remotes['origin'].fetch()"),
		},
	} {
		for _, w := range []way{{}, {large: true}} {
			t.Run(name+"/"+w.String(), func(t *testing.T) { c.smoke(f.stage(t, w)) })
		}
	}
}

// Debian's JGit makes no shallow clones. A tag of a tree has no history either, so its pack comes from the pool.
func TestJGitReadsPacksFromAPool(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{})
	for version := range 3 {
		s.publishWide(version)
		tag := fmt.Sprint("refs/tags/tree", version)
		s.work.Git("push", "origin", "main^{tree}:"+tag)
		theirs := gittest.New(t, s.format)
		jgit(s, theirs.Dir, "fetch", "--no-tags", s.url, tag+":"+tag)
		expected := s.work.Git("rev-list", "--objects", "--no-object-names", "main^{tree}")
		require.ElementsMatch(t, strings.Fields(expected), strings.Fields(theirs.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
		theirs.Git("fsck")
	}
	require.Greater(t, f.Metric(`quorate_bulk_checkout_objects_total{entry="encoded"}`, "node1", "node2", "node3"), float64(wideFiles))
}
