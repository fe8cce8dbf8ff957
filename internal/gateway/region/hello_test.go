package region

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/tools/knownissue"
)

func TestWhoseGreetingCounts(t *testing.T) {
	ours, _ := authtest.NewAccess(t)
	foreign, _ := authtest.NewAccess(t)
	east, removed := types.Member{Name: "east", SecretHash: hashOf("east's")}, types.Member{Name: "west", SecretHash: hashOf("west's"), Removed: true}
	r := &Region{Parts: Parts{Access: ours, WithoutQuorum: func() (_, _ uint32) { return 0, 1 }}, rights: func() *rights { return &rights{last: new(rowSet)} }}
	r.standing.Store(&standing{record: record{Self: "east", Term: 5, Primary: "east"}, members: map[string]types.Member{"east": east, "west": removed}})
	greet := func(keys *auth.Access, to types.Member) (*regionpb.Hello, error) {
		primary, err := json.Marshal(removed)
		require.NoError(t, err)
		h := &regionpb.Hello{Term: 6, Primary: primary, To: to.Name}
		h.Macs = keys.MACs(claimFor(to, h))
		return r.answerHello("west's", h)
	}

	answer, err := greet(ours, east)
	require.NoError(t, err)
	require.True(t, answer.Refuses)
	require.Equal(t, claim{5, east}, claimIn(answer), "a removed region is told of the primary, and is not followed")

	for keys, to := range map[*auth.Access]types.Member{foreign: east, ours: {Name: "east"}} {
		answer, err = greet(keys, to)
		require.NoError(t, err)
		require.True(t, answer.EqualVT(&regionpb.Hello{Refuses: true}), "it takes both a key and the receiver's row to learn more")
	}

	_, err = greet(ours, types.Member{Name: "the region that had this address"})
	require.ErrorIs(t, err, errNoMember, "that stops no primary")
}

func TestOnlyAnAnswerThatAcceptsAFollowerEndsItsRemoval(t *testing.T) {
	require.True(t, record{}.isRefusedAfter(&regionpb.Hello{Refuses: true, Removed: true}))
	require.False(t, record{}.isRefusedAfter(&regionpb.Hello{Refuses: true}))
	require.True(t, record{Refused: true}.isRefusedAfter(&regionpb.Hello{Refuses: true}))
	require.False(t, record{Refused: true}.isRefusedAfter(&regionpb.Hello{}))
}

func TestARemovedFollowerKnowsThatThoughTheKeysHaveBeenRetired(t *testing.T) {
	const issue = "last16-removed-follower-forgets-after-retirement"
	forgets := func(refused bool) error {
		if refused {
			return nil
		}
		return errors.New("the follower could be promoted after a restart")
	}
	primarys, _ := authtest.NewAccess(t)
	retired, _ := authtest.NewAccess(t)
	east, removed := types.Member{Name: "east", SecretHash: hashOf("east's")}, types.Member{Name: "west", SecretHash: hashOf("west's"), Removed: true}
	r := &Region{Parts: Parts{Access: primarys}}
	r.standing.Store(&standing{record: record{Self: "east", Term: 5, Primary: "east"}, members: map[string]types.Member{"east": east, "west": removed}})
	h := &regionpb.Hello{Term: 5, To: "east"}
	h.Macs = retired.MACs(claimFor(east, h))
	answer, err := r.answerHello("west's", h)
	require.NoError(t, err)

	wasDown := record{Self: "west", Term: 5, Primary: "east"}
	knownissue.Expect(t, issue, "could be promoted", forgets(wasDown.isRefusedAfter(answer)))
	knew := record{Self: "west", Term: 5, Primary: "east", Refused: true}
	require.True(t, knew.isRefusedAfter(answer))
	knownissue.Expect(t, issue, "could be promoted", forgets(knew.under("north", 6).isRefusedAfter(answer)))
}
