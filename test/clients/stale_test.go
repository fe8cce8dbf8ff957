package clients

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleReadsNeedTheRepositoryAndTheRequestToAllowThem(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	closed := f.stage(t, way{version: 2})
	closed.publish(1)
	var open []*stage
	for _, w := range []way{{version: 0}, {version: 2}, {version: 2, ssh: true}} {
		s := f.stage(t, w)
		s.large = w.version == 2
		s.publish(3)
		f.Quorate("repo", "settings", s.name, "--stale-reads")
		open = append(open, s)
	}
	positions := map[*stage]uint64{}
	for _, s := range append(open, closed) {
		positions[s] = f.Converge(s.name).Position
	}
	f.Kill("node1", "node2")

	allowing := func(s *stage, from, command string, args ...string) []string {
		if s.ssh {
			return append([]string{command, "--upload-pack=git-upload-pack --stale-reads=" + from}, args...)
		}
		return append([]string{"-c", "http.extraHeader=Quorate-Stale-Reads: " + from, command}, args...)
	}
	require.Contains(t, closed.fails(closed.work, allowing(closed, "any", "ls-remote", closed.url)...), "does not allow stale reads")
	for _, s := range open {
		at, clone := positions[s], filepath.Join(t.TempDir(), "clone")
		said := s.says(s.work, allowing(s, fmt.Sprint(at), "clone", "--quiet", "--bare", s.url, clone)...)
		require.Contains(t, said, fmt.Sprintf("at position %d, which may be stale", at))
		require.Equal(t, s.work.Git("rev-parse", "main"), s.work.Git("--git-dir", clone, "rev-parse", "main"))

		require.Contains(t, s.fails(s.work, allowing(s, fmt.Sprint(at+1), "ls-remote", s.url)...), fmt.Sprintf("not yet at %d", at+1))
		require.Contains(t, s.fails(s.work, allowing(s, "yes", "ls-remote", s.url)...), `not from "yes"`)
		// What the stale reads have shown is served to nobody else.
		require.Contains(t, s.fails(s.work, "ls-remote", s.url), "no quorum")
		require.Contains(t, s.fails(s.work, "-c", "http.extraHeader=Quorate-Stale-Reads: any", "push", s.url, "main:other"), "no quorum")
	}

	f.Start("node1", "node2")
	f.Quorate("status", "--wait=100s")
	s := open[0]
	require.NotContains(t, s.says(s.work, allowing(s, "any", "clone", "--bare", s.url, t.TempDir())...), "stale")
}
