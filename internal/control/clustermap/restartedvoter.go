package clustermap

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol/pb"
)

// A voter that restarts may have lost a change of the tables, of which its groups' answers (rule 20) say nothing.
// It gets that back from a verified control, or from enough of the other voters that one of them must have it.

// readVotersEvery is short, as a peer may not stay. The first attempts come sooner still, while the connections are being made.
const readVotersEvery = 250 * time.Millisecond

// UnreadVoters returns the voters that alone may have a change which this one has lost, or nil if they and it are too few to have taken one.
func (c *Client) UnreadVoters(self Voter) []string {
	if c.compared.Load() {
		return nil
	}
	view := c.View()
	voters, awaited := view.voters(), self.awaitedIn(view.Configs())
	unread := slices.DeleteFunc(voters.nodes(), func(node string) bool {
		_, read := c.readVoters.Load(node)
		return node == self.Node || read || awaited[node]
	})
	if len(unread) == 0 || !voters.anyMajority(func(node string) bool { return node == self.Node || slices.Contains(unread, node) }) {
		return nil
	}
	return unread
}

// AwaitedVoters returns the UnreadVoters that are down, for the status. Nobody asks a node that is no voter, so that waits for none.
func (c *Client) AwaitedVoters(self Voter, trusted bool, up func(node string) bool) []string {
	if trusted || !c.View().isVoter(self.Node) {
		return nil
	}
	return slices.DeleteFunc(c.UnreadVoters(self), up)
}

func (v *View) isVoter(node string) bool { return slices.Contains(v.voters().nodes(), node) }

// awaitedIn returns the silent peers that rule 20 has a node wait for, unless the two took no change together.
// A group waits for none if a majority has answered, and a disk that is refilled waits for nobody.
func (v Voter) awaitedIn(configs []*pb.Config) map[string]bool {
	awaited := map[string]bool{}
	for _, config := range configs {
		members := config.GetMembers()
		if v.Renewed || !slices.ContainsFunc(members, v.Is) {
			continue
		}
		silent := slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return m.Node == v.Node || v.Met(m) })
		if answered := len(members) - 1 - len(silent); 2*answered <= len(members) {
			for _, m := range silent {
				awaited[m.Node] = true
			}
		}
	}
	return awaited
}

// CompareTables returns once the node is a voter that has read a verified control, or when ctx ends. Meanwhile it reads the UnreadVoters.
func (c *Client) CompareTables(ctx context.Context, self Voter, ask askTables) {
	if c.Await(ctx, func(v *View) bool { return v.isVoter(self.Node) }) != nil {
		return
	}
	var reading sync.WaitGroup
	reading.Go(func() {
		var asking sync.Map // One that hangs must not hold up the others.
		for gap := time.Duration(0); wake.After(ctx, gap) == nil && !c.compared.Load(); gap = min(2*gap+time.Millisecond, readVotersEvery) {
			for _, node := range c.UnreadVoters(self) {
				if _, underWay := asking.LoadOrStore(node, true); !underWay {
					reading.Go(func() {
						defer asking.Delete(node)
						c.readVoter(ctx, node, ask)
					})
				}
			}
		}
	})
	_ = c.compareUnless(ctx, func(*View) bool { return false }) // It fails only as ctx ends.
	reading.Wait()
}

// readVoter takes in another's tables. One that is unsure of its own counts too, as it has no more to give.
func (c *Client) readVoter(ctx context.Context, node string, ask askTables) {
	ctx, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	if heard, _ := (&Relay{Client: c, Ask: ask}).askNode(ctx, node); heard.node != "" {
		c.readVoters.Store(node, true)
	}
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
