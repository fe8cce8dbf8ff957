// Package githttp speaks Git's smart HTTP.
package githttp

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"quorate/internal/admission"
	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/git/wire"
)

// PrefixesHeader narrows a push's advertisement to the prefixes that it lists.
const PrefixesHeader = "Quorate-Prefixes"

// route is one of the four requests of smart HTTP.
type route struct {
	method, service string
	// requestType is set for a POST.
	requestType string
	answerType  []string
}

func newRoutes(service string) (opening, post route) {
	kind := "application/x-" + service
	return route{http.MethodGet, service, "", []string{kind + "-advertisement"}},
		route{http.MethodPost, service, kind + "-request", []string{kind + "-result"}}
}

var (
	openFetch, postFetch = newRoutes(gateway.UploadPack)
	openPush, postPush   = newRoutes(gateway.ReceivePack)
	noCache              = []string{"no-cache"}
)

// findRoute returns nil for a request that is not smart HTTP.
func findRoute(r *http.Request) (_ *route, path string) {
	if path, ok := strings.CutSuffix(r.URL.Path, "/"+gateway.UploadPack); ok {
		return &postFetch, path
	}
	if path, ok := strings.CutSuffix(r.URL.Path, "/"+gateway.ReceivePack); ok {
		return &postPush, path
	}
	if path, ok := strings.CutSuffix(r.URL.Path, "/info/refs"); ok {
		for parameter := range strings.SplitSeq(r.URL.RawQuery, "&") {
			switch parameter {
			case "service=" + gateway.UploadPack:
				return &openFetch, path
			case "service=" + gateway.ReceivePack:
				return &openPush, path
			}
		}
	}
	return nil, ""
}

// Handler serves Git's smart HTTP.
type Handler struct {
	Services gateway.Services
	Access   *auth.Access
	// Memory bounds what requests hold.
	Memory *admission.Budget
	// IdleTime is how long a client may keep a request waiting.
	IdleTime time.Duration
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route, path := findRoute(r)
	token, err := h.Access.Authenticate(r)
	switch {
	case err != nil:
		w.Header().Set("WWW-Authenticate", `Basic realm="Quorate"`)
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case route == nil:
		http.Error(w, "not found: repositories are served by Git's smart protocol only", http.StatusNotFound)
	case r.Method != route.method:
		w.Header().Set("Allow", route.method)
		http.Error(w, "method not allowed", http.StatusMethodNotAllowed)
	case route.requestType != "" && r.Header.Get("Content-Type") != route.requestType:
		http.Error(w, "the content type must be "+route.requestType, http.StatusUnsupportedMediaType)
	default:
		c := &httpConn{w: w, r: r, route: route, body: r.Body, idle: h.IdleTime}
		err := h.serve(c, &token.Grant, gateway.RepoOf(path))
		gateway.CountSession("http", err)
		c.finish(err)
	}
}

func (h *Handler) serve(c *httpConn, grant *auth.Grant, repo string) (err error) {
	service, header := c.route.service, c.r.Header
	if err := gateway.Authorize(grant, service, repo); err != nil {
		return err
	}
	s := &gateway.Session{
		Ctx: c.r.Context(), Repo: repo, Subject: grant.Subject, Issuers: grant.Issuers, V2: wire.WantsV2(header.Get("Git-Protocol")),
		SizeHint: max(c.r.ContentLength, 0), Memory: h.Memory.For(repo), Conn: c,
	}
	defer s.Memory.Release()
	if s.Transfer = header[types.TransferHeader] != nil; s.Transfer && !grant.Allows(repo, auth.Admin) {
		return fmt.Errorf("%w: %s needs admin scope over %s", auth.ErrForbidden, types.TransferHeader, repo)
	}
	if service == gateway.ReceivePack {
		if s.Prefixes, err = gateway.ParsePrefixes(header[PrefixesHeader]...); err != nil {
			return err
		}
	}
	if c.route.method == http.MethodGet {
		return h.Services.Advertise(s, service)
	}
	switch header.Get("Content-Encoding") {
	case "", "identity":
	case "gzip", "x-gzip":
		inflater := inflaters.Get().(*gzip.Reader)
		defer inflaters.Put(inflater)
		if err := inflater.Reset(c.r.Body); err != nil {
			return wire.Error("protocol error: the body is not gzip")
		}
		c.body = inflater
	default:
		return wire.Error("protocol error: the only content encoding is gzip")
	}
	if err := h.Services.Serve(s, service); !errors.Is(err, wire.ErrNoRequest) {
		return err
	}
	return nil
}

var inflaters = sync.Pool{New: func() any { return &gzip.Reader{} }}
