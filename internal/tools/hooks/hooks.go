// Package hooks runs Git's ordinary hook scripts for a cluster, by receiving its pre-receive and post-receive webhooks.
//
// Invariants:
//   - A push is approved only if every script that applies to it has exited with 0. Any other end refuses it.
//   - No object of a repository outlasts the call that it was fetched for, so there is nothing for an erase to miss.
//   - Nothing of a request is acted on before its signature has been checked.
package hooks

import (
	"context"
	"crypto/hmac"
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
	// maxCallBytes holds a push of as many references as a gateway takes by default.
	maxCallBytes = 96 << 20
	// uncheckedBytes bounds the bodies that are in memory before their signatures have been checked.
	uncheckedBytes = 4 * maxCallBytes
	// rememberedBytes is for the last events that scripts have run for.
	rememberedBytes = 16 << 20
)

// Options is what a Server is built on.
type Options struct {
	// Folder has the scripts, and Scratch the repositories that they run in.
	Folder, Scratch string
	// Secret is the one that the webhooks are signed with.
	Secret string
	// Cluster has the token with which post-receive scripts read repositories. A pre-receive call brings its own.
	Cluster *client.Client
	// CA is the file that vouches for the gateways, if theirs is a private authority.
	CA string
	// Depth is how many commits a script has of the default branch, and of each reference that is pushed.
	// MaxRefs is how many other references it has.
	Depth, MaxRefs int
	// PreTimeout bounds a push's wait, and PostTimeout the scripts of one event.
	PreTimeout, PostTimeout time.Duration
	// Parallel is how many pushes are worked on at once before they apply, and as many after.
	Parallel int
	Log      *slog.Logger
}

// Server is the webhooks' http.Handler.
type Server struct {
	Options
	bodies, pre, post *semaphore.Weighted
	// ctx ends the post-receive scripts, which outlast their calls.
	ctx     context.Context
	running sync.WaitGroup
	events  *cache.Cache[eventKey, *run]
	recent  recentRuns
}

// New returns a server whose scripts end with ctx, or says why the folder will not do.
func New(ctx context.Context, o Options) (*Server, error) {
	s := &Server{
		Options: o, ctx: ctx, bodies: semaphore.NewWeighted(uncheckedBytes),
		pre: semaphore.NewWeighted(int64(o.Parallel)), post: semaphore.NewWeighted(int64(o.Parallel)),
		events: cache.New(cache.Options[eventKey, *run]{
			Bytes: rememberedBytes, Size: func(key eventKey, _ *run) int64 { return int64(len(key.repo) + len(key.id)) }, Pinned: (*run).isRunning,
		}),
	}
	return s, checkFolder(o.Folder)
}

// Wait returns once no post-receive script is running. The calls must have ended.
func (s *Server) Wait() { s.running.Wait() }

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
		return http.StatusUnauthorized, err.Error() + "\n"
	}
	switch event := r.Header.Get(webhook.EventHeader); event {
	case preReceive:
		return withCall(r.Context(), body, func(ctx context.Context, q question) (int, string) {
			if scripts, _ := s.find(q.Repository, postReceive, postUpdate); len(scripts) > 0 { // Only their output depends on this.
				header.Set(webhook.AfterHeader, "1")
			}
			return s.beforePush(ctx, q)
		})
	case webhook.AppliedEvent:
		return withCall(r.Context(), body, s.showOutput)
	case postReceive:
		return withCall(r.Context(), body, s.afterPushes)
	default:
		return http.StatusBadRequest, fmt.Sprintf("no script is run for the event %q\n", event)
	}
}

func (s *Server) readSigned(r *http.Request) ([]byte, error) {
	if err := s.bodies.Acquire(r.Context(), r.ContentLength); err != nil {
		return nil, err
	}
	defer s.bodies.Release(r.ContentLength)
	body, err := io.ReadAll(r.Body)
	if err == nil && !hmac.Equal([]byte(r.Header.Get(webhook.SignatureHeader)), []byte(webhook.Sign(s.Secret, body))) {
		err = errors.New("the hook server's QUORATE_WEBHOOK_SECRET is not the one that this webhook was set with")
	}
	return body, err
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
}

func (p push) repo() string { return p.Repository }
