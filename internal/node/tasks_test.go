package node

import (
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
	own, copied := &pb.State{Meta: new(pb.Meta)}, &pb.State{Meta: &pb.Meta{Origin: &pb.Origin{Follows: true}}}
	require.True(t, mayExpire(new(clustermap.View), "app", own))
	require.False(t, mayExpire(new(clustermap.View), "app", copied))
	require.False(t, mayExpire(under("east"), "app", own), "a former primary's")
	require.True(t, mayExpire(under("west"), "app", copied), "nothing else ends it after a promotion")
	require.True(t, mayExpire(under("east"), protocol.StageOf("app"), own))
	require.True(t, mayExpire(under("east"), protocol.UnsentOf("app", 2), own))
}
