package policy_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestACoordinatorsFastClockKeepsNoDeletedRepository(t *testing.T) {
	const dayMs = 24 * 3600 * 1000
	rules, state := &pb.Rules{Version: protocol.RulesVersion}, &pb.State{Meta: &pb.Meta{Generation: 1, StorageId: 1}}
	deleted := policy.Administer(state, &pb.Push{Op: pb.Op_OP_DELETE, Rules: rules, TimeMs: dayMs, ReceivedMs: 3650 * dayMs})
	require.Equal(t, pb.Verdict_ACCEPTED, deleted.Verdict)

	var kept error
	expiry := &pb.Push{Op: pb.Op_OP_EXPIRE, Rules: rules, Pusher: "node1", Meta: &pb.Meta{DeletedMs: 365 * dayMs}, ExpiryQuorum: 2}
	if o := policy.Administer(&pb.State{Meta: deleted.Meta}, expiry); o.Verdict != pb.Verdict_ACCEPTED {
		kept = errors.New(o.Reason)
	}
	knownissue.Expect(t, "fast-clock-keeps-deleted-repository", "deleted too recently", kept)
}
