package link

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGatewayThatIsStoppingIsTheLastResort(t *testing.T) {
	stopping, other := &Address{Region: "east"}, &Address{Region: "east"}
	stopping.Stopping.Store(true)
	peers := &Peers{all: []*Address{stopping, other}}
	for key := range 20 {
		require.Same(t, other, peers.choose("east", fmt.Sprint(key)))
	}
	other.GroupsDown.Store(1)
	require.Same(t, stopping, peers.choose("east", ""), "it still serves what the other cannot")
}
