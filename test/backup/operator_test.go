package backup_test

import (
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// source is a repository to import, whose HEAD is trunk, and a cluster that it shares with others.
type source struct {
	*testing.T
	*gittest.Repo
	c    *harness.Cluster
	name string
}

func newSource(t *testing.T, c *harness.Cluster) source {
	s := source{t, gittest.New(t, git.SHA1), c.For(t), t.Name()}
	s.Git("checkout", "--quiet", "-b", "trunk")
	s.Commit("first", "file", "1")
	s.Git("tag", "-a", "-m", "v1", "v1")
	s.Commit("second", "file", "2")
	s.Git("branch", "a-twin")
	s.Git("update-ref", "refs/pull/1/head", "HEAD~")
	s.Git("update-ref", "refs/namespaces/inner/refs/heads/main", "HEAD~")
	return s
}

func (s source) file(path, text string, mode os.FileMode) string {
	require.NoError(s, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s, os.WriteFile(path, []byte(text), mode))
	return path
}

func (s source) global(settings string) string {
	return "GIT_CONFIG_GLOBAL=" + s.file(filepath.Join(s.TempDir(), "config"), settings, 0o600)
}

// imports requires that an import stores the source's references and HEAD, and returns what it said.
func (s source) imports(address string, env ...string) string {
	s.Helper()
	result := harness.Run(s, env, "import", "--dir", s.c.Dir, s.name, address)
	result.OK(s)
	require.Equal(s, s.Git("ls-remote", "--refs", s.Dir), s.Git("ls-remote", "--refs", s.c.Remote(0, s.name)))
	require.Equal(s, s.Git("symbolic-ref", "HEAD"), s.c.Show(s.name).Head)
	return result.Stderr
}

// serve returns the source's URL at a server that wants a password.
func (s source) serve(password string) string {
	installed, err := exec.LookPath("git")
	require.NoError(s, err)
	backend := &cgi.Handler{Path: installed, Args: []string{"http-backend"}, Env: []string{"GIT_HTTP_EXPORT_ALL=1", "GIT_PROJECT_ROOT=" + s.Dir}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, given, _ := r.BasicAuth(); given != password || r.Header.Get("Quorate-Stale-Reads") != "" {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		backend.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return server.URL + "/.git"
}

func TestAnImportStoresItsSourceWhateverGitIsTold(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	const hides = "[transfer]\nhideRefs = refs/pull\n"
	twice := func(env func(source) []string) func(source) {
		return func(s source) {
			env := env(s)
			s.imports("file://"+s.Dir, env...)
			s.Git("update-ref", "refs/pull/2/head", s.Commit("third", "file", "3").String())
			s.imports("file://"+s.Dir, env...)
		}
	}
	for name, scenario := range map[string]func(source){
		"global": twice(func(s source) []string { return []string{s.global(hides + "[safe]\nbareRepository = explicit\n")} }),
		"system": twice(func(s source) []string {
			return []string{"GIT_CONFIG_NOSYSTEM=0", "GIT_CONFIG_SYSTEM=" + s.file(s.TempDir()+"/config", hides, 0o600)}
		}),
		"included": twice(func(s source) []string {
			return []string{s.global("[includeIf \"gitdir:/work/\"]\npath = other\n[include]\npath = " + s.file(s.TempDir()+"/more", hides, 0o600))}
		}),
		"namespace": twice(func(source) []string { return []string{"GIT_NAMESPACE=inner"} }),
		"mirror": twice(func(s source) []string {
			mirror := gittest.New(s, git.SHA1)
			mirror.Commit("other")
			return []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + mirror.Dir + ".insteadOf", "GIT_CONFIG_VALUE_0=file://" + s.Dir}
		}),
		"empty": func(s source) {
			s.Repo = gittest.New(s, git.SHA1)
			s.Git("symbolic-ref", "HEAD", "refs/heads/trunk")
			s.imports("file://"+s.Dir, "GIT_CONFIG_PARAMETERS='protocol.version=0' 'init.defaultBranch=mine'", "GIT_DEFAULT_HASH=sha256")
		},
		"replaced": func(s source) {
			s.Git("replace", "--graft", "HEAD")
			s.Git("update-ref", "-d", "refs/pull/1/head")
			s.Git("update-ref", "-d", "refs/namespaces/inner/refs/heads/main")
			s.Git("tag", "-d", "v1")
			s.Git("config", "core.useReplaceRefs", "true")
			s.imports(s.Dir)
		},
		"alias": func(s source) {
			s.Git("symbolic-ref", "refs/heads/master", "refs/heads/trunk")
			s.Git("symbolic-ref", "HEAD", "refs/heads/master")
			s.imports(s.Dir)
		},
		"helper": func(s source) {
			s.imports(s.serve(`a"b\c`), "GIT_TOKEN=c", s.global(`[forge]
				secret = "a\"b\\"
				[credential]
				helper = "!f() { printf 'username=ada\\npassword=%s\\n' \"$(git config --global forge.secret)$GIT_TOKEN\"; }; f"
				[http]
				sslVerify
				extraHeader = Quorate-Stale-Reads: any`))
		},
		"rewritten": func(s source) {
			said := s.imports("file:///nowhere/app", s.global("[url \""+s.serve("")+"\"]\ninsteadOf = file:///nowhere/app\n"))
			require.Contains(s, said, "insteadOf")
		},
		"ssh": func(s source) {
			s.imports("ssh://host.invalid"+s.Dir, s.global("[core]\nsshCommand = \"f() { shift $(($# - 1)); sh -c \\\"$1\\\"; }; f\"\n[ssh]\nvariant = simple\n"))
		},
		"hooks": func(s source) {
			hooks := filepath.Join(s.Dir, ".git", "hooks")
			s.file(hooks+"/update.sample", "#!/bin/sh\n", 0o700)
			s.file(hooks+"/post-receive", "#!/bin/sh\n", 0o600)
			require.NotContains(s, s.imports(s.Dir), "hook")
			scripts := []string{s.file(hooks+"/pre-receive", "#!/bin/sh\n", 0o700), s.file(s.Dir+"/.git/custom_hooks/update.d/lint", "#!/bin/sh\n", 0o700)}
			require.Contains(s, s.imports(s.Dir), strings.Join(scripts, ", ")+". To keep them, run `quorate hooks serve`")
			s.Git("config", "core.hooksPath", "shared")
			script := s.file(s.Dir+"/.git/shared/update", "#!/bin/sh\n", 0o700)
			require.Contains(s, s.imports(s.Dir), script)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(newSource(t, c))
		})
	}
}
