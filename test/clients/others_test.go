//go:build otherclients

// These need Debian's jgit-cli and python3-pygit2: go test -tags otherclients ./test/clients

package clients

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
