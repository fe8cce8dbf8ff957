package disks_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/store/storetest"
	"quorate/internal/tools/bench"
	"quorate/test/harness"
)

// Every node is altered in turn, and so once the coordinator's.
func TestAlteredReplicaIsOutvotedServesNothingAndIsRepaired(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("altered")
	old := work.Commit("old")
	for _, node := range trial.Nodes {
		for _, readFirst := range []bool{false, true} {
			next := work.Commit("next").String()
			tip := work.Commit("tip").String()
			work.Git("push", "--force", "origin", "main")
			c.Converge("altered")

			// With all stopped, no gateway has the references cached and no node has taken over.
			c.Stop(slices.Concat(trial.Gateways, trial.Nodes)...)
			require.NoError(t, storetest.SetRef(c.Process(node).Data, "altered", "refs/heads/main", old.Bytes()))
			c.Up()
			c.AwaitReplica("altered", node, types.Current)
			for gateway := 0; readFirst && gateway < len(trial.Gateways); gateway++ {
				// This reads main alone, which the digest cannot prove.
				work.Git("fetch", "--no-tags", c.Remote(gateway, "altered"), "refs/heads/main")
				require.Equal(t, tip, work.Git("rev-parse", "FETCH_HEAD"))
				require.Contains(t, work.Git("ls-remote", c.Remote(gateway, "altered"), "main"), tip)
				clone := filepath.Join(t.TempDir(), "clone")
				work.Git("clone", "--bare", c.Remote(gateway, "altered"), clone)
				require.Equal(t, tip, work.Git("--git-dir", clone, "rev-parse", "main"))
			}

			_, err := c.API.UpdateRefs(t.Context(), "altered", "", types.Update{Ref: "refs/heads/main", Old: old.String(), New: &next})
			var lost *types.Error
			require.ErrorAs(t, err, &lost, "only the altered replica could accept this")
			require.Equal(t, []types.Ref{{Ref: "refs/heads/main", ID: tip}}, lost.Refs)
			_, err = c.API.UpdateRefs(t.Context(), "altered", "", types.Update{Ref: "refs/heads/main", Old: tip, New: &next})
			require.NoError(t, err)

			c.Converge("altered")
			require.Positive(t, c.Count("quorate_replica_wrong_total", node))
			require.Equal(t, c.Count("quorate_replica_wrong_total", node), c.Count("quorate_replica_wrong_total", trial.Nodes...), "a sound replica was blamed")
			c.Quorate("verify")
		}
	}
	c.RequireIdenticalDisks("altered")
}

func TestBadPackIsNeverServedAndIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(path string) error{"missing": os.Remove, "damaged": flipMiddleByte} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			packsOn := func(node string) []string {
				packs, err := filepath.Glob(filepath.Join(c.Process(node).Data, "packs", "*", "*.pack"))
				require.NoError(t, err)
				return packs
			}
			// Each node spoils a repository of its own, whose push is too large for anything but a pack.
			var spoiled []string
			for _, node := range trial.Nodes {
				others := packsOn(node)
				work, noise := c.NewRepo(node), make([]byte, 2<<20)
				_, _ = rand.Read(noise)
				work.Commit("large", "noise", string(noise))
				work.Git("push", "origin", "main")
				c.Converge(node)
				own := slices.DeleteFunc(packsOn(node), func(pack string) bool { return slices.Contains(others, pack) })
				require.NotEmpty(t, own)
				spoiled = append(spoiled, own...)
			}
			c.Stop(trial.Nodes...)
			for _, pack := range spoiled {
				require.NoError(t, damage(pack))
			}
			c.Up()

			for _, repo := range trial.Nodes {
				for gateway := range trial.Gateways {
					c.Git.Git("clone", "--bare", c.Remote(gateway, repo), filepath.Join(t.TempDir(), "clone"))
				}
			}
			harness.Eventually(t, func() error {
				if result := c.Try("verify"); result.Code != 0 {
					return fmt.Errorf("%s%s", result.Stdout, result.Stderr)
				}
				return nil
			})
			c.RequireIdenticalDisks(trial.Nodes...)
		})
	}
}

func flipMiddleByte(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 0xff
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func TestOldDiskCannotHelpToForgetAPush(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("quiet")
	work.Commit("first")
	work.Git("push", "origin", "main")
	c.Converge("quiet")
	l := c.StartLoad("fleet/", trial.Fleet())
	c.Kill("node1")
	old := c.CopyDisk("node1")
	c.Up()
	c.AwaitHealth()

	// Only node1 and node2 get this push. Then node1's old disk and node3 are a majority that never saw it.
	c.Kill("node3")
	tip := work.Commit("second").String()
	work.Git("push", "origin", "main")
	over := c.Failures.Excuse(trial.NoQuorum)
	c.Pause("node2")
	c.Kill("node1")
	c.ReplaceDisk("node1", old)
	c.TryUp("--timeout=1ms")
	if listing, err := work.Try(nil, "ls-remote", "origin"); err == nil {
		require.Contains(t, string(listing), tip)
	} else {
		require.ErrorContains(t, err, "no quorum")
	}

	c.Resume("node2")
	c.AwaitHealth()
	over()
	l.Finish()
	require.Contains(t, work.Git("ls-remote", "origin"), tip)
	c.RequireIdenticalDisks(append(l.Repos, "quiet")...)
	require.Equal(t, 1, c.Rejoins("node1"))
}

func TestEmptyDiskIsRefilledUnderLoad(t *testing.T) {
	c := trial.New(t)
	l := c.StartLoad("fleet/", &bench.Fleet{Repos: 2000, Rate: 100, Clients: 1, Zipf: 1.5, Writers: 64})
	c.Kill("node2")
	c.ReplaceDisk("node2", t.TempDir())
	c.Up()
	c.AwaitHealth()
	require.Positive(t, c.Count(`quorate_replica_repairs_total{kind="batch"}`, "node2"))
	// From here on every push needs the refilled disk.
	c.Kill("node1")
	l.Finish()
	c.Up()
	c.AwaitHealth()
	c.Quorate("verify")
	c.RequireIdenticalDisks("fleet/r0", "fleet/r1", "fleet/r1999")
	require.Equal(t, 1, c.Rejoins("node2"))
}
