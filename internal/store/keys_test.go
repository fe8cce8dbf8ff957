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
