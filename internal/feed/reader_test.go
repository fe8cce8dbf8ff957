package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/feedpb"
)

// fleet is a model of one group: disks that publish the same histories, each at its own pace.
type fleet struct {
	router.Cluster
	*rand.Rand
	id      uint64
	groups  *protocol.Map
	disks   []*modelDisk
	members []*modelDisk
	// committed is each repository's position, and trimmed that of the last entry which is gone.
	committed, trimmed map[string]uint64
	entriesRead        atomic.Int64
}

type modelDisk struct {
	protocol.Peer
	down      bool
	positions map[string]uint64
	log       []*feedpb.Change
	trimmed   uint64
}

func newFleet(seed uint64) *fleet {
	f := &fleet{id: seed, Rand: rand.New(rand.NewPCG(seed, 0)), groups: protocol.NewMap(1), committed: map[string]uint64{}, trimmed: map[string]uint64{}}
	f.members = []*modelDisk{f.newDisk(), f.newDisk(), f.newDisk()}
	f.configure(0)
	return f
}

func (f *fleet) newDisk() *modelDisk {
	d := &modelDisk{Peer: protocol.Peer{Node: fmt.Sprint("node", len(f.disks)), Disk: f.Uint64()}, positions: map[string]uint64{}}
	f.disks = append(f.disks, d)
	return d
}

func (f *fleet) configure(lineage uint64) {
	config := &pb.Config{Version: f.groups.Config(0).GetVersion() + 1, Lineage: lineage}
	for _, d := range f.members {
		config.Members = append(config.Members, &pb.Member{Node: d.Node, Disk: d.Disk})
	}
	f.groups.Learn(config)
}

func (f *fleet) publish(d *modelDisk, repo string, to uint64) {
	if from := d.positions[repo]; to > from {
		// The clocks are worthless.
		d.log = append(d.log, &feedpb.Change{Sequence: uint64(2*len(d.log) + 1), Repo: repo, From: from, To: to, TimeMs: f.Int64N(1000)})
		d.positions[repo] = to
	}
}

func (f *fleet) push(repo string) {
	f.committed[repo]++
	for _, d := range f.members {
		f.publish(d, repo, f.committed[repo])
	}
}

// move replaces a member, which forgets the group but keeps its log.
func (f *fleet) move() {
	i, added := f.IntN(len(f.members)), f.newDisk()
	for repo, position := range f.committed {
		f.publish(added, repo, position)
	}
	clear(f.members[i].positions)
	f.members[i] = added
	f.configure(0)
}

func (f *fleet) disk(node string) *modelDisk {
	return f.disks[slices.IndexFunc(f.disks, func(d *modelDisk) bool { return d.Node == node })]
}

func (f *fleet) Changes(_ context.Context, node string, r *feedpb.ChangesRequest) (*feedpb.ChangePage, error) {
	d := f.disk(node)
	if d.down {
		return nil, errors.New("down")
	}
	page := &feedpb.ChangePage{Trimmed: d.trimmed}
	for _, change := range d.log {
		page.Last = change.Sequence
		if change.Sequence > max(r.After.Sequence, d.trimmed) && len(page.Changes) < int(r.Limit) {
			page.Changes = append(page.Changes, change.CloneVT())
		}
	}
	return page, nil
}

func (f *fleet) Positions(_ context.Context, node string, r *feedpb.PositionsRequest) (*feedpb.PositionList, error) {
	d, list := f.disk(node), &feedpb.PositionList{}
	if d.down {
		return nil, errors.New("down")
	}
	for _, repo := range r.Repos {
		position := d.positions[repo]
		if i := slices.IndexFunc(d.log, func(c *feedpb.Change) bool { return c.Repo == repo && c.Sequence > r.At.Sequence }); i >= 0 {
			position = d.log[i].From
		}
		list.Positions = append(list.Positions, position)
	}
	return list, nil
}

func (f *fleet) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	return router.Place{Repo: repo, Position: f.committed[repo]}, nil
}

func (f *fleet) Read(_ context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	if !slices.ContainsFunc(f.members, func(d *modelDisk) bool { return !d.down && d.positions[place.Repo] >= place.Position }) {
		return nil, router.ErrNoQuorum
	}
	reading, ask := &pb.Reading{}, read.GetEntries()
	if ask != nil && ask.After < f.trimmed[place.Repo] {
		return nil, router.ErrTrimmed
	}
	for i := range uint64(min(ask.GetLimit(), 3)) {
		f.entriesRead.Add(1)
		reading.Entries = append(reading.Entries, &pb.Entry{
			Position: ask.After + 1 + i, Pushes: []*pb.Voted{{Push: &pb.Push{}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}},
		})
	}
	return reading, nil
}

func (f *fleet) reader() *Reader {
	return &Reader{Nodes: f, Cluster: f, ClusterID: f.id, Map: f.groups, Up: func(string) bool { return true }, Disks: func() (peers []protocol.Peer) {
		for _, d := range f.disks {
			peers = append(peers, d.Peer)
		}
		return peers
	}}
}

// follower holds a reader to the feed's promise.
type follower struct {
	*testing.T
	reader  *Reader
	cursor  string
	heard   map[string]uint64
	repeats int
}

func (f *fleet) follow(t *testing.T) *follower {
	return &follower{T: t, reader: f.reader(), heard: map[string]uint64{}}
}

func (f *follower) read(limit int) (more bool) {
	page, err := f.reader.Read(f.Context(), f.cursor, limit, 0)
	if errors.Is(err, router.ErrNoQuorum) {
		return false
	}
	require.NoError(f, err)
	require.LessOrEqual(f, len(page.Events), limit)
	for _, e := range page.Events {
		if e.Position <= f.heard[e.Repository] {
			f.repeats++
			continue
		}
		require.Equal(f, f.heard[e.Repository]+1, e.Position, "an event was left out")
		f.heard[e.Repository]++
	}
	f.cursor = page.Cursor
	return page.More
}

func (f *follower) catchUp() {
	for more := true; more; {
		more = f.read(7)
	}
}

// run lets replicas lag, catch up by entries and by snapshots and, with faults, fail and move.
func (f *fleet) run(follower *follower, faults bool) {
	for range 300 {
		repo, d := fmt.Sprint("r", f.IntN(4)), f.members[f.IntN(len(f.members))]
		switch n := f.IntN(100); {
		case n < 30:
			f.committed[repo]++
			f.publish(d, repo, f.committed[repo])
		case n < 70:
			f.publish(d, repo, min(d.positions[repo]+1, f.committed[repo]))
		case n < 90 || !faults:
			follower.read(1 + f.IntN(5))
		case n < 98:
			d.down = !d.down
		default:
			f.move()
		}
	}
	for _, d := range f.members {
		d.down = false
	}
	follower.catchUp()
	require.Equal(follower, f.committed, follower.heard)
}

func TestEachEventComesOnceWhileEveryNodeAnswers(t *testing.T) {
	for seed := range uint64(200) {
		f := newFleet(seed)
		follower := f.follow(t)
		f.run(follower, false)
		require.Zero(t, follower.repeats, "seed %d", seed)
	}
}

func TestNoEventIsLostOrOvertakenThroughFailuresAndMoves(t *testing.T) {
	for seed := range uint64(500) {
		f := newFleet(seed)
		f.run(f.follow(t), true)
	}
}

func TestAMoveOfIdleRepositoriesReadsNoEntry(t *testing.T) {
	f := newFleet(0)
	for i := range 100 {
		f.push(fmt.Sprint("r", i%10))
	}
	follower := f.follow(t)
	follower.catchUp()
	f.entriesRead.Store(0)
	for range 10 {
		f.move()
		follower.catchUp()
	}
	require.Zero(t, follower.repeats)
	require.Zero(t, f.entriesRead.Load())
}

func TestACursorOutlivesAllItsDisks(t *testing.T) {
	f := newFleet(0)
	f.push("a")
	f.push("b")
	follower := f.follow(t)
	follower.catchUp()
	early := follower.cursor
	f.push("a")
	for first := slices.Clone(f.members); slices.ContainsFunc(first, func(d *modelDisk) bool { return slices.Contains(f.members, d) }); {
		f.move()
	}
	f.disks = slices.Clone(f.members)
	follower.catchUp()
	require.Equal(t, f.committed, follower.heard)

	f.members[0].trimmed = f.members[0].log[0].Sequence
	_, err := f.reader().Read(t.Context(), early, 100, 0)
	require.ErrorIs(t, err, ErrExpired)
}

func TestNowSkipsThePast(t *testing.T) {
	f := newFleet(0)
	f.push("a")
	f.members[0].down = true
	follower := f.follow(t)
	follower.cursor, follower.heard["a"] = Now, 1
	follower.catchUp()
	f.members[0].down = false
	f.push("a")
	follower.catchUp()
	require.Equal(t, f.committed, follower.heard)
	require.Zero(t, follower.repeats)
}

func TestLostEventsAreAnnounced(t *testing.T) {
	f := newFleet(0)
	for range 5 {
		f.push("a")
	}
	f.trimmed["a"] = 3
	page, err := f.reader().Read(t.Context(), "", 100, 0)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	require.Equal(t, types.Gap, page.Events[0].Op)
	require.EqualValues(t, 3, page.Events[0].Position)
	follower := f.follow(t)
	follower.cursor, follower.heard["a"] = page.Cursor, 3
	follower.catchUp()
	require.Equal(t, f.committed, follower.heard)

	f.members[0].trimmed = f.members[0].log[4].Sequence
	_, err = f.reader().Read(t.Context(), page.Cursor, 100, 0)
	require.ErrorIs(t, err, ErrExpired)
}

func TestADiskFromBeforeAReopeningHidesNoLaterEvent(t *testing.T) {
	f := newFleet(0)
	f.push("a")
	ahead := f.members[0]
	f.publish(ahead, "a", 3)
	follower := f.follow(t)
	follower.cursor = Now
	follower.catchUp()
	f.publish(ahead, "a", 4)
	f.members = f.members[1:]
	f.configure(1)
	f.push("a")
	page, err := f.reader().Read(t.Context(), follower.cursor, 100, 0)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	require.EqualValues(t, protocol.PositionIn(1, 2), page.Events[0].Position)
	require.False(t, page.More)
}

func TestForeignAndDamagedCursorsAreRefused(t *testing.T) {
	page, err := newFleet(0).reader().Read(t.Context(), "", 1, 0)
	require.NoError(t, err)
	other := newFleet(1).reader()
	_, err = other.Read(t.Context(), page.Cursor, 1, 0)
	require.ErrorIs(t, err, ErrExpired)
	for end := 1; end < len(page.Cursor); end++ {
		_, err = other.Read(t.Context(), page.Cursor[:end], 1, 0)
		require.ErrorIs(t, err, ErrBadCursor)
	}
}

func TestALagThatCannotBeReadAgainIsAnnounced(t *testing.T) {
	f := newFleet(1)
	for range 9 {
		f.push("app")
	}
	reread := func(l lag) (ops []string, through protocol.Position) {
		events, through, err := f.reader().reread(t.Context(), "app", l)
		require.NoError(t, err)
		for _, e := range events {
			ops = append(ops, fmt.Sprint(e.Op, " ", e.Position))
		}
		return ops, through
	}
	ops, through := reread(lag{After: 2, Through: 4})
	require.Equal(t, []string{"push 3", "push 4"}, ops)
	require.EqualValues(t, 4, through)

	f.trimmed["app"] = 6
	ops, through = reread(lag{After: 2, Through: 8})
	require.Equal(t, []string{"gap 6"}, ops)
	require.EqualValues(t, 6, through)

	other := protocol.PositionIn(1, 7) // Of another lineage.
	ops, through = reread(lag{After: other, Through: other + 1})
	require.Equal(t, []string{fmt.Sprint("gap ", uint64(other+1))}, ops)
	require.Equal(t, other+1, through)
}
