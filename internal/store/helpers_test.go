package store

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

const (
	testGroups = 4
	demo       = "team/../demo"
	main       = "refs/heads/main"
)

var epoch = &pb.Epoch{Version: 1, Round: 1, Node: "node1"}

// node drives a store as a replica does. Unless ScrubEvery is set, maintenance runs only when a test calls it.
type node struct {
	*Store
	t       testing.TB
	options Options
	// now stamps entries.
	now time.Time
}

func newNode(t testing.TB, options Options) *node {
	options.Groups, options.still, options.ReserveBytes = testGroups, options.ScrubEvery == 0, max(options.ReserveBytes, 1)
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	n := &node{t: t, options: options, now: time.Now()}
	n.open()
	return n
}

func (n *node) open() {
	s, err := Open(n.options)
	require.NoError(n.t, err)
	n.Store = s
	n.t.Cleanup(func() { _ = s.Close() })
	if !n.options.still {
		require.NoError(n.t, s.Start(1))
	}
}

func (n *node) restart() {
	require.NoError(n.t, n.Close())
	n.open()
}

func (n *node) view(repo string) *View {
	v, err := n.Read(repo)
	require.NoError(n.t, err)
	n.t.Cleanup(v.Close)
	return v
}

func (n *node) row(repo string) *pb.Row {
	row, err := n.Row(repo)
	require.NoError(n.t, err)
	return row
}

func (n *node) ref(repo, name string) git.ID {
	v := n.view(repo)
	defer v.Close()
	id, err := v.Ref(name)
	require.NoError(n.t, err)
	return git.IDOf(id)
}

func (n *node) has(id git.ID) bool {
	v := n.view(demo)
	defer v.Close()
	return must(v.state.source().Has(id))
}

// proposal is an entry that has been run.
type proposal struct {
	n      *node
	repo   string
	state  *pb.State
	entry  *pb.Entry
	checks []replica.Checked
}

func (n *node) propose(repo string, push *pb.Push, outcome *pb.Outcome, check replica.Checked) proposal {
	outcome.Verdict = pb.Verdict_ACCEPTED
	voted := &pb.Voted{Push: push, Outcome: outcome, Vote: protocol.VoteOn(repo, 0, push, outcome)}
	entry, state := protocol.NextEntry(n.row(repo).State, []*pb.Voted{voted}, n.now.UnixMilli())
	return proposal{n, repo, state, entry, []replica.Checked{check}}
}

func (p proposal) push() *pb.Push { return p.entry.Pushes[0].Push }
func (p proposal) publish() error { return p.n.Publish(p.repo, p.state, p.entry, p.checks) }
func (p proposal) record() error {
	return p.n.Record(p.repo, &pb.Recorded{Epoch: epoch, Entry: p.entry}, p.checks)
}

func (p proposal) commit() proposal {
	require.NoError(p.n.t, p.record())
	require.NoError(p.n.t, p.publish())
	return p
}

// alter commits a change of meta.
func (n *node) alter(repo string, edit func(*pb.Meta)) {
	meta := n.row(repo).State.Meta.CloneVT()
	if meta == nil {
		meta = &pb.Meta{Generation: 1, StorageId: 1, Head: main}
	}
	edit(meta)
	n.propose(repo, &pb.Push{Op: pb.Op_OP_CONFIGURE}, &pb.Outcome{Meta: meta}, nil).commit()
}

func (n *node) create(repo string, format git.Format) {
	n.alter(repo, func(m *pb.Meta) { m.Format = pb.ObjectFormat(format) })
}

// pushOf returns a push that sets a reference, from whatever it holds.
func (n *node) pushOf(repo, ref string, id git.ID, data []byte) *pb.Push {
	push := &pb.Push{
		Id: []byte(rand.Text()), Rules: &pb.Rules{Version: protocol.RulesVersion},
		Updates: []*pb.Update{{Ref: ref, Old: n.ref(repo, ref).Bytes(), New: id.Bytes()}},
	}
	if data != nil {
		push.Pack = protocol.InlinePack(data)
	}
	return push
}

func (n *node) check(repo string, push *pb.Push, data []byte) (proposal, error) {
	v, err := n.Read(repo)
	require.NoError(n.t, err)
	defer v.Close()
	check, err := v.Check(push, data, nil)
	if err != nil {
		return proposal{}, err
	}
	outcome := &pb.Outcome{}
	if u := push.Updates[0]; len(u.New) > 0 {
		_, peeled, err := check.Target(u.New)
		if err != nil {
			return proposal{}, err
		}
		if peeled != nil {
			outcome.Tags = []*pb.Ref{{Name: u.Ref, Id: u.New, Peeled: peeled}}
		}
	}
	return n.propose(repo, push, outcome, check), nil
}

func (n *node) run(repo, ref string, id git.ID, data []byte) proposal {
	p, err := n.check(repo, n.pushOf(repo, ref, id, data), data)
	require.NoError(n.t, err)
	return p
}

// packFor returns the thin pack that takes main from where the node has it to the client's HEAD.
func (n *node) packFor(repo string, client *gittest.Repo) []byte {
	if old := n.ref(repo, main); !old.IsZero() {
		return client.Pack("HEAD", "^"+old.String())
	}
	return client.Pack("HEAD")
}

// runHead runs a push of the client's HEAD to main.
func (n *node) runHead(repo string, client *gittest.Repo) proposal {
	return n.run(repo, main, client.ID("HEAD"), n.packFor(repo, client))
}

// stageHead is runHead for a large push.
func (n *node) stageHead(repo string, client *gittest.Repo) proposal {
	return n.stage(repo, client.ID("HEAD"), n.packFor(repo, client))
}

func (n *node) stage(repo string, tip git.ID, data []byte) proposal {
	push := n.pushOf(repo, main, tip, data)
	push.Pack.Staged = true
	require.NoError(n.t, n.Stage(n.t.Context(), repo, push, bytes.NewReader(data)))
	p, err := n.check(repo, push, nil)
	require.NoError(n.t, err)
	return p
}

// grow pushes commits that change one file a little, so that their packs are thin.
func (n *node) grow(repo string, client *gittest.Repo, commits int) (tip git.ID) {
	for range commits {
		tip = client.Commit("more", "file", string(bytes.Repeat([]byte("a line that stays\n"), 50))+rand.Text())
		n.runHead(repo, client).commit()
	}
	return tip
}

// started returns a node with one commit in demo.
func started(t *testing.T, options Options) (*node, *gittest.Repo) {
	t.Parallel()
	n, client := newNode(t, options), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	n.grow(demo, client, 1)
	return n, client
}

// snapshotOf returns a view's snapshot with the entries past after.
func snapshotOf(t testing.TB, v *View, after uint64) *pb.Snapshot {
	snapshot, err := v.Snapshot()
	if err == nil {
		err = v.RewindsAfter("", func(r *pb.Rewinds) bool { snapshot.Rewinds = append(snapshot.Rewinds, r); return true })
	}
	require.NoError(t, err)
	require.NoError(t, v.History(after, func(page []*pb.Entry) error {
		snapshot.Entries = append(snapshot.Entries, page...)
		return nil
	}))
	return snapshot
}

func (n *node) foldNow(repo string) {
	require.NoError(n.t, n.foldIf(repo, always))
}

// packNow moves all of a repository's recent objects to a pack of Git's.
func (n *node) packNow(repo string) {
	n.foldNow(repo)
	require.NoError(n.t, n.complete(n.ctx, repo, func(objects.Pack) bool { return true }))
}

// requireSound has both the store and stock Git check a repository.
func (n *node) requireSound(repo string) {
	n.t.Helper()
	require.NoError(n.t, UnlessOvertaken(func() error {
		v := n.view(repo)
		defer v.Close()
		if err := v.Verify(n.t.Context()); err != nil {
			return err
		}
		dir, err := v.GitDir()
		if err != nil {
			return err
		}
		defer dir.Close()
		requireFsck(n.t, dir.Path)
		return nil
	}))
}

func requireFsck(t testing.TB, dir string) {
	_, err := stock.Git{Dir: dir}.Output(t.Context(), nil, "fsck", "--full", "--strict")
	require.NoError(t, err)
}

func (n *node) glob(pattern string) []string {
	paths, err := filepath.Glob(n.path(pattern))
	require.NoError(n.t, err)
	return paths
}

// filesWith returns the files in the data folder that hold those bytes.
func (n *node) filesWith(needle string) (paths []string) {
	require.NoError(n.t, filepath.WalkDir(n.path(), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(needle)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// plain makes a client store and send objects uncompressed, so that their text can be found on the disk.
func plain(client *gittest.Repo) { client.Git("config", "core.compression", "0") }

// flip changes one bit of a file, in place.
func flip(t testing.TB, path string, offset func(data []byte) int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	at := offset(data)
	require.NoError(t, os.Chmod(path, 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func middle(data []byte) int { return len(data) / 2 }

func at(needle string) func([]byte) int {
	return func(data []byte) int { return bytes.Index(data, []byte(needle)) }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
