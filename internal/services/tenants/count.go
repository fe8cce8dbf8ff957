package tenants

import (
	"context"
	"slices"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
	"quorate/internal/services/tenants/tenantspb"
)

// A count asks askedAtOnce nodes at a time, or their handshakes would use up each other's time. A silent one has its turn for askTurn.
const askedAtOnce, askTurn = 128, 250 * time.Millisecond

// Holdings is what a tenant stores, with each repository counted once.
type Holdings struct{ Repos, Bytes, DeletedBytes uint64 }

// Client asks nodes. It is safe for concurrent use.
type Client struct {
	Streams *streams.Client
	Map     *protocol.Map
}

// Count returns what each prefix holds. It takes each group from the member that has come furthest there, so it has the
// writes that were acknowledged before the call. Whole is false if some group had no majority that answered before ctx ended.
func (c Client) Count(ctx context.Context, prefixes []string) (held []Holdings, whole bool) {
	return count(ctx, c.Map, len(prefixes), func(ctx context.Context, node string) (census *tenantspb.Census) {
		_ = c.call(ctx, node, func(ctx context.Context, stub tenantspb.TenantsClient) (err error) { // Its group's other members may answer.
			census, err = stub.Count(ctx, &tenantspb.CountRequest{Prefixes: prefixes})
			return err
		})
		return census
	})
}

func (c Client) call(ctx context.Context, node string, fn func(context.Context, tenantspb.TenantsClient) error) error {
	return streams.Call(ctx, c.Streams, node, streams.Narrow, tenantspb.NewTenantsClient, fn)
}

// count calls ask for each node. That returns nil for a failure.
func count(ctx context.Context, placement *protocol.Map, prefixes int, ask func(context.Context, string) *tenantspb.Census) ([]Holdings, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	groups, doublings := placement.Size()
	configs, answers := make([]*pb.Config, groups), map[string]*tenantspb.Census{}
	for group := range groups {
		var nodes []string
		configs[group], nodes = placement.ConfigAndNodes(group)
		for _, node := range nodes {
			answers[node] = nil
		}
	}
	type answer struct {
		node   string
		census *tenantspb.Census
	}
	arrivals, turns := make(chan answer, len(answers)), make(wake.Turns, askedAtOnce)
	for node := range answers {
		go func() {
			defer turns.Take(askTurn)()
			arrivals <- answer{node, ask(ctx, node)}
		}()
	}
	speaksFor := func(group uint32, m *pb.Member) bool {
		census := answers[m.Node]
		_, holds := slices.BinarySearch(census.GetGroups(), group)
		return holds && census.Disk == m.Disk && census.Doublings == doublings
	}
	short := configs
	for left := len(answers); left > 0 && len(short) > 0; left-- {
		a := <-arrivals
		answers[a.node] = a.census
		for len(short) > 0 && protocol.HasMajority(short[0], func(m *pb.Member) bool { return speaksFor(short[0].Group, m) }) {
			short = short[1:]
		}
	}
	furthest := map[[2]uint32]*tenantspb.Tally{}
	for node, census := range answers {
		for _, t := range census.GetTallies() {
			isMember := func(m *pb.Member) bool { return m.Node == node && speaksFor(t.Group, m) }
			key := [2]uint32{t.Prefix, t.Group}
			if t.Group < groups && t.Progress > furthest[key].GetProgress() && slices.ContainsFunc(protocol.Voters(configs[t.Group]), isMember) {
				furthest[key] = t
			}
		}
	}
	held := make([]Holdings, prefixes)
	for _, t := range furthest {
		h := &held[t.Prefix]
		h.Repos, h.Bytes, h.DeletedBytes = h.Repos+t.Repos, h.Bytes+t.Bytes, h.DeletedBytes+t.DeletedBytes
	}
	return held, len(short) == 0
}
