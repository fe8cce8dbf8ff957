package handlers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/list"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

const (
	// A first page has the gateway connect to every node, and a larger fleet has more groups.
	listTimeout, listTimeoutPerGroup = 10 * time.Second, 100 * time.Microsecond
	// It asks listedAtOnce nodes at a time, or their handshakes would use up each other's time. A silent one has its turn for listTurn.
	listedAtOnce, listTurn = 128, 250 * time.Millisecond
	// listGrace is how long the other nodes are waited for, once every group has a majority.
	listGrace = 50 * time.Millisecond
	// A listing that finds the gateway's map outdated looks every mapGap for a newer one, for mapWait at most.
	mapGap, mapWait = 20 * time.Millisecond, 2 * time.Second
	// listReads bounds the reads that settle doubts at one time.
	listReads = 32
)

// listRepos merges the nodes' listings, since control has no row for a repository.
func (s *Server) listRepos(c *call) error {
	deleted, flagErr := c.flag("deleted")
	partial, partialErr := c.flag("partial")
	limit, err := c.limit(types.MaxRepoPage)
	if err := cmp.Or(flagErr, partialErr, err); err != nil {
		return err
	}
	prefix, glob, err := c.listed()
	if err != nil {
		return err
	}
	if strings.Contains(prefix, "*") || len(prefix) > protocol.MaxRepoNameBytes || len(c.query("after")) > protocol.MaxRepoNameBytes {
		return invalid("prefix and after must each be the start of a name, with no *")
	}
	if err := c.need(glob, auth.Read); err != nil {
		return err
	}
	listing := inspect.Listing{Prefix: prefix, After: c.query("after"), Limit: limit, Deleted: deleted, Sizes: !c.transfer()}
	page, err := s.readablePage(c, listing, partial)
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, page)
}

// readablePage returns one page of those repositories in a listing that the caller may read.
func (s *Server) readablePage(c *call, listing inspect.Listing, partial bool) (page types.RepoPage, err error) {
	page.Repos = []types.ListedRepo{}
	add := func(listed types.ListedRepo) { page.Repos = append(page.Repos, listed) }
	var omitted func()
	if partial {
		omitted = func() { page.Incomplete = true }
	}
	if c.token.Allows(listing.Prefix+"*", auth.Read) {
		page.Next, err = s.listNamed(c, listing, omitted, add)
		return page, err
	}
	// The prefix has others' names too, so the page must end on one of the caller's.
	limit := listing.Limit
	listing.Limit = max(limit, types.MaxPage)
	for more := true; more && len(page.Repos) == 0; more = listing.After != "" {
		if listing.After, err = s.listNamed(c, listing, omitted, add); err != nil {
			return page, err
		}
	}
	if len(page.Repos) > limit || listing.After != "" {
		page.Repos = page.Repos[:min(len(page.Repos), limit)]
		page.Next = page.Repos[len(page.Repos)-1].Name
	}
	return page, nil
}

// EachRepo is a feed.Lister.
func (s *Server) EachRepo(ctx context.Context, each func(string, protocol.Position)) error {
	for _, deleted := range []bool{false, true} {
		for listing, more := (inspect.Listing{Limit: types.MaxRepoPage, Deleted: deleted}), true; more; {
			next, err := s.listPage(ctx, listing, func(name string, state *pb.State) {
				if !protocol.IsBare(state.Meta) {
					each(name, protocol.Shown(state))
				}
			})
			if err != nil {
				return err
			}
			listing.After, more = next, next != ""
		}
	}
	return nil
}

// listPage calls each for the repositories of one page. It returns the name that the next page follows, if there is one.
// It fails if some have no quorum.
func (s *Server) listPage(ctx context.Context, listing inspect.Listing, each func(string, *pb.State)) (next string, _ error) {
	return s.listSized(ctx, listing, nil, func(name string, state *pb.State, _ *inspect.Size) { each(name, state) })
}

// eachListed is given a repository's size if the listing asks for it, and a node has told it.
type eachListed = func(name string, state *pb.State, size *inspect.Size)

// listSized is listPage with the sizes. If there is an omitted to call, it does that in place of failing.
func (s *Server) listSized(ctx context.Context, listing inspect.Listing, omitted func(), each eachListed) (next string, _ error) {
	return outwaitDoubling(ctx, s, func() (string, error) { return s.tryPage(ctx, listing, omitted, each) })
}

// outwaitDoubling is for a request that goes to the nodes by streams, which end when those restart.
func outwaitDoubling[T any](ctx context.Context, s *Server, try func() (T, error)) (T, error) {
	for {
		if answer, err := try(); !errors.Is(err, router.ErrNoQuorum) || !s.Control.AwaitsDoubling(ctx) {
			return answer, err
		}
	}
}

func (s *Server) tryPage(ctx context.Context, listing inspect.Listing, omitted func(), each eachListed) (next string, _ error) {
	timeout := listTimeout + time.Duration(s.Map.Groups())*listTimeoutPerGroup
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	gathering := ctx
	partial := omitted != nil
	if partial { // A silent node must leave time for the reads.
		gathering, cancel = context.WithTimeout(ctx, timeout/2)
		defer cancel()
	}
	answers, horizon, short := s.gather(gathering, listing)
	for short != nil && s.replaced(gathering, short, answers) {
		answers, horizon, short = s.gather(gathering, listing)
	}
	if short != nil && !partial {
		return "", fmt.Errorf("%w: too few members of group %d could list their copies, so the list could be incomplete", router.ErrNoQuorum, short.Group)
	}

	next, names := horizon, answers.names(horizon)
	if limit := listing.Limit; len(names) > limit {
		names, next = names[:limit], names[limit-1]
	}
	if short != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return !answers.hasMajority(answers.configOf(name)) })
	}
	states, err := s.settle(ctx, answers, names)
	if err != nil && !partial {
		return "", err
	}
	if short != nil || err != nil {
		omitted()
	}
	for i, state := range states {
		if state.GetPosition() > 0 && (protocol.Exists(state) != listing.Deleted || listing.PresentNames && protocol.IsAlias(state.Meta)) {
			each(names[i], state, answers.sizeOf(names[i]))
		}
	}
	return next, nil
}

// listed returns the glob that a listing asks for, and the start of all its names. Without a prefix in the query, that is all that the caller may read.
func (c *call) listed() (prefix, glob string, _ error) {
	if prefix := c.query("prefix"); list.HasSeparator(prefix) {
		return "", "", invalid("prefix takes the start of one name, and %.200q looks like a list: ask for each in turn", prefix)
	} else if prefix != "" {
		return prefix, prefix + "*", nil
	}
	var globs []string
	for _, p := range c.token.Permissions() {
		if c.token.Allows(p.Repo, auth.Read) {
			globs = append(globs, p.Repo)
		}
	}
	for _, glob := range globs {
		if !slices.ContainsFunc(globs, func(other string) bool { return !protocol.Glob(glob, other) }) {
			prefix, _, _ = strings.Cut(glob, "*")
			return prefix, glob, nil
		}
	}
	if len(globs) > 1 {
		return "", "", invalid("this token may read %s, and a listing has one prefix: ask for each in turn", strings.Join(globs, " and "))
	}
	return "", auth.Everything, nil
}

// listings has the page of each node that answered, and the configurations by which they were asked.
type listings struct {
	pages   map[string]nodePage
	configs []*pb.Config
}

type nodePage struct {
	inspect.Page
	byName map[string]inspect.Listed
}

// speaksFor reports whether a member of a group has answered, and holds the group on the disk that the configuration names.
// An empty disk, or a node that the group has left, lacks repositories that exist. As in rule 12, one that has promised
// a later configuration does not count: a majority of the old members need not share a node with one of the present members.
func (l listings) speaksFor(config *pb.Config, m *pb.Member) bool {
	promised, member := l.promised(config.Group, m)
	return member && promised <= config.Version && l.pages[m.Node].Disk == m.Disk
}

func (l listings) configOf(repo string) *pb.Config {
	return l.configs[protocol.GroupOf(repo, uint32(len(l.configs)))]
}

func (l listings) hasMajority(config *pb.Config) bool {
	return protocol.HasMajority(config, func(m *pb.Member) bool { return l.speaksFor(config, m) })
}

// promised returns the version that a member has promised to a group, and whether it lists that group.
func (l listings) promised(group uint32, m *pb.Member) (version uint64, listed bool) {
	page := l.pages[m.Node]
	i, listed := slices.BinarySearch(page.Groups, group)
	if listed && i < len(page.Versions) {
		version = page.Versions[i]
	}
	return version, listed
}

// replaced reports whether the map has a later configuration than one that had no majority. If a member knows of one, it waits a little.
func (s *Server) replaced(ctx context.Context, config *pb.Config, answers listings) bool {
	coming := slices.ContainsFunc(protocol.Voters(config), func(m *pb.Member) bool {
		promised, _ := answers.promised(config.Group, m)
		return promised > config.Version
	})
	for began := time.Now(); s.Map.Config(config.Group).Version == config.Version; {
		if !coming || time.Since(began) > mapWait || wake.After(ctx, mapGap) != nil {
			return false
		}
	}
	return ctx.Err() == nil
}

// gather asks every node, and needs a majority of every group: short is the first without one, or nil.
// A node with a full page has told nothing past its last name: horizon is the least of those.
func (s *Server) gather(ctx context.Context, listing inspect.Listing) (answers listings, horizon string, short *pb.Config) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	groups, doublings := s.Map.Size()
	configs, nodes := make([]*pb.Config, groups), map[string]bool{}
	for group := range configs {
		configs[group] = s.Map.Config(uint32(group))
		for _, node := range protocol.NodesOf(configs[group]) {
			nodes[node] = true
		}
	}
	// Each of many nodes holds few of a page's names: ask for a few times its share.
	listing.Limit = min(listing.Limit, 8+8*listing.Limit/max(len(nodes), 1))

	type answer struct {
		node string
		page inspect.Page
		err  error
	}
	arrivals := make(chan answer, len(nodes))
	turns := make(wake.Turns, listedAtOnce)
	for node := range nodes {
		go func() {
			defer turns.Take(listTurn)()
			page, err := s.Inspect.ListRepos(ctx, node, listing)
			arrivals <- answer{node, page, err}
		}()
	}
	answers = listings{map[string]nodePage{}, configs}
	for range nodes {
		a := <-arrivals
		if a.err != nil || a.page.Doublings != doublings {
			continue
		}
		repos, byName := a.page.Repos, map[string]inspect.Listed{}
		for _, listed := range repos {
			byName[listed.Repo] = listed
		}
		answers.pages[a.node] = nodePage{a.page, byName}
		if n := len(repos); n >= listing.Limit && (horizon == "" || repos[n-1].Repo < horizon) {
			horizon = repos[n-1].Repo
		}
		if len(configs) > 0 {
			for len(configs) > 0 && answers.hasMajority(configs[0]) {
				configs = configs[1:]
			}
			if len(configs) == 0 {
				time.AfterFunc(listGrace, cancel)
			}
		}
	}
	if len(configs) > 0 {
		return answers, horizon, configs[0]
	}
	return answers, horizon, nil
}

// names returns, in order, every name that was listed and is not past the horizon.
func (l listings) names(horizon string) []string {
	names := map[string]bool{}
	for _, page := range l.pages {
		for name := range page.byName {
			if horizon == "" || name <= horizon {
				names[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// sizeOf returns a repository's size on the member that has come furthest. It is secret if it is so on any.
func (l listings) sizeOf(name string) (size *inspect.Size) {
	furthest, secret, config := uint64(0), false, l.configOf(name)
	for _, m := range protocol.Voters(config) {
		if listed := l.pages[m.Node].byName[name]; listed.Size != nil && l.speaksFor(config, m) {
			// An entry that is only recorded may be the one that hides references.
			if secret = secret || listed.Size.Secret || listed.Changing; listed.State.GetPosition() >= furthest {
				furthest, size = listed.State.GetPosition(), listed.Size
			}
		}
	}
	if size != nil {
		size.Secret = secret
	}
	return size
}

// settle returns the state of each name, as a listing has it: with the branch that HEAD points to as its Head.
// Where a member that answered did not list it, the member is either behind or ahead, and only a read can tell which.
// So it is where a member has recorded an entry that may or may not be committed, and a read also waits for a reset.
func (s *Server) settle(ctx context.Context, answers listings, names []string) ([]*pb.State, error) {
	states := make([]*pb.State, len(names))
	var reads errgroup.Group
	reads.SetLimit(listReads)
	for i, name := range names {
		agreed, config := true, answers.configOf(name)
		for _, m := range slices.Concat(config.Members, config.Next) {
			switch listed, found := answers.pages[m.Node].byName[name]; {
			case !answers.speaksFor(config, m):
			case !found || listed.Changing:
				agreed = false
			case listed.State.GetPosition() > states[i].GetPosition():
				states[i] = listed.State
			}
		}
		if !agreed || states[i] == nil || protocol.OwesReset(config, states[i].Position, states[i].Reopening) {
			reads.Go(func() error {
				state, head, err := s.Repos.Head(ctx, name)
				if states[i] = state.CloneVT(); protocol.Exists(state) {
					states[i].Meta.Head = head.Name
				}
				return err
			})
		}
	}
	return states, reads.Wait()
}
