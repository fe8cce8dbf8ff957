package server

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol/pb"
)

func TestAReadThatMeetsAnUnfinishedCopyWaitsForIt(t *testing.T) {
	t.Parallel()
	for wanted, command := range map[string][]string{"refs/heads/copied": {"ls-refs"}, "the pack": {"fetch", fmt.Sprintf("want %x", id(1)), "done"}} {
		r := newRig(t)
		whole := r.meta.CloneVT()
		r.change(func(meta *pb.Meta, _ map[string][]byte) {
			meta.Origin = &pb.Origin{Follows: true}
			policy.Suspend(meta, new(pb.Settings))
		})
		r.fetched = []*pb.Fetched{{Unknown: id(1)}, {Pack: []byte("the pack")}}
		r.gateway.Transfers.Repos.AwaitCopy = func(context.Context, string) error {
			r.change(func(meta *pb.Meta, refs map[string][]byte) {
				meta.Head, meta.Settings, refs["refs/heads/copied"] = whole.Head, whole.Settings, id(1)
			})
			return nil
		}
		text, _ := r.command(command[0], command[1:]...)
		require.Contains(t, text, wanted)
	}
}
