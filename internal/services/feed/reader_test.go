package feed

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
)

// client holds a reader to the feed's promise.
type client struct {
	testing.TB
	*fleet
	shard   *feedpb.Shard
	cursor  string
	heard   map[string]uint64
	repeats int
}

// withFleet runs a test on a simulated clock.
func withFleet(t *testing.T, seed uint64, nodes, groups int, test func(*client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(seed, nodes, groups)
		defer f.close()
		test(&client{TB: t, fleet: f, heard: map[string]uint64{}})
	})
}

func withGroup(t *testing.T, seed uint64, test func(*client)) { withFleet(t, seed, 3, 1, test) }

// pass lets the sessions hear of all that has happened, and the nodes store their marks.
func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (c *client) page(cursor string, limit int) (types.FeedPage, error) {
	defer synctest.Wait()
	reader := c.reader()
	reader.Shard = c.shard
	return reader.Read(c.Context(), cursor, limit, 0)
}

func (c *client) read(limit int) (more bool) {
	page, err := c.page(c.cursor, limit)
	if errors.Is(err, router.ErrNoQuorum) {
		return false
	}
	require.NoError(c, err)
	require.LessOrEqual(c, len(page.Events), limit)
	c.take(page)
	return page.More
}

func (c *client) take(page types.FeedPage) {
	for _, e := range page.Events {
		require.True(c, InShard(c.shard, e.Repository))
		if e.Position <= c.heard[e.Repository] {
			c.repeats++
			continue
		}
		require.Equal(c, c.heard[e.Repository]+1, e.Position, "an event was left out, with seed %d", c.id)
		c.heard[e.Repository]++
	}
	c.cursor = page.Cursor
}

func (c *client) home() *stubDisk {
	at, err := parseCursor(c.cursor)
	require.NoError(c, err)
	return c.byName[at.Home]
}

func (c *client) catchUp() {
	pass(2 * MaxRedial)
	for more := true; more; {
		more = c.read(7)
	}
}

func (c *client) requireAll() {
	c.catchUp()
	require.Equal(c, c.ofShard(c.committed), c.ofShard(c.heard), "seed %d", c.id)
}

func (c *client) ofShard(positions map[string]uint64) map[string]uint64 {
	positions = maps.Clone(positions)
	maps.DeleteFunc(positions, func(repo string, _ uint64) bool { return !InShard(c.shard, repo) })
	return positions
}

// shardFrom has the seeds from some on read half of the feed.
func (c *client) shardFrom(seed, first uint64) {
	if seed >= first {
		c.shard = &feedpb.Shard{Index: uint32(seed % 2), Count: 2}
	}
}

// move replaces a member of the first group, which forgets the group but keeps its log.
func (f *fleet) move() {
	i, added := f.IntN(len(f.members[0])), f.newDisk()
	f.edit(func() {
		for repo, position := range f.committed {
			added.publish(repo, position, f.Int64N(1000))
			f.members[0][i].publish(repo, 0, f.Int64N(1000))
		}
		f.members[0][i] = added
		f.configure(0, 0)
	})
}

// run lets replicas lag, and catch up by entries and by snapshots. Their clocks are worthless.
// The reader loses answers, and stays away until its session has ended.
func (c *client) run(fault func(*stubDisk)) {
	for range 300 {
		repo, d := fmt.Sprint("r", c.IntN(4)), c.members[0][c.IntN(3)]
		switch n := c.IntN(100); {
		case n < 30:
			c.edit(func() {
				c.committed[repo]++
				d.publish(repo, c.committed[repo], c.Int64N(1000))
			})
		case n < 60:
			c.edit(func() { d.publish(repo, min(d.positions[repo]+1, c.committed[repo]), c.Int64N(1000)) })
		case n < 63:
			_, _ = c.page(c.cursor, 1+c.IntN(5))
		case n < 64:
			pass(2 * idleTime)
		case n < 86 || fault == nil:
			pass(time.Duration(c.IntN(300)) * time.Millisecond)
			c.read(1 + c.IntN(5))
		default:
			fault(d)
		}
	}
	for _, d := range c.members[0] {
		if d.run.Load() == nil {
			c.start(d)
		}
	}
	c.edit(func() { // Repair brings back what only an old disk's lost writes had.
		for repo, position := range c.committed {
			c.members[0][c.IntN(3)].publish(repo, position, 0)
		}
	})
	c.requireAll()
}

func TestEachEventComesOnceWhileEveryNodeAnswers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		withGroup(t, seed, func(c *client) {
			c.shardFrom(seed, 200)
			c.run(nil)
			require.Zero(c, c.repeats, "seed %d", seed)
		})
	}
}

func TestNoEventIsLostOrOvertakenThroughFailuresMovesAndOldDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(750) {
		withGroup(t, seed, func(c *client) {
			c.shardFrom(seed, 500)
			copies := map[*stubDisk]contents{}
			c.run(func(d *stubDisk) {
				old, copied := copies[d]
				switch n := c.IntN(14); {
				case n < 8 && d.run.Load() == nil:
					c.start(d)
				case n < 8:
					d.kill(n < 4)
				case n < 10:
					c.move()
				case n < 12 || !copied:
					c.edit(func() { copies[d] = d.clone() })
				default:
					d.kill(false)
					c.edit(func() { d.contents = old.clone() })
					c.start(d)
				}
			})
		})
	}
}

func TestAnOldDiskThatUsesItsNumbersAgainHidesNothing(t *testing.T) {
	for _, away := range []time.Duration{0, 2 * idleTime} {
		withGroup(t, 0, func(c *client) {
			c.push("a")
			c.requireAll()
			d := c.disks[0]
			old := d.clone()
			for range 5 {
				c.push("a")
			}
			c.requireAll()
			pass(away)
			d.kill(false)
			c.edit(func() { d.contents = old })
			c.start(d)
			c.push("b")
			c.requireAll()
		})
	}
}

func TestAPlaceFromBeforeAnOldDiskIsNotBelieved(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		c.cursor, c.heard["a"] = Now, 1
		c.requireAll()
		d := c.disks[slices.IndexFunc(c.disks, func(d *stubDisk) bool { return d != c.home() })]
		d.kill(false)
		c.edit(func() {
			d.log, d.marks, c.committed["b"] = nil, nil, 1
			d.publish("b", 1, 0)
		})
		c.start(d)
		c.requireAll()
	})
}

func TestAnEarlierCursorGivesTheSameEventsAgain(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		var cursors []string
		for range 2 * maxLinks {
			c.push("a")
			c.requireAll()
			cursors = append(cursors, c.cursor)
			pass(time.Duration(c.IntN(2)) * 2 * idleTime)
		}
		for i, cursor := range cursors {
			c.cursor, c.heard["a"] = cursor, uint64(i+1)
			c.requireAll()
		}
		require.Zero(c, c.repeats)
	})
}

func TestADiskThatMissedManySessionsGoesOnFromItsLastMark(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		for range 30 {
			pass(idleTime / 2)
			c.requireAll()
		}
		absent := c.disks[0]
		absent.kill(false)
		for range 3 * maxLinks {
			c.push("b")
			pass(idleTime + time.Second)
			c.requireAll()
			require.Less(c, len(c.cursor), 700)
		}
		c.disks[1].kill(false)
		c.disks[2].kill(false)
		c.start(absent)
		page, err := c.page(c.cursor, 100)
		require.NoError(c, err)
		require.False(c, slices.ContainsFunc(page.Events, func(e types.FeedEvent) bool { return e.Repository == "a" }))
	})
}

func TestAMoveOfIdleRepositoriesReadsNoEntry(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		for i := range 100 {
			c.push(fmt.Sprint("r", i%10))
		}
		c.catchUp()
		c.entriesRead.Store(0)
		for i := range 10 {
			pass(time.Duration(i%2) * 2 * idleTime)
			c.move()
			c.catchUp()
		}
		require.Zero(c, c.repeats)
		require.Zero(c, c.entriesRead.Load())
	})
}

func TestACursorOutlivesAllItsDisks(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		c.push("b")
		c.catchUp()
		early := c.cursor
		c.push("a")
		first := slices.Clone(c.disks)
		for slices.ContainsFunc(first, func(d *stubDisk) bool { return slices.Contains(c.members[0], d) }) {
			c.move()
		}
		c.edit(func() { c.disks = slices.Clone(c.members[0]) })
		for _, d := range first {
			d.kill(false)
		}
		c.requireAll()

		c.edit(func() { c.disks[0].trimmed = &feedpb.Trimmed{Sequence: 1} })
		_, err := c.page(early, 100)
		require.ErrorIs(c, err, ErrExpired)
	})
}

func TestACursorWhoseMarksAreTrimmedHasExpired(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.catchUp()
		c.push("a")
		pass(2 * idleTime)
		for _, d := range c.disks[:2] {
			c.edit(func() { d.marks, d.trimmed = nil, &feedpb.Trimmed{Sequence: 1, TimeMs: d.log[0].TimeMs} })
		}
		_, err := c.page(c.cursor, 100)
		require.ErrorIs(c, err, ErrExpired)
		c.cursor = Now
		c.heard["a"] = 1
		c.requireAll()
	})
}

func TestNowSkipsThePastAndOutlastsAPowerCut(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		c.disks[0].kill(false)
		c.cursor, c.heard["a"] = Now, 1
		c.read(7)
		for _, d := range c.disks {
			d.kill(true)
			c.start(d)
		}
		c.push("a")
		c.requireAll()
		require.Zero(c, c.repeats)
	})
}

// releasedCursor returns a cursor of version 1, with the same place on every disk.
func (f *fleet) releasedCursor(sequence, partial byte) string {
	data := []byte{placesVersion}
	for _, d := range f.disks {
		data = append(binary.BigEndian.AppendUint64(data, d.Disk), sequence, partial)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func TestACursorOfVersion1GoesOn(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		c.edit(func() {
			c.committed["a"] = 5
			for _, d := range c.disks {
				d.publish("a", 5, 0)
			}
		})
		c.cursor, c.heard["a"] = c.releasedCursor(1, 3), 3 // Past the first change, and part of the second.
		c.requireAll()
		require.Zero(c, c.repeats)
	})
}

func TestLostEventsAreAnnounced(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		for range 5 {
			c.push("a")
		}
		c.trimmed["a"] = 3
		page, err := c.page("", 100)
		require.NoError(c, err)
		require.Len(c, page.Events, 1)
		require.Equal(c, types.Gap, page.Events[0].Op)
		require.EqualValues(c, 3, page.Events[0].Position)
		c.cursor, c.heard["a"] = page.Cursor, 3
		c.requireAll()

		c.edit(func() { c.disks[0].trimmed = &feedpb.Trimmed{Sequence: c.disks[0].log[4].Sequence} })
		_, err = c.page(page.Cursor, 100)
		require.ErrorIs(c, err, ErrExpired)
	})
}

func TestADiskFromBeforeAReopeningHidesNoLaterEvent(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		ahead := c.disks[0]
		ahead.publish("a", 3, 0)
		c.cursor = Now
		c.catchUp()
		c.edit(func() {
			ahead.publish("a", 4, 0)
			c.members[0] = c.members[0][1:]
			c.configure(0, 1)
		})
		c.push("a")
		pass(time.Second)
		page, err := c.page(c.cursor, 100)
		require.NoError(c, err)
		require.Len(c, page.Events, 1)
		require.EqualValues(c, protocol.PositionIn(1, 2), page.Events[0].Position)
		require.False(c, page.More)
	})
}

func TestARepositoryThatCannotBeReadHoldsUpOnlyTheDisksThatLoggedIt(t *testing.T) {
	withFleet(t, 0, 30, 1, func(c *client) {
		former := c.disks[29]
		require.NotContains(c, c.members[0], former)
		for position := range uint64(100) {
			former.publish("unreadable", position+1, 0)
		}
		for range 50 {
			c.push("a")
		}
		for range 20 {
			page, err := c.reader().Read(c.Context(), c.cursor, 7, time.Second)
			require.NoError(c, err)
			c.take(page)
		}
		require.Equal(c, c.committed, c.heard)
	})
}

func TestANodeThatIsCutOffFromItsPeersLosesItsReader(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.catchUp()
		home := c.home()
		home.kill(false)
		c.start(home)
		home.run.Load().Nodes = func(ctx context.Context, node string, watch bool, call func(context.Context, feedpb.FeedClient) error) error {
			if node != home.Node {
				return errDown
			}
			return c.call(ctx, node, watch, call)
		}
		c.edit(func() { c.members[0] = slices.DeleteFunc(c.members[0], func(d *stubDisk) bool { return d == home }) })
		c.push("a")
		for range 30 { // Each request draws one of the three nodes.
			c.read(7)
		}
		require.Equal(c, c.committed, c.heard)
	})
}

// silenced is a node behind a network that drops all it sends once cut is set.
type silenced struct {
	feedpb.FeedClient
	cut *atomic.Bool
}

func (s silenced) Follow(ctx context.Context, _ ...grpc.CallOption) (feedpb.Feed_FollowClient, error) {
	stream, err := s.FeedClient.Follow(ctx)
	return silencedStream{stream, ctx, s.cut}, err
}

type silencedStream struct {
	feedpb.Feed_FollowClient
	ctx context.Context
	cut *atomic.Bool
}

func (s silencedStream) Recv() (*feedpb.Batch, error) {
	batch, err := s.Feed_FollowClient.Recv()
	if s.cut.Load() {
		<-s.ctx.Done()
		return nil, s.ctx.Err()
	}
	return batch, err
}

func TestAWaitingReaderLeavesANodeWhoseLinksGoSilent(t *testing.T) {
	for _, nodes := range []int{3, 60} {
		withFleet(t, 0, nodes, 1, func(c *client) {
			c.catchUp()
			home, cut := c.home(), new(atomic.Bool)
			noticed, notice := context.WithCancel(c.Context())
			defer notice()
			home.kill(false)
			c.start(home)
			home.run.Load().Nodes = func(ctx context.Context, node string, watch bool, call func(context.Context, feedpb.FeedClient) error) error {
				if node == home.Node {
					return c.call(ctx, node, watch, call)
				}
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				if watch {
					defer context.AfterFunc(noticed, cancel)()
				}
				return c.call(ctx, node, watch, func(ctx context.Context, stub feedpb.FeedClient) error { return call(ctx, silenced{stub, cut}) })
			}
			c.catchUp()
			require.Equal(c, home, c.home())

			cut.Store(true)
			time.AfterFunc(5*time.Second, notice)
			c.edit(func() { c.members[0] = slices.DeleteFunc(c.members[0], func(d *stubDisk) bool { return d == home }) })
			c.push("a")
			began := time.Now()
			page, err := c.reader().Read(c.Context(), c.cursor, 7, time.Minute)
			require.NoError(c, err)
			require.Len(c, page.Events, 1)
			require.Less(c, time.Since(began), 10*time.Second)
		})
	}
}

func TestAReaderWaitsItsWholeTimeWhileMostNodesAreDown(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.catchUp()
		c.disks[0].kill(false)
		c.disks[1].kill(false)
		began := time.Now()
		page, err := c.reader().Read(c.Context(), c.cursor, 7, time.Minute)
		require.NoError(c, err)
		require.Empty(c, page.Events)
		require.InDelta(c, 60, time.Since(began).Seconds(), 1)
		require.Less(c, c.messages.Load(), int64(200))
	})
}

func TestForeignAndDamagedCursorsAreRefused(t *testing.T) {
	var cursor string
	withGroup(t, 0, func(c *client) {
		c.catchUp()
		cursor = c.cursor
	})
	withGroup(t, 1, func(c *client) {
		_, err := c.page(cursor, 1)
		require.ErrorIs(c, err, ErrExpired)
		for end := 1; end < len(cursor); end++ {
			_, err = c.page(cursor[:end], 1)
			require.ErrorIs(c, err, ErrBadCursor)
		}
	})
}

func TestALagThatCannotBeReadAgainIsAnnounced(t *testing.T) {
	f := newFleet(1, 3, 1)
	for range 9 {
		f.push("app")
	}
	again := func(l lag) (ops []string, through protocol.Position) {
		l, err := debt{lag: l, place: router.Place{Repo: "app", Position: 9, Timelines: protocol.TimelinesOf(nil)}}.reread(t.Context(), f)
		require.NoError(t, err)
		for _, e := range l.events {
			ops = append(ops, fmt.Sprint(e.Op, " ", e.Position))
		}
		return ops, l.Through
	}
	ops, through := again(lag{After: 2, Through: 4})
	require.Equal(t, []string{"push 3", "push 4"}, ops)
	require.EqualValues(t, 4, through)

	f.trimmed["app"] = 6
	ops, through = again(lag{After: 2, Through: 8})
	require.Equal(t, []string{"gap 6"}, ops)
	require.EqualValues(t, 6, through)

	other := protocol.PositionIn(1, 7) // Of another lineage.
	ops, through = again(lag{After: other, Through: other + 1})
	require.Equal(t, []string{fmt.Sprint("gap ", uint64(other+1))}, ops)
	require.Equal(t, other+1, through)
}
