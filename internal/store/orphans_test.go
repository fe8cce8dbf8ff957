package store

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/quarantine"
)

func TestAnOrphanIsPurgedOnlyForDestructionThatItHasNotSeen(t *testing.T) {
	const secret = "a secret that must go"
	for name, orphan := range map[string]func(*node){
		"a replica of a group that left": func(n *node) {
			v := n.view(demo)
			require.NoError(n.t, n.setAside(v.r, v.state))
			require.NoError(n.t, n.Drop(n.group(demo)))
		},
		"a disk without its manifest and its log": func(n *node) {
			n.foldNow(demo)
			n.quarantineDisk()
			for _, path := range append(n.glob("aside/*/db/MANIFEST*"), n.glob("aside/*/log/*")...) {
				require.NoError(n.t, os.Remove(path))
			}
		},
		"a disk with damaged tables": func(n *node) {
			n.quarantineDisk()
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
					require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), func(repo string) *pb.State {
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

// leaked returns a node whose demo holds a secret, in the log and in a pack.
func leaked(t *testing.T, options Options, secret string) *node {
	n, client := started(t, options)
	plain(client)
	client.Commit("oops", "packed", secret)
	n.stageHead(demo, client).commit()
	client.Commit("oops", "logged", secret+" again")
	n.runHead(demo, client).commit()
	return n
}

func (n *node) quarantineDisk() {
	require.NoError(n.t, n.Close())
	require.NoError(n.t, quarantine.SetDiskAside(n.path()))
	n.open()
}

func TestOnlyAnOperatorDeletesACopyFromBeforeAReopening(t *testing.T) {
	const lost = "a push that the survivor lacked"
	always := func(uint32) bool { return true }
	for name, setAside := range map[string]func(*node){
		"a disk":                   (*node).quarantineDisk,
		"a group that a node left": func(n *node) { require.NoError(n.t, n.Drop(n.group(demo))) },
	} {
		t.Run(name, func(t *testing.T) {
			n := leaked(t, Options{Reopened: always, Superseded: always}, lost)
			setAside(n)
			now := &pb.State{Position: 9, Born: 5, Meta: &pb.Meta{Generation: 2, StorageId: 2, PurgedMs: 5}}
			current := func(string) *pb.State { return now }
			require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), current))
			require.NoError(t, n.purge())
			n.create(demo, git.SHA1)
			n.alter(demo, func(m *pb.Meta) { m.Generation, m.StorageId, m.PurgedMs = 2, 2, 5 })
			require.NoError(t, n.purge())
			n.quarantine.Cutoff = func() time.Time { return time.Now().Add(time.Hour) }
			require.NoError(t, n.quarantine.ExpireRepos(time.Now().Add(time.Hour)))
			require.NoError(t, n.quarantine.ExpireDisks(t.Context(), current))

			require.NotEmpty(t, n.filesWith(lost+" again"))
			require.NotEmpty(t, append(n.glob("aside/*/packs/*/*.pack"), n.glob("aside/*/objects/pack/*.pack")...))
			remains, err := n.Remains(demo, now, nil)
			require.NoError(t, err)
			require.Len(t, remains.Quarantined, 1, "erasing a secret must name the copy")
			require.False(t, remains.Purging)
		})
	}
}

func TestAQuarantinedDiskGoesOnceItIsOldOrInTheWayAndAQuorumAnswers(t *testing.T) {
	for name, makeDue := range map[string]func(*node){
		"old":        func(n *node) { n.quarantine.Cutoff = func() time.Time { return time.Now().Add(time.Hour) } },
		"in the way": func(n *node) { n.space.Set(1<<30, n.space.TotalBytes(), 1<<30) },
	} {
		t.Run(name, func(t *testing.T) {
			n := leaked(t, Options{}, "content")
			state := n.row(demo).State
			n.quarantineDisk()
			n.space.Set(1<<40, 1<<40, 1) // However full this machine is.
			stays := func(answer *pb.State) bool {
				current := func(string) *pb.State { return answer }
				require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), current))
				require.NoError(t, n.quarantine.ExpireDisks(t.Context(), current))
				return len(n.glob("aside/*")) > 0
			}
			require.True(t, stays(state))
			makeDue(n)
			require.True(t, stays(nil))
			behind := state.CloneVT()
			behind.Position--
			require.True(t, stays(behind), "the disk has a push that the cluster lacks")
			require.NotEmpty(t, n.glob("aside/*/packs/*/*.pack"))
			require.False(t, stays(state))
		})
	}
}

func TestAForksOrphanGoesWithThePruneOfAnotherForkThatItLinksTo(t *testing.T) {
	const secret, second = "a secret that must go", demo + "~second"
	n, client := started(t, Options{})
	plain(client)
	n.proposeFork().commit()
	client.Commit("oops", "secret", secret)
	n.stageHead(demoFork, client).commit()
	meta := &pb.Meta{Generation: 9, StorageId: 9, Head: main, ForkOf: demoFork}
	_, _, err := n.Link(second, meta, false)
	require.NoError(t, err)
	n.propose(second, &pb.Push{Op: pb.Op_OP_CREATE}, &pb.Outcome{Meta: meta}, nil).commit()
	now := map[string]*pb.State{demo: n.row(demo).State, demoFork: n.row(demoFork).State.CloneVT(), second: n.row(second).State}
	v := n.view(second)
	require.NoError(t, n.setAside(v.r, v.state))
	require.NoError(t, n.Drop(n.group(demo)))
	round := func() []string {
		require.NoError(t, n.quarantine.PurgeOrphans(t.Context(), func(repo string) *pb.State { return now[repo] }))
		require.NoError(t, n.purge())
		return n.filesWith(secret)
	}
	require.NotEmpty(t, round())
	now[demoFork].Meta.PurgedMs = 5
	require.True(t, must(n.Remains(demoFork, now[demoFork], nil)).Purging)
	require.Empty(t, round())
}
