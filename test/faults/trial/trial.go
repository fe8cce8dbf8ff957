// Package trial is for the tests that break real clusters under load. Each checks what
// the clients were told against the promises, and then compares the replicas' own disks.
package trial

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

// The names of a trial's processes.
var (
	Nodes    = []string{"node1", "node2", "node3"}
	Gateways = []string{"gateway1", "gateway2"}
)

// Trial is a cluster of three nodes, so that every repository feels every fault.
type Trial struct {
	*harness.Cluster
	T *testing.T
	// Git runs the commands that need no work tree of their own.
	Git *gittest.Repo
	// Failures are those of all its loads.
	Failures Failures
	// Patient is for an outage that may outlast a request's timeout. Each request must still be answered within it.
	Patient bool
}

// New starts a cluster, and lets the test run beside others.
func New(t *testing.T, flags ...string) *Trial {
	t.Parallel()
	return &Trial{Cluster: harness.Start(t, flags...), T: t, Git: gittest.New(t, git.SHA1)}
}

// AwaitHealth waits until status finds nothing wrong.
func (c *Trial) AwaitHealth() {
	c.T.Helper()
	c.Quorate("status", "--wait=100s")
}

// Repos lists the repositories whose names begin with prefix.
func (c *Trial) Repos(prefix string) (names []string) {
	c.T.Helper()
	summaries, err := client.Collect(c.API.Repos(c.T.Context(), prefix, false))
	require.NoError(c.T, err)
	for _, summary := range summaries {
		names = append(names, summary.Name)
	}
	require.NotEmpty(c.T, names)
	return names
}

// RequireIdenticalDisks stops the nodes. Each disk alone must then give stock
// Git a sound repository, with the references that the cluster served.
func (c *Trial) RequireIdenticalDisks(repos ...string) {
	c.T.Helper()
	c.AwaitHealth()
	served := map[string]string{}
	for _, repo := range repos {
		c.Converge(repo)
		served[repo] = c.Git.Git("ls-remote", "--refs", c.Remote(0, repo))
	}
	c.Stop(Nodes...)
	for _, repo := range repos {
		for _, node := range Nodes {
			out, alone := filepath.Join(c.T.TempDir(), "export"), filepath.Join(c.T.TempDir(), node)
			require.NoError(c.T, os.Symlink(c.Process(node).Data, alone)) // In its place, export would wait for the stopped nodes.
			harness.Run(c.T, nil, "export", "--unconfirmed", "--data", alone, repo, out).OK(c.T)
			c.Git.Git("--git-dir", out, "fsck", "--strict", "--no-dangling")
			require.Equal(c.T, served[repo], c.Git.Git("ls-remote", "--refs", out), "%s on %s", repo, node)
		}
	}
}

// Count adds up a counter, over its labels and the nodes, since they last started.
func (c *Trial) Count(metric string, nodes ...string) int {
	c.T.Helper()
	return int(c.Metric(metric, nodes...))
}

// Rejoins counts the times that a node has distrusted its disk and joined as a new member.
func (c *Trial) Rejoins(node string) int {
	c.T.Helper()
	log, err := os.ReadFile(filepath.Join(c.Dir, "logs", node+".log"))
	require.NoError(c.T, err)
	return strings.Count(string(log), "as a new member")
}

// CopyDisk returns a copy of a stopped node's data.
func (c *Trial) CopyDisk(node string) string {
	c.T.Helper()
	saved := c.T.TempDir()
	require.NoError(c.T, os.CopyFS(saved, os.DirFS(c.Process(node).Data)))
	return saved
}

// ReplaceDisk gives a stopped node the contents of a folder.
func (c *Trial) ReplaceDisk(node, from string) {
	c.T.Helper()
	data := c.Process(node).Data
	entries, err := os.ReadDir(data)
	require.NoError(c.T, err)
	for _, entry := range entries {
		require.NoError(c.T, os.RemoveAll(filepath.Join(data, entry.Name())))
	}
	require.NoError(c.T, os.CopyFS(data, os.DirFS(from)))
}

// AwaitReplica waits until a node's replica is in a state.
func (c *Trial) AwaitReplica(repo, node, state string) {
	c.T.Helper()
	c.AwaitShown(repo, func(shown types.Repo) bool {
		for _, replica := range shown.Replicas {
			if replica.Node == node && replica.State == state {
				return true
			}
		}
		return false
	})
}
