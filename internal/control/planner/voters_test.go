package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFirstMapNamesItsVoters(t *testing.T) {
	t.Parallel()
	view := newCluster(t, 1, 3, 4).nodes[0].View()
	want := view.FirstVoters()
	require.Contains(t, string(want.Value), "node3")
	require.Equal(t, want.Value, view.Row(want.Key).GetValue())
}
