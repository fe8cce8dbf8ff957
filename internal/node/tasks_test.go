package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// oldTombstones have all had their time.
type oldTombstones []string

func (o oldTombstones) Expired(func(string) time.Time) ([]string, error) { return o, nil }

func (oldTombstones) Row(repo string) (*pb.Row, error) {
	return &pb.Row{State: &pb.State{Meta: &pb.Meta{Origin: &pb.Origin{Follows: repo == "copied"}}}}, nil
}

func TestAFollowerExpiresOnlyWhatIsItsOwn(t *testing.T) {
	under := func(primary string) *clustermap.View {
		view, _ := new(clustermap.View).With([]*clustermap.Row{
			{Key: "value/region/record", Version: 1, Value: []byte(`{"self": "west", "primary": "` + primary + `"}`)},
		})
		return view
	}
	stage, unsent := protocol.StageOf("app"), protocol.UnsentOf("app", 2)
	expires := func(view *clustermap.View) []string {
		names, err := expired(oldTombstones{"copied", "own", stage, unsent}, view, nil)
		require.NoError(t, err)
		return names
	}
	require.Equal(t, []string{"own", stage, unsent}, expires(new(clustermap.View)))
	require.Equal(t, []string{stage, unsent}, expires(under("east")), "even a former primary's own is left to its successor")
	require.Equal(t, []string{"copied", "own", stage, unsent}, expires(under("west")), "nothing else ends a copy after a promotion")
}
