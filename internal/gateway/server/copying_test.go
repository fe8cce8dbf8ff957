package server

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/gateway"
	"quorate/internal/git"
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

func TestAFollowerServesNothingUnderTheLease(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.command("ls-refs")
	r.change(func(meta *pb.Meta, _ map[string][]byte) { meta.Format = pb.ObjectFormat_SHA256 })
	format, err := r.gateway.Transfers.Repos.Format(&gateway.Session{Ctx: t.Context(), Repo: "r", Follows: true})
	require.NoError(t, err)
	require.Equal(t, git.SHA256, format)
}
