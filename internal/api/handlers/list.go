package handlers

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/bulk"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	listTimeout = 10 * time.Second
	// listGrace is how long the other nodes are waited for, once every group has a majority.
	listGrace = 50 * time.Millisecond
	// listReads bounds the reads that settle doubts at one time.
	listReads = 32
)

// listRepos merges the nodes' listings, since control has no row for a repository.
func (s *Server) listRepos(c *call) error {
	deleted, flagErr := c.flag("deleted")
	limit, err := c.limit(types.MaxRepoPage)
	if err := cmp.Or(flagErr, err); err != nil {
		return err
	}
	prefix := cmp.Or(c.query("prefix"), strings.TrimSuffix(c.token.Repo, "*"))
	if strings.Contains(prefix, "*") || len(prefix) > protocol.MaxRepoNameBytes || len(c.query("after")) > protocol.MaxRepoNameBytes {
		return invalid("prefix and after must each be the start of a name, with no *")
	}
	if err := c.need(prefix+"*", auth.Read); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), listTimeout)
	defer cancel()
	answers, horizon, err := s.gather(ctx, bulk.Listing{Prefix: prefix, After: c.query("after"), Limit: limit, Deleted: deleted})
	if err != nil {
		return err
	}

	page, names := types.RepoPage{Repos: []types.Summary{}, Next: horizon}, answers.names(horizon)
	if len(names) > limit {
		names, page.Next = names[:limit], names[limit-1]
	}
	states, err := s.settle(ctx, answers, names)
	if err != nil {
		return err
	}
	for i, state := range states {
		if state.GetPosition() > 0 && protocol.Exists(state) != deleted {
			page.Repos = append(page.Repos, s.summarize(names[i], state))
		}
	}
	return reply(c, http.StatusOK, page)
}

// listings has, for each node that answered, the repositories that it listed.
type listings map[string]map[string]*pb.State

// gather asks every node, and succeeds if a majority of every group answers.
// A node with a full page has told nothing past its last name: horizon is the least of those.
func (s *Server) gather(ctx context.Context, listing bulk.Listing) (answers listings, horizon string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	configs, nodes := make([]*pb.Config, s.Map.Groups()), map[string]bool{}
	for group := range configs {
		configs[group] = s.Map.Config(uint32(group))
		for _, node := range protocol.NodesOf(configs[group]) {
			nodes[node] = true
		}
	}
	// Each of many nodes holds few of a page's names: ask for a few times its share.
	listing.Limit = min(listing.Limit, 8+8*listing.Limit/max(len(nodes), 1))

	type answer struct {
		node  string
		repos []bulk.Listed
		err   error
	}
	arrivals := make(chan answer, len(nodes))
	for node := range nodes {
		go func() {
			repos, err := s.Bulk.ListRepos(ctx, node, listing)
			arrivals <- answer{node, repos, err}
		}()
	}
	answers = listings{}
	answered := func(m *pb.Member) bool { return answers[m.Node] != nil }
	for range nodes {
		a := <-arrivals
		if a.err != nil {
			continue
		}
		answers[a.node] = map[string]*pb.State{}
		for _, listed := range a.repos {
			answers[a.node][listed.Repo] = listed.State
		}
		if n := len(a.repos); n >= listing.Limit && (horizon == "" || a.repos[n-1].Repo < horizon) {
			horizon = a.repos[n-1].Repo
		}
		if len(configs) > 0 {
			for len(configs) > 0 && protocol.HasMajority(configs[0], answered) {
				configs = configs[1:]
			}
			if len(configs) == 0 {
				time.AfterFunc(listGrace, cancel)
			}
		}
	}
	if len(configs) > 0 {
		return nil, "", problem(http.StatusServiceUnavailable,
			"no quorum: only %d of %d nodes answered, so the list could be incomplete", len(answers), len(nodes))
	}
	return answers, horizon, nil
}

// names returns, in order, every name that was listed and is not past the horizon.
func (l listings) names(horizon string) []string {
	names := map[string]bool{}
	for _, repos := range l {
		for name := range repos {
			if horizon == "" || name <= horizon {
				names[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// settle returns the state of each name. Where a member that answered did not
// list it, the member is either behind or ahead, and only a read can tell which.
func (s *Server) settle(ctx context.Context, answers listings, names []string) ([]*pb.State, error) {
	states := make([]*pb.State, len(names))
	var reads errgroup.Group
	reads.SetLimit(listReads)
	for i, name := range names {
		agreed := true
		for _, node := range protocol.NodesOf(s.Map.Config(s.Map.Group(name))) {
			if repos := answers[node]; repos != nil && repos[name] == nil {
				agreed = false
			} else if repos[name].GetPosition() > states[i].GetPosition() {
				states[i] = repos[name]
			}
		}
		if !agreed {
			reads.Go(func() (err error) {
				states[i], _, err = s.state(ctx, name)
				return err
			})
		}
	}
	return states, reads.Wait()
}
