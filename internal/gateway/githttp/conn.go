package githttp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/loop"
	"quorate/internal/gateway"
	"quorate/internal/gateway/httploop"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/services/reads"
)

const (
	// A shorter listing is sent faster than it is compressed.
	minGzipBytes = 32 << 10
	// maxLoopBytes is the longest body or listing that is handled on the event loop.
	maxLoopBytes = 128 << 10
)

var (
	noCache = []string{"no-cache"}
	vary    = []string{"Accept-Encoding, Git-Protocol"}
)

var conns = sync.Pool{New: func() any { return new(httpConn) }}

// httpConn is one request and its response. It serves another once the handler has returned.
type httpConn struct {
	session gateway.Session
	w       http.ResponseWriter
	r       *http.Request
	route   *route
	record  *request.Request
	// name is the repository as the client wrote it.
	name   string
	access *auth.Access
	began  time.Time
	body   io.Reader
	// read counts the body's bytes, after any inflating.
	read int
	idle time.Duration
	// extended is when the deadline for reading was last set. Setting it for each read would cost too much.
	extended time.Time
	// ended is set at the end of the body. A deadline after that would cancel the request.
	ended bool
	// promised says that the status has been sent, and begun that the headers are set.
	promised, begun bool
	// behindProxy is Handler.BehindProxy.
	behindProxy bool
	// proxied is set for a push whose connection may not be its client's own.
	proxied bool
	// lfs is set for a call of Git LFS.
	lfs bool
}

func (c *httpConn) controller() *http.ResponseController { return http.NewResponseController(c.w) }

func (c *httpConn) Reauthorize(s *gateway.Session) error {
	admit := (*auth.Access).Admit
	if c.lfs {
		admit = (*auth.Access).AdmitLFS
	}
	token, repo, err := admit(c.access.AsOf(c.began), c.r, c.name, gateway.ScopeOf(c.route.service))
	if err != nil {
		return err
	}
	return cmp.Or(c.grant(s, &token.Grant, repo), s.CheckDoubt(c.access))
}

// grant is Session.Grant, and redirects a command that begins at an old address. Git follows no later redirect,
// so any other request is served where it is, by the rights over the present name.
func (c *httpConn) grant(s *gateway.Session, grant *auth.Grant, address string) error {
	if err := s.Grant(grant, c.route.service, address); err != nil {
		return err
	}
	c.record.Repo = s.Name()
	switch {
	case s.Transfer && !grant.Allows(s.Name(), auth.Admin):
		return errTransferNeedsAdmin(s.Name())
	case s.Route.Redirects() && c.route.method == http.MethodGet && !c.lfs && !s.Transfer && c.r.Header[relayedHeader] == nil:
		return gateway.MovedError{Name: s.Name()}
	}
	return nil
}

// asStored returns no route unless the request goes by stored names.
func (c *httpConn) asStored(name string) (route gateway.Route) {
	if c.r.Header[types.StoredNamesHeader] != nil && c.r.Header.Get(types.StoredNamesHeader) == "true" {
		return gateway.AsStored(name)
	}
	return route
}

func (c *httpConn) Read(p []byte) (int, error) {
	if c.ended {
		return 0, io.EOF
	}
	now := time.Now()
	if deadline := c.record.ReadDeadline(now, c.idle); deadline.Sub(now) < c.idle || now.Sub(c.extended) > c.idle/16 {
		c.extended = now
		_ = c.controller().SetReadDeadline(deadline)
	}
	n, err := c.body.Read(p)
	c.record.Received(n)
	if c.read += n; c.read > maxLoopBytes {
		loop.Detach()
	}
	c.ended = errors.Is(err, io.EOF)
	_, corrupt := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return n, statusError{http.StatusRequestTimeout, gateway.SlowError(c.record, c.idle).Error()}
	case corrupt, errors.Is(err, gzip.ErrChecksum), errors.Is(err, gzip.ErrHeader):
		return n, errNotGzip
	}
	return n, gateway.ClientError(err)
}

// setHeaders takes a size below zero for one that is not known.
func (c *httpConn) setHeaders(size int) {
	if c.begun {
		return
	}
	c.begun = true
	header := c.w.Header()
	header["Content-Type"], header["Cache-Control"] = c.route.answerType, noCache
	if c.route.method == http.MethodGet {
		header["Vary"] = vary
	}
	if size > httploop.HeldBytes { // Both servers count a shorter answer themselves.
		header["Content-Length"] = []string{strconv.Itoa(size)}
	}
}

// earlyStatus ends in a header's name. The status line that net/http sends later becomes that header's value.
const earlyStatus = "HTTP/1.1 200 OK\r\nQuorate-Status: "

// Begin is for Git's curl, which sends a request again if its connection breaks before a line of the answer.
//
// In HTTP/1.1 it sends the status alone. Whole headers would be passed on by a proxy
// built on Go's httputil, which then closes the request's body, takes its own last
// read of it for a failure, and drops the rest of the answer. Nor will a 1xx status do: nginx takes it for the answer.
// In HTTP/2 the end of the body is sent, so the proxy has already made that read.
func (c *httpConn) Begin() {
	if c.begun || c.promised {
		return
	}
	// A client that has gone is told nothing, so errors do not matter. Only proxies speak HTTP/1.0.
	if c.r.ProtoMajor > 1 {
		_, _ = c.Write(nil)
	} else if c.r.ProtoMinor > 0 {
		socket := connectionOf(c.r).socket
		c.promised = true
		_ = socket.SetWriteDeadline(time.Now().Add(c.record.WriteTime(c.idle)))
		_, _ = io.WriteString(socket, earlyStatus)
	}
}

func (c *httpConn) send(data []byte) error {
	_, err := Paced{c.w, c.record, c.idle}.Write(data)
	return gateway.ClientError(err)
}

func (c *httpConn) Write(p []byte) (int, error) {
	c.setHeaders(-1)
	if err := c.send(p); err != nil {
		return 0, err
	}
	// In HTTP/2 a deadline would end the stream even if nothing is waiting to be sent.
	defer func() { _ = c.controller().SetWriteDeadline(time.Time{}) }()
	return len(p), gateway.ClientError(c.controller().Flush())
}

func (c *httpConn) Answer(data []byte) error {
	c.setHeaders(len(data))
	return c.send(data)
}

func (c *httpConn) List(listing *refs.Listing) error {
	if listing.Size() > maxLoopBytes {
		return offloop.Do(func() error { return c.list(listing) })
	}
	return c.list(listing)
}

func (c *httpConn) list(listing *refs.Listing) error {
	if listing.Size() >= minGzipBytes && acceptsGzip(c.r.Header.Get("Accept-Encoding")) {
		listing = listing.Gzip()
		c.w.Header().Set("Content-Encoding", "gzip")
	}
	c.setHeaders(listing.Size())
	return gateway.SendListing(listing, c.send)
}

func acceptsGzip(encodings string) bool {
	for encoding := range strings.SplitSeq(encodings, ",") {
		if name, weight, _ := strings.Cut(encoding, ";"); strings.EqualFold(strings.TrimSpace(name), "gzip") {
			return weight == "" || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}

func (c *httpConn) WarnStale(at protocol.Position) {
	c.w.Header().Set(StalePositionHeader, fmt.Sprint(at))
}

func (c *httpConn) Interrupt(message []byte) {
	if c.ended {
		return
	}
	// Mostly the rest is short and already here, and the report can then go alone.
	_ = c.controller().EnableFullDuplex()
	if c.r.ContentLength < 0 || c.r.ContentLength > gateway.WriteBytes {
		_, _ = c.Write(message)
	}
	_ = c.controller().SetReadDeadline(time.Now().Add(min(gateway.DrainTime, c.idle)))
	offloop.Run(func() { _, _ = io.Copy(io.Discard, c.r.Body) })
}

// finish tells the client of an error in the way that Git will print it.
func (c *httpConn) finish(record *request.Request, err error) {
	switch err = gateway.OrOverdue(record, err); {
	case err == nil:
		c.setHeaders(0)
	case c.begun || c.promised:
		panic(http.ErrAbortHandler) // A cut-off answer must not look whole.
	case errors.As(err, new(gateway.MovedError)):
		location := "/" + c.session.Name() + ".git/info/refs?service=" + c.route.service
		// A path alone is right whatever a proxy has done to the scheme and the host. But JGit 4 follows only a whole address.
		if strings.HasPrefix(c.r.UserAgent(), "JGit/") {
			location = origin(c.r, c.behindProxy).String() + location
		}
		c.w.Header().Set("Location", location)
		refuse(c.w, err.Error(), http.StatusMovedPermanently)
	case c.route == &postFetch && (gateway.OutcomeOf(err).ClusterFailed() || isOverLimit(err)):
		// Git does not print the body of an error to a POST, and these say what to do.
		_ = c.Answer(wire.AppendError(nil, gateway.Explain(record, err)))
	default:
		refuse(c.w, gateway.Explain(record, err), statusOf(err))
	}
}

func isOverLimit(err error) bool {
	return errors.Is(err, gateway.ErrOverLimit) || errors.Is(err, gateway.ErrOverRate) || errors.Is(err, reads.ErrTooCostly)
}

func statusOf(err error) int {
	if own, ok := errors.AsType[statusError](err); ok {
		return own.status
	}
	switch {
	case errors.Is(err, gateway.ErrNoRepository), errors.Is(err, auth.ErrNotFound), errors.Is(err, reads.ErrGeneration):
		return http.StatusNotFound
	case errors.Is(err, auth.ErrUnauthenticated):
		return http.StatusUnauthorized
	case errors.Is(err, auth.ErrForbidden), errors.Is(err, gateway.ErrBlocked):
		return http.StatusForbidden
	case errors.Is(err, gateway.ErrOverRate):
		return http.StatusTooManyRequests
	case errors.Is(err, gateway.ErrNoLFS):
		return http.StatusNotImplemented
	case errors.Is(err, gateway.ErrUnknown):
		return http.StatusGatewayTimeout
	case gateway.ClientsFault(err), errors.Is(err, gateway.ErrClientGone):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
