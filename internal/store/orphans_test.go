package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

func TestAnOrphanIsPurgedOnlyForDestructionThatItHasNotSeen(t *testing.T) {
	const secret = "a secret that must go"
	quarantineDisk := func(n *node) {
		require.NoError(n.t, n.Close())
		require.NoError(n.t, Quarantine(n.path()))
		n.open()
	}
	for name, orphan := range map[string]func(*node){
		"a replica of a group that left": func(n *node) {
			v := n.view(demo)
			require.NoError(n.t, n.quarantine(v.r, v.h))
			require.NoError(n.t, n.Drop(n.group(demo)))
		},
		"a disk without its manifest and its log": func(n *node) {
			n.foldNow(demo)
			quarantineDisk(n)
			for _, path := range append(n.glob("aside/*/db/MANIFEST*"), n.glob("aside/*/log/*")...) {
				require.NoError(n.t, os.Remove(path))
			}
		},
		"a disk with damaged tables": func(n *node) {
			quarantineDisk(n)
			for _, table := range n.glob("aside/*/db/*.sst") {
				require.NoError(n.t, os.Truncate(table, 100))
			}
		},
	} {
		for how, destroy := range map[string]func(*pb.Meta){
			"purged":  func(m *pb.Meta) { m.StorageId = 0 },
			"pruned":  func(m *pb.Meta) { m.PurgedMs = 5 },
			"renewed": func(m *pb.Meta) { m.Generation, m.StorageId = 2, 2 },
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				n, client := started(t, Options{})
				plain(client)
				client.Commit("oops", "secret", secret)
				n.runHead(demo, client).commit()
				orphan(n)
				cluster := newNode(t, Options{})
				asked := 0
				round := func() {
					require.NoError(t, n.PurgeOrphans(t.Context(), func(repo string) *pb.State {
						asked++
						return cluster.row(repo).State
					}))
					require.NoError(t, n.purge())
				}
				round() // A group that was reopened empty.
				cluster.create(demo, git.SHA1)
				round()
				require.NotEmpty(t, n.filesWith(secret))
				cluster.alter(demo, destroy)
				round()
				require.Empty(t, n.filesWith(secret))
				round()
				require.Equal(t, 3, asked, "it is not purged twice")
			})
		}
	}
}

func TestADiskThatWasSetAsideKeepsWhatItHadPrunedItself(t *testing.T) {
	pruned := &pb.State{Born: 3, Meta: &pb.Meta{StorageId: 7, PurgedMs: 5}}
	require.False(t, purgeLevel{storageId: 7, purgedMs: 5}.doomedBy(pruned))
	require.True(t, purgeLevel{storageId: 7, purgedMs: 4}.doomedBy(pruned))
	require.False(t, purgeLevel{}.doomedBy(nil))
}
