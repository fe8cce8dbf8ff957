package node

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestAFollowerExpiresOnlyWhatIsItsOwn(t *testing.T) {
	under := func(primary string) *clustermap.View {
		view, _ := new(clustermap.View).With([]*clustermap.Row{
			{Key: "value/region/record", Version: 1, Value: []byte(`{"self": "west", "primary": "` + primary + `"}`)},
		})
		return view
	}
	stage, unsent := protocol.StageOf("app"), protocol.UnsentOf("app", 2)
	expires := func(view *clustermap.View) []string {
		old := map[string]*pb.Meta{"copied": {Origin: &pb.Origin{Follows: true}}, "own": {}, stage: {}, unsent: {}}
		expired, err := toExpire(func(cutoff) (map[string]*pb.Meta, error) { return old, nil }, view, nil)
		require.NoError(t, err)
		return slices.Collect(maps.Keys(expired))
	}
	require.ElementsMatch(t, []string{"own", stage, unsent}, expires(new(clustermap.View)))
	require.ElementsMatch(t, []string{stage, unsent}, expires(under("east")), "even a former primary's own is left to its successor")
	require.ElementsMatch(t, []string{"copied", "own", stage, unsent}, expires(under("west")), "nothing else ends a copy after a promotion")
}
