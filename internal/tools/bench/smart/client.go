// Package smart is a Git client for smart HTTP that runs in process. It writes
// requests itself on kept connections: net/http's transport hands each request
// through three goroutines, and would choose for itself when to repeat one.
package smart

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	// deadFor is how long a gateway that failed is passed over.
	deadFor     = time.Second
	dialTimeout = 2 * time.Second
	// maxGrowBytes bounds the memory that is taken on the word of a Content-Length.
	maxGrowBytes = 64 << 20
	agent        = "git/quorate-bench"
)

// Client spreads sessions over gateways. It is safe for concurrent use.
type Client struct {
	// NoFailover has a request fail with its connection, which is then no reason to pass over its gateway. Set it before the first session.
	NoFailover bool

	gateways []*gateway
	turn     atomic.Uint32
	// balanced says that Balance has begun.
	balanced atomic.Bool
	sessions sync.Pool
}

type gateway struct {
	url     *url.URL
	address string
	roots   *x509.CertPool
	// from is nil if the kernel chooses the client's address.
	from net.Addr
	// verified is the certificate that last proved to be the gateway's.
	verified atomic.Pointer[x509.Certificate]
	// headers go with every request, and credentials with all but the first on a new connection.
	headers, credentials string
	deadUntil            atomic.Int64
	// sessions counts those that have chosen it and not left.
	sessions atomic.Int32

	mu sync.Mutex
	// idle never holds more than the most sessions that were open at once.
	idle []*connection
}

type connection struct {
	net.Conn
	reader  *bufio.Reader
	gateway *gateway
}

// readers are kept, as an overload makes tens of thousands of connections a second.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 16<<10) }}

// Close may be called once.
func (c *connection) Close() error {
	c.reader.Reset(nil)
	readers.Put(c.reader)
	return c.Conn.Close()
}

// New returns a client of the gateways at those URLs. With nil roots it trusts the system's authorities.
func New(urls []string, token string, roots *x509.CertPool) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no gateway to drive")
	}
	c := &Client{}
	c.sessions.New = func() any { return &Session{client: c} }
	for _, text := range urls {
		u, err := url.Parse(strings.TrimSuffix(text, "/"))
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not an http or https URL", text)
		}
		g := &gateway{url: u, address: u.Host, roots: roots}
		if u.Port() == "" {
			g.address = net.JoinHostPort(u.Hostname(), u.Scheme)
		}
		g.headers = "Host: " + u.Host + "\r\nUser-Agent: " + agent + "\r\nAccept-Encoding: deflate, gzip\r\n"
		g.credentials = Authorization(token) + "\r\n"
		c.gateways = append(c.gateways, g)
	}
	return c, nil
}

// ConnectFrom has all connections come from that address. Call it before the first session.
func (c *Client) ConnectFrom(address netip.Addr) {
	for _, g := range c.gateways {
		g.from = net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, 0))
	}
}

// Authorization returns the header that presents a token.
func Authorization(token string) string {
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte("bench:"+token))
}

// Close drops the connections that no session holds.
func (c *Client) Close() {
	for _, g := range c.gateways {
		g.dropIdle()
	}
}

// next returns the gateways in turn, or after Balance the one with the fewest sessions. It passes over dead ones unless all are.
func (c *Client) next() (chosen *gateway) {
	now, first := time.Now().UnixNano(), int(c.turn.Add(1)&math.MaxInt32)
	for i := range c.gateways {
		g := c.gateways[(first+i)%len(c.gateways)]
		if g.deadUntil.Load() < now && (chosen == nil || c.balanced.Load() && g.sessions.Load() < chosen.sessions.Load()) {
			chosen = g
		}
	}
	return cmp.Or(chosen, c.gateways[first%len(c.gateways)])
}

func (g *gateway) connect(deadline time.Time, anew bool) (*connection, error) {
	g.mu.Lock()
	if n := len(g.idle) - 1; n >= 0 && !anew {
		kept := g.idle[n]
		g.idle = g.idle[:n]
		g.mu.Unlock()
		return kept, nil
	}
	g.mu.Unlock()
	dialer := &net.Dialer{Timeout: dialTimeout, Deadline: deadline, LocalAddr: g.from, KeepAlive: -1, Control: resetOnClose}
	dial := dialer.Dial
	if g.url.Scheme == "https" {
		// X25519 is what Debian's Git offers first.
		config := &tls.Config{CurvePreferences: []tls.CurveID{tls.X25519}, InsecureSkipVerify: true, VerifyConnection: g.verify}
		dial = (&tls.Dialer{NetDialer: dialer, Config: config}).Dial
	}
	conn, err := dial("tcp", g.address)
	if err != nil {
		return nil, err
	}
	reader := readers.Get().(*bufio.Reader)
	reader.Reset(conn)
	return &connection{Conn: conn, reader: reader, gateway: g}, nil
}

// verify takes the place of the usual check of a certificate's chain and name, so as to make it once for each certificate.
// Every handshake still proves that the gateway has the key, and costs the gateway the same.
func (g *gateway) verify(state tls.ConnectionState) error {
	leaf := state.PeerCertificates[0] // A client's handshake has failed by now if there is none.
	if leaf.Equal(g.verified.Load()) {
		return nil
	}
	options := x509.VerifyOptions{Roots: g.roots, DNSName: g.url.Hostname(), Intermediates: x509.NewCertPool()}
	for _, certificate := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(certificate)
	}
	if _, err := leaf.Verify(options); err != nil {
		return err
	}
	g.verified.Store(leaf)
	return nil
}

// resetOnClose frees a connection's port as it closes. Otherwise the timeouts
// of one outage use up all the ports, and the load never recovers.
func resetOnClose(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
}

func (g *gateway) failed() {
	g.deadUntil.Store(time.Now().Add(deadFor).UnixNano())
	g.dropIdle()
}

func (g *gateway) dropIdle() {
	g.mu.Lock()
	idle := g.idle
	g.idle = nil
	g.mu.Unlock()
	for _, conn := range idle {
		conn.Close()
	}
}

// Session is one run of a Git command: a few requests on one connection, under one deadline.
type Session struct {
	// Pack is room in which the caller may build a pack.
	Pack bytes.Buffer
	// Token, unless empty, is sent in place of the client's.
	Token string
	// NoTags makes a fetch that of 'git fetch --no-tags'.
	NoTags bool
	// Gateway is the address that the last request went to, and Request the id that its answer gave it.
	Gateway, Request string

	client   *Client
	chosen   *gateway
	deadline time.Time
	conn     *connection
	// anew says that the connection is this session's alone.
	anew bool
	// greeted is the repository whose capabilities have been asked for.
	greeted string
	// narrow is the header that the advertisement was asked with; the push repeats it.
	narrow string
	head   []byte
	body   []byte
	// listing outlives the answers that follow it.
	listing, answer bytes.Buffer
}

// Begin starts a session. What its methods return is valid until End, or until they are called again.
func (c *Client) Begin(deadline time.Time) *Session {
	s := c.sessions.Get().(*Session)
	s.deadline, s.narrow, s.greeted, s.anew = deadline, "", "", false
	s.Token, s.NoTags, s.Gateway, s.Request = "", false, "", ""
	return s
}

// Connect starts a session that, like the git command, opens a connection of its own
// and sends its token only once it has been asked for it.
func (c *Client) Connect(deadline time.Time) *Session {
	s := c.Begin(deadline)
	s.anew = true
	return s
}

// End gives back the session's connection and memory.
func (s *Session) End() {
	if s.conn != nil && s.anew {
		s.conn.Close()
	} else if s.conn != nil {
		g := s.conn.gateway
		g.mu.Lock()
		g.idle = append(g.idle, s.conn)
		g.mu.Unlock()
	}
	s.conn = nil
	s.choose(nil)
	s.client.sessions.Put(s)
}

// choose counts the session at a gateway, or at none, in place of the one before.
func (s *Session) choose(g *gateway) {
	if s.chosen != nil {
		s.chosen.sessions.Add(-1)
	}
	if s.chosen = g; g != nil {
		g.sessions.Add(1)
		s.Gateway = g.address
	}
}

// StatusError is an HTTP answer other than success.
type StatusError struct {
	Code int
	Text string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %.200s", e.Code, e.Text) }

// IsNotFound reports whether err is a server's word that it has no such repository or commit. That is an answer, and no failure to give one.
func IsNotFound(err error) bool {
	var status *StatusError
	return errors.As(err, &status) && status.Code == http.StatusNotFound || err != nil && strings.Contains(err.Error(), "not our ref")
}

// request is sent with the session's body, followed by pack.
type request struct {
	method    string
	path      [3]string
	headers   string
	pack      []byte
	anonymous bool
	// sink, unless nil, takes the pack in the answer.
	sink Sink
}

// errUnsent wraps a failure before any byte of a request left.
var errUnsent = errors.New("not sent")

// repeatable sends a request that does no harm twice, and moves on from a gateway that fails.
func (s *Session) repeatable(r request, into *bytes.Buffer) (err error) {
	for range len(s.client.gateways) + 1 {
		var answered *StatusError
		err = s.once(r, into)
		if err == nil || errors.As(err, &answered) || s.client.NoFailover {
			break
		}
	}
	return err
}

func (s *Session) once(r request, into *bytes.Buffer) (err error) {
	if time.Now().After(s.deadline) {
		return fmt.Errorf("%w: timed out", errUnsent)
	}
	if s.Request = ""; s.conn == nil {
		s.choose(s.client.next())
		s.conn, err = s.chosen.connect(s.deadline, s.anew)
		if err != nil {
			s.failed()
			return fmt.Errorf("%w: %w", errUnsent, err)
		}
	}
	response, err := s.exchange(r, into)
	if response.StatusCode == http.StatusServiceUnavailable && strings.Contains(into.String(), "gateway is stopping") {
		err = fmt.Errorf("%w: the gateway is stopping", errUnsent) // A load balancer would have chosen another.
	}
	if err != nil {
		s.failed()
	}
	if err != nil || response.Close || isRefusal(response.StatusCode) {
		s.hangUp()
	}
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		return &StatusError{response.StatusCode, strings.TrimSpace(into.String())}
	}
	return err
}

// isRefusal reports whether a status is one that a server in trouble gives. Git exits at that, and so its next
// try needs a new connection. A client that kept its connection would make refusals look cheaper than they are.
func isRefusal(code int) bool {
	return code >= http.StatusInternalServerError || code == http.StatusTooManyRequests
}

func (s *Session) failed() {
	if !s.client.NoFailover {
		s.chosen.failed()
	}
}

func (s *Session) hangUp() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

// status is what matters of a response once its body is read.
type status struct {
	StatusCode int
	Close      bool
}

func (s *Session) exchange(r request, into *bytes.Buffer) (status, error) {
	g := s.conn.gateway
	s.head = s.head[:0]
	for _, part := range [...]string{r.method, " ", g.url.Path, r.path[0], r.path[1], r.path[2], " HTTP/1.1\r\n", g.headers, r.headers} {
		s.head = append(s.head, part...)
	}
	if !r.anonymous && s.Token != "" {
		s.head = append(append(s.head, Authorization(s.Token)...), "\r\n"...)
	} else if !r.anonymous {
		s.head = append(s.head, g.credentials...)
	}
	chunked := len(r.pack) > postBufferBytes
	if chunked {
		s.head = append(s.head, "Transfer-Encoding: chunked\r\n"...)
	} else if r.method != http.MethodGet {
		s.head = append(strconv.AppendInt(append(s.head, "Content-Length: "...), int64(len(s.body)+len(r.pack)), 10), "\r\n"...)
	}
	s.head = append(s.head, "\r\n"...)
	if err := s.conn.SetDeadline(s.deadline); err != nil {
		return status{}, err
	}
	// A server may answer and hang up before it has read everything, so the answer is read either way.
	writeErr := s.send(r.pack, chunked)
	response, err := http.ReadResponse(s.conn.reader, nil)
	if err != nil {
		return status{}, err
	}
	defer response.Body.Close()
	s.Request = response.Header.Get("Quorate-Request-Id")
	into.Reset()
	if r.sink != nil && response.StatusCode == http.StatusOK {
		err = readBody(response, func(body io.Reader) (int64, error) { return 0, divertPack(body, into, r.sink) })
		return status{response.StatusCode, response.Close || writeErr != nil}, err
	}
	// A buffer that grew by itself would double, and 700 bots each hold megabytes.
	if size := int(min(response.ContentLength, maxGrowBytes)) + bytes.MinRead; size > into.Cap() {
		*into = *bytes.NewBuffer(make([]byte, 0, size+size/16))
	}
	err = readBody(response, into.ReadFrom)
	return status{response.StatusCode, response.Close || writeErr != nil}, err
}

// send writes the session's head and body, and then pack.
func (s *Session) send(pack []byte, chunked bool) error {
	if !chunked {
		_, err := (&net.Buffers{s.head, s.body, pack}).WriteTo(s.conn.Conn)
		return err
	}
	out := bufio.NewWriterSize(s.conn.Conn, 2*maxPacketBytes) // It keeps its first error for Flush.
	chunks := httputil.NewChunkedWriter(out)
	_, _ = out.Write(s.head)
	_, _ = chunks.Write(s.body)
	for piece := range slices.Chunk(pack, maxPacketBytes) {
		_, _ = chunks.Write(piece)
	}
	_ = chunks.Close()
	_, _ = out.WriteString("\r\n")
	return out.Flush()
}

var inflaters = sync.Pool{New: func() any { return new(gzip.Reader) }}

func readBody(response *http.Response, read func(io.Reader) (int64, error)) error {
	if response.Header.Get("Content-Encoding") != "gzip" {
		_, err := read(response.Body)
		return err
	}
	inflater := inflaters.Get().(*gzip.Reader)
	defer inflaters.Put(inflater)
	if err := inflater.Reset(response.Body); err != nil {
		return err
	}
	_, err := read(inflater)
	return err
}

// discover makes the GET with which a Git command begins.
func (s *Session) discover(repo, service, headers string, into *bytes.Buffer) error {
	s.body = s.body[:0]
	r := request{method: http.MethodGet, path: [3]string{"/", repo, ".git/info/refs?service=" + service}, headers: "Accept: */*\r\nPragma: no-cache\r\n" + headers}
	r.anonymous = s.anew && s.conn == nil
	err := s.repeatable(r, into)
	var status *StatusError
	if r.anonymous && errors.As(err, &status) && status.Code == http.StatusUnauthorized {
		r.anonymous = false
		return s.repeatable(r, into)
	}
	return err
}

// Ping makes one round trip to a gateway, which asks no other process.
func (s *Session) Ping() error {
	s.body = s.body[:0]
	return s.once(request{method: http.MethodGet, path: [3]string{"/healthz"}, anonymous: true}, &s.answer)
}

// Call makes a request of the API, at a path below /api/v1/. It may be sent more than once.
func (s *Session) Call(method, path, body string) ([]byte, error) {
	s.body = append(s.body[:0], body...)
	err := s.repeatable(request{method: method, path: [3]string{"/api/v1/", path}, headers: "Content-Type: application/json\r\n"}, &s.answer)
	return s.answer.Bytes(), err
}
