// Package githttp speaks Git's smart HTTP.
package githttp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/otel/propagation"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/httploop"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
)

const (
	// PrefixesHeader narrows a push's advertisement to the prefixes that it lists.
	PrefixesHeader = "Quorate-Prefixes"
	// StaleReadsHeader allows a stale read, from "any" position or from the one that it names.
	StaleReadsHeader = "Quorate-Stale-Reads"
	// StalePositionHeader has the position of an answer that may be stale.
	StalePositionHeader = "Quorate-Stale-Position"
	// RequestIDHeader has the id under which a request is in the access log.
	RequestIDHeader = "Quorate-Request-Id"
)

// Handler serves Git's smart HTTP.
type Handler struct {
	Services gateway.Services
	LFS      *lfs.Service
	Access   *auth.Access
	// Memory bounds what requests hold.
	Memory *admission.Budget
	// IdleTime is how long a client may keep a request waiting.
	IdleTime time.Duration
	// BehindProxy says that a connection is not one client's.
	BehindProxy bool
	Requests    *request.Log
	Drain       *gateway.Drain
	Gate        *admission.Gate
	Names       *gateway.Names
	// Exists is gateway.Repos.Exists.
	Exists func(s *gateway.Session, repo string) (bool, error)
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ticket := httploop.TicketOf(w)
	if ticket == nil && h.turnsAway(w, r) {
		return
	}
	ctx, record := Begin(h.Requests, w, r, request.Other)
	record.CameWith(ticket)
	route, repo, err := findRoute(r)
	if err == nil {
		record.Operation, record.Repo = route.operation, repo
		err = route.check(w, r)
	}
	c := conns.Get().(*httpConn)
	*c = httpConn{w: w, r: r, route: route, record: record, name: repo, access: h.Access, body: r.Body, idle: h.IdleTime, behindProxy: h.BehindProxy}
	defer func() {
		var last *step
		if c.begun && record.Operation != request.Push {
			last = fetchStep
		}
		if c.begun && route.service == gateway.UploadPack {
			h.noteFetch(r, record)
		}
		if took := record.Finish(); route == &openPush && c.begun {
			last = &step{pusher{repo, record.Subject}, time.Now()}
			h.pushesOf(r).add(last.pusher, advertised{count: 1, until: time.Now().Add(RequestGap), took: took})
		}
		h.noteStep(r, last)
		*c = httpConn{}
		conns.Put(c)
	}()
	if err == nil && c.answersProbe() {
		return
	}
	path, _, ofLFS := strings.Cut(r.URL.Path, lfsPath)
	var token *auth.Token
	var denied error
	switch {
	case route != nil:
		token, repo, denied = h.Access.Admit(r, repo, gateway.ScopeOf(route.service))
	case ofLFS:
		c.name = gateway.RepoOf(path)
		lfs.TakeLogin(r.Header)
		token, repo, denied = h.Access.AdmitLFS(r, c.name, auth.Read)
	default:
		token, denied = h.Access.Authenticate(r)
	}
	if denied != nil {
		deny(w, record, denied)
		return
	}
	record.Subject, record.Repo = token.Subject, repo
	connlimit.Identify(ctx, token.Holder())
	ofLFS = ofLFS && route == nil
	if ofLFS || err == nil && route.method == http.MethodGet { // Git's POST comes with the credentials that its GET took.
		err = h.checkUnambiguous(ctx, c, repo)
	}
	if ofLFS && err == nil {
		h.serveLFS(ctx, c, token, repo)
		return
	}
	if err == nil {
		err = h.serve(ctx, c, token, repo)
	}
	switch {
	case errors.Is(err, wire.ErrNoRequest): // Git probes before a large POST.
		record.Operation, err = request.Other, nil
	case route == &postPush:
		record.Add(request.Advertise, h.takePush(r, pusher{repo, token.Subject}))
	}
	gateway.End(record, err)
	c.finish(record, err)
}

const challenge = `Basic realm="Quorate"`

func deny(w http.ResponseWriter, record *request.Request, err error) {
	gateway.End(record, err)
	refuse(w, err.Error(), statusOf(err))
}

func refuse(w http.ResponseWriter, reason string, status int) {
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", challenge)
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	}
	w.Header()["Cache-Control"] = noCache
	http.Error(w, reason, status)
}

// Begin starts the record and the deadline of an HTTP request, as a part of the client's trace if it has one, and tells the client its id.
func Begin(log *request.Log, w http.ResponseWriter, r *http.Request, operation request.Operation) (context.Context, *request.Request) {
	ctx := r.Context()
	if log.Tracer != nil {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.HeaderCarrier(r.Header))
	}
	ctx, record := log.Begin(ctx, operation, "http", r.RemoteAddr)
	record.Watch()
	record.Forwarded(r.Header["X-Forwarded-For"])
	record.AdmittedBy(r.Header[request.AdmittedHeader])
	record.PassedOnAt = request.SentAt(r.Header)
	w.Header()[RequestIDHeader] = record.IDHeader()
	return ctx, record
}

func (h *Handler) serve(ctx context.Context, c *httpConn, token *auth.Token, repo string) (err error) {
	service, header, grant := c.route.service, c.r.Header, &token.Grant
	leave, err := h.Drain.Enter(c.route.operation)
	if err != nil {
		return err
	}
	defer leave()
	s := &c.session
	*s = gateway.Session{
		Ctx: ctx, V2: wire.WantsV2(strings.Join(header["Git-Protocol"], ":")),
		SizeHint: max(c.r.ContentLength, 0), Memory: h.Memory.ForHolder(repo, token.Holder()).AsRead(service == gateway.UploadPack), Conn: c,
		Names: h.Names, Route: c.asStored(repo), Transfer: header[types.TransferHeader] != nil,
	}
	defer s.Memory.Release()
	if c.record.TurnedAway { // Each service knows how to tell its client that there is no room, before it has read much.
		s.Memory.Refuse(admission.ErrOverloaded)
	} else if err := gateway.TakeWindow(&s.Memory, c.r); err != nil {
		s.Memory.Refuse(err)
	}
	var badStale error
	s.Stale, badStale = c.staleReads()
	if err := c.grant(s, grant, repo); err != nil {
		return err
	}
	repo = s.Name()
	record := request.From(ctx)
	record.Unlimited = header[types.TransferHeader] != nil && grant.Allows(auth.Everything, auth.Admin)
	if err := record.Admit(c.rateStep(), 0, gateway.PayerOf(token, header)); err != nil {
		return err
	}
	loop.Charge(s.Repo) // Only now, or anyone could use up another's share.
	if record.Unbilled() {
		loop.Unbilled()
	}
	c.began = s.Authorized
	s.Imports = s.Transfer && header.Get(types.TransferHeader) != types.TransferAsSelf
	s.Restores = s.Imports && header.Get(types.TransferHeader) != types.TransferAsImport &&
		protocol.IsStage(repo) && grant.Allows(auth.Everything, auth.Admin)
	s.Staged = s.Transfer && header[types.StagedHeader] != nil
	if s.Transfer {
		if s.Generation, err = types.GenerationIn(header); err != nil {
			return statusError{http.StatusBadRequest, err.Error()}
		}
	}
	if c.route == &postPush {
		c.proxied = h.isProxied(c.r)
		s.NoteAgent(c.r.UserAgent())
	}
	if service == gateway.ReceivePack {
		s.Prefixes, err = gateway.ParsePrefixes(header[PrefixesHeader]...)
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(badStale, s.CheckDoubt(h.Access)); err != nil {
		return err
	}
	if c.route.method == http.MethodGet {
		return h.Services.Advertise(s, service)
	}
	switch strings.ToLower(header.Get("Content-Encoding")) {
	case "", "identity":
	case "gzip", "x-gzip":
		inflater := inflaters.Get().(*gzip.Reader)
		defer inflaters.Put(inflater)
		if err := inflater.Reset(c.r.Body); err != nil {
			return errNotGzip
		}
		c.body = inflater
	default:
		c.w.Header().Set("Accept-Encoding", "gzip")
		return errEncoding
	}
	return h.Services.Serve(s, service)
}

func errTransferNeedsAdmin(repo string) error {
	return fmt.Errorf("%w: %s needs admin scope over %s", auth.ErrForbidden, types.TransferHeader, repo)
}

// staleReads returns nil unless the request is of a fetch that allows them.
func (c *httpConn) staleReads() (*gateway.StaleReads, error) {
	from := c.r.Header[StaleReadsHeader]
	if from == nil || c.route == nil || c.route.service != gateway.UploadPack {
		return nil, nil
	}
	return gateway.ParseStaleReads(from[len(from)-1]) // Git sends the header of its command line last.
}

// checkUnambiguous asks for credentials if a name means one repository to the forge and another to the cluster's tokens.
// Git and Git LFS send those only after a 401, so a client that has one would otherwise get the forge's repository.
func (h *Handler) checkUnambiguous(ctx context.Context, c *httpConn, repo string) error {
	mayBeStored := c.name != repo && protocol.ValidRepoName(c.name) == nil
	if !mayBeStored || c.r.Header.Get("Authorization") != "" {
		return nil
	}
	stale, err := c.staleReads()
	if err != nil {
		return err
	}
	exists, err := h.Exists(&gateway.Session{Ctx: ctx, Repo: repo, Stale: stale}, c.name)
	if exists {
		return fmt.Errorf("%w: another repository is stored under this name, so it needs credentials", auth.ErrUnauthenticated)
	}
	return err
}

var inflaters = sync.Pool{New: func() any { return &gzip.Reader{} }}
