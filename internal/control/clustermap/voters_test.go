package clustermap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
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

// setNode gives an active node a place in a group too, as only those that hold one are voters.
func setNode(t *testing.T, c *Client, name string, state State) {
	require.NoError(t, c.Amend(t.Context(), func(v *View) ([]*Row, error) {
		row := Revise(NodeRows+name, v.Row(NodeRows+name))
		row.Node = &Node{Info: &Info{Name: name}, State: state}
		if state != State_ACTIVE {
			return []*Row{row}, nil
		}
		group := v.Configs()[0]
		members := append(slices.Clone(group.Members), &pb.Member{Node: name})
		return []*Row{row, GroupRow(v.Successor(group, members, nil))}, nil
	}))
}

// votingNodes is a set of nodes that hear of the tables only from relays.
type votingNodes map[string]*Client

func fiveVotingNodes(t *testing.T) votingNodes {
	nodes := votingNodes{}
	for i := range 5 {
		node := withoutControl(t, 3)
		node.complete.Store(true)
		node.compared.Store(true)
		node.granted.Store(new(time.Time))
		nodes[fmt.Sprint("node", i+1)] = node
	}
	return nodes
}

// relay returns one that reaches only the named nodes.
func (v votingNodes) relay(c *Client, names ...string) *Relay {
	up := func(node string) bool { return slices.Contains(names, node) }
	return &Relay{Client: c, Up: up, Ask: func(_ context.Context, node string, digest uint64, offered []byte) ([]byte, error) {
		if !up(node) {
			return nil, errors.New("down")
		}
		return v[node].Tables(plainVoter(protocol.Peer{Node: node}), digest, offered), nil
	}}
}

// confirmForGood gives a client a lease that no slow test outlasts.
func confirmForGood(c *Client) { c.confirmed.at.Store(new(time.Now().Add(time.Hour))) }

// A gateway that knows four nodes is cut off, and control knows nothing of it. It later reaches only the nodes that lack a revocation.
func TestAGatewayThatMissedAChangeOfTheNodesConfirmsNoStaleRights(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		node  string
		state State
		// settling are the nodes that the writer reaches as the list changes, and told those that it reaches for the revocation.
		settling, told, lacking string
		answered                bool
	}{
		{"node5", State_ACTIVE, "node3 node4 node5", "node3 node4 node5", "node1 node2", false},
		{"node5", State_ACTIVE, "node2 node3 node4", "node3 node4 node5", "node1 node2", true},
		{"node5", State_ACTIVE, "", "node2 node3 node4", "node1 node5", true},
		{"node4", State_REMOVED, "node1 node2", "node1 node2", "node3 node4", false},
		{"node4", State_REMOVED, "node1 node2 node3", "node1 node2", "node3 node4", true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			writer, gateway, nodes := startEtcd(t)(), withoutControl(t, 3), fiveVotingNodes(t)
			confirmForGood(writer)
			setNode(t, writer, "node4", State_ACTIVE)
			eventually(t, "four voters", func() bool { return nodes.relay(writer).settleVoters(t.Context()) })
			gateway.publish(writer.View().all()...)

			setNode(t, writer, c.node, c.state)
			if settling := nodes.relay(writer, strings.Fields(c.settling)...); c.answered && c.settling != "" {
				eventually(t, "settled", func() bool { return settling.settleVoters(t.Context()) })
			} else {
				require.False(t, settling.settleVoters(t.Context()))
			}
			writer.AnnounceThrough(nodes.relay(writer, strings.Fields(c.told)...))
			revoke := func() error { return NewTable[bool](writer, "revoked").Put(t.Context(), "token", true) }
			if !c.answered {
				require.ErrorIs(t, revoke(), auth.ErrNotEverywhere)
				return
			}
			eventually(t, "revoked", func() bool { return revoke() == nil })
			cutOff := nodes.relay(gateway, strings.Fields(c.lacking)...)
			cutOff.Await()
			require.True(t, cutOff.InDoubt())
		})
	}
}

func TestAGatewayThatHasOnlyTheFirstMapConfirmsNoStaleRights(t *testing.T) {
	t.Parallel()
	writer, gateway, nodes := startEtcd(t)(), withoutControl(t, 3), fiveVotingNodes(t)
	confirmForGood(writer)
	require.NoError(t, writer.Amend(t.Context(), func(v *View) ([]*Row, error) { return []*Row{v.FirstVoters()}, nil }))
	gateway.publish(writer.View().all()...)

	setNode(t, writer, "node4", State_ACTIVE)
	setNode(t, writer, "node5", State_ACTIVE)
	writer.AnnounceThrough(nodes.relay(writer, "node3", "node4", "node5"))
	err := NewTable[bool](writer, "revoked").Put(t.Context(), "token", true)
	cutOff := nodes.relay(gateway, "node1", "node2")
	eventually(t, "confirmed without the revocation", func() bool { return cutOff.poll(t.Context()).confirms() })
	require.ErrorIs(t, err, auth.ErrNotEverywhere)
}

func TestNewVotersGetTheChangesThatOnlyOldOnesHad(t *testing.T) {
	t.Parallel()
	writer, nodes := startEtcd(t)(), fiveVotingNodes(t)
	confirmForGood(writer)
	relay := nodes.relay(writer, "node2", "node3", "node4", "node5")
	eventually(t, "three voters", func() bool { return relay.settleVoters(t.Context()) })
	revocation := &Row{Key: valueRows + "revoked/token", Version: 1, Value: []byte("{}")}
	nodes["node1"].publish(revocation)
	nodes["node2"].publish(revocation)
	setNode(t, writer, "node4", State_ACTIVE)
	setNode(t, writer, "node5", State_ACTIVE)
	eventually(t, "five voters", func() bool { return relay.settleVoters(t.Context()) })
	require.True(t, writer.View().voters().majority(func(node string) bool { return nodes[node].View().Row(revocation.Key) != nil }))
}

func TestAListOfWhichHalfWasRemovedHoldsUpNoChange(t *testing.T) {
	t.Parallel()
	writer := startEtcd(t)()
	confirmForGood(writer)
	relay := reaching(writer, "node1")
	writer.AnnounceThrough(relay)
	eventually(t, "three voters", func() bool { return relay.settleVoters(t.Context()) })
	setNode(t, writer, "node2", State_REMOVED)
	setNode(t, writer, "node3", State_REMOVED)
	eventually(t, "revoked", func() bool { return NewTable[bool](writer, "revoked").Put(t.Context(), "token", true) == nil })
}

func TestAFleetTakesAChangeWithAThirdOfItsNodesDownAndThoseConfirmNothing(t *testing.T) {
	t.Parallel()
	c := withoutControl(t, 1100)
	c.publish(placed(1100, 1100).all()...)
	require.Len(t, c.View().voters().nodes(), maxVoters)
	var up, down []string
	for i, node := range c.View().Nodes() {
		if i%3 == 0 {
			down = append(down, node.Info.Name)
		} else {
			up = append(up, node.Info.Name)
		}
	}
	eventually(t, "told", func() bool {
		_, err := reaching(c, up...).spread(t.Context())
		return err == nil
	})
	require.False(t, reaching(c, down...).poll(t.Context()).confirms())
	eventually(t, "confirmed", func() bool { return reaching(c, up...).poll(t.Context()).confirms() })
}

func TestANodeThatHoldsNoGroupLeavesTheVotersAndItsRevocationsStay(t *testing.T) {
	t.Parallel()
	writer, gateway, nodes := startEtcd(t)(), withoutControl(t, 3), fiveVotingNodes(t)
	confirmForGood(writer)
	setNode(t, writer, "node4", State_ACTIVE)
	setNode(t, writer, "node5", State_ACTIVE)
	relay := nodes.relay(writer, "node1", "node2", "node3")
	eventually(t, "five voters", func() bool { return relay.settleVoters(t.Context()) })
	require.Len(t, writer.View().voters().nodes(), 5)
	gateway.publish(writer.View().all()...)
	revocation := &Row{Key: valueRows + "revoked/token", Version: 1, Value: []byte("{}")}
	for _, node := range []string{"node1", "node4", "node5"} {
		nodes[node].publish(revocation)
	}

	require.NoError(t, writer.Amend(t.Context(), func(v *View) ([]*Row, error) {
		return []*Row{GroupRow(v.Successor(v.Configs()[0], v.Configs()[0].Members[:3], nil))}, nil
	}))
	require.False(t, nodes.relay(writer, "node2", "node3").settleVoters(t.Context()), "without a majority of the five")
	eventually(t, "three voters", func() bool { return relay.settleVoters(t.Context()) })
	require.Equal(t, []string{"node1", "node2", "node3"}, writer.View().voters().nodes())
	require.True(t, writer.View().voters().majority(func(node string) bool { return nodes[node].View().Row(revocation.Key) != nil }))
	require.False(t, nodes.relay(gateway, "node1", "node4", "node5").poll(t.Context()).confirms(), "a gateway that missed the change")
}

func TestARevocationAsksForNodesToBeStartedOnlyIfTooFewAreUp(t *testing.T) {
	t.Parallel()
	for advice, up := range map[string][]string{"start some of node2 node3,": {"node1"}, "enough are up, but node2 did not": {"node1", "node2"}} {
		t.Run(advice, func(t *testing.T) {
			t.Parallel()
			relay := reaching(withoutControl(t, 3), "node1")
			relay.Up = func(node string) bool { return slices.Contains(up, node) }
			_, err := relay.spread(t.Context())
			require.ErrorContains(t, err, advice)
		})
	}
}
