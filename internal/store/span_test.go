package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/store/maintenance"
)

// missed is the entries that one node has taken live, with their packs.
type missed struct {
	proposals []proposal
	packs     [][]byte
}

func (m *missed) push(live *node, ref string, id git.ID, data []byte) {
	m.proposals, m.packs = append(m.proposals, live.run(demo, ref, id, data).commit()), append(m.packs, data)
}

// unpack returns the steps from one of the entries to before another.
func (m *missed) unpack(n *node, from, to int) (steps []replica.Step, err error) {
	v := n.view(demo)
	defer v.Close()
	var last replica.Checked
	for i := from; i < to; i++ {
		p := m.proposals[i]
		if last, err = v.Unpack(p.push(), m.packs[i], last); err != nil {
			return nil, err
		}
		if _, _, err := last.Target(p.push().Updates[0].New); err != nil {
			return nil, err
		}
		steps = append(steps, replica.Step{State: p.state, Entry: p.entry, Checked: []replica.Checked{last}})
	}
	return steps, nil
}

// twins returns two nodes at one position, which have the first commit in a pack of Git's.
func twins(t *testing.T, format git.Format) (live, late *node, client *gittest.Repo) {
	live, late, client = newNode(t, Options{}), newNode(t, Options{}), gittest.New(t, format)
	late.now = live.now
	live.create(demo, format)
	late.create(demo, format)
	client.Commit("first", "a/file", linesOf(0), "b/file", linesOf(100))
	data := live.packFor(demo, client)
	first := live.run(demo, main, client.ID("HEAD"), data).commit()
	require.NoError(t, late.Publish(demo, first.state, first.entry, must(late.check(demo, first.push(), data)).checks))
	live.packNow(demo)
	late.packNow(demo)
	return live, late, client
}

func linesOf(version int) string {
	return strings.Repeat("a line that stays\n", 50) + fmt.Sprintln("version", version)
}

func TestASpanStoresWhatItsPushesStoreOneByOne(t *testing.T) {
	t.Parallel()
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		live, late, client := twins(t, format)
		var m missed
		for i := range 24 {
			// Versions come back, so some packs bring what is stored, or what an earlier push of the span has brought.
			tip := client.Commit(fmt.Sprint(i), "a/file", linesOf((i+1)%5), "b/file", linesOf(101+i))
			m.push(live, main, tip, live.packFor(demo, client))
			if i%6 == 0 {
				client.Git("tag", "-f", "-a", "-m", fmt.Sprint(i), "release")
				m.push(live, "refs/tags/release", client.ID("release"), client.Pack("release", "^HEAD"))
				m.push(live, "refs/heads/side", client.ID("HEAD~"), nil)
			}
		}
		half := len(m.packs) / 2
		require.NoError(t, late.PublishAll(demo, must(m.unpack(late, 0, half)), false))
		late.foldNow(demo)
		require.NoError(t, late.PublishAll(demo, must(m.unpack(late, half, len(m.packs))), false))
		for range 2 {
			want, got := live.view(demo), late.view(demo)
			require.True(t, snapshotOf(t, want, 0).EqualVT(snapshotOf(t, got, 0)))
			require.ElementsMatch(t, must(want.state.published().IDs()), must(got.state.published().IDs()))
			require.Equal(t, want.ObjectCount(), got.ObjectCount(), "no object is stored twice")
			for i, p := range m.proposals {
				if protocol.IsInline(p.push().Pack) {
					require.Equal(t, m.packs[i], must(got.Pack(p.entry.Position, p.push())), "another peer can catch up from it")
				}
			}
			want.Close()
			got.Close()
			late.requireSound(demo)
			late.restart()
		}
		live.packNow(demo)
		late.packNow(demo)
		require.InEpsilon(t, live.view(demo).SizeBytes(), late.view(demo).SizeBytes(), 0.1)
	}
}

func TestASpanFailsUnlessAllThatItsObjectsNeedIsThere(t *testing.T) {
	t.Parallel()
	live, late, client := twins(t, git.SHA1)
	var m missed
	for i := range 2 {
		tip := client.Commit("more", "a/file", linesOf(i+1))
		m.push(live, main, tip, live.packFor(demo, client))
	}
	m.push(live, main, client.Commit("whole", "new", "text"), client.Pack("HEAD", "^HEAD~"))
	m.push(live, "refs/heads/side", client.ID("HEAD"), nil)
	// The live node's checks have left the bases in its own cache. A cache is shared by all repositories, and proves nothing.
	late.objects.Cache = live.objects.Cache
	for from, lacking := range map[int]string{1: "a delta's base", 2: "a parent", 3: "a new value"} {
		_, err := m.unpack(late, from, from+1)
		require.ErrorAs(t, err, new(*git.Missing), lacking)
	}
}

func TestFoldsWaitForAReplicaThatIsFarBehindUnlessTheDiskIsTight(t *testing.T) {
	n, client, disk := onFaultyDisk(t, Options{})
	r := n.view(demo).r
	publish := func(freeBytes uint64) {
		disk.Usage.Store(&vfs.DiskUsage{AvailBytes: freeBytes, UsedBytes: 100<<30 - freeBytes, TotalBytes: 100 << 30})
		require.NoError(t, n.measureSpace())
		client.Commit("more", "file", fmt.Sprint(freeBytes))
		p := n.runHead(demo, client)
		require.NoError(t, n.PublishAll(demo, []replica.Step{{State: p.state, Entry: p.entry, Checked: p.checks}}, true))
		r.catchingUpUntil.Add(int64(timeout)) // However slow this machine is.
	}
	publish(5 << 30)
	require.NoError(t, n.foldIfDue(demo))
	publish(50 << 30)
	require.ErrorAs(t, n.foldIfDue(demo), new(maintenance.NotYet))
	r.catchingUpUntil.Add(-int64(timeout + catchUpLasts))
	require.NoError(t, n.foldIfDue(demo))
}

func TestASpanIsNotPublishedOnObjectsThatHaveGoneSinceItWasUnpacked(t *testing.T) {
	t.Parallel()
	live, late, client := twins(t, git.SHA1)
	var m missed
	for i := range 2 {
		tip := client.Commit("more", "a/file", linesOf(i+1))
		m.push(live, main, tip, live.packFor(demo, client))
	}
	steps, before := must(m.unpack(late, 0, 2)), late.row(demo)
	require.NoError(t, late.update(demo, lazily, func(c *change) error {
		c.dropObjects(0)
		return nil
	}))
	require.ErrorIs(t, late.PublishAll(demo, steps, false), replica.ErrRecheck)
	require.True(t, before.EqualVT(late.row(demo)))
}
