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
	"quorate/internal/protocol/pb"
)

func accepted(push *pb.Push, outcome *pb.Outcome) *pb.Voted {
	outcome.Verdict = pb.Verdict_ACCEPTED
	return &pb.Voted{Push: push, Outcome: outcome, Vote: protocol.VoteOn("p17", 7, push, outcome)}
}

func history() (*pb.Entry, *pb.State, *pb.State) {
	meta := &pb.Meta{Generation: 7, StorageId: 7, Head: "refs/heads/main"}
	_, created := protocol.NextEntry((*pb.State)(nil), []*pb.Voted{accepted(&pb.Push{Op: pb.Op_OP_CREATE}, &pb.Outcome{Meta: meta})}, 1)
	push := &pb.Push{
		Id: []byte("id"), Pusher: "ci", TimeMs: 2, Pack: protocol.InlinePack([]byte("PACK")),
		Updates: []*pb.Update{{Ref: "refs/heads/main", New: []byte("commit")}, {Ref: "refs/tags/v1", New: []byte("tag")}},
	}
	tags := []*pb.Ref{{Name: "refs/tags/v1", Id: []byte("tag"), Peeled: []byte("commit")}}
	entry, pushed := protocol.NextEntry(created, []*pb.Voted{accepted(push, &pb.Outcome{Tags: tags})}, 2)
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
	next, ok := protocol.ApplyEntry(created, entry)
	require.True(t, ok)
	require.True(t, next.EqualVT(pushed))
	require.True(t, protocol.MatchesDigest(next, slices.Collect(protocol.RefsSetBy(entry))))
	require.Equal(t, []byte("commit"), slices.Collect(protocol.RefsSetBy(entry))[1].Peeled)
	_, ok = protocol.ApplyEntry(pushed, entry)
	require.False(t, ok)
}

func TestAnAlteredStateBreaksItsSeal(t *testing.T) {
	for name, alter := range map[string]func(*pb.State){
		"position": func(s *pb.State) { s.Position++ },
		"digest":   func(s *pb.State) { s.Digest[0]++ },
		"head":     func(s *pb.State) { s.Meta.Head = "refs/heads/other" },
		"settings": func(s *pb.State) { s.Meta.Settings = &pb.Settings{Landing: true} },
		"born":     func(s *pb.State) { s.Born++ },
	} {
		_, _, state := history()
		require.True(t, protocol.IsSealed(state))
		alter(state)
		require.False(t, protocol.IsSealed(state), name)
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
		var refs []*pb.Ref
		for ref := range maps.Keys(values) {
			refs = append(refs, &pb.Ref{Name: ref, Id: values[ref]})
		}
		state := &pb.State{Digest: digest.Bytes()}
		require.True(t, protocol.MatchesDigest(state, refs))
		require.False(t, protocol.MatchesDigest(state, append(refs, &pb.Ref{Name: "d", Id: []byte("x")})))
	})
}

func TestJointMajorityNeedsBothSides(t *testing.T) {
	a, b, c, newC := protocol.Peer{Node: "a", Disk: 1}, protocol.Peer{Node: "b", Disk: 2}, protocol.Peer{Node: "c", Disk: 3}, protocol.Peer{Node: "c", Disk: 4}
	members := func(peers ...protocol.Peer) (list []*pb.Member) {
		for _, p := range peers {
			list = append(list, &pb.Member{Node: p.Node, Disk: p.Disk})
		}
		return list
	}
	config := &pb.Config{Members: members(a, b, c)}
	require.True(t, protocol.IsQuorum(config, []protocol.Peer{a, c}))
	require.False(t, protocol.IsQuorum(config, []protocol.Peer{a, a, newC}))
	config.Next = members(a, b, newC)
	require.True(t, protocol.IsQuorum(config, []protocol.Peer{a, b}))
	require.False(t, protocol.IsQuorum(config, []protocol.Peer{a, c}))
	require.False(t, protocol.IsQuorum(config, []protocol.Peer{a, newC}))
	require.Equal(t, []string{"a", "b", "c"}, protocol.NodesOf(config))
}

func TestPushesConflictExactlyWhenTheirNamesDo(t *testing.T) {
	names := rapid.SliceOfNDistinct(rapid.StringMatching("refs/heads/[ab](/[ab]){0,2}"), 1, 3, rapid.ID)
	push := func(refs []string) *pb.Push {
		p := &pb.Push{}
		for _, ref := range refs {
			p.Updates = append(p.Updates, &pb.Update{Ref: ref})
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
		require.True(t, footprint.Conflicts(&pb.Push{Op: pb.Op_OP_DELETE}))
	})
}

func TestWithIDCopiesEveryField(t *testing.T) {
	push := &pb.Push{
		Id: []byte("id"), Op: pb.Op_OP_LAND, Pusher: "ci", TimeMs: 1, Generation: 2, Updates: []*pb.Update{{}},
		Pack: &pb.Pack{}, Rules: &pb.Rules{}, Key: "key", Meta: &pb.Meta{}, OldSettings: &pb.Settings{},
		ReceivedMs: 3, Rejected: &pb.Outcome{}, ExpiryQuorum: 2, Issuers: []string{"admin"}, Trace: []byte("trace"), ComputedFrom: []byte("body"),
		Options: []string{"ci.skip"}, Allowance: &pb.Allowance{}, SigningKey: []byte{1}, OnBehalfOf: "ada", Rewinds: []*pb.Rewinds{{}}, NewTimeline: &pb.Reset{Id: 1}, Term: 1, Restores: true, Lineage: 1,
		Staging: &pb.Staging{}, Replace: &pb.Replace{}, Consumed: []*pb.Consumed{{}}, ResumesLandings: true,
		IfLastEntry: []byte("last"), Name: "name", Seen: new(uint64(4)), Credentials: []*pb.Credential{{}},
	}
	for field, value := range reflect.ValueOf(push).Elem().Fields() {
		require.False(t, field.IsExported() && value.IsZero(), "this test must set %s", field.Name)
	}
	submitted := protocol.WithID(push, push.Id, time.Now())
	push.Credentials = nil // They travel beside it, and are never stored.
	require.True(t, push.EqualVT(submitted))
}
