package copier

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestTheReceiverOfASnapshotHoldsFewRecordsOfDeletedBranches(t *testing.T) {
	t.Parallel()
	const branches = 100_000
	commits, dates, sent := make([]uint64, 66), make([]int64, 66), 0
	var digest protocol.Digest
	snapshot, err := receiveSnapshot(func() (*pb.Snapshot, error) {
		switch sent++; {
		case sent <= branches:
			rewinds := &pb.Rewinds{Ref: fmt.Sprintf("refs/heads/%06d", sent), Commits: commits, Dates: dates}
			digest.Change(rewinds.Ref, nil, protocol.HashRewinds(rewinds))
			return &pb.Snapshot{Rewinds: []*pb.Rewinds{rewinds}}, nil
		case sent == branches+1:
			return &pb.Snapshot{State: &pb.State{RewindsDigest: digest.Bytes()}}, nil
		}
		return nil, io.EOF
	}, &history{})
	require.NoError(t, err)
	if held := snapshot.SizeVT(); held > windowBytes {
		err = fmt.Errorf("a snapshot holds %d MiB", held>>20)
	}
	knownissue.Expect(t, "landing2-deleted-branches-kept-for-good", "a snapshot holds", err)
}
