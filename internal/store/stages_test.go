package store

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestAnOldStageIsListedForExpiry(t *testing.T) {
	t.Parallel()
	n, stage := newNode(t, Options{}), protocol.StageOf("p")
	n.create("p", git.SHA1)
	n.create(stage, git.SHA1)
	n.alter(stage, func(m *pb.Meta) { m.Stage = "source" })
	require.NoError(t, n.Sync())
	created := time.UnixMilli(int64(n.row(stage).State.Meta.Generation))
	for cutoff, want := range map[time.Time][]string{created: nil, created.Add(time.Millisecond): {stage}} {
		expired, err := n.Expired(func(string) time.Time { return cutoff })
		require.NoError(t, err)
		require.Equal(t, want, slices.Collect(maps.Keys(expired)))
	}
}
