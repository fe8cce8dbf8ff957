package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol/pb"
)

// The gateway and the coordinator share a machine whose date is 20 days behind another node's.
func TestAnEntryAndADeleteAreDatedByTheLatestClock(t *testing.T) {
	for _, push := range []*pb.Push{pushTo("forced", "main"), {Id: []byte("delete"), Op: pb.Op_OP_DELETE}} {
		b := newBench()
		right := b.now.Add(20 * 24 * time.Hour)
		b.term.coordinator.Clock = func() (_, _ time.Time) { return b.now, right }
		push.TimeMs = b.now.UnixMilli()
		b.submit(push)
		b.vote(pb.Verdict_ACCEPTED)
		entry := b.latest(isRecord).GetRecord().GetEntryWithPacks().GetEntry()
		require.Equal(t, right.UnixMilli(), policy.KeptFromMs(entry))
		if push.Op == pb.Op_OP_DELETE {
			require.Equal(t, right.UnixMilli(), entry.Pushes[0].Push.ReceivedMs)
		}
	}
}
