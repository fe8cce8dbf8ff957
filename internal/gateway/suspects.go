package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"quorate/internal/services/inspect"
)

const (
	suspectTimeout = time.Hour
	// suspectPause follows each check, as sound replicas whose versions of Git differ may disagree at every request.
	suspectPause = 10 * time.Second
)

// Suspects has nodes verify replicas whose results no other confirmed, one at a time. A node repairs the damage that it finds.
type Suspects struct {
	Nodes *inspect.Client
	Log   *slog.Logger

	busy atomic.Bool
}

// Add is Browser.Suspect.
func (s *Suspects) Add(repo, node string) {
	s.Log.Warn("a replica's result for a commit or a merge differs from another's", "repo", repo, "node", node)
	if s.busy.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), suspectTimeout)
		defer cancel()
		if _, err := s.Nodes.Verify(ctx, node, []inspect.Target{{Repo: repo}}); err != nil {
			s.Log.Warn("cannot have a replica verified", "repo", repo, "node", node, "error", err)
		}
		time.AfterFunc(suspectPause, func() { s.busy.Store(false) })
	}()
}
