package server

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/loop"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/handlers"
	"quorate/internal/gateway/httploop"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/statuspage"
	"quorate/internal/protocol"
)

// routes sends each HTTP request to its handler. It serves before there are any, to say that the gateway is starting.
type routes struct {
	endpoints atomic.Pointer[endpoints]
	// ready is closed once endpoints is set.
	ready       chan struct{}
	connections githttp.Connections
	door        httploop.Door
	// earlierLevel says that the gateway has found its cluster at a level at which it cannot serve.
	earlierLevel atomic.Bool
	// probedAt is when a load balancer last asked /readyz.
	probedAt atomic.Pointer[time.Time]
	// stopping makes /readyz fail. Closed ends later, once new conversations are refused.
	stopping atomic.Bool
	closed   context.Context
	close    context.CancelFunc
}

// startTimeout is how long a request waits for a gateway that is starting. One with a saved map needs only a moment.
const startTimeout = 5 * time.Second

func newRoutes() *routes {
	rs := &routes{ready: make(chan struct{})}
	rs.closed, rs.close = context.WithCancel(context.Background())
	return rs
}

func (rs *routes) open(h *endpoints) {
	rs.endpoints.Store(h)
	rs.door.Keep(h.parts.cluster.Gate, githttp.Doorman{Access: h.parts.Access})
	close(rs.ready)
}

// await returns the handlers, or nil if there are none yet. Probes get their answer at once.
func (rs *routes) await(r *http.Request) *endpoints {
	if rs.endpoints.Load() == nil && r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
		loop.Detach()
		select {
		case <-rs.ready:
		case <-r.Context().Done():
		case <-time.After(startTimeout):
		}
	}
	return rs.endpoints.Load()
}

type endpoints struct {
	parts     *parts
	api, page http.Handler
	region    *region.Region
}

// admits answers a request that cannot be judged, and then returns false.
// The status and the news of a promotion are spared, as they are needed most when nothing answers.
func (h *endpoints) admits(w http.ResponseWriter, r *http.Request) bool {
	link.TellClock(w, r)
	late := h.lateness(w, r)
	h.parts.Access.AwaitChanges()
	path, ofAPI := strings.CutPrefix(r.URL.Path, types.Prefix)
	err := cmp.Or(late, h.region.Admit(r))
	if err == nil && ofAPI && path != "status" && path != "link/hello" { // Git's sessions ask for themselves.
		err = handlers.Doubt(h.parts.Access, r)
	}
	if err == nil {
		return true
	}
	_, record := githttp.Begin(h.parts.requests, w, r, request.API)
	defer record.Finish()
	record.Call = r.Method + " " + r.URL.Path
	unavailable(w, record, err)
	return false
}

// unavailable refuses a request before it has reached its handler.
func unavailable(w http.ResponseWriter, record *request.Request, err error) {
	gateway.End(record, err)
	w.Header().Set("Retry-After", "1")
	if record.Operation != request.API {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(types.ErrorBody{Message: err.Error()})
}

func (rs *routes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// RFC 9112 wants the connection closed after a chunked request that also gives a length, or a proxy could be made
	// to pass on a hidden request. net/http drops that length unseen, so this goes for all. Git's are its commands' last.
	if len(r.TransferEncoding) > 0 || rs.stopping.Load() && rs.endsConversation(r) {
		rs.connections.EndAfter(w, r)
	}
	switch h := rs.await(r); {
	case r.URL.Path == "/healthz":
		_, _ = io.WriteString(w, "ok\n")
	case h == nil && rs.earlierLevel.Load():
		http.Error(w, "starting: control has not yet finalized the cluster; "+protocol.UpgradeStep, http.StatusServiceUnavailable)
	case h == nil:
		http.Error(w, "starting: control has not yet given the map; a new cluster needs `quorate control found`", http.StatusServiceUnavailable)
	case r.URL.Path == "/readyz":
		offloop.Run(func() { rs.serveReady(w, h, r.URL.Query().Has("all")) })
	case !h.admits(w, r):
	case strings.HasPrefix(r.URL.Path, link.Path):
		rs.serveLink(w, r, h)
	case strings.HasPrefix(r.URL.Path, types.Prefix):
		rs.serveRecorded(w, r, request.API, h.api)
	case r.URL.Path == statuspage.Path:
		rs.serveRecorded(w, r, request.Other, h.page)
	default:
		h.parts.http.ServeHTTP(w, r)
	}
}

// endsConversation reports whether a stopping gateway may close the connection after a request. A client that keeps its connection
// would otherwise stay here, whatever its load balancer knows. Git's next request is awaited only while its connection is open.
func (rs *routes) endsConversation(r *http.Request) bool {
	switch path := r.URL.Path; {
	case path == "/healthz" || path == "/readyz":
		return false
	case strings.HasSuffix(path, "/info/refs"):
		return rs.closed.Err() != nil // It is refused by then.
	default:
		return !strings.HasSuffix(path, "/"+gateway.UploadPack) && !strings.HasSuffix(path, "/"+gateway.ReceivePack)
	}
}

// serveRecorded does for the API and the page what package githttp does for Git.
func (rs *routes) serveRecorded(w http.ResponseWriter, r *http.Request, operation request.Operation, handler http.Handler) {
	g := rs.endpoints.Load().parts
	ctx, record := githttp.Begin(g.requests, w, r, operation)
	defer record.Finish()
	record.Call = r.Method + " " + r.URL.Path
	leave, err := g.drain.Enter(operation)
	if err != nil {
		if token, _ := g.Access.Authenticate(r); token != nil && token.InspectsPush { // A webhook's read is part of a push that has begun.
			leave, err = g.drain.Enter(request.Push)
		}
	}
	if err != nil {
		unavailable(w, record, err)
		return
	}
	defer leave()
	if r.URL.Path == types.Prefix+"events" { // A long poll is not worth waiting for.
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(rs.closed, cancel)()
	}
	paced := githttp.Paced{ResponseWriter: w, Request: record, Idle: g.Config.Limits.IdleTime.Duration}
	offloop.Run(func() { handler.ServeHTTP(paced, r.Clone(ctx)) })
}

// serveReady says whether a push would succeed: to any repository if all is set, or else to most.
// A load balancer should ask the latter, or one group's outage would take every gateway out of use.
func (rs *routes) serveReady(w http.ResponseWriter, h *endpoints, all bool) {
	if !all {
		rs.probedAt.Store(new(time.Now()))
	}
	if !rs.stopping.Load() {
		h.region.AwaitLook(rs.closed)
	}
	if why := rs.unready(h, all, h.parts.unready); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n")
}

// unready says why clients should go to another gateway, or nothing. Quorums is parts.unready, or a part of that.
func (rs *routes) unready(h *endpoints, all bool, quorums func(all bool) error) string {
	switch {
	case h == nil:
		return "starting"
	case rs.stopping.Load():
		return "stopping: send new requests to another gateway"
	case !all && h.parts.cluster.Gate.Starved():
		return "starved: this gateway keeps losing its processors"
	}
	if err := quorums(all); err != nil {
		return err.Error()
	}
	if h.parts.Access.InDoubt() {
		return gateway.ErrRightsInDoubt.Error()
	}
	// A load balancer must keep such a region's gateways, as the other regions' greetings and the operator's commands go through it.
	if err := h.region.Unready(); all && err != nil {
		return err.Error()
	}
	return ""
}
