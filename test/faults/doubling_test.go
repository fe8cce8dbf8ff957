package faults_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/tools/bench"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// doubleUnchecked doubles the groups as the command would, had a fault come just after it found the cluster healthy.
func doubleUnchecked(c *trial.Trial, from uint32) {
	cfg := config.DefaultNode()
	require.NoError(c.T, config.Load(filepath.Join(c.Dir, "config", "node1", "config.toml"), cfg))
	cfg.State = c.T.TempDir()
	control, err := clustermap.Connect(&cfg.Process, types.Process{})
	require.NoError(c.T, err)
	defer control.Close()
	ctx, cancel := context.WithTimeout(c.T.Context(), harness.Timeout)
	defer cancel()
	harness.Eventually(c.T, func() error { return control.DoubleGroups(ctx, from) })
}

func TestGroupsAreDoubledAndThenMoveApartUnderLoad(t *testing.T) {
	c := trial.New(t, "--groups=1")
	pinned := "pinned"
	for i := 0; protocol.GroupOf(pinned, 4) != 3; i++ {
		pinned = fmt.Sprint("pinned", i)
	}
	c.Quorate("repo", "create", pinned)
	c.Quorate("nodes", "pin", pinned, "node1", "node2", "node3")
	load := c.StartLoad("fleet/", &bench.Fleet{Repos: 12, Clients: 4, Zipf: 1})
	require.Contains(t, c.Try("control", "set", "--groups=4").Stderr, "can only be doubled")

	over := c.Failures.Excuse(trial.NoQuorum)
	for range 2 { // A retry doubles nothing.
		harness.Eventually(t, func() error {
			_, err := c.API.ConfigureControl(t.Context(), types.ControlSettings{Groups: 2})
			return err
		})
	}
	load.AwaitProgress()
	c.AwaitHealth()
	c.Pause("node3", "gateway2")
	doubleUnchecked(c, 2)
	c.Resume("node3", "gateway2")
	harness.Eventually(t, func() error {
		status, err := c.API.Status(t.Context(), harness.Timeout)
		if err == nil && (!status.Healthy || status.Groups.Total != 4) {
			return fmt.Errorf("%d groups, and %v", status.Groups.Total, status.Problems)
		}
		return err
	})
	over()

	c.Up("--nodes=6")
	c.AwaitHealth()
	shown := c.AwaitShown(pinned, func(shown types.Repo) bool { return shown.Quorum })
	for _, replica := range shown.Replicas {
		require.Contains(t, trial.Nodes, replica.Node)
	}
	c.Quorate("nodes", "unpin", pinned)
	c.Quorate("nodes", "drain", "node1")
	load.Finish()
	c.AwaitHealth()
	c.Quorate("verify")
	require.Equal(t, load.Repos, c.Repos("fleet/"))
	for _, node := range trial.Nodes {
		require.Zero(t, c.Rejoins(node), "%s distrusted its data", node)
	}
}

func TestProcessesThatMissedADoublingLearnOfItWithoutControl(t *testing.T) {
	c := trial.New(t, "--groups=1", "--controls=1")
	moved := "moved"
	for i := 0; protocol.GroupOf(moved, 2) != 1; i++ {
		moved = fmt.Sprint("moved", i)
	}
	work := c.NewRepo(moved)
	c.Stop("gateway1", "node3")
	doubleUnchecked(c, 1)
	harness.Eventually(t, func() error {
		saved, err := clustermap.ReadCopy(filepath.Join(c.Dir, "state", "node1", "map"))
		if err == nil && saved.Doublings() == 0 {
			return errors.New("node1 has yet to double")
		}
		return err
	})
	c.Kill("control1")
	c.Start("gateway1", "node3")
	tip := work.Commit("after the doubling").String()
	harness.Eventually(t, func() error {
		_, err := work.Try(nil, "push", "origin", "main")
		return err
	})
	require.Contains(t, work.Git("ls-remote", "origin"), tip)
	c.Up()
	c.AwaitHealth()
	c.RequireIdenticalDisks(moved)
}

func TestListingsAndTheFeedWaitOutADoubling(t *testing.T) {
	c := trial.New(t, "--groups=1")
	c.NewRepo("repo")
	c.Stop(trial.Nodes...) // As if they were slow to restart.
	doubleUnchecked(c, 1)
	var asking errgroup.Group
	for _, path := range []string{"repos", "events"} {
		asking.Go(func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URLs[0]+types.Prefix+path, nil)
			if err != nil {
				return err
			}
			request.SetBasicAuth("", c.Token)
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			assert.Equal(t, http.StatusOK, answer.StatusCode, path)
			return answer.Body.Close()
		})
	}
	time.Sleep(time.Second) // A refusal would come at once.
	c.Start(trial.Nodes...)
	require.NoError(t, asking.Wait())
}

func TestACloneAndALargePushUnderWayWaitOutADoubling(t *testing.T) {
	for name, restart := range map[string]time.Duration{"clone": 10 * time.Second, "push": 3 * time.Second} { // Longer than each tries otherwise.
		t.Run(name, func(t *testing.T) {
			c := trial.New(t, "--groups=1")
			work, noise := c.NewRepo("app"), make([]byte, 4<<20)
			_, _ = rand.Read(noise)
			work.Commit("large", "noise", string(noise))
			network, args := c.Interpose(), []string{"push", "origin", "main"}
			if name == "clone" {
				work.Git(args...)
				c.Converge("app")
				args = []string{"clone", "--bare", c.Remote(0, "app"), t.TempDir()}
			}
			doubleUnchecked(c, 1)
			network.SlowDown([]string{"gateway1"}, trial.Nodes, trial.Slowness{BytesPerSecond: 1 << 20})
			underWay := network.StopFirstLongAnswer(512 << 10)
			var command errgroup.Group
			command.Go(func() error {
				_, err := work.Try(nil, args...)
				return err
			})
			require.Eventually(t, func() bool { return len(underWay) > 0 }, harness.Timeout, 10*time.Millisecond)
			c.Kill(trial.Nodes...) // As if they were late and slow to restart for it.
			network.Heal()
			time.Sleep(restart)
			c.Start(trial.Nodes...)
			require.NoError(t, command.Wait())
		})
	}
}
