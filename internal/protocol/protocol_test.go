package protocol_test

import (
	"encoding/hex"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/protocol"
)

func accepted(push *protocol.Push, outcome *protocol.Outcome) *protocol.Voted {
	outcome.Verdict = protocol.Verdict_ACCEPTED
	return &protocol.Voted{Push: push, Outcome: outcome, Vote: protocol.VoteOn("p17", 7, push, outcome)}
}

func history() (*protocol.Entry, *protocol.State, *protocol.State) {
	meta := &protocol.Meta{Generation: 7, Shelf: 7, Head: "refs/heads/main"}
	_, created := (*protocol.State)(nil).Next([]*protocol.Voted{accepted(&protocol.Push{Op: protocol.Op_OP_CREATE}, &protocol.Outcome{Meta: meta})}, 1)
	push := &protocol.Push{
		Id: []byte("id"), Pusher: "ci", TimeMs: 2, Pack: protocol.InlinePack([]byte("PACK")),
		Updates: []*protocol.Update{{Ref: "refs/heads/main", New: []byte("commit")}, {Ref: "refs/tags/v1", New: []byte("tag")}},
	}
	tags := []*protocol.Ref{{Name: "refs/tags/v1", Id: []byte("tag"), Peeled: []byte("commit")}}
	entry, pushed := created.Next([]*protocol.Voted{accepted(push, &protocol.Outcome{Tags: tags})}, 2)
	return entry, created, pushed
}

// Stored states are checked against their ids, and nodes of different versions compare votes.
func TestHashesNeverChange(t *testing.T) {
	_, _, state := history()
	require.Equal(t, "dd536410d3fe9a562dedb7c517815cbf30995f8470d8bef0a7003f66ced406ab", hex.EncodeToString(state.Id))
	require.Equal(t, uint32(7778), protocol.GroupOf("p17", 16384))
	require.Equal(t, protocol.GroupOf("p17", 16384), protocol.GroupOf("p17~3", 16384))
}

func TestAnEntryFollowsOnlyItsParent(t *testing.T) {
	entry, created, pushed := history()
	next, ok := created.Apply(entry)
	require.True(t, ok)
	require.True(t, next.EqualVT(pushed))
	require.True(t, next.Holds(slices.Collect(entry.Refs())))
	require.Equal(t, []byte("commit"), slices.Collect(entry.Refs())[1].Peeled)
	_, ok = pushed.Apply(entry)
	require.False(t, ok)
}

func TestAnAlteredStateBreaksItsSeal(t *testing.T) {
	for name, alter := range map[string]func(*protocol.State){
		"position": func(s *protocol.State) { s.Position++ },
		"digest":   func(s *protocol.State) { s.Digest[0]++ },
		"head":     func(s *protocol.State) { s.Meta.Head = "refs/heads/other" },
		"settings": func(s *protocol.State) { s.Meta.Settings = &protocol.Settings{Landing: true} },
		"born":     func(s *protocol.State) { s.Born++ },
	} {
		_, _, state := history()
		require.True(t, state.Sealed())
		alter(state)
		require.False(t, state.Sealed(), name)
	}
}

func TestDigestFollowsChangesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var digest protocol.Digest
		values := map[string][]byte{}
		for range rapid.IntRange(1, 30).Draw(t, "changes") {
			ref, value := rapid.StringMatching("[abc]").Draw(t, "ref"), []byte(rapid.StringMatching("[xy]?").Draw(t, "value"))
			digest.Change(ref, values[ref], value)
			values[ref] = value
		}
		var refs []*protocol.Ref
		for ref := range maps.Keys(values) {
			refs = append(refs, &protocol.Ref{Name: ref, Id: values[ref]})
		}
		state := &protocol.State{Digest: digest.Bytes()}
		require.True(t, state.Holds(refs))
		require.False(t, state.Holds(append(refs, &protocol.Ref{Name: "d", Id: []byte("x")})))
	})
}

func TestJointMajorityNeedsBothSides(t *testing.T) {
	a, b, c, newC := protocol.Peer{Node: "a", Disk: 1}, protocol.Peer{Node: "b", Disk: 2}, protocol.Peer{Node: "c", Disk: 3}, protocol.Peer{Node: "c", Disk: 4}
	members := func(peers ...protocol.Peer) (list []*protocol.Member) {
		for _, p := range peers {
			list = append(list, &protocol.Member{Node: p.Node, Disk: p.Disk})
		}
		return list
	}
	config := &protocol.Config{Members: members(a, b, c)}
	require.True(t, config.Quorum([]protocol.Peer{a, c}))
	require.False(t, config.Quorum([]protocol.Peer{a, a, newC}))
	config.Next = members(a, b, newC)
	require.True(t, config.Quorum([]protocol.Peer{a, b}))
	require.False(t, config.Quorum([]protocol.Peer{a, c}))
	require.False(t, config.Quorum([]protocol.Peer{a, newC}))
	require.Equal(t, []string{"a", "b", "c"}, config.Nodes())
}

func TestPushesConflictExactlyWhenTheirNamesDo(t *testing.T) {
	names := rapid.SliceOfNDistinct(rapid.StringMatching("refs/heads/[ab](/[ab]){0,2}"), 1, 3, rapid.ID)
	push := func(refs []string) *protocol.Push {
		p := &protocol.Push{}
		for _, ref := range refs {
			p.Updates = append(p.Updates, &protocol.Update{Ref: ref})
		}
		return p
	}
	rapid.Check(t, func(t *rapid.T) {
		ours, theirs := names.Draw(t, "ours"), names.Draw(t, "theirs")
		naive := slices.ContainsFunc(ours, func(a string) bool {
			return slices.ContainsFunc(theirs, func(b string) bool { return strings.HasPrefix(a+"/", b+"/") || strings.HasPrefix(b+"/", a+"/") })
		})
		footprint := protocol.Footprint{}
		footprint.Add(push(ours))
		require.Equal(t, naive, footprint.Conflicts(push(theirs)))
		require.True(t, footprint.Conflicts(&protocol.Push{Op: protocol.Op_OP_DELETE}))
	})
}

func TestWithIDCopiesEveryField(t *testing.T) {
	push := &protocol.Push{
		Id: []byte("id"), Op: protocol.Op_OP_LAND, Pusher: "ci", TimeMs: 1, Generation: 2, Updates: []*protocol.Update{{}},
		Pack: &protocol.Pack{}, Rules: &protocol.Rules{}, Key: "key", Meta: &protocol.Meta{}, OldSettings: &protocol.Settings{},
	}
	for field, value := range reflect.ValueOf(push).Elem().Fields() {
		require.False(t, field.IsExported() && value.IsZero(), "this test must set %s", field.Name)
	}
	require.True(t, push.EqualVT(push.WithID(push.Id, time.Now())))
}
