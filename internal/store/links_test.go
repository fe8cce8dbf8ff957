package store

import (
	"crypto/rand"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/forks"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

const demoFork = demo + "~fork"

// proposeFork runs the push that makes a fork of demo's main.
func (n *node) proposeFork() proposal { return n.proposeForkFrom(demoFork, "") }

// proposeForkFrom is proposeFork for a fork that takes its objects and its main from any relative, as after a restore.
func (n *node) proposeForkFrom(fork, donor string) proposal {
	return n.proposeForkWith(fork, &pb.Meta{Generation: 7, StorageId: 7, Head: main, ForkOf: demo, ForkDonor: donor})
}

func (n *node) proposeForkWith(fork string, meta *pb.Meta) proposal {
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: meta, Updates: []*pb.Update{{Ref: main, New: n.ref(protocol.DonorOf(meta), main).Bytes()}}}
	linked, _, err := n.Link(fork, meta, false)
	require.NoError(n.t, err)
	require.True(n.t, linked)
	v := n.view(fork)
	defer v.Close()
	check, err := v.CheckFork(push, meta)
	require.NoError(n.t, err)
	_, _, err = check.Target(push.Updates[0].New)
	require.NoError(n.t, err)
	return n.propose(fork, push, &pb.Outcome{Meta: meta}, check)
}

// withBulk returns a node whose demo has a pack that is worth sharing.
func withBulk(t *testing.T) (*node, *gittest.Repo) {
	n, client := started(t, Options{})
	plain(client)
	bulk := make([]byte, 2*forks.MinRelinkedBytes)
	_, _ = rand.Read(bulk)
	client.Commit("bulk", "bulk", string(bulk))
	n.stageHead(demo, client).commit()
	return n, client
}

// largePacks counts the files of the large packs, however many names each has, once the replaced ones have gone.
func (n *node) largePacks() int {
	n.restart()
	files := map[uint64]bool{}
	for _, path := range n.glob("packs/*/*.pack") {
		if info := must(os.Stat(path)); info.Size() > forks.MinRelinkedBytes {
			files[info.Sys().(*syscall.Stat_t).Ino] = true
		}
	}
	return len(files)
}

func TestAForkFollowsItsParentsRepacks(t *testing.T) {
	n, client := withBulk(t)
	n.proposeFork().commit()
	own := n.grow(demoFork, client, 2)
	require.False(t, must(n.forks.WantsRelink(relative{n.view(demoFork)})))
	require.False(t, must(n.hasGarbage(n.ctx, demoFork)))

	require.NoError(t, n.repack(demo, nil))
	require.Equal(t, 2, n.largePacks())
	require.True(t, n.keeper.queues[relinkTask].Has(demoFork), "the task must outlive a restart")
	require.NoError(t, n.forks.Relink(demoFork))
	require.Equal(t, 1, n.largePacks())
	require.False(t, must(n.forks.WantsRelink(relative{n.view(demoFork)})))
	require.Equal(t, own, n.ref(demoFork, main))
	require.False(t, n.has(own))
	n.requireSound(demoFork)
}

func TestARecordedForkOutlivesARestartAndItsParentsPurge(t *testing.T) {
	n, _ := withBulk(t)
	fork := n.proposeFork()
	require.NoError(t, fork.record())
	n.restart()
	n.alter(demo, func(m *pb.Meta) { m.StorageId, m.DeletedMs = 0, 1 })
	require.NoError(t, n.purge())
	require.NoError(t, n.purge())
	require.True(t, must(n.Remains(demo, n.row(demo).State, nil)).Purging, "the fork still links to the purged packs")

	push := fork.push()
	fork.checks[0] = must(n.view(demoFork).CheckFork(push, push.Meta))
	require.NoError(t, fork.publish())
	require.NoError(t, n.purge())
	require.False(t, must(n.Remains(demo, n.row(demo).State, nil)).Purging)
	require.False(t, n.view(demoFork).state.objects.HasLinks())
	n.requireSound(demoFork)
}

func TestAPruneReachesEveryLinkToItsPacks(t *testing.T) {
	const secret = "a secret that must go"
	for name, when := range map[string]func(n *node, prune func()){
		"a fork":                 func(n *node, prune func()) { n.proposeFork().commit(); prune() },
		"a fork made meanwhile":  func(n *node, prune func()) { prune(); n.proposeFork().commit() },
		"a fork that never came": func(n *node, prune func()) { n.proposeFork(); prune() },
	} {
		t.Run(name, func(t *testing.T) {
			n := leakAndRewind(t, secret)
			when(n, func() { n.orderPrune() })
			require.NotEmpty(t, n.filesWith(secret))
			for rounds := 0; must(n.Remains(demo, n.row(demo).State, nil)).Purging; rounds++ {
				require.Less(t, rounds, 3)
				require.NoError(t, n.purge())
			}
			require.Empty(t, n.filesWith(secret))
			require.Equal(t, 1, n.largePacks())
		})
	}
}

func TestAForksCheckOfAPushAsksOnlyAboutTheCommitThatItBuildsOn(t *testing.T) {
	n, client := started(t, Options{})
	base := client.Commit("folders", "a/b/c", "1", "a/b/d", "2", "a/e", "3", "f/g", "4")
	n.runHead(demo, client).commit()
	n.proposeFork().commit()
	client.Commit("one", "a/b/c", "5")
	client.Commit("two", "file", "6")
	assumed, err := n.runHead(demoFork, client).checks[0].(*checked).Assumed()
	require.NoError(t, err)
	require.Equal(t, []git.ID{base}, assumed)
}

// leakAndRewind leaves a secret in demo's packs that its references do not reach.
func leakAndRewind(t *testing.T, secret string) *node {
	n, client := withBulk(t)
	clean := client.ID("HEAD")
	client.Commit("oops", "secret", secret)
	n.stageHead(demo, client).commit()
	n.run(demo, main, clean, nil).commit()
	return n
}

func (n *node) unlink(origin string) error {
	return n.forks.Unlink(demo, map[string]*db.StoredPurge{origin: {}})
}

func (n *node) orderPrune() {
	meta := n.row(demo).State.Meta.CloneVT()
	meta.PurgedMs = 5
	n.propose(demo, &pb.Push{Op: pb.Op_OP_PRUNE}, &pb.Outcome{Meta: meta}, nil).commit()
}

func TestAPruneKeepsTheLinksOfAForkThatIsRecordedMeanwhile(t *testing.T) {
	n, _ := withBulk(t)
	n.orderPrune()
	fork := n.proposeFork()
	r := n.view(demoFork).r
	v, folded, err := n.beginPrune(r, true)
	require.NoError(t, err)
	defer v.Close()
	require.NoError(t, fork.record())
	require.ErrorIs(t, n.completePrune(n.ctx, v, n.purges.Of(demoFork), folded), maintenance.ErrOvertaken)
	n.endPrune(r)
	require.NoError(t, fork.publish())
	n.requireSound(demoFork)
}

func TestAForkTakesNoDestroyedPacksFromAnotherFork(t *testing.T) {
	n := leakAndRewind(t, "a secret that must go")
	n.proposeFork().commit()
	n.orderPrune()
	require.NoError(t, n.repack(demo, n.purges.Of(demo)))
	require.NoError(t, n.unlink(demo))

	from, err := n.forks.DonorFor(demo+"~second", &pb.Meta{ForkOf: demoFork}, false)
	require.NoError(t, err)
	defer from.Close()
	require.NoError(t, n.repack(demoFork, n.purges.Of(demoFork)))
	require.NoError(t, from.GiveTo(demo+"~second", 8))
	require.True(t, n.purges.Of(demo+"~second").GetPrune(), "it links to the packs that the donor had before its prune")
}

func TestAPruneReachesTheLinksThatAFailureLeftUnlisted(t *testing.T) {
	n, client := withBulk(t)
	client.Commit("more", "file", "in a second pack")
	n.stageHead(demo, client).commit()
	v := n.view(demo)
	index := v.r.folder.Base(v.state.objects.Packs[1]) + objects.IndexExt
	require.NoError(t, os.Rename(index, index+".away"))
	_, _, err := n.Link(demoFork, &pb.Meta{StorageId: 7, ForkOf: demo}, false)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.Rename(index+".away", index))

	n.orderPrune()
	require.NoError(t, n.purge())
	require.Empty(t, n.glob("packs/"+disk.NameOf(demoFork)+"/*"))
}

func TestAPruneReachesTheLinksOfAForkThatWasSetAside(t *testing.T) {
	const secret = "a secret that must go"
	for name, setAside := range map[string]func(*node){
		"with its disk": (*node).quarantineDisk,
		"alone": func(n *node) {
			v := n.view(demoFork)
			require.NoError(n.t, n.setAside(v.r, v.state))
			require.NoError(n.t, n.Drop(n.group(demo)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := leakAndRewind(t, secret)
			n.proposeFork().commit()
			now := map[string]*pb.State{demo: n.row(demo).State.CloneVT(), demoFork: n.row(demoFork).State}
			setAside(n)
			require.NoError(t, n.purge())
			now[demo].Meta.PurgedMs = 5
			require.True(t, must(n.Remains(demo, now[demo], nil)).Purging)
			require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), func(repo string) *pb.State { return now[repo] }))
			require.NoError(t, n.purge())
			require.Empty(t, n.filesWith(secret))
			remains := must(n.Remains(demo, now[demo], nil))
			require.False(t, remains.Purging)
			require.Empty(t, remains.Quarantined)
		})
	}
}

func TestAForkTakesItsParentsAncestorsWithoutWalkingThem(t *testing.T) {
	n, client := started(t, Options{})
	n.grow(demo, client, 3*maxFollowedCommits)
	n.proposeFork().commit()
	require.NoError(t, n.traceAncestors(demoFork))
	// A walk of its own would count heights down from the tip, where the parent has counted them up from its first push.
	require.Equal(t, n.view(demo).state.ancestors.Heights, n.view(demoFork).state.ancestors.Heights)
	require.Equal(t, n.ancestors(demo), n.ancestors(demoFork))
}
