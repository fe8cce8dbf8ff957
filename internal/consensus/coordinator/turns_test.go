package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The naive twin: a push has its turn exactly when no earlier one that is still here conflicts with it.
func TestTurnComesWhenNoEarlierPushConflicts(t *testing.T) {
	names := rapid.SliceOfNDistinct(rapid.StringMatching("refs/heads/[abc](/[ab])?"), 0, 3, rapid.ID)
	var tags []*pb.Update
	for i := range maxQueuedRefs {
		tags = append(tags, &pb.Update{Ref: fmt.Sprint("refs/tags/", i)})
	}
	rapid.Check(t, func(t *rapid.T) {
		var queues turns
		var present []*push
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				p := &push{Push: &pb.Push{Op: pb.Op_OP_DELETE}}
				for _, ref := range names.Draw(t, "refs") {
					p.Op, p.Updates = pb.Op_OP_PUSH, append(p.Updates, &pb.Update{Ref: ref})
				}
				if p.Op == pb.Op_OP_PUSH && rapid.IntRange(0, 4).Draw(t, "width") == 4 {
					p.Updates = append(p.Updates, tags...)
				}
				queues.join(p)
				present = append(present, p)
			},
			"leave": func(t *rapid.T) {
				if len(present) > 0 {
					i := rapid.IntRange(0, len(present)-1).Draw(t, "which")
					queues.leave(present[i])
					present = slices.Delete(present, i, i+1)
				}
			},
			"": func(t *rapid.T) {
				for p := queues.next(); p != nil; p = queues.next() {
					p.stage = voting
				}
				earlier := protocol.Footprint{}
				for _, p := range present {
					require.Equal(t, !earlier.Conflicts(p.Push), p.stage == voting)
					earlier.Add(p.Push)
				}
				require.Equal(t, len(present) == 0, len(queues.queues) == 0)
			},
		})
	})
}
