// Package gittest builds repositories for tests with real Git.
package gittest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// Repo is a repository with a work tree, on branch main.
type Repo struct {
	Dir    string
	Format git.Format
	// Env is added to Git's environment. Authors and dates are fixed unless it sets them.
	Env []string
	t   testing.TB
}

// New returns an empty repository that goes away with the test.
func New(t testing.TB, format git.Format) *Repo {
	r := &Repo{Dir: t.TempDir(), Format: format, t: t}
	r.Git("init", "--quiet", "--template=", "--initial-branch=main", "--object-format="+format.String())
	return r
}

// EachFormat runs test, in parallel, for SHA-1 and for SHA-256.
func EachFormat(t *testing.T, test func(*testing.T, git.Format)) {
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

// Try runs Git on input. The error quotes what Git said.
func (r *Repo) Try(input []byte, args ...string) ([]byte, error) {
	env := []string{
		"GIT_AUTHOR_NAME=Ada", "GIT_AUTHOR_EMAIL=ada@example.com", "GIT_AUTHOR_DATE=1700000000 +0100",
		"GIT_COMMITTER_NAME=Cy", "GIT_COMMITTER_EMAIL=cy@example.com", "GIT_COMMITTER_DATE=1700000000 +0000",
	}
	return stock.Git{Env: append(env, r.Env...)}.Output(r.t.Context(), input, append([]string{"-C", r.Dir}, args...)...)
}

// Pipe runs Git on input, requires success and returns the output.
func (r *Repo) Pipe(input []byte, args ...string) []byte {
	r.t.Helper()
	out, err := r.Try(input, args...)
	require.NoError(r.t, err)
	return out
}

// Git runs Git, requires success and returns the output without its last newline.
func (r *Repo) Git(args ...string) string {
	r.t.Helper()
	return strings.TrimSuffix(string(r.Pipe(nil, args...)), "\n")
}

// ID resolves a revision.
func (r *Repo) ID(revision string) git.ID {
	r.t.Helper()
	id, ok := r.Format.ParseID([]byte(r.Git("rev-parse", "--verify", "--end-of-options", revision)))
	require.True(r.t, ok)
	return id
}

// Commit writes files, given as pairs of path and content, and commits the work tree.
func (r *Repo) Commit(message string, pathsAndContents ...string) git.ID {
	r.t.Helper()
	for i := 0; i < len(pathsAndContents); i += 2 {
		path := filepath.Join(r.Dir, pathsAndContents[i])
		require.NoError(r.t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(r.t, os.WriteFile(path, []byte(pathsAndContents[i+1]), 0o600))
	}
	r.Git("add", "--all")
	r.Git("commit", "--quiet", "--allow-empty", "--message", message)
	return r.ID("HEAD")
}

// Pack returns the thin pack that a push of revisions, such as "main" and "^main~2", would send.
func (r *Repo) Pack(revisions ...string) []byte {
	r.t.Helper()
	return r.Pipe(lines(revisions), "pack-objects", "--quiet", "--revs", "--thin", "--delta-base-offset", "--stdout")
}

func lines(items []string) []byte { return []byte(strings.Join(items, "\n") + "\n") }
