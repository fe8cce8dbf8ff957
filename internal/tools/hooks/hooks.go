// Package hooks runs Git's ordinary hook scripts for a cluster, by receiving its pre-receive and post-receive webhooks.
//
// Invariants:
//   - A push is approved only if every script that applies to it has exited with 0. Any other end refuses it.
//   - A script runs in a whole copy of the repository, and Git fetches nothing while it runs.
//   - A failure of the server is neither a pass nor a finished run.
//   - The copies are only a cache, and a prune or a purge of the repository ends its copy.
//   - Nothing of a request is acted on before its signature has been checked.
package hooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/base/cache"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const (
	// rememberedBytes is for the last events that scripts have run for.
	rememberedBytes = 16 << 20
	// maxSilence is how long a gateway may send nothing in a call, when there is no other to turn to.
	maxSilence = 30 * time.Second
)

// Options is what a Server is built on.
type Options struct {
	// Folder has the scripts, and Cache the mirrors that they run in, which may take CacheBytes. Both paths are absolute.
	Folder, Cache string
	CacheBytes    int64
	// Secret is the one that the webhooks are signed with.
	Secret string
	// Cluster has the token with which the server fills its mirrors. It must not have been used yet.
	Cluster *client.Client
	// CA is the file that vouches for the gateways, if theirs is a private authority.
	CA string
	// PreTimeout bounds a push's wait, and PostTimeout each script that runs after it.
	PreTimeout, PostTimeout time.Duration
	// Parallel is how many pushes have their scripts run at once before they apply, and as many after.
	Parallel int
	Log      *slog.Logger
}

// Server is the webhooks' http.Handler.
type Server struct {
	Options
	bodies, pre, post *semaphore.Weighted
	mirrors           *mirrors
	// stopping ends when the server is told to stop. Ctx outlasts it, for the scripts that have begun.
	stopping, ctx context.Context
	end           context.CancelFunc
	running       sync.WaitGroup
	events        *cache.Cache[eventKey, *run]
	recent        recentRuns
}

// New returns a server that starts no more post-receive scripts once stopping has ended, or says why a folder will not do.
func New(stopping context.Context, o Options) (*Server, error) {
	err := checkFolder(o.Folder)
	if err != nil {
		return nil, err
	}
	o.Cluster.LimitSilence(max(maxSilence, o.PreTimeout))
	s := &Server{
		Options: o, stopping: stopping, bodies: semaphore.NewWeighted(maxCallBytes),
		pre: semaphore.NewWeighted(int64(o.Parallel)), post: semaphore.NewWeighted(int64(o.Parallel)),
		events: cache.New(cache.Options[eventKey, *run]{
			Bytes: rememberedBytes, Size: func(key eventKey, _ *run) int64 { return key.bytes() }, Pinned: (*run).isRunning,
		}),
	}
	s.ctx, s.end = context.WithCancel(context.WithoutCancel(stopping))
	if s.mirrors, err = openMirrors(s.ctx, o); err != nil {
		s.end()
		return nil, err
	}
	return s, nil
}

// Close waits for the post-receive scripts and their background jobs, and deletes the mirrors. The calls must have ended.
func (s *Server) Close() {
	s.running.Wait()
	s.end()
	s.mirrors.close()
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status, text := s.serve(w.Header(), r)
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text) // The caller takes no answer for a refusal.
}

func (s *Server) serve(header http.Header, r *http.Request) (status int, text string) {
	switch {
	case r.URL.Path == "/healthz" && r.Method == http.MethodGet:
		return http.StatusOK, "ok\n"
	case r.Method != http.MethodPost:
		return http.StatusMethodNotAllowed, "this server takes Quorate's webhooks\n"
	case r.ContentLength < 0 || r.ContentLength > maxCallBytes:
		return http.StatusRequestEntityTooLarge, fmt.Sprintf("a webhook's call must give its length, which may be at most %d bytes\n", maxCallBytes)
	}
	body, err := s.readSigned(r)
	if err != nil {
		s.Log.Warn("refused a call", "from", r.RemoteAddr, "error", err)
		if errors.Is(err, errSignature) {
			return http.StatusUnauthorized, err.Error() + "\n"
		}
		return http.StatusServiceUnavailable, err.Error() + "\n"
	}
	switch event := r.Header.Get(webhook.EventHeader); event {
	case preReceive:
		return withCall(r.Context(), body, func(ctx context.Context, q question) (int, string) {
			return s.beforePush(ctx, q, header)
		})
	case webhook.AppliedEvent:
		return withCall(r.Context(), body, s.showOutput)
	case postReceive:
		return withCall(r.Context(), body, s.afterPushes)
	default:
		return http.StatusBadRequest, fmt.Sprintf("no script is run for the event %q\n", event)
	}
}

// call is the body of a webhook's call.
type call interface{ repo() string }

func withCall[C call](ctx context.Context, body []byte, answer func(context.Context, C) (int, string)) (status int, text string) {
	var c C
	err := json.Unmarshal(body, &c)
	if err == nil {
		err = protocol.ValidRepoName(c.repo()) // It becomes a path.
	}
	if err != nil {
		return http.StatusBadRequest, fmt.Sprintf("that is no call of Quorate's: %v\n", err)
	}
	return answer(ctx, c)
}

// push is what the scripts are told of one push.
type push struct {
	Repository string         `json:"repository"`
	Pusher     string         `json:"pusher"`
	OnBehalfOf string         `json:"on_behalf_of"`
	Updates    []types.Update `json:"updates"`
	Options    []string       `json:"options"`
	// RawOptions stands for Options, if those are not UTF-8.
	RawOptions [][]byte `json:"options_base64"`
}

func (p push) repo() string { return p.Repository }
