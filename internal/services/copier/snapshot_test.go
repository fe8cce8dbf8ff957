package copier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/nodetest"
)

func TestTheReceiverOfASnapshotHoldsFewRecordsOfDeletedBranches(t *testing.T) {
	t.Parallel()
	c, outcome := newCluster(t, git.SHA1), &pb.Outcome{}
	commits, dates := make([]uint64, 66), make([]int64, 66)
	for i := range 20_000 {
		outcome.Rewound = append(outcome.Rewound, &pb.Rewound{New: &pb.Rewinds{Ref: fmt.Sprint("refs/heads/", i), Commits: commits, Dates: dates}})
	}
	c.Publish(nodetest.Repo, &pb.Push{}, outcome, nil, []*nodetest.Node{c.A})
	held := func(n *nodetest.Node) int {
		snapshot, err := c.peers[n].Snapshot("a", nodetest.Repo, c.Row(n))
		require.NoError(t, err)
		require.NoError(t, n.Store.Install(nodetest.Repo, snapshot))
		c.RequireSound(n)
		return (&pb.Snapshot{Rewinds: snapshot.Rewinds}).SizeVT()
	}
	require.Less(t, held(c.C), rewindsWindowBytes)
}
