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
	// watched has the lender.written of each lender that has had no write since a census read it, by its stored name.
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
	repos  map[string]*replica
	groups map[uint32]*tenantspb.Tally
	// lenders is by stored name. Charged counts, for each size of an uploader's files, the replicas in use that answer for that much.
	lenders map[string]*lender
	charged map[uploader]map[share]uint64
}

// replica is one repository as it was last measured.
type replica struct {
	store.Size
	group uint32
	// files is what it answers for, as of Size.Files. ParentChanged says that it must be read again all the same.
	files         []uploads
	parentChanged bool
	// borrowers counts its forks that are in use.
	borrowers int
}

// inUse reports whether its bytes count. A fork has its parent's objects for nothing, so a deleted parent counts until its last fork is deleted too.
func (r *replica) inUse() bool { return r.Exists || r.borrowers > 0 }

func (c *census) mark(repo string) {
	c.marking.Lock()
	defer c.marking.Unlock()
	c.marked[repo] = struct{}{}
}

// Count implements tenantspb.TenantsServer.
func (s *Service) Count(ctx context.Context, request *tenantspb.CountRequest) (*tenantspb.Census, error) {
	answer := &tenantspb.Census{Disk: s.Store.Watermark().GetDisk(), Doublings: s.Map.Doublings(), Groups: s.Groups()}
	for i, c := range s.censuses(request.Prefixes) {
		select {
		case c.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		err := s.update(ctx, c)
		for _, tally := range c.groups {
			tally = tally.CloneVT()
			tally.Prefix, answer.Tallies = uint32(i), append(answer.Tallies, tally)
		}
		if <-c.turn; err != nil {
			return nil, err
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
				repos: map[string]*replica{}, groups: map[uint32]*tenantspb.Tally{},
				lenders: map[string]*lender{}, charged: map[uploader]map[share]uint64{},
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
	old := c.replica(name, s.Map.Group(name))
	files := old.files
	if !bytes.Equal(size.Files, old.Files) || size.ForkOf != old.ForkOf || old.parentChanged {
		var inherits bool
		if files, inherits, err = s.answersFor(c, name, size); err != nil {
			return err
		}
		if !inherits || size.ForkOf != old.ForkOf {
			c.leaveLender(name, old.ForkOf)
		}
	}
	c.change(name, old, func() { old.Size, old.files, old.parentChanged = size, files, false })
	return nil
}

func (c *census) replica(name string, group uint32) *replica {
	if c.repos[name] == nil {
		c.repos[name] = &replica{group: group}
	}
	return c.repos[name]
}

// change keeps the sums, and the borrowers of the replica's parent, right across an edit of the replica.
func (c *census) change(name string, r *replica, edit func()) {
	lender := func() string {
		if r.inUse() {
			return r.ForkOf
		}
		return ""
	}
	before := lender()
	c.add(name, r, ^uint64(0)) // That is minus one.
	edit()
	c.add(name, r, 1)
	if after := lender(); after != before {
		c.lend(before, r.group, -1)
		c.lend(after, r.group, 1)
	}
	if r.Position == 0 && r.borrowers == 0 { // Its group has left the node.
		delete(c.repos, name)
	}
}

func (c *census) lend(parent string, group uint32, borrowers int) {
	if parent != "" {
		r := c.replica(parent, group)
		c.change(parent, r, func() { r.borrowers += borrowers })
	}
}

func (c *census) add(name string, r *replica, times uint64) {
	tally := cmp.Or(c.groups[r.group], &tenantspb.Tally{Group: r.group})
	c.groups[r.group] = tally
	tally.Progress += times * r.Position
	if r.Exists && !protocol.IsStage(name) {
		tally.Repos += times
	}
	if r.inUse() {
		tally.Bytes += times * r.Bytes
	} else {
		tally.DeletedBytes += times * r.Bytes
	}
	for _, u := range r.files {
		if r.inUse() {
			tally.Bytes += c.charge(u, times)
		} else if u.by.key == protocol.LFSUsageKey(name) {
			tally.DeletedBytes += times * u.bytes
		}
	}
	if tally.Progress == 0 && tally.Bytes == 0 && tally.DeletedBytes == 0 {
		delete(c.groups, r.group)
	}
}
