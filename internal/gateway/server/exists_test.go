package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol/pb"
)

// loneReplica has only the repository "stored".
type loneReplica struct{ *cluster }

func (loneReplica) Inspect(_ context.Context, repo string) (router.Inspection, error) {
	replica := router.Replica{Node: "node1", Member: true}
	if repo == "stored" {
		replica.State = &pb.State{Position: 1}
	}
	return router.Inspection{Replicas: []router.Replica{replica}}, nil
}

func TestWithoutAQuorumOnlyAStaleReadLearnsWhetherANameIsStored(t *testing.T) {
	r := newRig(t)
	r.onLocate = func() error { return router.ErrNoQuorum }
	repos := r.gateway.Transfers.Repos
	repos.StaleRefs = refs.New(router.StaleReads{Cluster: loneReplica{r.cluster}}, r.cluster, 1<<20)
	stale, err := gateway.ParseStaleReads("any")
	require.NoError(t, err)
	for _, name := range []string{"stored", "unused"} {
		_, err := r.gateway.http.Exists(&gateway.Session{Ctx: t.Context()}, name)
		require.ErrorIs(t, err, router.ErrNoQuorum)
		exists, err := r.gateway.http.Exists(&gateway.Session{Ctx: t.Context(), Stale: stale}, name)
		require.NoError(t, err)
		require.Equal(t, name == "stored", exists, name)
	}
}
