package disks_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/git/gittest"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// family is a repository and its forks, which a seeded source pushes to, forks, prunes and purges.
type family struct {
	*trial.Trial
	t      *testing.T
	random *rand.Rand
	work   *gittest.Repo
	// kept holds, for each repository, the commits that were forced away since its last prune.
	kept map[string][]string
}

func newFamily(t *testing.T, seed uint64) *family {
	f := &family{Trial: trial.New(t), t: t, random: rand.New(rand.NewPCG(seed, 0)), kept: map[string][]string{"app": nil}}
	f.work = f.NewRepo("app")
	f.commit(700 << 10)
	f.work.Git("push", "origin", "main")
	return f
}

func (f *family) commit(size int) string {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(f.random.Uint32())
	}
	return f.work.Commit("more", fmt.Sprint("file", f.random.IntN(4)), string(noise)).String()
}

// push adds a commit to a repository's main, and returns it.
func (f *family) push(repo string, size int) string {
	f.work.Git("fetch", f.Remote(0, repo), "main")
	f.work.Git("reset", "--hard", "FETCH_HEAD")
	id := f.commit(size)
	f.work.Git("push", f.Remote(0, repo), "main")
	return id
}

func (f *family) forceAway(repo string) {
	f.kept[repo] = append(f.kept[repo], f.push(repo, 1000))
	f.work.Git("push", "--force", f.Remote(0, repo), "main~:main")
}

func (f *family) fork(parent, name string) {
	_, err := f.API.Create(f.t.Context(), name, types.CreateRequest{ForkOf: parent})
	require.NoError(f.t, err)
	f.kept[name] = nil
}

func (f *family) step() {
	names := slices.Sorted(maps.Keys(f.kept))
	repo, fork := names[f.random.IntN(len(names))], fmt.Sprint("app~", f.random.IntN(4)) // Names are used again.
	_, forked := f.kept[fork]
	switch n := f.random.IntN(12); {
	case n < 2:
		f.push(repo, 1000)
	case n < 4:
		f.push(repo, 600<<10)
	case n < 7:
		f.forceAway(repo)
	case n < 8:
		require.NoError(f.t, f.API.Prune(f.t.Context(), repo))
		f.kept[repo] = nil
	case forked:
		require.NoError(f.t, f.API.Purge(f.t.Context(), fork))
		delete(f.kept, fork)
	default:
		f.fork(repo, fork)
	}
}

// damage flips a bit of any file that a node keeps for a repository, cuts it short or deletes it. Links to it see the first two.
func (f *family) damage(node string) {
	files, err := filepath.Glob(filepath.Join(f.Process(node).Data, "packs", "*", "*"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, files)
	path, how, where := files[f.random.IntN(len(files))], f.random.IntN(4), f.random.Float64()
	_ = os.Chmod(path, 0o600) // The next step reports any error.
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if os.IsNotExist(err) { // The node has just replaced it.
		f.damage(node)
		return
	}
	require.NoError(f.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(f.t, err)
	at, one := int64(where*float64(info.Size())), []byte{0}
	f.t.Logf("damage of kind %d at %d of %s", how, at, path)
	switch how {
	case 0:
		err = os.RemoveAll(path)
	case 1:
		err = file.Truncate(at)
	default:
		_, _ = file.ReadAt(one, at) // An empty file gets a byte.
		_, err = file.WriteAt([]byte{one[0] ^ 1}, at)
	}
	require.NoError(f.t, err)
}

// requireWhole waits until every replica is current and sound, and then requires that each has all of its history.
func (f *family) requireWhole() {
	harness.Eventually(f.t, func() error {
		if result := f.Try("verify"); result.Code != 0 {
			return fmt.Errorf("%s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
	f.AwaitHealth()
	for repo, commits := range f.kept {
		for _, id := range commits {
			remains, err := f.API.Remains(f.t.Context(), repo, types.ShowRemainsParams{Object: []string{id}})
			require.NoError(f.t, err)
			require.Len(f.t, remains.Nodes, len(trial.Nodes))
			for _, node := range remains.Nodes {
				require.Contains(f.t, node.Objects, id, "%s on %s", repo, node.Node)
			}
		}
	}
}

// keepBusy moves a branch of the first repository until stop is called, so that a damaged replica of it is behind too.
func (f *family) keepBusy() (stop func()) {
	tip := strings.Fields(f.work.Git("ls-remote", "origin", "main"))[0]
	ctx, cancel := context.WithCancel(f.t.Context())
	var busy errgroup.Group
	busy.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			if _, err = f.API.UpdateRefs(f.t.Context(), "app", "", types.Update{Ref: "refs/heads/busy", New: &tip}); err == nil {
				_, err = f.API.UpdateRefs(f.t.Context(), "app", "", types.Update{Ref: "refs/heads/busy", Old: tip, New: new(strings.Repeat("0", len(tip)))})
			}
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(f.t, busy.Wait())
	}
}

// QUORATE_DAMAGE_SEED runs another seed.
func TestAnyDamageToOneNodesFilesEndsCurrentAndSoundWithItsHistory(t *testing.T) {
	seed := uint64(1)
	if text := os.Getenv("QUORATE_DAMAGE_SEED"); text != "" {
		var err error
		seed, err = strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
	}
	f := newFamily(t, seed)
	for round := range 6 {
		node := trial.Nodes[round%len(trial.Nodes)]
		f.forceAway("app")
		stop := f.keepBusy()
		for range 4 {
			f.step()
			f.damage(node)
			restart := f.random.IntN(4) == 0
			if restart {
				f.Stop(node)
			}
			f.step()
			if restart {
				f.Up()
			}
		}
		stop()
		f.requireWhole()
	}
	require.Positive(t, f.Count("quorate_replica_repairs_total", trial.Nodes...))
}

func TestDamageThatASnapshotMeetsIsRepairedWithNoCheck(t *testing.T) {
	c := trial.New(t)
	work, noise := c.NewRepo("app"), make([]byte, 700<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	work.Commit("one", "file", string(noise))
	work.Git("push", "origin", "main")
	c.Converge("app")
	c.Stop("node1")
	packs, err := filepath.Glob(filepath.Join(c.Process("node1").Data, "packs", "*", "*.pack"))
	require.NoError(t, err)
	require.NoError(t, flipMiddleByte(packs[0]))
	work.Commit("a delta to the damaged file", "file", string(noise)+"more")
	work.Git("push", "origin", "main")
	require.NoError(t, c.API.Prune(t.Context(), "app")) // The peers then have no pack to replay.
	harness.Eventually(t, func() error {
		remains, err := c.API.Remains(t.Context(), "app", types.ShowRemainsParams{})
		if err == nil && slices.ContainsFunc(remains.Nodes, func(n types.NodeRemains) bool { return n.Node != "node1" && n.State != "erased" }) {
			err = fmt.Errorf("the prune has not ended: %+v", remains)
		}
		return err
	})
	c.Up()
	c.Converge("app")
	c.Quorate("verify")
}

func TestARepairThatKeepsFailingIsLoggedAndShown(t *testing.T) {
	f := newFamily(t, 1)
	f.Converge("app")
	f.Stop(trial.Nodes...)
	for _, node := range trial.Nodes { // No sound copy is left.
		packs, err := filepath.Glob(filepath.Join(f.Process(node).Data, "packs", "*", "*.pack"))
		require.NoError(t, err)
		require.NoError(t, flipMiddleByte(packs[0]))
	}
	f.Up()
	require.NotZero(t, f.Try("verify").Code)
	harness.Eventually(t, func() error {
		log, err := os.ReadFile(f.Process("node1").Log)
		status := f.Try("status").Stdout
		if !strings.Contains(status, "repair of app on node1") || !strings.Contains(string(log), "repair keeps failing") {
			return fmt.Errorf("nothing tells of it (%w): %s", err, status)
		}
		return nil
	})
}
