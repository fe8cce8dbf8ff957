package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

var errDown = errors.New("the node is down")

// fleet is a model of a cluster. Its nodes run the real Service on stub disks, which publish the same histories, each at its own pace.
type fleet struct {
	router.Cluster
	*rand.Rand
	id     uint64
	groups *protocol.Map
	// messages counts what passes between processes.
	messages, entriesRead atomic.Int64

	mu      sync.RWMutex
	disks   []*stubDisk
	byName  map[string]*stubDisk
	members [][]*stubDisk
	// timelines are those of the repositories that have had a reset.
	timelines map[string]protocol.Timelines
	// committed is each repository's position, and trimmed that of the last entry which is gone.
	committed, trimmed map[string]uint64
	// reopenings is what readers are told of. A test that is about the events which follow one leaves it alone.
	reopenings atomic.Uint64
	doublings  atomic.Uint32
	// timeOf dates entries. The default is no time.
	timeOf func(repo string, position uint64) int64
}

// contents is what a disk stores.
type contents struct {
	positions map[string]uint64
	log       []*feedpb.Change
	marks     []mark
	trimmed   *feedpb.Trimmed
}

type mark struct {
	link *feedpb.Link
	at   *feedpb.Place
	lazy bool
}

func (c contents) clone() contents {
	return contents{maps.Clone(c.positions), slices.Clone(c.log), slices.Clone(c.marks), c.trimmed}
}

type stubDisk struct {
	protocol.Peer
	*sync.RWMutex
	contents
	changed wake.Broadcast
	// linger is how long a change takes to become durable.
	linger time.Duration
	run    atomic.Pointer[stubRun]
	// stalled keeps changes from ever becoming durable.
	stalled atomic.Bool
	// unsettled has the repositories with an entry that is only recorded.
	unsettled []string
}

// stubRun is one run of a node.
type stubRun struct {
	*Service
	ctx   context.Context
	stop  context.CancelFunc
	calls sync.RWMutex
}

// newFleet spreads groups of three over a number of nodes.
func newFleet(seed uint64, nodes, groups int) *fleet {
	f := &fleet{
		id: seed, Rand: rand.New(rand.NewPCG(seed, 0)), groups: protocol.NewMap(uint32(groups)), byName: map[string]*stubDisk{},
		committed: map[string]uint64{}, trimmed: map[string]uint64{}, timeOf: func(string, uint64) int64 { return 0 },
	}
	for range nodes {
		f.newDisk()
	}
	zone := nodes / 3
	for group := range groups {
		f.members = append(f.members, []*stubDisk{f.disks[f.IntN(zone)], f.disks[zone+f.IntN(zone)], f.disks[2*zone+f.IntN(zone)]})
		f.configure(group, 0)
	}
	return f
}

func (f *fleet) newDisk() *stubDisk {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := &stubDisk{Peer: protocol.Peer{Node: fmt.Sprint("node", len(f.byName)), Disk: f.Uint64()}, RWMutex: &f.mu}
	d.positions, d.trimmed = map[string]uint64{}, &feedpb.Trimmed{}
	f.disks, f.byName[d.Node] = append(f.disks, d), d
	f.start(d)
	return d
}

func (f *fleet) options(d *stubDisk) Options {
	return Options{
		Self: d.Peer, Log: d, Cluster: f, Map: f.groups, Nodes: f.call, ClusterID: f.id, Disks: f.peers, EveryDisk: f.everyDisk,
		Unsettled: func() []string {
			d.RLock()
			defer d.RUnlock()
			return slices.Clone(d.unsettled)
		},
		Reopenings: func() (uint64, uint32) {
			doublings := f.doublings.Load()
			return f.reopenings.Load() << doublings, doublings
		},
	}
}

func (f *fleet) everyDisk() (disks []uint64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, d := range f.byName {
		disks = append(disks, d.Disk)
	}
	return disks
}

func (f *fleet) start(d *stubDisk) {
	run := &stubRun{Service: NewService(f.options(d))}
	run.ctx, run.stop = context.WithCancel(context.Background())
	d.run.Store(run)
}

// kill ends a node's run. A power cut loses the marks since the last durable write too.
func (d *stubDisk) kill(powerCut bool) {
	if run := d.run.Swap(nil); run != nil {
		run.stop()
		run.calls.Lock()
		defer run.calls.Unlock()
		run.Close()
	}
	d.Lock()
	defer d.Unlock()
	for powerCut && len(d.marks) > 0 && d.marks[len(d.marks)-1].lazy {
		d.marks = d.marks[:len(d.marks)-1]
	}
}

func (f *fleet) close() {
	for _, d := range f.byName {
		d.kill(false)
	}
}

// edit changes the model while sessions may be reading it.
func (f *fleet) edit(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fleet) peers() (peers []protocol.Peer) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, d := range f.disks {
		peers = append(peers, d.Peer)
	}
	return peers
}

func (f *fleet) configure(group int, lineage uint64) {
	config := &pb.Config{Group: uint32(group), Version: f.groups.Config(uint32(group)).GetVersion() + 1, Lineage: lineage}
	for _, d := range f.members[group] {
		config.Members = append(config.Members, &pb.Member{Node: d.Node, Disk: d.Disk})
	}
	f.groups.Learn(config)
}

// publish needs the lock. Like a real disk, one that was put back uses its numbers again.
func (d *stubDisk) publish(repo string, to uint64, timeMs int64) {
	if from := d.positions[repo]; to != from {
		d.log = append(d.log, &feedpb.Change{Sequence: uint64(2*len(d.log) + 1), Repo: repo, From: from, To: to, TimeMs: timeMs})
		d.positions[repo] = to
		d.changed.Fire()
	}
}

func (f *fleet) push(repo string) { f.edit(func() { f.commit(repo) }) }

// reset commits a reopening's reset of a repository, at a position.
func (f *fleet) reset(repo string, position uint64) {
	last := f.committed[repo]
	f.timelines = map[string]protocol.Timelines{repo: {{First: 1}, {Id: 1, First: last + 1, Offset: position - last, Reopened: true}}}
	f.commit(repo)
}

// commit needs the lock.
func (f *fleet) commit(repo string) {
	f.committed[repo]++
	for _, d := range f.members[f.groups.Group(repo)] {
		d.publish(repo, f.committed[repo], time.Now().UnixMilli())
	}
}

func (d *stubDisk) last() uint64 { return uint64(max(2*len(d.log)-1, 0)) }

func (d *stubDisk) Last(ctx context.Context) (uint64, error) {
	if d.stalled.Load() {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	d.RLock()
	defer d.RUnlock()
	return d.last(), nil
}

func (d *stubDisk) Settled(ctx context.Context) (uint64, error) {
	if d.stalled.Load() {
		return 0, wake.After(ctx, time.Second)
	}
	last, _ := d.Last(ctx)
	return last, wake.After(ctx, d.linger)
}

func (d *stubDisk) Await(ctx context.Context, after uint64) error {
	next := d.changed.Next()
	if last, _ := d.Last(ctx); last <= after {
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (d *stubDisk) after(sequence uint64) []*feedpb.Change {
	return d.log[sort.Search(len(d.log), func(i int) bool { return d.log[i].Sequence > max(sequence, d.trimmed.Sequence) }):]
}

func (d *stubDisk) Changes(after, through uint64, each func(*feedpb.Change) bool) error {
	d.RLock()
	defer d.RUnlock()
	for _, change := range d.after(after) {
		if change.Sequence > through || !each(change) {
			break
		}
	}
	return nil
}

func (d *stubDisk) PositionAt(repo string, sequence uint64) (uint64, error) {
	d.RLock()
	defer d.RUnlock()
	for _, change := range d.after(sequence) {
		if change.Repo == repo {
			return change.From, nil
		}
	}
	return d.positions[repo], nil
}

func (d *stubDisk) LowestSince(repo string, sequence uint64) (uint64, error) {
	d.RLock()
	defer d.RUnlock()
	lowest := d.positions[repo]
	for _, change := range d.after(sequence) {
		if change.Repo == repo {
			lowest = min(lowest, change.From)
		}
	}
	return lowest, nil
}

func (d *stubDisk) Trimmed() (*feedpb.Trimmed, error) {
	d.RLock()
	defer d.RUnlock()
	return d.trimmed, nil
}

func (d *stubDisk) Mark(link *feedpb.Link, at *feedpb.Place, durably bool) error {
	d.Lock()
	defer d.Unlock()
	d.marks = append(d.marks, mark{link, at.CloneVT(), !durably})
	return nil
}

func (d *stubDisk) Find(links []*feedpb.Link) (*feedpb.Place, error) {
	d.RLock()
	defer d.RUnlock()
	for _, link := range links {
		for _, m := range slices.Backward(d.marks) {
			if m.link.Id == link.Id && m.link.Page <= link.Page {
				return m.at, nil
			}
		}
	}
	return nil, nil
}

func (f *fleet) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return router.Place{Repo: repo, Position: f.committed[repo]}, nil
}

func (f *fleet) Read(_ context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	serves := func(d *stubDisk) bool { return d.run.Load() != nil && d.positions[place.Repo] >= place.Position }
	if !slices.ContainsFunc(f.members[f.groups.Group(place.Repo)], serves) {
		return nil, router.ErrNoQuorum
	}
	config := f.groups.Config(f.groups.Group(place.Repo))
	state := &pb.State{Position: place.Position, Reopening: protocol.ReopeningID(config), Timelines: protocol.TimelinesIn(config, nil)}
	if timelines := f.timelines[place.Repo]; timelines != nil {
		state.Timelines = timelines
	}
	reading, ask := &pb.Reading{State: state}, read.GetEntries()
	if ask != nil && ask.After < f.trimmed[place.Repo] {
		return nil, router.ErrTrimmed
	}
	for position := ask.GetAfter() + 1; position <= ask.GetAfter()+uint64(ask.GetLimit()); position++ {
		f.entriesRead.Add(1)
		id := make([]byte, 32)
		push := &pb.Push{
			Id: id[:16], Pusher: "a-pusher", TimeMs: f.timeOf(place.Repo, position), Pack: &pb.Pack{Size: 1500}, Rules: &pb.Rules{Version: 3},
			Updates: []*pb.Update{{Ref: "refs/heads/main", Old: id[:20], New: id[:20]}},
		}
		voted := &pb.Voted{Push: push, Vote: id, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}
		entry := &pb.Entry{Position: position, Parent: id, Id: id, Digest: id, Pushes: []*pb.Voted{voted}}
		if last := state.Timelines[len(state.Timelines)-1]; last.Id != 0 && last.First == position {
			entry.NewTimeline, entry.Pushes = &pb.Reset{Id: last.Id, Generation: 1}, nil
		}
		reading.Entries = append(reading.Entries, protocol.WithOffset(state, entry))
	}
	return reading, nil
}

func (f *fleet) reader() *Reader {
	return &Reader{Nodes: f.call, Disks: f.peers, Up: func(node string) bool { return f.runOf(node) != nil }}
}

func (f *fleet) runOf(node string) *stubRun {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.byName[node].run.Load()
}

// call implements Nodes in memory.
func (f *fleet) call(ctx context.Context, node string, _ bool, call func(context.Context, feedpb.FeedClient) error) error {
	run := f.runOf(node)
	if run == nil {
		return errDown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(run.ctx, cancel)()
	return call(ctx, stubClient{f, run})
}

type stubClient struct {
	*fleet
	run *stubRun
}

// enter keeps the run from ending, unless it has.
func (r *stubRun) enter() bool {
	if !r.calls.TryRLock() {
		return false
	} else if r.ctx.Err() != nil {
		r.calls.RUnlock()
		return false
	}
	return true
}

func unary[Request, Answer any](ctx context.Context, c stubClient, method func(context.Context, Request) (Answer, error), r Request) (Answer, error) {
	var none Answer
	if !c.run.enter() {
		return none, errDown
	}
	defer c.run.calls.RUnlock()
	c.messages.Add(2)
	answer, err := method(ctx, r)
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	return answer, err
}

func (c stubClient) Read(ctx context.Context, r *feedpb.ReadRequest, _ ...grpc.CallOption) (*feedpb.Page, error) {
	return unary(ctx, c, c.run.Read, r)
}

func (c stubClient) End(ctx context.Context, r *feedpb.Place, _ ...grpc.CallOption) (*feedpb.Place, error) {
	return unary(ctx, c, c.run.End, r)
}

func (c stubClient) Positions(ctx context.Context, r *feedpb.PositionsRequest, _ ...grpc.CallOption) (*feedpb.PositionList, error) {
	return unary(ctx, c, c.run.Positions, r)
}

func (c stubClient) Entries(ctx context.Context, r *feedpb.EntriesRequest, _ ...grpc.CallOption) (*feedpb.HistoryList, error) {
	return unary(ctx, c, c.run.Entries, r)
}

func (c stubClient) Follow(ctx context.Context, _ ...grpc.CallOption) (feedpb.Feed_FollowClient, error) {
	if !c.run.enter() {
		return nil, errDown
	}
	ctx, end := context.WithCancelCause(ctx)
	requests, batches := make(chan *feedpb.FollowRequest, 16), make(chan *feedpb.Batch, 16)
	go func() {
		defer c.run.calls.RUnlock()
		end(c.run.Follow(serverEnd{pipe: pipe[feedpb.FollowRequest, feedpb.Batch]{c.fleet, ctx, requests, batches}}))
	}()
	return clientEnd{pipe: pipe[feedpb.Batch, feedpb.FollowRequest]{c.fleet, ctx, batches, requests}}, nil
}

// pipe is one end of a stream.
type pipe[In, Out any] struct {
	f   *fleet
	ctx context.Context
	in  <-chan *In
	out chan<- *Out
}

func (p pipe[In, Out]) Send(m *Out) error {
	p.f.messages.Add(1)
	select {
	case p.out <- m:
		return nil
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

func (p pipe[In, Out]) Recv() (*In, error) {
	select {
	case m := <-p.in:
		return m, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
}

type clientEnd struct {
	grpc.ClientStream
	pipe[feedpb.Batch, feedpb.FollowRequest]
}

type serverEnd struct {
	grpc.ServerStream
	pipe[feedpb.FollowRequest, feedpb.Batch]
}

func (s serverEnd) Context() context.Context { return s.ctx }
