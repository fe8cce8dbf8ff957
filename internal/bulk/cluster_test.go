package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/admission"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/store"
	"quorate/internal/transport"
)

const (
	repo    = "team/repo"
	main    = "refs/heads/main"
	timeout = 30 * time.Second
)

var quiet = slog.New(slog.DiscardHandler)

// cluster is three real stores and servers, to which the test plays coordinator.
type cluster struct {
	t       *testing.T
	work    *gittest.Repo
	a, b, c *node
	nodes   []*node
	config  *pb.Config
	gateway *Client
}

type node struct {
	name, dir, address string
	store              *store.Store
	server             *Server
	port               net.Listener
	peers              *peers
	damaged            atomic.Bool
	// stalled keeps Await waiting.
	stalled atomic.Bool
	// The node stops sending, without closing anything, after it has sent allowance bytes.
	sent, allowance atomic.Int64
}

func (n *node) Damaged(string) { n.damaged.Store(true) }

func (n *node) Await(ctx context.Context, _ string, _ uint64) error {
	if n.stalled.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

type meteredListener struct {
	net.Listener
	node *node
}

func (l meteredListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &meteredConn{Conn: c, node: l.node}, err
}

type meteredConn struct {
	net.Conn
	node *node
	cut  atomic.Bool
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if c.cut.Load() || c.node.sent.Load() >= c.node.allowance.Load() {
		c.cut.Store(true)
		return len(p), nil
	}
	c.node.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

const unlimited = 1 << 60

func newCluster(t *testing.T, format git.Format, adjust ...func(*ServerOptions)) *cluster {
	c := &cluster{t: t, work: gittest.New(t, format), config: &pb.Config{}}
	ca := authtest.NewCA(t)
	var addresses sync.Map
	client := func(name string, role auth.Role) *Client {
		client := NewClient(ClientOptions{TLS: ca.TLS(name, role), Log: quiet, Address: func(node string) string {
			address, _ := addresses.Load(node)
			return address.(string)
		}})
		t.Cleanup(client.Close)
		return client
	}
	for i, name := range []string{"a", "b", "c"} {
		n := &node{name: name, dir: t.TempDir()}
		n.allowance.Store(unlimited)
		var err error
		n.store, err = store.Open(store.Options{Dir: n.dir, Groups: 4, Log: quiet})
		require.NoError(t, err)
		t.Cleanup(func() { n.store.Close() })
		require.NoError(t, n.store.Start(uint64(i+1)))

		opts := ServerOptions{Queue: admission.NewQueue(&admission.Load{}, admission.NodePolicies()), Store: n.store, Replica: n, Log: quiet}
		for _, change := range adjust {
			change(&opts)
		}
		n.server, err = NewServer(opts)
		require.NoError(t, err)
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		n.port, n.address = l, l.Addr().String()
		addresses.Store(name, n.address)
		messages := transport.New(transport.Options{Name: name, TLS: ca.TLS(name, auth.Node), Log: quiet})
		streams := messages.Listen(meteredListener{l, n})
		go func() { _ = n.server.Serve(streams) }()
		t.Cleanup(messages.Close)
		t.Cleanup(n.server.Close)

		n.peers = client(name, auth.Node).Peers(n.store).(*peers)
		c.nodes = append(c.nodes, n)
		c.config.Members = append(c.config.Members, &pb.Member{Node: name, Disk: uint64(i + 1)})
	}
	c.a, c.b, c.c = c.nodes[0], c.nodes[1], c.nodes[2]
	c.gateway = client("gateway", auth.Gateway)
	c.setMeta(repo, c.meta(1), c.nodes...)
	return c
}

func (c *cluster) meta(generation uint64) *pb.Meta {
	return &pb.Meta{Generation: generation, StorageId: generation, Format: pb.ObjectFormat(c.work.Format), Head: main}
}

func (c *cluster) row(n *node) *pb.Row {
	row, err := n.store.Row(repo)
	require.NoError(c.t, err)
	return row
}

func (c *cluster) setMeta(name string, meta *pb.Meta, on ...*node) {
	c.publish(name, &pb.Push{Op: pb.Op_OP_CREATE}, &pb.Outcome{Meta: meta}, nil, on)
}

func (c *cluster) publish(name string, push *pb.Push, outcome *pb.Outcome, pack []byte, on []*node) {
	push.Id, push.TimeMs, outcome.Verdict = []byte(rand.Text()), time.Now().UnixMilli(), pb.Verdict_ACCEPTED
	voted := []*pb.Voted{{Push: push, Outcome: outcome, Vote: protocol.VoteOn(name, 0, push, outcome)}}
	for _, n := range on {
		view, err := n.store.View(name)
		require.NoError(c.t, err)
		var checked replica.Checked
		if push.Pack != nil {
			checked, err = view.Check(push, pack, nil)
			require.NoError(c.t, err)
		}
		entry, state := protocol.NextEntry(view.Row().GetState(), voted, push.TimeMs)
		view.Close()
		require.NoError(c.t, n.store.Publish(name, state, entry, []replica.Checked{checked}))
	}
}

// push sets ref to its value in the work tree.
func (c *cluster) push(ref string, on ...*node) {
	view, err := on[0].store.View(repo)
	require.NoError(c.t, err)
	old, err := view.Ref(ref)
	view.Close()
	require.NoError(c.t, err)
	revisions := []string{ref}
	if old != nil {
		revisions = append(revisions, "^"+git.IDOf(old).String())
	}
	pack, id := c.work.Pack(revisions...), c.work.ID(ref)
	push := pushOf(pack)
	push.Updates = []*pb.Update{{Ref: ref, Old: old, New: id.Bytes()}}
	outcome := &pb.Outcome{}
	if peeled := c.work.ID(ref + "^{}"); peeled != id {
		outcome.Tags = []*pb.Ref{{Name: ref, Id: id.Bytes(), Peeled: peeled.Bytes()}}
	}
	if push.Pack.Staged = len(pack) > protocol.MaxInlinePackBytes; push.Pack.Staged {
		for _, n := range on {
			require.NoError(c.t, n.store.Stage(c.t.Context(), repo, push, bytes.NewReader(pack)))
		}
		pack = nil
	}
	c.publish(repo, push, outcome, pack, on)
}

func pushOf(pack []byte) *pb.Push {
	push := &pb.Push{Pack: protocol.InlinePack(pack), Rules: &pb.Rules{Version: protocol.RulesVersion}}
	push.Pack.Staged = true
	return push
}

// commit adds a file of so many bytes that do not compress.
func (c *cluster) commit(size int) git.ID { return c.work.Commit("add", rand.Text(), noise(size)) }

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

func (c *cluster) source(nodes ...string) Source {
	return Source{Repo: repo, Min: c.row(c.a).State.Position, Nodes: nodes}
}

// spoil overwrites the middle of each of a node's packs.
func (c *cluster) spoil(n *node) {
	spoiled := 0
	require.NoError(c.t, filepath.WalkDir(n.dir, func(path string, _ os.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pack" {
			return err
		}
		spoiled++
		require.NoError(c.t, os.Chmod(path, 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		defer file.Close()
		_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 512), 20)
		return err
	}))
	require.Positive(c.t, spoiled)
}

// alterRef changes a reference, but not the digest.
func (c *cluster) alterRef(n *node) {
	old := c.row(n).State
	voted := []*pb.Voted{{Push: &pb.Push{Id: []byte("x")}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}
	entry, state := protocol.NextEntry(old, voted, time.Now().UnixMilli())
	voted[0].Push.Updates = []*pb.Update{{Ref: "refs/heads/stray", New: c.work.ID("main").Bytes()}}
	require.NoError(c.t, n.store.Publish(repo, state, entry, []replica.Checked{nil}))
}

func (c *cluster) requireSound(n *node) {
	found, err := c.gateway.Verify(c.t.Context(), n.name, []Source{{Repo: repo}})
	require.NoError(c.t, err)
	require.Empty(c.t, found[0].Fault)
	require.Equal(c.t, c.row(c.a).State.Id, found[0].State.Id)
}
