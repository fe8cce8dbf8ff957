package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

func TestRoomIsMadeOnlyOfWhatASnapshotShowsToBePurged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit          func(*pb.Snapshot)
		trusted       bool
		drops, copies bool
	}{
		"created again":                     {edit: func(*pb.Snapshot) {}, drops: true},
		"trimmed":                           {edit: func(s *pb.Snapshot) { s.Successor = nil }, drops: true},
		"trimmed, after an operator's word": {edit: func(s *pb.Snapshot) { s.Successor = nil }, trusted: true, drops: true, copies: true},
		"undeleted":                         {edit: func(s *pb.Snapshot) { s.State.Meta.StorageId = 1 }},
		"of another history":                {edit: func(s *pb.Snapshot) { s.Successor.Parent = []byte("another") }},
		"behind":                            {edit: func(s *pb.Snapshot) { s.State.Position = 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, Options{LastWordMs: wordIf(&c.trusted)})
			n.create(demo, git.SHA1)
			n.grow(demo, gittest.New(t, git.SHA1), 1)
			own := n.row(demo).State
			snapshot := &pb.Snapshot{
				State:     &pb.State{Position: own.Position + 9, Id: []byte("later"), Meta: &pb.Meta{Generation: 2, StorageId: 2}},
				Successor: &pb.Entry{Position: own.Position + 1, Parent: own.Id},
			}
			c.edit(snapshot)
			if c.drops {
				require.ErrorIs(t, n.DropPurged(demo, snapshot), replica.ErrMadeRoom)
			}
			require.NoError(t, n.DropPurged(demo, snapshot))
			n.restart()
			require.NoError(t, n.Quarantine().FindOverruled())
			require.Equal(t, c.drops, n.row(demo).Diverged)
			require.Equal(t, c.drops, n.view(demo).state.published().Size().Objects == 0)
			require.Equal(t, c.copies, len(n.Overruled()) == 1)
		})
	}
}

func TestRoomIsMadeOfACopyThatWasPurgedBeforeItWasPublished(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	for _, storageID := range []uint64{1, 2} {
		client.Commit(fmt.Sprint(storageID))
		require.NoError(t, n.ImportForPurge(t.Context(), demo, storageID, pb.ObjectFormat_SHA1, bytes.NewReader(client.Pack("HEAD"))))
	}
	require.Len(t, n.view(demo).state.objects.Packs, 2)
	require.NoError(t, n.DropPurged(demo, &pb.Snapshot{State: &pb.State{Position: 9, Meta: &pb.Meta{Generation: 2, StorageId: 2}}}))
	packs := n.view(demo).state.objects.Packs
	require.Len(t, packs, 1)
	require.EqualValues(t, 2, packs[0].StorageId)
	require.False(t, n.row(demo).Diverged)
}

func TestRoomIsMadeForReferencesThatDoNotFitBesideAPurgedRepository(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	own := n.row(demo).State
	require.NoError(t, n.ImportForPurge(t.Context(), demo, 2, pb.ObjectFormat_SHA1, bytes.NewReader(client.Pack("HEAD"))))
	snapshot := &pb.Snapshot{State: &pb.State{Position: own.Position + 9, Id: []byte("later"), Meta: &pb.Meta{Generation: 2, StorageId: 2}}}
	tip := client.ID("HEAD").Bytes()
	for i := range 20_000 {
		snapshot.Refs = append(snapshot.Refs, &pb.Ref{Name: fmt.Sprintf("refs/tags/%0200d", i), Id: tip})
	}
	n.leave(disk, testReserve/2)
	err := n.Install(demo, snapshot)
	require.ErrorIs(t, err, ErrFull)
	require.ErrorIs(t, err, replica.ErrMadeRoom)
	require.True(t, n.row(demo).Diverged)
	require.Zero(t, n.view(demo).state.published().Size().Objects)

	n.leave(disk, 64<<20)
	require.NoError(t, n.Install(demo, snapshot))
	require.False(t, n.row(demo).Diverged)
	require.Len(t, must(n.view(demo).Snapshot()).Refs, len(snapshot.Refs))
}
