package githttp

import (
	"context"
	"maps"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
)

// RequestGap is how long a client is awaited between two requests of a command, unless its connection shows that it is still at work.
// Meanwhile it makes a pack, runs a hook, or looks at what it has.
const RequestGap = time.Minute

// Connections is what outlasts one request: the sockets, and the pushes that have had an advertisement and are yet to come.
// Its zero value is ready for use.
type Connections struct {
	// open maps each net.Conn to its *connection.
	open sync.Map
	// proxied is for clients whose requests need not share a connection.
	proxied        expected
	proxiedFetches openFetches
	// parted is for those whose connections the gateway has closed, which says nothing of whether they will push.
	parted expected
}

type connection struct {
	socket  net.Conn
	all     *Connections
	pushes  expected
	fetches openFetches
	// midway is set while stock Git has had an answer that another request may follow. It closes the connection when it is done.
	midway atomic.Pointer[step]
	// answered says that a request of Git's protocol has been served on it.
	answered atomic.Bool
}

// step is such an answer. Its pusher is zero unless it is a push's advertisement.
type step struct {
	pusher
	at time.Time
}

// fetchStep stands for every answer to a reader.
var fetchStep = &step{}

type connectionKey struct{}

// Attach has server tell of its connections. A Handler works only in such a server.
func (cs *Connections) Attach(server *http.Server) {
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		c := &connection{socket: socket, all: cs}
		cs.open.Store(socket, c)
		return context.WithValue(connlimit.Context(ctx, socket), connectionKey{}, c)
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		c, found := cs.open.Load(socket)
		if !found || state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if last := c.(*connection).midway.Load(); last != nil && last.repo != "" && time.Since(last.at) >= server.IdleTimeout {
			cs.parted.add(last.pusher, advertised{count: 1, until: time.Now().Add(server.ReadTimeout)})
		}
		cs.open.Delete(socket)
	}
}

// EndAfter closes r's connection once r has been answered.
// A client that shares one connection among its commands may have had an advertisement on it, and then pushes on another.
func (cs *Connections) EndAfter(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close")
	connectionOf(r).pushes.moveTo(&cs.parted)
}

// ExpectMore reports whether some client may be between a push's GET and its POST, or is known to be between two requests of a fetch.
func (cs *Connections) ExpectMore() bool {
	return cs.proxied.any() || cs.anyOpen(func(c *connection) bool { return c.midway.Load() != nil || c.pushes.any() }) ||
		cs.parted.any() // Last, as a push comes here from its connection.
}

func (cs *Connections) anyOpen(is func(*connection) bool) bool {
	for _, c := range cs.open.Range {
		if is(c.(*connection)) {
			return true
		}
	}
	return false
}

func isGit(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "git/") }

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

// pushesOf returns where r's client's next push is expected. Git keeps its connection from
// the GET to the POST, and closes it if it has nothing to push. A proxy tells us no such thing.
func (h *Handler) pushesOf(r *http.Request) *expected {
	if h.isProxied(r) {
		return &connectionOf(r).all.proxied
	}
	return &connectionOf(r).pushes
}

func (h *Handler) isProxied(r *http.Request) bool {
	return h.BehindProxy || r.Close || r.Header["X-Forwarded-For"] != nil
}

// noteStep notes the answer to r, or nil if no request follows it. Other clients than Git keep their connections for later commands.
func (h *Handler) noteStep(r *http.Request, last *step) {
	if h.isProxied(r) {
		return
	}
	if isGit(r) {
		connectionOf(r).midway.Store(last)
	}
	if last != nil {
		connectionOf(r).answered.Store(true)
	}
}

// stockGit matches what Git calls itself. Libraries that borrow its name give no version, or 1.0 or 2.0.
var stockGit = regexp.MustCompile(`^git/(\d+\.[1-9]|[3-9])`)

// MayRepeat implements gateway.Repeater. Git's first send mostly follows its advertisement on one connection, and a copy never does.
// A proxy hides that, so it must close the connection after the advertisement: Git then sends no copy.
// Java's HttpURLConnection repeats a POST in a way that no connection shows.
func (c *httpConn) MayRepeat(agent string) bool {
	if c.r.UserAgent() == gateway.Agent { // A follower has seen the client's own connection.
		return c.r.Header[mayBeCopyHeader] != nil
	}
	return strings.HasPrefix(agent, "JGit/") || !c.proxied && !connectionOf(c.r).answered.Load() && stockGit.MatchString(agent)
}

// takePush returns how long the advertisement before a push took, or 0 if there was none.
func (h *Handler) takePush(r *http.Request, p pusher) time.Duration {
	if took := h.pushesOf(r).take(p); took > 0 {
		return took
	}
	return connectionOf(r).all.parted.take(p)
}

// expected is advertisements that no push has followed yet.
type expected struct {
	mu      sync.Mutex
	pushers map[pusher]advertised
	swept   time.Time
}

type pusher struct{ repo, subject string }

// advertised counts a pusher's advertisements, and describes the last.
type advertised struct {
	count int
	// until is when its push is no longer awaited.
	until time.Time
	took  time.Duration
}

func (e *expected) add(p pusher, a advertised) {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	if e.pushers == nil {
		e.pushers = map[pusher]advertised{}
	}
	if now.Sub(e.swept) > RequestGap {
		e.sweep(now)
	}
	before := e.pushers[p]
	if a.count += before.count; before.until.After(a.until) {
		a.until = before.until
	}
	e.pushers[p] = a
}

// moveTo adds before it removes, so that whoever looks at e and then at other finds each push.
func (e *expected) moveTo(other *expected) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for p, a := range e.pushers {
		other.add(p, a)
	}
	clear(e.pushers)
}

// take returns how long p's last advertisement took, or 0 if there was none.
func (e *expected) take(p pusher) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	a := e.pushers[p]
	a.count--
	if a.count > 0 {
		e.pushers[p] = a
	} else {
		delete(e.pushers, p)
	}
	return a.took
}

func (e *expected) any() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sweep(time.Now())
	return len(e.pushers) > 0
}

func (e *expected) sweep(now time.Time) {
	e.swept = now
	maps.DeleteFunc(e.pushers, func(_ pusher, a advertised) bool { return now.After(a.until) })
}
