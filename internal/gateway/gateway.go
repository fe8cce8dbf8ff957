// Package gateway speaks Git to clients, over HTTP and SSH, and takes every
// write to the cluster. It keeps nothing that matters.
//
// Each transport authenticates a client and makes a session. From there a push
// goes through receive.go, pack.go and write.go, and a read through
// advertise.go and fetch.go.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"quorate/internal/auth"
	"quorate/internal/bulk"
	"quorate/internal/config"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/webhook"
	"quorate/internal/gateway/activity"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/storm"
	"quorate/internal/git/wire"
	"quorate/internal/memory"
)

// Git's two services.
const (
	uploadPack  = "git-upload-pack"
	receivePack = "git-receive-pack"
)

// greetingTime is how long a stranger has to send its headers or finish its handshake.
const greetingTime = 30 * time.Second

// Errors that clients are shown.
var (
	errNoRepository = errors.New("repository not found")
	errBlocked      = errors.New("this repository is blocked")
	errOverLimit    = errors.New("over the limit")
	errBusy         = errors.New("busy: this gateway has too much to do, try again shortly")
	errStopping     = errors.New("busy: this gateway is stopping, try again shortly")
	errUnknown      = errors.New("outcome unknown: the quorum was lost during this push, which applies whole or not at all; fetch and look")
)

// Bulk moves what is too large for a message. A *bulk.Client is one.
type Bulk interface {
	refs.Lister
	Stage(ctx context.Context, group *pb.Config, repo string, least uint64, push *pb.Push, pack bulk.Spool) error
	UploadPack(context.Context, bulk.Source, bulk.Upload, io.Writer) error
}

// Options is what a Gateway is built on.
type Options struct {
	Config  *config.Gateway
	Cluster router.Cluster
	Bulk    Bulk
	Map     *protocol.Map
	Access  *auth.Access
	// Rules returns the newest version of the checking rules that every node has.
	Rules func() uint32
	// Log gets a line for each push, so it should not block.
	Log *slog.Logger
}

// Gateway serves Git clients. It is safe for concurrent use.
type Gateway struct {
	Options
	// Activity tallies the pushes of the last few minutes.
	Activity activity.Tally
	// Webhooks calls the addresses that this gateway's settings allow.
	Webhooks *webhook.Client

	limits        *config.Limits
	refs          *refs.Cache
	brake         storm.Brake
	retries       *storm.Retries
	shares        shares
	memory, spool *gate
}

// New returns a gateway that listens nowhere yet.
func New(o Options) *Gateway {
	limits := &o.Config.Limits
	return &Gateway{
		Options:  o,
		Webhooks: webhook.New(o.Config.Webhooks.Allow, o.Config.Webhooks.Timeout.Duration),
		limits:   limits,
		retries:  storm.NewRetries(),
		refs:     refs.New(o.Cluster, o.Bulk, cmp.Or(limits.RefCacheBytes, memory.References.Bytes())),
		memory:   newGate(cmp.Or(limits.RequestMemoryBytes, memory.Requests.Bytes()), heldBytes.WithLabelValues("memory")),
		spool:    newGate(limits.SpoolBytes, heldBytes.WithLabelValues("spool")),
	}
}

// session is one HTTP request or SSH command, of a client who is allowed to make it.
type session struct {
	ctx          context.Context
	repo, pusher string
	v2           bool
	// transfer says that an admin is importing or backing up: see types.TransferHeader.
	transfer bool
	// prefixes, if there are any, narrow a push.
	prefixes []string
	// stateful says that one stream carries the whole conversation, so its end marks nothing.
	stateful bool
	// sizeHint is the length of the input, or 0 if that is not known.
	sizeHint int64
	// memory is what the session holds. The transport releases it.
	memory ticket
	conn
}

// conn is a transport's side of a session. Reads and writes fail once the client has been idle for too long.
type conn interface {
	// A write is sent at once.
	io.ReadWriter
	// answer sends all, or the last part, of an answer.
	answer(data []byte) error
	// list sends a listing as all of an answer.
	list(*refs.Listing) error
	// interrupt sends message to a client that is still sending, and discards
	// the rest of its input for a while: Git reads no report until it has finished.
	interrupt(message []byte)
}

// authorize says why grant may not use a service of repo, or returns nil.
func authorize(grant *auth.Grant, service, repo string) error {
	if err := protocol.ValidRepoName(repo); err != nil {
		return fmt.Errorf("%w: %w", errNoRepository, err)
	}
	scope := auth.Read
	if service == receivePack {
		scope = auth.Write
	}
	if !grant.Allows(repo, scope) {
		return fmt.Errorf("%w: these credentials may not %s %s", auth.ErrForbidden, scope, repo)
	}
	return nil
}

// converse answers one request that follows an advertisement. It returns wire.ErrNoRequest if there was none.
func (g *Gateway) converse(s *session, service string) error {
	if service == receivePack {
		return g.receive(s)
	}
	return g.upload(s)
}

func (g *Gateway) locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error) {
	began := time.Now()
	place, err := g.Cluster.Locate(ctx, repo, next)
	if err == nil && place.Early.Reading == nil { // A long read is no sign of a storm.
		g.brake.Observe(repo, time.Since(began))
	}
	return place, err
}

// begin admits a session that starts by reading.
func (g *Gateway) begin(s *session) error {
	if err := s.memory.take(sessionBytes); err != nil {
		return err
	}
	return g.brake.Admit(s.ctx, s.repo)
}

// current returns a view that includes every push acknowledged before the call.
func (g *Gateway) current(ctx context.Context, repo string) (router.Place, *refs.View, error) {
	place, err := g.locate(ctx, repo, g.refs.NextRead(repo))
	if err != nil {
		return place, nil, err
	}
	view, err := g.refs.At(ctx, place)
	return place, view, err
}

// open is current for a Git client, to whom a missing or blocked repository is an error.
func (g *Gateway) open(s *session) (router.Place, *refs.View, error) {
	place, view, err := g.current(s.ctx, s.repo)
	if err == nil {
		err = s.served(view.State)
	}
	return place, view, err
}

func (s *session) served(state *pb.State) error {
	switch {
	case !protocol.Exists(state):
		return errNoRepository
	case state.Meta.Settings.GetBlocked() && !s.transfer:
		return errBlocked
	}
	return nil
}

// overLimit is the refusal that names a limit.
func overLimit(what, key string, limit int64) error {
	return fmt.Errorf("%s %w of %d (limits.%s)", what, errOverLimit, limit, key)
}

// clientsFault reports whether the same request would fail again.
func clientsFault(err error) bool {
	_, malformed := errors.AsType[wire.Error](err)
	return malformed || errors.Is(err, errOverLimit) || errors.Is(err, io.ErrUnexpectedEOF)
}
