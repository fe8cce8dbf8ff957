package feed

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// readWhatOneDiskHas reads a page of three entries that only the returned disk has logged.
func (c *client) readWhatOneDiskHas(limit int) *stubDisk {
	c.push("a")
	c.catchUp()
	ahead := c.disks[0]
	c.edit(func() { ahead.publish("a", 4, 0) })
	pass(time.Second)
	c.read(limit)
	return ahead
}

func TestADiskThatRejoinsAReopenedGroupHidesNoLaterEvent(t *testing.T) {
	for name, away := range map[string]time.Duration{"the session has the old changes": time.Second, "a new session": 2 * idleTime} {
		for _, read := range []int{100, 1} { // The shorter page ends in the middle of a change.
			t.Run(name, func(t *testing.T) {
				withGroup(t, 0, func(c *client) {
					ahead := c.readWhatOneDiskHas(read)
					c.edit(func() { ahead.publish("a", 5, 0) })
					pass(away)
					c.edit(func() {
						ahead.positions["a"] = 0
						c.configure(0, 1)
					})
					c.push("a")
					pass(time.Second)
					page, err := c.page(c.cursor, 100)
					require.NoError(c, err)
					require.Len(c, page.Events, 1)
					require.EqualValues(c, protocol.PositionIn(1, 2), page.Events[0].Position)
				})
			})
		}
	}
}

func TestAHandoverThatForgetsAReopeningHidesNoLaterEvent(t *testing.T) {
	const floor = 1 << 50
	for _, away := range []time.Duration{time.Second, 2 * idleTime} {
		for _, read := range []int{100, 1} { // The shorter page ends in the middle of a change.
			withGroup(t, 0, func(c *client) {
				ahead := c.readWhatOneDiskHas(read)
				pass(away)
				c.edit(func() {
					ahead.positions["a"] = 0
					next := c.groups.Config(0).CloneVT()
					next.Version, next.Reopening = next.Version+1, protocol.HandedOver(next, false, 7, time.UnixMicro(floor))
					c.groups.Learn(next)
					c.reset("a", floor)
				})
				pass(time.Second)
				page, err := c.page(c.cursor, 100)
				require.NoError(c, err)
				require.Len(c, page.Events, 1)
				require.EqualValues(c, floor, page.Events[0].Position)
			})
		}
	}
}

func TestAReaderIsToldOfAReopeningOnceAndMissesNothing(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 2 * idleTime} {
		withGroup(t, 0, func(c *client) {
			c.push("a")
			c.catchUp()
			c.push("a")
			pass(away)
			c.reopenings.Add(1)
			var page types.FeedPage
			for range 2 { // The first answer is lost.
				var err error
				page, err = c.page(c.cursor, 100)
				require.ErrorIs(c, err, ErrReopened)
			}
			c.take(page)
			c.requireAll()
			require.Zero(c, c.repeats)
		})
	}
}

// The rows of one reopening arrive in batches, and each 410 has the reader list everything.
func TestAReopeningOfManyGroupsIsToldOnce(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		c.catchUp()
		c.reopenings.Add(1)
		var batches sync.WaitGroup
		batches.Go(func() {
			for range 10 {
				time.Sleep(300 * time.Millisecond)
				c.reopenings.Add(1)
			}
		})
		page, err := c.page(c.cursor, 100)
		batches.Wait()
		require.ErrorIs(c, err, ErrReopened)
		_, err = c.page(page.Cursor, 100)
		require.NoError(c, err)
	})
}
