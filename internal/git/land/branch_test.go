package land_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/git/land"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// files maps a path to its content. Content that starts with "#!" is executable, and "->" is a symbolic link.
type files map[string]string

// branch is main on a server, which has every commit that the test makes.
type branch struct {
	t        *testing.T
	store    *gittest.Store
	graph    *graph.Cache
	index    index
	tip      git.ID
	settings pb.Settings
	rewinds  *pb.Rewinds
	rows     []*pb.Consumed
	// reads counts the objects that the last plain push read.
	reads int
	// keepsSkips has landings stored as at level 5: with skips in the rewinds, and with no rows.
	keepsSkips bool
	// made lists the objects in the order in which they came.
	made []git.ID
}

func newBranch(t *testing.T, format git.Format, first files) *branch {
	b := &branch{t: t, store: gittest.NewStore(t, format), graph: graph.NewCache(), index: newIndex()}
	b.tip = b.commitTree(b.tree(first))
	return b
}

func (b *branch) add(object git.Object) git.ID {
	b.made = append(b.made, b.store.Add(object))
	return b.made[len(b.made)-1]
}

func (b *branch) tree(all files) git.ID {
	entries, folders := map[string][]byte{}, map[string]files{}
	for path, content := range all {
		if folder, rest, nested := strings.Cut(path, "/"); nested {
			if folders[folder] == nil {
				folders[folder] = files{}
			}
			folders[folder][rest] = content
			continue
		}
		mode := "100644 "
		if rest, executable := strings.CutPrefix(content, "#!"); executable {
			mode, content = "100755 ", rest
		} else if target, link := strings.CutPrefix(content, "->"); link {
			mode, content = "120000 ", target
		}
		entries[path] = gittest.Entry(mode+path, b.add(gittest.Blob(content)))
	}
	for name, inside := range folders {
		delete(entries, name)
		entries[name+"/"] = gittest.Entry("40000 "+name, b.tree(inside))
	}
	var sorted [][]byte
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		sorted = append(sorted, entries[name])
	}
	return b.add(gittest.Tree(sorted...))
}

func (b *branch) read(id git.ID, kind git.Kind) []byte {
	data, err := git.ReadAs(b.store, id, kind)
	require.NoError(b.t, err)
	return data
}

func (b *branch) header(commit git.ID) git.CommitHeader {
	header, err := git.ReadCommit(b.store, commit)
	require.NoError(b.t, err)
	return header
}

func (b *branch) files(commit git.ID) files {
	all := files{}
	var visit func(prefix string, tree git.ID)
	visit = func(prefix string, tree git.ID) {
		for e := b.store.Format().Entries(b.read(tree, git.Tree)); e.Exists(); e.Next() {
			if path := prefix + string(e.Name()); e.Kind() == git.Tree {
				visit(path+"/", e.ID())
			} else {
				all[path] = map[string]string{"100755": "#!", "120000": "->"}[string(e.Raw[:6])] + string(b.read(e.ID(), git.Blob))
			}
		}
	}
	visit("", b.header(commit).Tree)
	return all
}

// now is the date of the newest commit that the test may have made.
func (b *branch) now() int64 { return int64(1000 + len(b.made) - 1) }

// commitTree makes a commit unlike any other.
func (b *branch) commitTree(tree git.ID, parents ...git.ID) git.ID {
	return b.add(gittest.Commit(tree, 1000+len(b.made), fmt.Sprint("change ", len(b.made)), parents...))
}

// commit makes a child of parent. An empty content removes a path.
func (b *branch) commit(parent git.ID, changes files) git.ID {
	all := b.files(parent)
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_, content string) bool { return content == "" })
	return b.commitTree(b.tree(all), parent)
}

func (b *branch) consumed(commit []byte) ([]*pb.Consumed, error) {
	return slices.DeleteFunc(slices.Clone(b.rows), func(row *pb.Consumed) bool { return !bytes.Equal(row.Commit, commit) }), nil
}

// push moves the branch by a plain push, forced or not. It returns the new tip.
func (b *branch) push(to git.ID) git.ID {
	return b.pushAt(b.now(), "refs/heads/main", to)
}

// pushAt is push at a time in seconds, under any name, and beside other updates. A zero to is a delete.
func (b *branch) pushAt(now int64, name string, to git.ID, others ...*pb.Update) git.ID {
	own := &pb.Update{Ref: name, Old: b.tip.Bytes(), New: to.Bytes()}
	push := &pb.Push{TimeMs: now * 1000, Rules: &pb.Rules{Version: protocol.RulesVersion}, Updates: append([]*pb.Update{own}, others...)}
	moves := policy.WatchedMoves(&pb.Meta{Head: "refs/heads/main", Settings: &pb.Settings{Landing: true}}, push)
	if len(moves) == 0 {
		b.tip = to
		return to
	}
	moves[0].Rewinds = b.rewinds
	source := &readCounter{Source: &b.store.Source}
	rewinds, err := land.Rewind(graph.Repo{Source: source, Ceiling: b.index.Ceiling}, push, moves)
	require.NoError(b.t, err)
	b.reads = source.reads
	b.rewinds = cmp.Or(rewinds[0], b.rewinds)
	b.tip = to
	return to
}

// try lands head, and requires the same of a replica that has nothing cached. It returns the outcome, or why not.
func (b *branch) try(head git.ID) (outcome *pb.Outcome, refusal string) {
	b.t.Helper()
	attempt := func(cache *graph.Cache, stored index) (*intake.Checked, *pb.Outcome, error) {
		push := landing(head)
		checked, err := intake.Repo{Source: &b.store.Source, Graph: cache, Index: stored}.Check(push, nil, nil)
		require.NoError(b.t, err)
		outcome, err := checked.Land(b.tip.Bytes(), &b.settings, b.rewinds, b.consumed)
		return checked, outcome, err
	}
	_, cold, coldErr := attempt(nil, index{})
	if len(b.index.segments) > 0 {
		_, indexed, err := attempt(nil, b.index)
		require.Equal(b.t, coldErr, err)
		require.True(b.t, cold.EqualVT(indexed))
	}
	checked, outcome, err := attempt(b.graph, b.index)
	require.Equal(b.t, coldErr, err)
	require.True(b.t, cold.EqualVT(outcome))
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		require.Equal(b.t, pb.Verdict_CONFLICT, rejection.Verdict)
		return nil, rejection.Reason
	}
	require.NoError(b.t, err)
	require.True(b.t, b.remakes(head, b.tip, outcome, protocol.OldestLevel-1))
	if !b.settings.LandingMergeCommits {
		require.True(b.t, b.redo(head, b.tip, outcome))
	}
	b.store.Publish(checked.Objects())
	for id := range checked.Objects() {
		b.made = append(b.made, id)
		uncached := b.store.Source
		uncached.Cache = nil
		object, err := uncached.Read(id)
		require.NoError(b.t, err)
		require.Equal(b.t, id, gittest.Hash(b.store.Format(), object))
	}
	require.Empty(b.t, outcome.Rewound, "the landings of one entry do not see each other's")
	b.tip = git.IDOf(outcome.Landed.New)
	for _, row := range outcome.Consumed {
		if !b.keepsSkips {
			b.rows = append(b.rows, row)
		} else if row.LeftOut {
			skip := &pb.Skip{Commit: binary.BigEndian.Uint64(row.Commit), Old: row.Old, New: outcome.Landed.New}
			b.rewinds = protocol.JoinRewinds(b.rewinds, &pb.Rewinds{Skips: []*pb.Skip{skip}})
		}
	}
	return outcome, ""
}

// forgetSkips does what level 5 did with the skips for which it had no room. The mark is the tip that the last of them found.
func (b *branch) forgetSkips() {
	b.rewinds.Skips, b.rewinds.SkipsWholeFrom = nil, b.rewinds.Skips[len(b.rewinds.Skips)-1].Old
}

// redo is what a replica does that has missed the vote.
func (b *branch) redo(head, tip git.ID, won *pb.Outcome) bool {
	return b.remakes(head, tip, won, protocol.RulesVersion)
}

// remakes is redo for an entry of any level.
func (b *branch) remakes(head, tip git.ID, won *pb.Outcome, level uint32) bool {
	push := landing(head)
	push.Rules.Version = level
	checked, err := intake.Repo{Source: &b.store.Source}.Check(push, nil, nil)
	require.NoError(b.t, err)
	same, err := checked.Redo(tip.Bytes(), &b.settings, won)
	require.NoError(b.t, err)
	return same
}

func (b *branch) land(head git.ID) *pb.Outcome {
	b.t.Helper()
	outcome, refusal := b.try(head)
	require.Empty(b.t, refusal)
	return outcome
}

func (b *branch) refuses(head git.ID, reason string) {
	b.t.Helper()
	_, refusal := b.try(head)
	require.Contains(b.t, refusal, reason)
}

// revert returns a commit that undoes another, on top of that one.
func (b *branch) revert(commit git.ID) git.ID {
	return b.commitTree(b.header(b.header(commit).FirstParent()).Tree, commit)
}

func (b *branch) signed(commit git.ID) git.ID {
	data := strings.Replace(string(b.read(commit, git.Commit)), "\n\n", "\ngpgsig -----BEGIN-----\n -----END-----\n\n", 1)
	return b.add(git.Object{Kind: git.Commit, Data: []byte(data)})
}

// numbered returns twenty lines, with the given ones edited.
func numbered(edited ...int) string {
	var text strings.Builder
	for n := range 20 {
		if slices.Contains(edited, n) {
			text.WriteString("edited ")
		}
		fmt.Fprintln(&text, "line", n)
	}
	return text.String()
}
