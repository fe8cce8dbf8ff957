// Package nodetest runs three real stores with streams between them, for tests that play the coordinator.
package nodetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/jobs"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/store"
	"quorate/internal/transport"
)

const (
	// Repo exists on every node of a new cluster.
	Repo = "team/repo"
	// Main is its default branch.
	Main = "refs/heads/main"
	// Unlimited is the allowance of a node that is not cut off.
	Unlimited = 1 << 60
)

// Quiet logs nothing.
var Quiet = slog.New(slog.DiscardHandler)

// Cluster is three nodes, a work tree to push from, and a gateway's client.
type Cluster struct {
	T       *testing.T
	Work    *gittest.Repo
	A, B, C *Node
	Nodes   []*Node
	Config  *pb.Config
	Gateway *streams.Client
}

// Node is a store, with a server and a client.
type Node struct {
	Name, Dir string
	Store     *store.Store
	Views     *views.Opener
	Jobs      *jobs.Scheduler
	Server    *streams.Server
	Client    *streams.Client
	Port      net.Listener
	// Reported says that a service has found damage.
	Reported atomic.Bool
	// Stalled keeps Await waiting.
	Stalled atomic.Bool
	// The node stops sending, without closing anything, once Sent reaches Allowance.
	Sent, Allowance atomic.Int64
	wasCut          atomic.Bool
}

// Damaged implements views.Replica.
func (n *Node) Damaged(string) { n.Reported.Store(true) }

// Await implements views.Replica.
func (n *Node) Await(ctx context.Context, _ string, _ uint64) error {
	if n.Stalled.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

type meteredListener struct {
	net.Listener
	node *Node
}

func (l meteredListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &meteredConn{Conn: c, node: l.node}, err
}

type meteredConn struct {
	net.Conn
	node *Node
	cut  atomic.Bool
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if c.cut.Load() || c.node.Sent.Load() >= c.node.Allowance.Load() {
		c.cut.Store(true)
		c.node.wasCut.Store(true)
		return len(p), nil
	}
	c.node.Sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// New starts a cluster, each of whose nodes has the service that serve returns.
func New(t *testing.T, format git.Format, serve func(*Node) streams.Service) *Cluster {
	c := &Cluster{T: t, Work: gittest.New(t, format), Config: &pb.Config{}}
	ca := authtest.NewCA(t)
	var addresses sync.Map
	reachable := func(name string) bool {
		return !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Name == name && n.wasCut.Load() })
	}
	client := func(name string, role auth.Role) *streams.Client {
		client := streams.NewClient(streams.ClientOptions{TLS: ca.TLS(name, role), Reachable: reachable, Address: func(node string) string {
			address, _ := addresses.Load(node)
			return address.(string)
		}})
		t.Cleanup(client.Close)
		return client
	}
	for i, name := range []string{"a", "b", "c"} {
		n := &Node{Name: name, Dir: t.TempDir()}
		n.Allowance.Store(Unlimited)
		var err error
		n.Store, err = store.Open(store.Options{Dir: n.Dir, Groups: 4, Log: Quiet})
		require.NoError(t, err)
		t.Cleanup(func() { n.Store.Close() })
		require.NoError(t, n.Store.Start(uint64(i+1)))

		n.Views, n.Jobs = views.New(n.Store, n, Quiet), jobs.New(jobs.Options{})
		t.Cleanup(n.Views.Close)
		n.Server = streams.NewServer(serve(n))
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		n.Port = l
		addresses.Store(name, l.Addr().String())
		messages := transport.New(transport.Options{Name: name, TLS: ca.TLS(name, auth.Node), Log: Quiet})
		port := messages.Listen(meteredListener{l, n})
		go func() { _ = n.Server.Serve(port) }()
		t.Cleanup(messages.Close)
		t.Cleanup(n.Server.Close)

		n.Client = client(name, auth.Node)
		c.Nodes = append(c.Nodes, n)
		c.Config.Members = append(c.Config.Members, &pb.Member{Node: name, Disk: uint64(i + 1)})
	}
	c.A, c.B, c.C = c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.Gateway = client("gateway", auth.Gateway)
	c.SetMeta(Repo, c.Meta(1), c.Nodes...)
	return c
}

// Meta describes a generation of a repository.
func (c *Cluster) Meta(generation uint64) *pb.Meta {
	return &pb.Meta{Generation: generation, StorageId: generation, Format: pb.ObjectFormat(c.Work.Format), Head: Main}
}

// Row returns a node's row of Repo.
func (c *Cluster) Row(n *Node) *pb.Row {
	row, err := n.Store.Row(Repo)
	require.NoError(c.T, err)
	return row
}

// SetMeta creates or deletes a repository on some nodes.
func (c *Cluster) SetMeta(name string, meta *pb.Meta, on ...*Node) {
	c.Publish(name, &pb.Push{Op: pb.Op_OP_CREATE}, &pb.Outcome{Meta: meta}, nil, on)
}

// Publish applies a push on some nodes.
func (c *Cluster) Publish(name string, push *pb.Push, outcome *pb.Outcome, pack []byte, on []*Node) {
	push.Id, push.TimeMs, outcome.Verdict = []byte(rand.Text()), time.Now().UnixMilli(), pb.Verdict_ACCEPTED
	voted := []*pb.Voted{{Push: push, Outcome: outcome, Vote: protocol.VoteOn(name, 0, push, outcome)}}
	for _, n := range on {
		view, err := n.Store.View(name)
		require.NoError(c.T, err)
		var checked replica.Checked
		if push.Pack != nil {
			checked, err = view.Check(push, pack, nil)
			require.NoError(c.T, err)
		}
		entry, state := protocol.NextEntry(view.Row().GetState(), voted, push.TimeMs)
		view.Close()
		require.NoError(c.T, n.Store.Publish(name, state, entry, []replica.Checked{checked}))
	}
}

// Push sets ref to its value in the work tree.
func (c *Cluster) Push(ref string, on ...*Node) {
	view, err := on[0].Store.View(Repo)
	require.NoError(c.T, err)
	old, err := view.Ref(ref)
	view.Close()
	require.NoError(c.T, err)
	revisions := []string{ref}
	if old != nil {
		revisions = append(revisions, "^"+git.IDOf(old).String())
	}
	pack, id := c.Work.Pack(revisions...), c.Work.ID(ref)
	push := PushOf(pack)
	push.Updates = []*pb.Update{{Ref: ref, Old: old, New: id.Bytes()}}
	outcome := &pb.Outcome{}
	if peeled := c.Work.ID(ref + "^{}"); peeled != id {
		outcome.Tags = []*pb.Ref{{Name: ref, Id: id.Bytes(), Peeled: peeled.Bytes()}}
	}
	push.Pack.Staged = len(pack) > protocol.MaxInlinePackBytes
	if push.Pack.Staged {
		for _, n := range on {
			require.NoError(c.T, n.Store.Stage(c.T.Context(), Repo, push, bytes.NewReader(pack)))
		}
		pack = nil
	}
	c.Publish(Repo, push, outcome, pack, on)
}

// PushOf returns a push of a staged pack.
func PushOf(pack []byte) *pb.Push {
	push := &pb.Push{Pack: protocol.InlinePack(pack), Rules: &pb.Rules{Version: protocol.RulesVersion}}
	push.Pack.Staged = true
	return push
}

// Commit adds a file of so many bytes that do not compress.
func (c *Cluster) Commit(size int) git.ID { return c.Work.Commit("add", rand.Text(), Noise(size)) }

// Noise returns bytes that do not compress.
func Noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// Spoil overwrites the middle of each of a node's packs.
func (c *Cluster) Spoil(n *Node) {
	spoiled := 0
	require.NoError(c.T, filepath.WalkDir(n.Dir, func(path string, _ os.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pack" {
			return err
		}
		spoiled++
		require.NoError(c.T, os.Chmod(path, 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.T, err)
		defer file.Close()
		_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 512), 20)
		return err
	}))
	require.Positive(c.T, spoiled)
}

// AlterRef changes a reference, but not the digest.
func (c *Cluster) AlterRef(n *Node) {
	old := c.Row(n).State
	voted := []*pb.Voted{{Push: &pb.Push{Id: []byte("x")}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}
	entry, state := protocol.NextEntry(old, voted, time.Now().UnixMilli())
	voted[0].Push.Updates = []*pb.Update{{Ref: "refs/heads/stray", New: c.Work.ID("main").Bytes()}}
	require.NoError(c.T, n.Store.Publish(Repo, state, entry, []replica.Checked{nil}))
}

// RequireSound checks that a node's copy of Repo is sound, and equal to A's.
func (c *Cluster) RequireSound(n *Node) {
	state, err := n.Views.Verify(c.T.Context(), Repo)
	require.NoError(c.T, err)
	require.Equal(c.T, c.Row(c.A).State.Id, state.Id)
}

// HasStaged reports whether a node holds a pack as it was sent.
func (c *Cluster) HasStaged(n *Node, pack []byte) bool {
	staged, err := n.Store.Staged(c.T.Context(), Repo, PushOf(pack).Pack)
	if err != nil {
		return false
	}
	defer staged.Close()
	got, err := io.ReadAll(staged)
	return err == nil && bytes.Equal(pack, got)
}
