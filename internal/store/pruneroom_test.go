package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

// A disk that is nearly full should give its last room to what frees more, or to a push that it can keep.

// junkOnBulk is a replica whose main has 2 MiB that it needs, and then as much junk.
type junkOnBulk struct {
	*node
	disk *smallDisk
	kept git.ID
}

func withJunkOnBulk(t *testing.T) junkOnBulk {
	n, client, disk := onSmallDisk(t, Options{})
	j := junkOnBulk{n, disk, n.pushBulk(demo, client)}
	n.pushBulk(demo, client)
	return j
}

// afterPrune returns a peer's snapshot in which the junk has been forced off and pruned, and some tags have been pushed.
func (j junkOnBulk) afterPrune(tags int) *pb.Snapshot {
	push := &pb.Push{Updates: []*pb.Update{{Ref: main, Old: j.ref(demo, main).Bytes(), New: j.kept.Bytes()}}}
	for i := range tags {
		name := fmt.Sprintf("refs/tags/%05d", i)
		for len(name) < 200 { // Names that compress would take less room once the database has flushed them.
			name += rand.Text()
		}
		push.Updates = append(push.Updates, &pb.Update{Ref: name, New: j.kept.Bytes()})
	}
	pushed := j.propose(demo, push, &pb.Outcome{}, nil).state
	pruned := &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: pushed.Meta.CloneVT()}
	pruned.Meta.PurgedMs++
	entry, state := protocol.NextEntry(pushed, []*pb.Voted{{Push: &pb.Push{Op: pb.Op_OP_PRUNE}, Outcome: pruned}}, j.now.UnixMilli())
	snapshot := &pb.Snapshot{State: state, Entries: []*pb.Entry{entry}}
	for _, u := range push.Updates {
		snapshot.Refs = append(snapshot.Refs, &pb.Ref{Name: u.Ref, Id: u.New})
	}
	return snapshot
}

func TestMissedTagsLeaveTheRoomForThePruneThatComesWithThem(t *testing.T) {
	catchUp := func(t *testing.T, tags int) error {
		j := withJunkOnBulk(t)
		snapshot := j.afterPrune(tags)
		j.leave(j.disk, 5<<20)
		if err := j.Install(demo, snapshot); !errors.Is(err, replica.ErrMadeRoom) {
			require.NoError(t, err)
		}
		return j.purges.Prune(demo)
	}
	t.Run("no tags", func(t *testing.T) { require.NoError(t, catchUp(t, 0)) })
	t.Run("tags that do not fit", func(t *testing.T) { require.NoError(t, catchUp(t, 14_000)) })
	t.Run("tags that just fit", func(t *testing.T) {
		knownissue.Expect(t, "disks-missed-tags-take-room-of-prune", ErrFull.Error(), catchUp(t, 6_000))
	})
}

// The disk has room here, so the second copy shows. On a full one there is none for it, and the junk stays.
func TestAForkGoesOnSharingWithAParentThatHasPrunedAhead(t *testing.T) {
	prune := func(t *testing.T, parent func(junkOnBulk)) error {
		j := withJunkOnBulk(t)
		j.run(demo, main, j.kept, nil).commit()
		j.proposeFork().commit()
		parent(j)
		require.NoError(t, j.finishPurges())
		require.NoError(t, j.forks.Relink(demoFork))
		return j.multiplied()
	}
	t.Run("after its snapshot", func(t *testing.T) {
		require.NoError(t, prune(t, func(j junkOnBulk) { require.NoError(t, j.Install(demo, j.afterPrune(0))) }))
	})
	t.Run("ahead of its snapshot", func(t *testing.T) {
		ahead := func(j junkOnBulk) { require.ErrorIs(t, j.DropPurged(demo, j.afterPrune(0)), replica.ErrMadeRoom) }
		knownissue.Expect(t, "disks-fork-stops-prune-on-full-node", "keeps 2 copies", prune(t, ahead))
	})
}

// A push that is refused after its pack was staged is never recorded, and nothing holds that pack any more.
func TestThePacksOfRefusedPushesGiveWayToAnotherPush(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	base := client.ID("HEAD").String()
	stageBuild := func() error {
		client.Git("reset", "--hard", base)
		tip, data := client.Commit("build", "build", noise(2<<20)), n.packFor(demo, client)
		push := n.pushOf(demo, main, tip, data)
		push.Pack.Staged = true
		return n.Stage(t.Context(), demo, push, bytes.NewReader(data))
	}
	for range 3 {
		require.NoError(t, stageBuild())
	}
	n.leave(disk, testReserve+1<<20)
	knownissue.Expect(t, "limits-refused-packs-fill-disks", ErrFull.Error(), stageBuild())

	require.NoError(t, n.expireStaged(time.Now()))
	require.NoError(t, stageBuild(), "those packs were all that was in its way")
}
