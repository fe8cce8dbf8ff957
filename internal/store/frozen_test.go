package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

// Each folder under testdata was written by the first version with that format,
// and is never changed. Beside it is a description of what it held.
var freeze = flag.Bool("freeze", false, "add a data folder in the present format to testdata")

func TestEveryFrozenFormatIsReadWhole(t *testing.T) {
	frozen := func(version int) string { return filepath.Join("testdata", fmt.Sprint("format", version)) }
	if *freeze {
		writeFrozen(t, frozen(formatVersion))
	}
	for version := 1; version <= formatVersion; version++ {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(frozen(version))))
		held, err := os.ReadFile(frozen(version) + ".txt")
		require.NoError(t, err)
		n := newNode(t, Options{Dir: dir})
		require.Equal(t, string(held), n.describe())

		require.NoError(t, n.Start(7))
		require.Contains(t, string(must(os.ReadFile(n.path(disk.StampFile)))), fmt.Sprintf(versionLine, formatVersion))
		require.NotEmpty(t, n.Unfinished())
		for _, name := range n.Unfinished() {
			n.publishRecorded(name)
		}
		require.NoError(t, n.purge())
		n.restart()
		require.True(t, version > 1 || n.keeper.queues[ancestryTask].Has("team/sha1"))
		require.NoError(t, n.traceAncestors("team/sha1"))
		tables, tags := n.view("team/sha1").state.tables, 0
		require.NoError(t, tables.Tags(git.IDOf(must(tables.Refs.Get("refs/tags/v1")).Peeled), nil, func(git.ID) { tags++ }))
		require.Equal(t, 1, tags)
		require.NotEmpty(t, n.ancestors("team/sha1"))
		for _, name := range n.names() {
			n.foldNow(name)
			n.requireSound(name)
		}
	}
}

func (n *node) names() (names []string) {
	require.NoError(n.t, n.Repos("", "", func(name string, _ *pb.Row) bool {
		names = append(names, name)
		return true
	}))
	return names
}

// publishRecorded runs a recorded entry from what the disk has kept of it, if there is one.
func (n *node) publishRecorded(name string) {
	v := n.view(name)
	entry := v.Row().Recorded.GetEntry()
	if entry == nil {
		return
	}
	push := entry.Pushes[0].Push
	var data []byte
	var err error
	if protocol.IsInline(push.Pack) {
		data, err = v.Pack(entry.Position, push)
		require.NoError(n.t, err)
	}
	check, err := v.Check(push, data, nil)
	require.NoError(n.t, err)
	state, follows := protocol.ApplyEntry(v.Row().State, entry)
	require.True(n.t, follows)
	require.NoError(n.t, n.Publish(name, state, entry, []replica.Checked{check}))
}

// describe reads everything, and checks the hashes that the protocol stores.
func (n *node) describe() string {
	var out strings.Builder
	watermark := n.Watermark()
	fmt.Fprintf(&out, "disk %d starts %d writes %d\n", watermark.Disk, watermark.Starts, watermark.Writes)
	for group := range uint32(testGroups) {
		promise := n.Promises()[group]
		fmt.Fprintf(&out, "group %d digest %x promise %d %d %q\n", group, n.positionsDigest(group), promise.GetVersion(), promise.GetRound(), promise.GetNode())
	}
	for _, name := range n.names() {
		n.describeRepo(&out, name)
	}
	return out.String()
}

func (n *node) describeRepo(out io.Writer, name string) {
	v := n.view(name)
	defer v.Close()
	row := v.Row()
	fmt.Fprintf(out, "\n%s: group %d exists %t wrong %t purging %t packs %d recent %d\n",
		name, n.group(name), protocol.Exists(row.State), row.Diverged, n.purges.Of(name) != nil,
		len(v.state.objects.Packs), v.state.objects.RecentSize().Objects)
	for _, ref := range snapshotOf(n.t, v, 0).Refs {
		fmt.Fprintf(out, "ref %s %x^%x\n", ref.Name, ref.Id, ref.Peeled)
	}
	var state *pb.State
	follow := func(what string, e *pb.Entry) {
		var follows bool
		state, follows = protocol.ApplyEntry(state, e)
		require.True(n.t, follows)
		voted := e.Pushes[0]
		require.Equal(n.t, voted.Vote, protocol.VoteOn(name, 0, voted.Push, voted.Outcome))
		_, keyedAt, err := v.Keyed(voted.Push.Key)
		require.NoError(n.t, err)
		fmt.Fprintf(out, "%s %d %x keyed %d\n", what, e.Position, e.Id, keyedAt)
	}
	require.NoError(n.t, v.Entries(0, func(e *pb.Entry) bool {
		follow("entry", e)
		return true
	}))
	require.True(n.t, state.EqualVT(row.State))
	if row.Recorded != nil {
		follow("recorded", row.Recorded.Entry)
	}

	require.NoError(n.t, v.Verify(n.t.Context()))
	dir, err := v.GitDir()
	require.NoError(n.t, err)
	defer dir.Close()
	objects, err := dir.Git().Output(n.t.Context(), nil, "cat-file", "--batch-all-objects", "--batch-check")
	require.NoError(n.t, err)
	fmt.Fprintf(out, "%s", objects)
}

// writeFrozen leaves a folder as a crash would, with a part of its log not yet in the database's files.
func writeFrozen(t *testing.T, to string) {
	require.NoDirExists(t, to, "raise formatVersion first")
	n := newNode(t, Options{})
	require.NoError(t, n.Start(7))
	require.NoError(t, n.Promise(1, epoch))
	clients := map[string]*gittest.Repo{}
	begin := func(name string, format git.Format) *gittest.Repo {
		clients[name] = gittest.New(t, format)
		n.create(name, format)
		n.grow(name, clients[name], 2)
		return clients[name]
	}
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		name := "team/" + format.String()
		client := begin(name, format)
		n.packNow(name)
		for range 8 {
			n.grow(name, client, 1)
			n.foldNow(name)
		}
		client.Commit("large", "large", "staged")
		n.stageHead(name, client).commit()
		client.Git("tag", "--message=release", "v1")
		n.run(name, "refs/tags/v1", client.ID("v1"), client.Pack("v1", "^HEAD")).commit()
		keyed := n.pushOf(name, "refs/heads/old", client.ID("HEAD~"), nil)
		keyed.Key = "once"
		p, err := n.check(name, keyed, nil)
		require.NoError(t, err)
		p.commit()
	}
	begin("deleted", git.SHA1)
	n.alter("deleted", func(m *pb.Meta) { m.DeletedMs = time.Now().UnixMilli() })
	begin("wrong", git.SHA1)
	require.NoError(t, n.MarkDiverged("wrong"))
	n.restart()

	for _, name := range []string{"team/sha1", "team/sha256"} {
		n.grow(name, clients[name], 2)
		clients[name].Commit("pending", "pending", name)
	}
	require.NoError(t, n.runHead("team/sha1", clients["team/sha1"]).record())
	require.NoError(t, n.stageHead("team/sha256", clients["team/sha256"]).record())
	begin("purged", git.SHA1)
	n.alter("purged", func(m *pb.Meta) { m.StorageId, m.DeletedMs = 0, time.Now().UnixMilli() })
	require.NoError(t, n.Sync())

	require.NoError(t, os.CopyFS(to, os.DirFS(n.path())))
	require.NoError(t, os.WriteFile(to+".txt", []byte(n.describe()), 0o600))
}

// positionsDigest returns a group's digest as the releases computed it, from positions alone. It checks the present one too.
func (n *node) positionsDigest(group uint32) (digest uint64) {
	repos, err := n.List(group)
	require.NoError(n.t, err)
	var present uint64
	for _, s := range repos {
		if s.Position > 0 {
			digest += xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(s.Repo), s.Position))
			present += protocol.GroupTerm(s.Repo, &pb.State{Position: s.Position, Id: s.Id})
		}
	}
	require.Equal(n.t, present, n.GroupDigest(group))
	return digest
}
