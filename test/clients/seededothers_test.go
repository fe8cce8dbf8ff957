//go:build otherclients

package clients

import (
	"flag"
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

var shallowPython = flag.String("python", "", "a Python with pygit2 1.14 or later, to have libgit2 make shallow fetches too")

// program runs a client. In its arguments $URL is the server's, and $HOME a folder that has the token.
func program(args ...string) operation {
	return operation{fmt.Sprint(args), func(s *stage, repo *gittest.Repo) error {
		remote, err := url.Parse(s.url)
		require.NoError(s, err)
		home := s.TempDir()
		token, _ := remote.User.Password()
		require.NoError(s, os.WriteFile(filepath.Join(home, ".netrc"), []byte("machine 127.0.0.1\nlogin git\npassword "+token+"\n"), 0o600))
		cmd := exec.CommandContext(s.Context(), args[0])
		for _, arg := range args[1:] {
			cmd.Args = append(cmd.Args, strings.NewReplacer("$URL", s.url, "$HOME", home).Replace(arg))
		}
		cmd.Dir, cmd.Env = repo.Dir, append(os.Environ(), "HOME="+home, "GIT_COMMITTER_NAME=A", "GIT_COMMITTER_EMAIL=a@b")
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}}
}

// capped keeps a client that loops on a bad pack from taking the machine's memory.
func capped(args ...string) operation {
	return program(append([]string{"prlimit", fmt.Sprint("--data=", 1<<30)}, args...)...)
}

func randomJGit() randomClient {
	command := func(args ...string) func(*twins) operation {
		java := []string{"java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-Duser.home=$HOME", "-cp", "/usr/share/java/*", "org.eclipse.jgit.pgm.Main"}
		return func(*twins) operation { return program(append(java, args...)...) }
	}
	return randomClient{
		seeds: 1, ways: []way{{}},
		clone: command("clone", "--no-checkout", "$URL", "."), fetch: command("fetch", "--prune", "origin"), push: command("push", "origin", pushMine),
	}
}

func randomLibgit2(python string, shallow bool) randomClient {
	call := func(script string) func(*twins) operation {
		return func(x *twins) operation {
			depth := ""
			if shallow {
				depth = fmt.Sprint("depth=", oneOf(x.Rand, 0, x.depth()))
			}
			return capped(python, "-c", "import pygit2; "+strings.ReplaceAll(script, "$DEPTH", depth))
		}
	}
	const origin = "pygit2.Repository('.').remotes['origin']"
	return randomClient{
		seeds: 4, ways: []way{{}},
		clone: call("pygit2.clone_repository('$URL', '.', $DEPTH)"), fetch: call(origin + ".fetch($DEPTH)"), push: call(origin + ".push(['" + pushMine + "'])"),
	}
}

func TestRandomOperationsOfOtherClientsEndAsAgainstStockGit(t *testing.T) {
	t.Parallel()
	clients := map[string]randomClient{"JGit": randomJGit(), "libgit2": randomLibgit2("/usr/bin/python3", false)}
	if *shallowPython != "" {
		clients["shallow-libgit2"] = randomLibgit2(*shallowPython, true)
	}
	playRandomly(t, clients)
}
