package tenants

import (
	"cmp"
	"context"
	"maps"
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

// Count returns what each prefix holds. It has every write that was acknowledged before the call.
// Whole is false if some group had no majority that answered before ctx ended.
func (c Client) Count(ctx context.Context, prefixes []string) (held []Holdings, whole bool) {
	return count(ctx, c.Map, prefixes, func(ctx context.Context, node string, request *tenantspb.CountRequest) (census *tenantspb.Census) {
		_ = c.call(ctx, node, func(ctx context.Context, stub tenantspb.TenantsClient) (err error) { // Its group's other members may answer.
			census, err = stub.Count(ctx, request)
			return err
		})
		return census
	})
}

// Gain returns what each prefix's count would grow by if the repository with a stored name existed under it.
// Whole is false if its group had no majority that answered.
func (c Client) Gain(ctx context.Context, prefixes []string, repo string) (gains []Holdings, whole bool) {
	view := viewOf(c.Map)
	group := protocol.GroupOf(repo, uint32(len(view.configs)))
	answers, whole := view.gather(ctx, view.configs[group:group+1], func(ctx context.Context, node string) (census *tenantspb.Census) {
		_ = c.call(ctx, node, func(ctx context.Context, stub tenantspb.TenantsClient) (err error) { // As in Count.
			census, err = stub.Gain(ctx, &tenantspb.GainRequest{Prefixes: prefixes, Repo: repo})
			return err
		})
		return census
	})
	gains = make([]Holdings, len(prefixes))
	for key, said := range view.talliesIn(answers) {
		latest := slices.MaxFunc(slices.Collect(maps.Values(said)), func(a, b *tenantspb.Tally) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Progress, b.Progress))
		})
		gains[key.prefix] = Holdings{Repos: latest.Repos, Bytes: latest.Bytes}
	}
	return gains, whole
}

func (c Client) call(ctx context.Context, node string, fn func(context.Context, tenantspb.TenantsClient) error) error {
	return streams.Call(ctx, c.Streams, node, streams.Narrow, tenantspb.NewTenantsClient, fn)
}

// asker returns nil for a failure.
type asker func(ctx context.Context, node string, _ *tenantspb.CountRequest) *tenantspb.Census

// part is what one group has under one of a count's prefixes.
type part struct{ prefix, group uint32 }

func count(ctx context.Context, placement *protocol.Map, prefixes []string, ask asker) ([]Holdings, bool) {
	for try := 0; ; try++ {
		view := viewOf(placement)
		answers, whole := view.gather(ctx, view.configs, func(ctx context.Context, node string) *tenantspb.Census {
			return ask(ctx, node, &tenantspb.CountRequest{Prefixes: prefixes})
		})
		m := merge{view, prefixes, ask, map[part]string{}}
		tallies := map[part]*tenantspb.Tally{}
		for key, said := range view.talliesIn(answers) {
			node, settled := view.choose(key.group, answers, said)
			if tallies[key] = said[node]; !settled {
				m.bases[key] = node
			}
		}
		merging, cancel := context.WithTimeout(ctx, firstMergeTime<<try)
		merged := m.run(merging, tallies)
		if cancel(); !merged && whole && try < maxMerges-1 && ctx.Err() == nil { // A member has failed since it answered.
			continue
		}
		held := make([]Holdings, len(prefixes))
		for key, t := range tallies {
			h := &held[key.prefix]
			h.Repos, h.Bytes, h.DeletedBytes = h.Repos+t.GetRepos(), h.Bytes+t.GetBytes(), h.DeletedBytes+t.GetDeletedBytes()
		}
		return held, whole && merged
	}
}

// view is the map as one count has read it.
type view struct {
	configs   []*pb.Config
	doublings uint32
}

func viewOf(placement *protocol.Map) view {
	groups, doublings := placement.Size()
	v := view{make([]*pb.Config, groups), doublings}
	for group := range groups {
		v.configs[group] = placement.Config(group)
	}
	return v
}

// answers has the census of each node that gave one.
type answers map[string]*tenantspb.Census

// speaksFor reports whether a member has answered, and holds the group in full on the disk that the configuration names.
func (v view) speaksFor(all answers, group uint32, m *pb.Member) bool {
	census := all[m.Node]
	_, holds := slices.BinarySearch(census.GetGroups(), group)
	return holds && census.Disk == m.Disk && census.Doublings == v.doublings
}

// gather asks the nodes of some groups, and reports whether a majority of each has answered. It waits for no more than that.
func (v view) gather(ctx context.Context, configs []*pb.Config, ask func(context.Context, string) *tenantspb.Census) (_ answers, whole bool) {
	nodes := map[string]bool{}
	for _, config := range configs {
		for _, node := range protocol.NodesOf(config) {
			nodes[node] = true
		}
	}
	all := askEach(ctx, nodes, ask, func(all answers) bool {
		for len(configs) > 0 && protocol.HasMajority(configs[0], func(m *pb.Member) bool { return v.speaksFor(all, configs[0].Group, m) }) {
			configs = configs[1:]
		}
		return len(configs) == 0
	})
	return all, len(configs) == 0
}

// askEach returns once all the nodes have answered or failed, or enough says so.
func askEach(ctx context.Context, nodes map[string]bool, ask func(context.Context, string) *tenantspb.Census, enough func(answers) bool) answers {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node   string
		census *tenantspb.Census
	}
	arrivals, turns := make(chan answer, len(nodes)), make(wake.Turns, askedAtOnce)
	for node := range nodes {
		go func() {
			defer turns.Take(askTurn)()
			arrivals <- answer{node, ask(ctx, node)}
		}()
	}
	all := answers{}
	for range nodes {
		a := <-arrivals
		if all[a.node] = a.census; enough(all) {
			break
		}
	}
	return all
}

// talliesIn returns, by node, what the members that speak for its group have said of each part.
func (v view) talliesIn(all answers) map[part]map[string]*tenantspb.Tally {
	parts := map[part]map[string]*tenantspb.Tally{}
	for node, census := range all {
		for _, t := range census.GetTallies() {
			isMember := func(m *pb.Member) bool { return m.Node == node && v.speaksFor(all, t.Group, m) }
			if int(t.Group) >= len(v.configs) || !slices.ContainsFunc(protocol.Voters(v.configs[t.Group]), isMember) {
				continue
			}
			key := part{t.Prefix, t.Group}
			if parts[key] == nil {
				parts[key] = map[string]*tenantspb.Tally{}
			}
			parts[key][node] = t
		}
	}
	return parts
}

// choose returns the member whose tally stands for a part. Every acknowledged write is on some member of each majority,
// so it is settled if a majority has the same writes. Otherwise that member is the furthest, and the others' must be merged in.
func (v view) choose(group uint32, all answers, said map[string]*tenantspb.Tally) (node string, settled bool) {
	config, nodes := v.configs[group], slices.Sorted(maps.Keys(said))
	majority := func(is func(node string) bool) bool {
		return protocol.HasMajority(config, func(m *pb.Member) bool { return v.speaksFor(all, group, m) && is(m.Node) })
	}
	for _, node := range nodes {
		if majority(func(other string) bool { return all[other].Merges && said[other].GetDigest() == said[node].Digest }) {
			return node, true
		}
	}
	node = slices.MaxFunc(nodes, func(a, b string) int { return cmp.Compare(said[a].Progress, said[b].Progress) })
	// With no majority there is no more to learn, and a node of release 0.8.0 cannot tell it.
	return node, !all[node].Merges || !majority(func(other string) bool { return all[other].Merges })
}
