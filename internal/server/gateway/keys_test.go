package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
)

func TestAKeyAgesByTheClockOfCredentials(t *testing.T) {
	r := newRig(t)
	agreed := time.Now().Add(-48 * time.Hour)
	r.gateway.Access.UseClock(func() time.Time { return agreed })
	r.gateway.Write(t.Context(), "r", &pb.Push{Key: "k", Updates: []*pb.Update{create(trunk)}}, nil)
	require.Equal(t, agreed.UnixMilli(), r.pushes[0].TimeMs)
}
