package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/browse"
)

func TestTheLogTellsHowReferencesMovedInEitherDirection(t *testing.T) {
	n, client := started(t, Options{})
	first, earlier := n.ref(demo, main), n.view(demo)
	second, third := n.grow(demo, client, 1), n.grow(demo, client, 1)
	later := n.view(demo)
	moves := func(to *View, from browse.RefState) (all [][2]git.ID) {
		known, err := refLog{to}.Moves(from, func(_ string, was, now []byte) error {
			all = append(all, [2]git.ID{git.IDOf(was), git.IDOf(now)})
			return nil
		})
		require.NoError(t, err)
		if !known {
			return nil
		}
		return all
	}
	require.Equal(t, [][2]git.ID{{first, second}, {second, third}}, moves(later, refLog{earlier}.State()))
	require.Equal(t, [][2]git.ID{{second, first}, {third, second}}, moves(earlier, refLog{later}.State()))

	overruled := refLog{earlier}.State()
	overruled.Digest.Change("refs/heads/lost", nil, first.Bytes())
	require.Nil(t, moves(later, overruled), "that state is not of this history")

	for _, v := range []*View{later, earlier, later} {
		require.Equal(t, v == earlier, len(must(v.Unreached(t.Context(), []git.ID{second}, true))) > 0)
	}
}
