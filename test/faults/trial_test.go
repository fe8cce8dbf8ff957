// Package faults_test breaks real clusters under load. Each test checks what
// the clients were told against the promises, and then compares the replicas' own disks.
package faults_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/client"
	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var (
	nodes    = []string{"node1", "node2", "node3"}
	gateways = []string{"gateway1", "gateway2"}
)

// trial is a cluster of three nodes, so that every repository feels every fault.
type trial struct {
	*harness.Cluster
	t *testing.T
	// git runs the commands that need no work tree of their own.
	git *gittest.Repo
	// failures are those of all its loads.
	failures failures
}

func newTrial(t *testing.T, flags ...string) *trial {
	t.Parallel()
	return &trial{Cluster: harness.Start(t, flags...), t: t, git: gittest.New(t, git.SHA1)}
}

func (c *trial) awaitHealth() {
	c.t.Helper()
	c.Quorate("status", "--wait=100s")
}

// repos lists the repositories whose names begin with prefix.
func (c *trial) repos(prefix string) (names []string) {
	c.t.Helper()
	summaries, err := client.Collect(c.API.Repos(c.t.Context(), prefix, false))
	require.NoError(c.t, err)
	for _, summary := range summaries {
		names = append(names, summary.Name)
	}
	require.NotEmpty(c.t, names)
	return names
}

// requireIdenticalDisks stops the nodes. Each disk alone must then give stock
// Git a sound repository, with the references that the cluster served.
func (c *trial) requireIdenticalDisks(repos ...string) {
	c.t.Helper()
	c.awaitHealth()
	served := map[string]string{}
	for _, repo := range repos {
		c.Converge(repo)
		served[repo] = c.git.Git("ls-remote", "--refs", c.Remote(0, repo))
	}
	c.Stop(nodes...)
	for _, repo := range repos {
		for _, node := range nodes {
			out := filepath.Join(c.t.TempDir(), "export")
			harness.Run(c.t, nil, "export", "--data", c.Process(node).Data, repo, out).OK(c.t)
			c.git.Git("--git-dir", out, "fsck", "--strict", "--no-dangling")
			require.Equal(c.t, served[repo], c.git.Git("ls-remote", "--refs", out), "%s on %s", repo, node)
		}
	}
}

// count adds up a counter, over its labels and the nodes, since they last started.
func (c *trial) count(metric string, nodes ...string) (sum int) {
	c.t.Helper()
	for _, node := range nodes {
		response, err := http.Get(c.Process(node).Metrics)
		require.NoError(c.t, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		for _, match := range regexp.MustCompile(`(?m)^`+metric+`(?:\{.*\})? (\d+)$`).FindAllSubmatch(page, -1) {
			n, _ := strconv.Atoi(string(match[1]))
			sum += n
		}
	}
	return sum
}

// rejoins counts the times that a node has distrusted its disk and joined as a new member.
func (c *trial) rejoins(node string) int {
	c.t.Helper()
	log, err := os.ReadFile(filepath.Join(c.Dir, "logs", node+".log"))
	require.NoError(c.t, err)
	return strings.Count(string(log), "as a new member")
}

// copyDisk returns a copy of a stopped node's data.
func (c *trial) copyDisk(node string) string {
	c.t.Helper()
	saved := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(saved, os.DirFS(c.Process(node).Data)))
	return saved
}

// replaceDisk gives a stopped node the contents of a folder.
func (c *trial) replaceDisk(node, from string) {
	c.t.Helper()
	data := c.Process(node).Data
	entries, err := os.ReadDir(data)
	require.NoError(c.t, err)
	for _, entry := range entries {
		require.NoError(c.t, os.RemoveAll(filepath.Join(data, entry.Name())))
	}
	require.NoError(c.t, os.CopyFS(data, os.DirFS(from)))
}

// awaitReplica waits until a node's replica is in a state.
func (c *trial) awaitReplica(repo, node, state string) {
	c.t.Helper()
	c.awaitShown(repo, func(shown types.Repo) bool {
		for _, replica := range shown.Replicas {
			if replica.Node == node && replica.State == state {
				return true
			}
		}
		return false
	})
}

func (c *trial) awaitShown(repo string, wanted func(types.Repo) bool) (shown types.Repo) {
	c.t.Helper()
	harness.Eventually(c.t, func() (err error) {
		if shown, err = c.API.Show(c.t.Context(), repo); err == nil && !wanted(shown) {
			err = fmt.Errorf("still %+v", shown)
		}
		return err
	})
	return shown
}
