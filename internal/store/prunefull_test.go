package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestAPruneReachesAFullReplicaThatMissedManyReferences(t *testing.T) {
	n, _, disk := onSmallDisk(t, Options{})
	n.create("other", git.SHA1)
	pruned := func(repo string) *pb.Snapshot {
		snapshot := snapshotOf(t, n.view(repo), n.row(repo).State.Position)
		snapshot.State = snapshot.State.CloneVT()
		snapshot.State.Position, snapshot.State.Id = snapshot.State.Position+9, []byte("later")
		snapshot.State.Meta.PurgedMs++
		return snapshot
	}
	snapshot, tip := pruned(demo), n.ref(demo, main).Bytes()
	for i := range 20_000 {
		snapshot.Refs = append(snapshot.Refs, &pb.Ref{Name: fmt.Sprintf("refs/tags/%0200d", i), Id: tip})
	}
	n.leave(disk, testReserve/2)
	require.NoError(t, n.Install("other", pruned("other")), "a prune without those references gets through")
	knownissue.Expect(t, "many-references-keep-pruned-disk-full", ErrFull.Error(), n.Install(demo, snapshot))
}
