package tenants

// A node adds up a prefix when it is first asked about it. From then on a write only marks its repository,
// and the next question measures the marked ones again. So a question costs what has changed since the last.

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/tenant"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
	"quorate/internal/store"
)

// forgetAfter is how long a node keeps the sums of a prefix that nobody asks about.
const forgetAfter = 24 * time.Hour

// Service answers a Client. Changed may be called before its fields are set.
type Service struct {
	tenantspb.UnimplementedTenantsServer
	Store *store.Store
	Map   *protocol.Map
	Idle  *Idle
	// Groups returns, in order, the groups that the node's disk is a member of and holds in full.
	Groups func() []uint32

	mu      sync.Mutex
	byName  map[string]*census
	counted atomic.Pointer[tenant.Prefixes[*census]]
	// naming guards names, which has the other names of each repository that was renamed, by its stored name. The last is the present one.
	naming   sync.RWMutex
	names    map[string][]string
	anyNames atomic.Bool
	// watched has the parent.written of each parent that has had no write since a census read it, by its stored name.
	watched sync.Map
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { tenantspb.RegisterTenantsServer(r, s) }

// Changed is store.Options.Changed.
func (s *Service) Changed(repo string) {
	if written, is := s.watched.LoadAndDelete(repo); is {
		written.(*atomic.Bool).Store(true)
	}
	s.markUnder(repo, repo)
	for _, name := range s.namesOf(repo) {
		s.markUnder(name, repo)
	}
}

func (s *Service) markUnder(name, repo string) {
	for c := range s.counted.Load().Matching(name) {
		c.mark(repo)
	}
}

// Named is store.Options.Named.
func (s *Service) Named(repo string, meta *pb.Meta) {
	s.Changed(repo) // A tenant whose name it loses must drop it.
	names := namesIn(repo, meta.GetNaming())
	s.naming.Lock()
	if s.names == nil {
		s.names = map[string][]string{}
	}
	if s.names[repo] = names; names == nil {
		delete(s.names, repo)
	}
	s.naming.Unlock()
	s.anyNames.Store(true)
	s.Changed(repo)
}

func namesIn(repo string, naming *pb.Naming) []string {
	if naming.GetName() == "" && len(naming.GetFormer()) == 0 {
		return nil
	}
	return append(slices.Clip(naming.Former), cmp.Or(naming.Name, repo))
}

// namesOf returns those of a repository that was renamed. A stage has its repository's.
func (s *Service) namesOf(repo string) []string {
	if !s.anyNames.Load() {
		return nil
	}
	repo, _ = protocol.CutStage(repo)
	s.naming.RLock()
	defer s.naming.RUnlock()
	return s.names[repo]
}

// markRenamed marks those that have or had a name under the prefix.
func (s *Service) markRenamed(c *census) {
	s.naming.RLock()
	defer s.naming.RUnlock()
	for repo, names := range s.names {
		if slices.ContainsFunc(names, c.has) {
			c.mark(repo)
			c.mark(protocol.StageOf(repo))
		}
	}
}

func (c *census) has(name string) bool { return strings.HasPrefix(name, c.prefix) }

// census is the node's replicas under one prefix.
type census struct {
	prefix string
	// askedAt is guarded by Service.mu.
	askedAt time.Time

	marking sync.Mutex
	marked  map[string]struct{}

	// turn is held by whoever measures, and guards the rest. A question that is cut short leaves its progress to the next.
	turn   chan struct{}
	listed bool
	ledger
	// parents is by stored name.
	parents map[string]*parent
}

func (c *census) mark(repo string) {
	c.marking.Lock()
	defer c.marking.Unlock()
	c.marked[repo] = struct{}{}
}

// Count implements tenantspb.TenantsServer.
func (s *Service) Count(ctx context.Context, request *tenantspb.CountRequest) (*tenantspb.Census, error) {
	disputes := map[uint32][]*tenantspb.Dispute{}
	for _, d := range request.Disputes {
		disputes[d.Prefix] = append(disputes[d.Prefix], d)
	}
	return s.answer(ctx, request.Prefixes, func(i uint32, c *census) (tallies []*tenantspb.Tally, _ error) {
		if len(disputes) > 0 {
			for _, d := range disputes[i] {
				tallies = append(tallies, c.step(d))
			}
			return tallies, nil
		}
		for group := range c.groups {
			tallies = append(tallies, c.tally(group))
		}
		return tallies, nil
	})
}

// Gain implements tenantspb.TenantsServer. It makes the change in the ledger that counts, and takes it back.
// So an undelete or a transfer is asked room for just what the next count will find.
func (s *Service) Gain(ctx context.Context, request *tenantspb.GainRequest) (*tenantspb.Census, error) {
	repo, group := request.Repo, s.Map.Group(request.Repo)
	return s.answer(ctx, request.Prefixes, func(_ uint32, c *census) ([]*tenantspb.Tally, error) {
		arriving := map[string]holding{}
		for _, name := range []string{repo, protocol.StageOf(repo)} {
			size, err := s.Store.SizeOf(name)
			if err != nil {
				return nil, err
			}
			size.Exists = size.Exists || name == repo
			files, err := s.filesOf(name, size, s.freshParent)
			if err != nil {
				return nil, err
			}
			arriving[name] = holdingOf(name, size, files)
		}
		before, after := c.tally(group), c.tallyWith(group, arriving)
		return []*tenantspb.Tally{{
			Group: group, Progress: before.Progress, Position: arriving[repo].position,
			Repos: after.Repos - min(after.Repos, before.Repos), Bytes: after.Bytes - min(after.Bytes, before.Bytes),
		}}, nil
	})
}

// answer brings each prefix's census up to date, and has read take its tallies.
func (s *Service) answer(ctx context.Context, prefixes []string, read func(uint32, *census) ([]*tenantspb.Tally, error),
) (*tenantspb.Census, error) {
	answer := &tenantspb.Census{Disk: s.Store.Watermark().GetDisk(), Doublings: s.Map.Doublings(), Groups: s.Groups(), Merges: true}
	for i, c := range s.censuses(prefixes) {
		select {
		case c.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		var tallies []*tenantspb.Tally
		err := s.update(ctx, c)
		if err == nil {
			tallies, err = read(uint32(i), c)
		}
		if <-c.turn; err != nil {
			return nil, err
		}
		for _, tally := range tallies {
			tally.Prefix, answer.Tallies = uint32(i), append(answer.Tallies, tally)
		}
	}
	return answer, nil
}

// censuses returns one for each prefix. Writes mark their repositories in it from now on.
func (s *Service) censuses(prefixes []string) (all []*census) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]*census{}
	}
	had := len(s.byName)
	for _, prefix := range prefixes {
		if s.byName[prefix] == nil {
			s.byName[prefix] = &census{
				prefix: prefix, marked: map[string]struct{}{}, turn: make(chan struct{}, 1),
				ledger: newLedger(), parents: map[string]*parent{},
			}
		}
		s.byName[prefix].askedAt, all = time.Now(), append(all, s.byName[prefix])
	}
	if len(s.byName) > had {
		maps.DeleteFunc(s.byName, func(_ string, c *census) bool { return time.Since(c.askedAt) > forgetAfter })
		s.counted.Store(tenant.NewPrefixes(s.byName))
	}
	return all
}

// update measures what is marked. It needs the turn.
func (s *Service) update(ctx context.Context, c *census) (err error) {
	if !c.listed {
		err = s.Store.LatestRepos(c.prefix, "", func(name string, _ *pb.Row) bool {
			c.mark(name)
			return true
		})
		s.markRenamed(c)
		c.listed = err == nil
	}
	if err == nil {
		err = s.measureMarked(ctx, c)
	}
	if err == nil { // In this order, a parent that is purged meanwhile is not missing from both.
		err = s.markHeirs(c)
	}
	if err == nil {
		err = s.measureMarked(ctx, c)
	}
	return err
}

func (s *Service) measureMarked(ctx context.Context, c *census) (err error) {
	c.marking.Lock()
	marked := c.marked
	c.marked = map[string]struct{}{}
	c.marking.Unlock()
	for name := range marked {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = s.measure(c, name)
		}
		if err != nil {
			c.mark(name)
		}
	}
	return err
}

func (s *Service) measure(c *census, name string) error {
	size, err := s.Store.SizeOf(name)
	if err != nil {
		return err
	}
	names := namesIn(name, size.Naming)
	if protocol.IsStage(name) {
		names = s.namesOf(name)
	}
	// One that has left the tenant still adds its position. Otherwise a replica that has missed the transfer would seem to be the furthest.
	if len(names) > 0 && !c.has(names[len(names)-1]) || len(names) == 0 && !c.has(name) {
		size = store.Size{Position: size.Position}
	}
	r := c.replica(name, s.Map.Group(name))
	if !bytes.Equal(size.Files, r.read.table) || size.ForkOf != r.read.forkOf || r.read.outdated {
		files, err := s.filesOf(name, size, func(name string) (*parent, error) { return s.watchedParent(c, name) })
		if err != nil {
			return err
		}
		c.noteFork(name, r.read.forkOf, size.ForkOf, files)
		r.read = reading{files, size.Files, size.ForkOf, false}
	}
	c.set(name, r.group, holdingOf(name, size, r.read.answered))
	return nil
}

// reading is what a repository's table said, and what that rested on. It must be read again once that has changed.
type reading struct {
	answered
	table  []byte
	forkOf string
	// outdated says that the parent has changed.
	outdated bool
}

func holdingOf(name string, size store.Size, files answered) holding {
	h := holding{size.Position, size.Exists, size.Bytes, size.Lenders, files.ancestors, files.owed}
	if size.Stage.Owner == protocol.OperatorsStage { // Its stored name may be another tenant's, and none can see it or remove it.
		return holding{position: size.Position}
	}
	if protocol.IsStage(name) { // An import that was cut off must not keep a deleted repository in the count.
		h.lenders = nil
	} else if h.ancestors == nil && slices.Contains(h.lenders, size.ForkOf) {
		h.ancestors = []string{size.ForkOf}
	}
	return h
}
