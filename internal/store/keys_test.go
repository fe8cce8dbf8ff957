package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestOnePeersProofThatKeysHaveEndedIsEnough(t *testing.T) {
	t.Parallel()
	old, state := protocol.NextEntry(nil, nil, time.Now().AddDate(0, -1, 0).UnixMilli())
	for name, theirs := range map[string]*pb.Snapshot{"kept": {Entries: []*pb.Entry{old}, KeysFrom: 1}, "trimmed": {KeysFrom: 2}} {
		s := newNode(t, Options{}).Store
		afterAsking := func(theirs *pb.Snapshot) error {
			_, err := s.ExtendHistory(demo, func(uint64) (*pb.Snapshot, error) { return theirs, nil })
			require.NoError(t, err)
			require.NoError(t, s.Sync())
			v, err := s.Read(demo)
			require.NoError(t, err)
			defer v.Close()
			_, _, err = v.Keyed("key")
			return err
		}
		require.NoError(t, s.Install(demo, &pb.Snapshot{State: state, KeysFrom: 1}))
		require.ErrorIs(t, afterAsking(&pb.Snapshot{KeysFrom: 1}), replica.ErrShortHistory)
		require.NoError(t, afterAsking(theirs), name)
	}
}

func TestAnEarlierReleasesSnapshotIsDoubtedOnlyIfItMayLackYoungEntries(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		level    uint32
		purgedMs int64
		entries  int
		want     error
	}{
		"it keeps no entry":          {protocol.ProofsLevel, 1, 0, nil},
		"it was never pruned":        {protocol.ProofsLevel, 0, 1, nil},
		"it may have skipped":        {protocol.ProofsLevel, 1, 1, replica.ErrShortHistory},
		"one clock may have trimmed": {protocol.RegionsLevel, 0, 0, replica.ErrShortHistory},
	} {
		s := newNode(t, Options{Level: func() uint32 { return c.level }}).Store
		before := &pb.State{Position: 5, Born: 1, Meta: &pb.Meta{Generation: 2, StorageId: 2, PurgedMs: c.purgedMs}}
		last, state := protocol.NextEntry(before, nil, time.Now().UnixMilli())
		require.NoError(t, s.Install(demo, &pb.Snapshot{State: state, Entries: []*pb.Entry{last}[:c.entries]}))
		v, err := s.Read(demo)
		require.NoError(t, err)
		_, _, err = v.Keyed("key")
		v.Close()
		require.ErrorIs(t, err, c.want, name)
	}
}
