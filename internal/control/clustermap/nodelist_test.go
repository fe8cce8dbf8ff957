package clustermap

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

// reaching returns a relay that only these nodes answer. They say that they have the gateway's tables.
func reaching(c *Client, nodes ...string) *Relay {
	up := func(node string) bool { return slices.Contains(nodes, node) }
	return &Relay{Client: c, Up: up, Ask: func(_ context.Context, node string, _ uint64, _ []byte) ([]byte, error) {
		if !up(node) {
			return nil, errors.New("down")
		}
		return frame(clockAt(0)), nil
	}}
}

func setNode(t *testing.T, c *Client, name string, state State) {
	require.NoError(t, c.Amend(t.Context(), func(v *View) ([]*Row, error) {
		row := Revise(NodeRows+name, v.Row(NodeRows+name))
		row.Node = &Node{Info: &Info{Name: name}, State: state}
		return []*Row{row}, nil
	}))
}

func TestAChangeOutvotesTheListOfAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		node          string
		state         State
		told, lacking []string
		answered      bool
	}{
		{"node5", State_ACTIVE, []string{"node3", "node4", "node5"}, []string{"node1", "node2"}, false},
		{"node5", State_ACTIVE, []string{"node2", "node3", "node4"}, []string{"node1", "node5"}, true},
		{"node4", State_REMOVED, []string{"node1", "node2"}, []string{"node3", "node4"}, false},
		{"node4", State_REMOVED, []string{"node1", "node2", "node3"}, []string{"node4"}, true},
	} {
		t.Run(fmt.Sprint(c.node, c.state, c.lacking), func(t *testing.T) {
			t.Parallel()
			writer := startEtcd(t)()
			options := writer.options
			options.File, options.Process = filepath.Join(t.TempDir(), "map"), types.Process{Name: "gateway2", Role: string(auth.Gateway)}
			gateway, err := Open(options)
			require.NoError(t, err)
			require.NoError(t, gateway.Ready(t.Context()))
			setNode(t, writer, "node4", State_ACTIVE)
			eventually(t, "the gateway has noted four nodes", func() bool {
				lists, _ := writer.gatewaysNodes(t.Context())
				return len(lists) == 1 && len(lists[0]) == 4
			})
			gateway.Close()

			setNode(t, writer, c.node, c.state)
			writer.AnnounceThrough(reaching(writer, c.told...))
			revoking := NewTable[bool](writer, "revoked").Put(t.Context(), "token", true)

			options.Endpoints = withoutControl(t, 3).options.Endpoints
			gateway, err = Open(options)
			require.NoError(t, err)
			defer gateway.Close()
			cutOff := reaching(gateway, c.lacking...)
			require.NoError(t, cutOff.Await())
			require.Equal(t, c.answered, cutOff.InDoubt())
			require.Equal(t, c.answered, revoking == nil, "%v", revoking)
		})
	}
}
