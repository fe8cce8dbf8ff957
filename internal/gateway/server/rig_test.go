package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth/authtest"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/httploop"
	"quorate/internal/git/signing"
	"quorate/internal/git/signing/signingtest"
	"quorate/internal/git/wire"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
	"quorate/internal/services/reads"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/staging"
	"quorate/internal/services/streams"
)

// cluster stands for the replicas of one repository. It believes any pack.
type cluster struct {
	router.Cluster
	reader

	mu       sync.Mutex
	position uint64
	meta     *pb.Meta
	refs     map[string][]byte
	// applied has the accepted pushes by position. Entries up to trimmed are not served.
	applied map[uint64][]*pb.Voted
	trimmed uint64
	// pageEntries, unless it is zero, is the most entries that one read gives.
	pageEntries uint32
	// answer, if set, is given to every push.
	answer *router.Answer
	// onStage, if set, is called as a pack is staged, and says how that ends.
	onStage func(*pb.Config) error
	// onPush, if set, is called as a push arrives.
	onPush func()
	// onLocate, if set, says how each Locate ends.
	onLocate func() error
	// large makes every fetch too large for a message.
	large bool
	// fetched has the answers to the next rounds of fetches.
	fetched []*pb.Fetched
	reads   int
	// locates and uploads count what they say, and pushes and staged hold what arrived.
	locates int
	uploads int
	pushes  []*pb.Push
	staged  [][]byte
}

// change is a write through some other gateway.
func (c *cluster) change(edit func(*pb.Meta, map[string][]byte)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.position++
	c.meta = c.meta.CloneVT()
	edit(c.meta, c.refs)
}

func (c *cluster) set(ref string, id []byte) {
	c.change(func(_ *pb.Meta, refs map[string][]byte) { refs[ref] = id })
}

func (c *cluster) configure(settings *pb.Settings) {
	c.change(func(meta *pb.Meta, _ map[string][]byte) { meta.Settings = settings })
}

func (c *cluster) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	c.mu.Lock()
	onLocate := c.onLocate
	c.mu.Unlock()
	if onLocate != nil {
		if err := onLocate(); err != nil {
			return router.Place{}, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.locates++
	return router.Place{Repo: repo, Position: c.position, ID: protocol.ShortID(fmt.Append(nil, c.position))}, nil
}

func (c *cluster) Read(_ context.Context, _ router.Place, read *pb.Read) (*pb.Reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var digest protocol.Digest
	c.reads++
	reading := &pb.Reading{Large: c.large}
	if read.GetFetch() != nil && len(c.fetched) > 0 {
		reading.Fetched, c.fetched = c.fetched[0], c.fetched[1:]
	}
	for name, id := range c.refs {
		digest.Change(name, nil, id)
		reading.Refs = append(reading.Refs, &pb.Ref{Name: name, Id: id})
	}
	if asked := read.GetEntries(); asked != nil {
		if asked.After < c.trimmed {
			return nil, router.ErrTrimmed
		}
		for at := asked.After + 1; at <= min(c.position, asked.After+uint64(min(asked.Limit, cmp.Or(c.pageEntries, asked.Limit)))); at++ {
			reading.Entries = append(reading.Entries, &pb.Entry{Position: at, Pushes: c.applied[at]})
		}
	}
	reading.State = &pb.State{Position: c.position, Id: fmt.Append(nil, c.position), Meta: c.meta, Digest: digest.Bytes()}
	return reading, nil
}

func (*cluster) ReadSpans(context.Context, string, *pb.ReadRefs) (router.Confirmed, error) {
	return router.Confirmed{}, router.ErrUnconfirmed
}

func (c *cluster) Push(_ string, push *pb.Push, _ []byte) router.Answer {
	if c.order(); c.onPush != nil {
		c.onPush()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pushes = append(c.pushes, push)
	switch {
	case c.answer != nil:
		return *c.answer
	case push.Generation != c.meta.Generation:
		return decided(&pb.Outcome{Verdict: pb.Verdict_WRONG_GENERATION}, c.position)
	case !push.OldSettings.EqualVT(c.meta.Settings):
		return decided(&pb.Outcome{Verdict: pb.Verdict_STALE}, c.position)
	}
	for _, u := range push.Updates {
		if now := c.refs[u.Ref]; !bytes.Equal(now, u.Old) {
			return decided(&pb.Outcome{Verdict: pb.Verdict_STALE, Ref: u.Ref, Seen: []*pb.Ref{{Name: u.Ref, Id: now}}}, c.position)
		}
	}
	for _, u := range push.Updates {
		c.refs[u.Ref] = u.New
	}
	c.position++
	c.applied[c.position] = []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}
	return decided(&pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, c.position)
}

func (c *cluster) Stage(_ context.Context, group *pb.Config, _ string, _ uint64, push *pb.Push, pack staging.Spool) (uint64, error) {
	defer pack.Close()
	data, err := io.ReadAll(io.NewSectionReader(pack, 0, int64(push.Pack.Size)))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.staged = append(c.staged, data); err == nil && c.onStage != nil {
		return 0, c.onStage(group)
	}
	return 0, err
}

func (c *cluster) Upload(_ *pb.Config, _ string, _ *pb.Push, pack staging.Spool) *staging.Upload {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uploads++
	pack.Close()
	return nil
}

func (*cluster) Hold(context.Context, *pb.Config, string, *pb.Push, []byte) error { return nil }

// rig is a gateway in front of a cluster.
type rig struct {
	*cluster
	t       testing.TB
	gateway *parts
	routes  *routes
	log     *lines
	server  *httploop.Server
	url     string
	client  *http.Client
	token   string
	header  http.Header
}

func newRig(t testing.TB, tweaks ...func(*config.Gateway)) *rig {
	cfg := config.DefaultGateway()
	cfg.State, cfg.Webhooks.Allow = t.TempDir(), []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	for _, tweak := range tweaks {
		tweak(cfg)
	}
	c := &cluster{
		position: 1, refs: map[string][]byte{}, applied: map[uint64][]*pb.Voted{},
		meta: &pb.Meta{Generation: 1, StorageId: 1, Head: "refs/heads/main", Settings: &pb.Settings{}},
	}
	access, admin := authtest.NewAccess(t)
	log := &lines{}
	g := assemble(options{
		Config: cfg, Cluster: c, Reads: c, Stager: c, Map: protocol.NewMap(1), Access: access, Up: func(string) bool { return true },
		Signing:     signing.NewRing(signingtest.NewTable()),
		Condition:   func(context.Context, string) (inspect.Condition, error) { return inspect.Condition{}, nil },
		Backlog:     func([]string) time.Duration { return 0 },
		WatchedFrom: func(*pb.Meta) int64 { return 0 },
		Rules:       func() uint32 { return 1 }, Log: slog.New(slog.NewTextHandler(log, nil)), LogLater: telemetry.Line.Log,
	})
	g.Map.Learn(&pb.Config{Version: 1, Members: []*pb.Member{{Node: "node1"}}})
	routes := newRoutes()
	routes.open(&endpoints{parts: g})
	r := &rig{cluster: c, t: t, gateway: g, routes: routes, log: log, token: admin.Secret, header: http.Header{}}
	r.serve("http://", nil, &http.Client{Transport: &http.Transport{}})
	return r
}

// serve has the rig's requests go from client to a new port.
func (r *rig) serve(scheme string, https *tls.Config, client *http.Client) {
	listener, err := listen("127.0.0.1:0")
	require.NoError(r.t, err)
	server, err := r.routes.serve(listener, https, &r.gateway.Config.Limits)
	require.NoError(r.t, err)
	r.server, r.url = server, scheme+listener.Addr().String()
	r.client = &http.Client{Transport: ordered{client.Transport.(*http.Transport), r.cluster}}
	r.t.Cleanup(func() { server.Close() })
}

// ordered takes the cluster's lock before a request and after its answer. The race detector sees no order through the loop's sockets.
type ordered struct {
	*http.Transport
	cluster *cluster
}

func (o ordered) RoundTrip(request *http.Request) (*http.Response, error) {
	o.cluster.order()
	response, err := o.Transport.RoundTrip(request)
	if err == nil {
		response.Body = orderedBody{response.Body, o.cluster}
	}
	return response, err
}

type orderedBody struct {
	io.ReadCloser
	cluster *cluster
}

func (b orderedBody) Close() error {
	b.cluster.order()
	return b.ReadCloser.Close()
}

func (c *cluster) order() {
	c.mu.Lock()
	defer c.mu.Unlock()
}

// eachHTTP runs test over HTTP/1.1 and HTTP/2.
func eachHTTP(t *testing.T, tweak func(*config.Gateway), test func(*testing.T, *rig)) {
	t.Parallel()
	for _, way := range []string{"HTTP1", "HTTP2"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tweak)
			if way == "HTTP2" {
				sample := httptest.NewUnstartedServer(nil)
				sample.EnableHTTP2 = true
				sample.StartTLS()
				sample.Close()
				r.serve("https://", sample.TLS, sample.Client())
			}
			test(t, r)
		})
	}
}

func (r *rig) request(method, path string, body io.Reader) *http.Request {
	request, err := http.NewRequest(method, r.url+path, body)
	require.NoError(r.t, err)
	request.Header = r.header.Clone()
	request.Header.Set("Content-Type", "application/x-"+path[strings.LastIndex(path, "/")+1:]+"-request")
	request.SetBasicAuth("anyone", r.token)
	return request
}

func (r *rig) do(method, path string, body []byte) (status int, text string) {
	response, err := r.client.Do(r.request(method, path, bytes.NewReader(body)))
	require.NoError(r.t, err)
	defer response.Body.Close()
	all, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return response.StatusCode, string(all)
}

const (
	openingPath = "/r.git/info/refs?service=git-receive-pack"
	pushPath    = "/r.git/git-receive-pack"
)

func (r *rig) advertisement() string {
	status, text := r.do(http.MethodGet, openingPath, nil)
	require.Equal(r.t, http.StatusOK, status, text)
	return text
}

// push returns the report, with its packets' lengths.
func (r *rig) push(pack []byte, updates ...*pb.Update) string {
	status, text := r.do(http.MethodPost, pushPath, pushBody(pack, updates...))
	require.Equal(r.t, http.StatusOK, status, text)
	return text
}

func pushBody(pack []byte, updates ...*pb.Update) (body []byte) {
	value := func(id []byte) []byte { return append(id, wire.ZeroID(max(20-len(id), 0))...) }
	capabilities := "\x00report-status-v2 side-band-64k"
	for _, u := range updates {
		body, capabilities = wire.Append(body, fmt.Sprintf("%x %x %s", value(u.Old), value(u.New), u.Ref), capabilities), ""
	}
	return append(append(body, wire.FlushPacket...), pack...)
}

func id(n byte) []byte { return bytes.Repeat([]byte{n}, 20) }

func create(ref string) *pb.Update { return &pb.Update{Ref: ref, New: id(1)} }

// packOf returns what looks like a pack of that many objects and bytes between header and checksum.
func packOf(objects uint32, size int) []byte {
	pack := append(binary.BigEndian.AppendUint32([]byte("PACK\x00\x00\x00\x02"), objects), make([]byte, size)...)
	sum := sha1.Sum(pack)
	return append(pack, sum[:]...)
}

var smallPack = packOf(3, 1500)

func (r *rig) requireNothingHeld() {
	require.Eventually(r.t, func() bool { return r.gateway.memory.Used()+r.gateway.spool.Used() == 0 }, time.Minute, time.Millisecond)
	left, err := os.ReadDir(r.gateway.Config.State)
	require.NoError(r.t, err)
	require.Empty(r.t, left)
}

func decided(outcome *pb.Outcome, position uint64) router.Answer {
	return router.Answer{Status: router.Decided, Outcome: outcome, Position: position}
}

func (r *rig) gitURL() string {
	return strings.Replace(r.url, "://", "://git:"+r.token+"@", 1) + "/r.git"
}

// lines is a log.
type lines struct {
	mu  sync.Mutex
	all []string
}

func (l *lines) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, string(line))
	return len(line), nil
}

// logged waits for a line that matches pattern.
func (r *rig) logged(pattern string) (line string) {
	wanted := regexp.MustCompile(pattern)
	require.Eventually(r.t, func() bool {
		r.log.mu.Lock()
		defer r.log.mu.Unlock()
		i := slices.IndexFunc(r.log.all, wanted.MatchString)
		if i >= 0 {
			line = r.log.all[i]
		}
		return i >= 0
	}, time.Minute, time.Millisecond, pattern)
	return line
}

func (*cluster) Round(context.Context, reads.Fetch) (*pb.Fetched, error) {
	return nil, streams.ErrUnavailable
}

func (*cluster) Pack(context.Context, reads.Fetch, *spool.Spool) (*spool.Reader, error) {
	return nil, streams.ErrUnavailable
}
