package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/sender"
	"quorate/internal/protocol/pb"
)

// revokingCluster ends every write as if its token had been revoked on its way.
type revokingCluster struct {
	router.Cluster
	status  router.Status
	revoked bool
}

func (c *revokingCluster) Push(string, *pb.Push, []byte) router.Answer {
	c.revoked = true
	return router.Answer{Status: c.status, Err: fmt.Errorf("at a replica: %w", router.ErrRevoked)}
}

func TestAPurgeThatMayHaveBegunIsNotRefusedForItsToken(t *testing.T) {
	gate := admission.NewGate(admission.GateOptions{Backlog: func(string) time.Duration { return 0 }, MaxWait: time.Minute, MaxWaiting: 10})
	for status, reason := range map[router.Status]error{router.Unknown: router.ErrRevoked, router.Refused: auth.ErrUnauthenticated} {
		cluster := &revokingCluster{status: status}
		from := &sender.Sender{Recheck: func() (*pb.Credential, error) {
			if cluster.revoked {
				return nil, auth.ErrUnauthenticated
			}
			return &pb.Credential{}, nil
		}}
		answer := Cluster{Cluster: cluster, Gate: gate}.Submit(t.Context(), from, "repo", &pb.Push{Op: pb.Op_OP_PURGE}, nil)
		require.Equal(t, status, answer.Status)
		require.ErrorIs(t, answer.Err, reason)
	}
}
