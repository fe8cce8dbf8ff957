package store

import (
	"crypto/rand"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

const demoFork = demo + "~fork"

// proposeFork runs the push that makes a fork of demo's main.
func (n *node) proposeFork() proposal {
	meta := &pb.Meta{Generation: 7, StorageId: 7, Head: main, ForkOf: demo}
	push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: meta, Updates: []*pb.Update{{Ref: main, New: n.ref(demo, main).Bytes()}}}
	linked, _, err := n.Link(demoFork, meta)
	require.NoError(n.t, err)
	require.True(n.t, linked)
	v := n.view(demoFork)
	defer v.Close()
	check, err := v.CheckFork(push, meta)
	require.NoError(n.t, err)
	_, _, err = check.Target(push.Updates[0].New)
	require.NoError(n.t, err)
	return n.propose(demoFork, push, &pb.Outcome{Meta: meta}, check)
}

// withBulk returns a node whose demo has a pack that is worth sharing.
func withBulk(t *testing.T) (*node, *gittest.Repo) {
	n, client := started(t, Options{})
	plain(client)
	bulk := make([]byte, 2*minRelinkedBytes)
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
		if info := must(os.Stat(path)); info.Size() > minRelinkedBytes {
			files[info.Sys().(*syscall.Stat_t).Ino] = true
		}
	}
	return len(files)
}

func TestAForkFollowsItsParentsRepacks(t *testing.T) {
	n, client := withBulk(t)
	n.proposeFork().commit()
	own := n.grow(demoFork, client, 2)
	require.False(t, must(n.view(demoFork).wantsRelink()))
	require.False(t, must(n.hasGarbage(demoFork)))

	require.NoError(t, n.repack(demo, nil))
	require.Equal(t, 2, n.largePacks())
	require.True(t, n.keeper.queues[relinkTask].Has(demoFork), "the task must outlive a restart")
	require.NoError(t, n.relinkIfDue(demoFork))
	require.Equal(t, 1, n.largePacks())
	require.False(t, must(n.view(demoFork).wantsRelink()))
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
	require.False(t, n.view(demoFork).h.hasLinks())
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
			n, client := withBulk(t)
			clean := client.ID("HEAD")
			client.Commit("oops", "secret", secret)
			n.stageHead(demo, client).commit()
			n.run(demo, main, clean, nil).commit()
			when(n, func() {
				meta := n.row(demo).State.Meta.CloneVT()
				meta.PurgedMs = 5
				n.propose(demo, &pb.Push{Op: pb.Op_OP_PRUNE}, &pb.Outcome{Meta: meta}, nil).commit()
			})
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
