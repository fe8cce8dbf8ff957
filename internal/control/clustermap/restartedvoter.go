package clustermap

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

// A voter that restarts may have lost a change of the tables, of which its groups' answers (rule 20) say nothing.
// It gets that back from a verified control, or from enough of the other voters that one of them must have it.

// readPeersEvery is short, as a peer may not stay.
const readPeersEvery = 250 * time.Millisecond

// UnreadVoters returns the voters that alone may have a change which this node has lost, or nil if they and it are too few to have taken one.
func (c *Client) UnreadVoters(self Voter) []string {
	if c.compared.Load() {
		return nil
	}
	view := c.View()
	voters, peers := view.voters(), view.peersOf(self.Peer)
	unread := slices.DeleteFunc(voters.nodes(), func(node string) bool {
		_, read := c.readVoters.Load(node)
		// Rule 20 has the node wait for a silent peer, unless the two took no change together. A disk that is refilled waits for nobody.
		return node == self.Node || read || peers[node] && !self.Renewed && !self.Met(node)
	})
	if len(unread) == 0 || !voters.majority(func(node string) bool { return node == self.Node || slices.Contains(unread, node) }) {
		return nil
	}
	return unread
}

// peersOf returns the nodes that share a group with a disk.
func (v *View) peersOf(disk protocol.Peer) map[string]bool {
	peers := map[string]bool{}
	for _, config := range v.Configs() {
		if members := config.GetMembers(); slices.ContainsFunc(members, disk.Is) {
			for _, m := range members {
				peers[m.Node] = m.Node != disk.Node
			}
		}
	}
	return peers
}

// CompareTables returns once the node is a voter that has read a verified control, or when ctx ends. Meanwhile it reads its peers.
func (c *Client) CompareTables(ctx context.Context, self Voter, ask askTables) {
	if c.Await(ctx, func(v *View) bool { return slices.Contains(v.voters().nodes(), self.Node) }) != nil {
		return
	}
	var reading sync.WaitGroup
	reading.Go(func() {
		for wake.After(ctx, readPeersEvery) == nil && !c.compared.Load() {
			c.readPeers(ctx, self, ask)
		}
	})
	_ = c.compareUnless(ctx, func(*View) bool { return false }) // It fails only as ctx ends.
	reading.Wait()
}

// readPeers takes in the tables of each voter among the node's peers that it has met, once in a run.
func (c *Client) readPeers(ctx context.Context, self Voter, ask askTables) {
	ctx, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	view, relay := c.View(), &Relay{Client: c, Ask: ask}
	peers := view.peersOf(self.Peer)
	var asking sync.WaitGroup
	for _, node := range view.voters().nodes() {
		if _, read := c.readVoters.Load(node); !read && peers[node] && self.Met(node) {
			asking.Go(func() {
				_, digest := view.tables()
				if heard, _ := relay.askNode(ctx, node, digest, nil); heard.sure {
					c.readVoters.Store(node, true)
				}
			})
		}
	}
	asking.Wait()
}

// compareUnless takes in the tables of a verified control, once in a run. It tries for as long as there is a need.
func (c *Client) compareUnless(ctx context.Context, needless func(*View) bool) (err error) {
	for ; err == nil && !c.compared.Load() && !needless(c.View()); err = wake.After(ctx, wake.OnBeat(checkEvery)+c.View().Rush()) {
		if s, err := c.standing(ctx); err == nil && s.verified {
			if _, err := c.pull(ctx, valueRows); err == nil {
				c.compared.Store(true)
				c.log.Info("has all the rights that control holds")
				return nil
			}
		}
	}
	return err
}
