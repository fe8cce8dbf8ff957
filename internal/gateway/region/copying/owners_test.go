package copying

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var errDied = errors.New("the gateway has died")

// mortal decides the writes to one repository by the replicas' rules, and dies after some of them.
type mortal struct {
	Writer
	state *pb.State
	left  int
}

func (m *mortal) Copy(_ context.Context, repo string, _ uint64, push *pb.Push, _ io.Reader, _ *admission.Budget) router.Answer {
	if protocol.IsStage(repo) {
		return router.Answer{Status: router.Decided}
	} else if m.left--; m.left < 0 {
		return router.Answer{Status: router.Unknown, Err: errDied}
	}
	outcome := policy.Administer(m.state, push)
	_, m.state = protocol.NextEntry(m.state, []*pb.Voted{{Push: push, Outcome: outcome}}, 0)
	return router.Answer{Status: router.Decided, Outcome: outcome, Position: m.state.Position}
}

// The region may be promoted with whatever state a gateway has left.
func TestACopyThatStartsAfreshIsNeverATombstone(t *testing.T) {
	var digest protocol.Digest
	digest.Change("refs/heads/main", nil, make([]byte, 20))
	meta := &pb.Meta{Generation: 100, StorageId: 100, Settings: &pb.Settings{}}
	theirs := &pb.State{Position: 5, Meta: meta.CloneVT()}
	theirs.Meta.Naming = &pb.Naming{Count: 1, Name: "tool"}
	replicas := &mortal{state: &pb.State{Position: 7, Meta: meta, Digest: digest.Bytes()}}
	try := func(writes int) *attempt {
		replicas.left = writes
		return &attempt{
			Copier: &Copier{Parts: &Parts{Pushes: replicas}, level: func() uint32 { return protocol.Level14 }},
			ctx:    t.Context(), own: &terms.Record{}, repo: "app", local: replicas.state,
			source: &regionpb.Changes{State: theirs, Summary: summarize("app", theirs)},
		}
	}
	requireBlocked := func() {
		require.True(t, protocol.Exists(replicas.state), "the repository looks purged")
		require.True(t, replicas.state.Meta.Settings.Blocked)
		require.Equal(t, "tool", protocol.NameIn(replicas.state.Meta))
		require.True(t, protocol.SameDigest(replicas.state.Digest, nil))
		require.GreaterOrEqual(t, replicas.state.Meta.Origin.VoidThrough, uint64(7))
	}
	require.ErrorIs(t, try(1).startAfresh(), errDied)
	requireBlocked()
	require.NoError(t, try(1).purge()) // Another gateway goes on.
	requireBlocked()
	require.Equal(t, meta.StorageId, replicas.state.Meta.StorageId)
}
