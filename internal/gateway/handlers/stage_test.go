package handlers

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Refs gives every repository that exists one branch.
func (w namesWorld) Refs(ctx context.Context, repo, _, _ string, _ int, _ refs.Sight) (*pb.State, []*pb.Ref, error) {
	state, _, err := router.Current(ctx, w, repo)
	if !protocol.Exists(state) {
		return state, nil, err
	}
	return state, []*pb.Ref{{Name: branches + "main", Id: oldValue}}, err
}

func (namesWorld) Limits() *config.Limits { return &config.Limits{MaxUpdates: 10} }

// A fork's stage links the parent's packs, with their hidden commits. It outlasts a purge that it races with, and the end of a deleted fork's history.
func TestAStageReplacesOnlyTheStorageWhosePacksItLinks(t *testing.T) {
	const fork = "app~bob"
	for name, c := range map[string]struct {
		meanwhile []pb.Op
		want      int
	}{
		"the same fork":            {nil, http.StatusOK},
		"a purged one":             {[]pb.Op{pb.Op_OP_PURGE}, http.StatusPreconditionFailed},
		"a plain one in its place": {[]pb.Op{pb.Op_OP_PURGE, pb.Op_OP_CREATE}, http.StatusPreconditionFailed},
	} {
		t.Run(name, func(t *testing.T) {
			w := namesWorld{newWorld(t, 3)}
			write := func(push *pb.Push) {
				require.Equal(t, pb.Verdict_ACCEPTED, w.Write(t.Context(), fork, push, nil).Outcome.Verdict)
			}
			write(&pb.Push{Op: pb.Op_OP_CREATE, Meta: &pb.Meta{ForkOf: "app"}, Updates: []*pb.Update{{Ref: branches + "main", New: oldValue}}})
			var stage types.Summary
			require.NoError(t, json.Unmarshal([]byte(w.call("PUT repos/"+fork+"/-/stage", `{"source": "x"}`, http.StatusOK)), &stage))
			for _, op := range c.meanwhile {
				write(&pb.Push{Op: op, Meta: &pb.Meta{}})
			}
			staged, _, err := router.Current(t.Context(), w, protocol.StageOf(fork))
			require.NoError(t, err)
			target, _, err := router.Current(t.Context(), w, fork)
			require.NoError(t, err)
			request := fmt.Sprintf(`{"stage": %d, "digest": "%x", "version": %q, "settings": {}}`, stage.Generation, staged.Digest, versionOf(target))
			w.call("POST repos/"+fork+"/-/replace", request, c.want)
		})
	}
}
