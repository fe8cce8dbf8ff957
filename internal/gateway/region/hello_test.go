package region

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
)

func TestWhoseGreetingCounts(t *testing.T) {
	ours, _ := authtest.NewAccess(t)
	foreign, _ := authtest.NewAccess(t)
	east, removed := types.Member{Name: "east", SecretHash: hashOf("east's")}, types.Member{Name: "west", SecretHash: hashOf("west's"), Removed: true}
	r := &Region{Parts: Parts{Access: ours, WithoutQuorum: func() (_, _ uint32) { return 0, 1 }}, rights: func() *rights { return &rights{last: new(rowSet)} }}
	r.level = func() uint32 { return protocol.NewestLevel }
	r.standing.Store(&standing{Record: terms.Record{Self: "east", Term: 5, Primary: "east"}, members: map[string]types.Member{"east": east, "west": removed}})
	greet := func(keys *auth.Access, to types.Member) (*regionpb.Hello, error) {
		primary, err := json.Marshal(removed)
		require.NoError(t, err)
		h := &regionpb.Hello{Term: 6, Primary: primary, To: to.Name}
		h.Macs = keys.MACs(signedPart(to, h))
		return r.answerHello("west's", h)
	}

	answer, err := greet(ours, east)
	require.NoError(t, err)
	require.True(t, answer.Refuses)
	require.Equal(t, terms.Term{Number: 5, Primary: "east"}, greetingIn("east", answer).Term, "a removed region is told of the primary, and is not followed")

	for keys, to := range map[*auth.Access]types.Member{foreign: east, ours: {Name: "east"}} {
		answer, err = greet(keys, to)
		require.NoError(t, err)
		require.True(t, answer.EqualVT(&regionpb.Hello{Refuses: true, Removed: true}), "it takes both a key and the receiver's row to learn more")
	}

	_, err = greet(ours, types.Member{Name: "the region that had this address"})
	require.ErrorIs(t, err, errNoMember, "that stops no primary")

	h := &regionpb.Hello{Term: 6, To: "east"}
	h.Macs, h.Lineage = ours.MACs(signedPart(east, h)), lineage{Role: terms.Serving}.encode()
	answer, err = r.answerHello("a stranger's", h)
	require.NoError(t, err)
	require.True(t, answer.EqualVT(&regionpb.Hello{Refuses: true}), "a lineage counts only under a MAC")

	r.standing.Load().members["north"] = types.Member{Name: "north", SecretHash: hashOf("north's")}
	for _, level := range []uint32{0, protocol.OldestLevel - 1} { // Release 0.7.0 names none.
		_, err = r.answerHello("north's", &regionpb.Hello{Term: 5, Level: level})
		require.ErrorContains(t, err, "upgrade it to 0.8.0")
		answer, err = r.answerHello("north's", &regionpb.Hello{Term: 4, Level: level})
		require.NoError(t, err)
		require.EqualValues(t, 5, answer.Term, "an old primary must hear that it has been replaced")
	}

	require.Positive(t, r.GiveNotice())
	answer, err = r.answerHello("north's", &regionpb.Hello{Term: 5, Level: protocol.OldestLevel})
	require.NoError(t, err)
	require.True(t, answer.Stopping)
}

func TestOnlyAnAnswerThatAcceptsAFollowerEndsItsRemoval(t *testing.T) {
	refused := &standing{Record: terms.Record{Refused: true}}
	require.True(t, new(standing).isRefusedAfter(&regionpb.Hello{Refuses: true, Removed: true}))
	require.False(t, new(standing).isRefusedAfter(&regionpb.Hello{Refuses: true}))
	require.True(t, refused.isRefusedAfter(&regionpb.Hello{Refuses: true}))
	require.False(t, refused.isRefusedAfter(&regionpb.Hello{}))
}

func TestARemovedFollowerKnowsThatThoughTheKeysHaveBeenRetired(t *testing.T) {
	primarys, _ := authtest.NewAccess(t)
	retired, _ := authtest.NewAccess(t)
	east, removed := types.Member{Name: "east", SecretHash: hashOf("east's")}, types.Member{Name: "west", SecretHash: hashOf("west's"), Removed: true}
	r := &Region{Parts: Parts{Access: primarys}}
	r.standing.Store(&standing{Record: terms.Record{Self: "east", Term: 5, Primary: "east"}, members: map[string]types.Member{"east": east, "west": removed}})
	h := &regionpb.Hello{Term: 5, To: "east"}
	h.Macs = retired.MACs(signedPart(east, h))
	answer, err := r.answerHello("west's", h)
	require.NoError(t, err)

	require.True(t, new(standing).isRefusedAfter(answer), "it was down while it was removed")
	knew := terms.Record{Self: "west", Term: 5, Primary: "east", Refused: true}
	require.True(t, knew.Under(terms.Term{Number: 6, Primary: "north"}).Refused, "its primary has had a switch since")
}
