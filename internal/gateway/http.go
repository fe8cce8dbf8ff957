package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"quorate/internal/api/types"
	"quorate/internal/auth"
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
	openFetch, postFetch = newRoutes(uploadPack)
	openPush, postPush   = newRoutes(receivePack)
	noCache              = []string{"no-cache"}
)

// findRoute returns nil for a request that is not smart HTTP.
func findRoute(r *http.Request) (_ *route, path string) {
	if path, ok := strings.CutSuffix(r.URL.Path, "/"+uploadPack); ok {
		return &postFetch, path
	}
	if path, ok := strings.CutSuffix(r.URL.Path, "/"+receivePack); ok {
		return &postPush, path
	}
	if path, ok := strings.CutSuffix(r.URL.Path, "/info/refs"); ok {
		for parameter := range strings.SplitSeq(r.URL.RawQuery, "&") {
			switch parameter {
			case "service=" + uploadPack:
				return &openFetch, path
			case "service=" + receivePack:
				return &openPush, path
			}
		}
	}
	return nil, ""
}

func isGit(r *http.Request) bool {
	route, _ := findRoute(r)
	return route != nil && !strings.HasPrefix(r.URL.Path, types.Prefix)
}

func repoOf(path string) string { return strings.TrimSuffix(strings.Trim(path, "/"), ".git") }

// ServeHTTP serves Git's smart HTTP.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route, path := findRoute(r)
	token, err := g.Access.Authenticate(r)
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
		c := &httpConn{w: w, r: r, route: route, body: r.Body, idle: g.limits.IdleTime.Duration}
		err := g.serveHTTP(c, &token.Grant, repoOf(path))
		countSession("http", err)
		c.finish(err)
	}
}

func (g *Gateway) serveHTTP(c *httpConn, grant *auth.Grant, repo string) (err error) {
	service, header := c.route.service, c.r.Header
	if err := authorize(grant, service, repo); err != nil {
		return err
	}
	s := &session{
		ctx: c.r.Context(), repo: repo, pusher: grant.Subject, v2: wire.WantsV2(header.Get("Git-Protocol")),
		sizeHint: max(c.r.ContentLength, 0), memory: ticket{gate: g.memory, repo: repo}, conn: c,
	}
	defer s.memory.release()
	if s.transfer = header[types.TransferHeader] != nil; s.transfer && !grant.Allows(repo, auth.Admin) {
		return fmt.Errorf("%w: %s needs admin scope over %s", auth.ErrForbidden, types.TransferHeader, repo)
	}
	if service == receivePack {
		if s.prefixes, err = parsePrefixes(header[PrefixesHeader]...); err != nil {
			return err
		}
	}
	if c.route.method == http.MethodGet {
		return g.advertise(s, service)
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
	if err := g.converse(s, service); !errors.Is(err, wire.ErrNoRequest) {
		return err
	}
	return nil
}

var inflaters = sync.Pool{New: func() any { return &gzip.Reader{} }}
