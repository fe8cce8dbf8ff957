package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging"
)

func hurried(cfg *config.Gateway) { cfg.Limits.RequestTime.Duration = time.Second }

// stuck is nodes that answer pings, and get no further with any stream.
type stuck struct{ *cluster }

func (stuck) Stage(ctx context.Context, _ *pb.Config, _ string, _ uint64, _ *pb.Push, pack staging.Spool) (uint64, error) {
	defer pack.Close()
	<-ctx.Done()
	return 0, ctx.Err()
}

// trickle never ends, and is never idle.
type trickle struct{}

func (trickle) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return copy(p, "x"), nil
}

func TestAPushThatTheNodesDoNotTakeEndsAtItsDeadline(t *testing.T) {
	eachHTTP(t, hurried, func(t *testing.T, r *rig) {
		r.change(func(*pb.Meta, map[string][]byte) { r.gateway.pushes.Stager = stuck{r.cluster} })
		_, told := r.do(http.MethodPost, pushPath, pushBody(packOf(1, 600<<10), create(trunk)))
		require.Contains(t, told, "limits.request_time")
		r.logged("limits.request_time")
		require.Empty(t, r.pushes)
		r.requireNothingHeld()
	})
}

func TestAPushThatTricklesEndsAtItsDeadline(t *testing.T) {
	eachHTTP(t, hurried, func(t *testing.T, r *rig) {
		body := io.MultiReader(bytes.NewReader(pushBody(smallPack[:wire.PackHeaderBytes], create(trunk))), trickle{})
		go func() {
			if response, err := r.client.Do(r.request(http.MethodPost, pushPath, body).WithContext(t.Context())); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		}()
		r.logged("limits.request_time")
		r.requireNothingHeld()
	})
}
