package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/feedpb"
)

func TestAClockThatWasAheadExpiresNoYoungCursor(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		d := c.disks[0]
		d.kill(false)
		c.edit(func() { d.trimmed = &feedpb.Trimmed{Sequence: 1, TimeMs: time.Now().Add(time.Hour).UnixMilli()} })
		c.catchUp()
		pass(2 * idleTime)
		c.start(d)
		c.push("a")
		c.requireAll()

		c.catchUp()
		pass(2 * idleTime)
		c.disks[1].kill(false)
		c.push("a")
		page, err := c.page(c.cursor, 100)
		require.NoError(c, err)
		require.Len(c, page.Events, 1)
		require.False(c, page.Incomplete, "the disk counts again")
	})
}

func TestADiskInDoubtHidesNoEventThatItHasTrimmed(t *testing.T) {
	for _, othersLag := range []bool{false, true} {
		withGroup(t, 0, func(c *client) {
			c.catchUp()
			pass(2 * idleTime)
			d, repos := c.disks[0], []string{"a", "b", "c"}
			publish := func(on ...*stubDisk) {
				for _, d := range on {
					for _, repo := range repos {
						d.publish(repo, 1, 0)
						c.committed[repo], d.unsettled = 1, nil
					}
				}
			}
			c.edit(func() {
				publish(d)
				d.marks, d.trimmed = nil, &feedpb.Trimmed{Sequence: d.last(), TimeMs: time.Now().UnixMilli()}
				c.disks[1].unsettled = repos // It made the majority, and the third has not heard.
			})
			for i := 0; othersLag && i < 3; i++ {
				c.catchUp()
			}
			c.edit(func() { publish(c.disks[1:]...) })
			for range repos {
				c.read(1)
				pass(10 * disksGap)
			}
			c.requireAll()
		})
	}
}

func TestADiskThatNeverHadAMarkDoesNotSaveAnExpiredCursor(t *testing.T) {
	for range 20 { // The disks answer in any order.
		withGroup(t, 0, func(c *client) {
			for range 3 {
				c.push("a")
			}
			pass(time.Second)
			away := c.disks[0]
			away.kill(false)
			c.read(1)
			pass(2 * idleTime)
			c.edit(func() {
				for _, d := range c.members[0] {
					last := d.log[len(d.log)-1]
					d.trimmed = &feedpb.Trimmed{Sequence: last.Sequence, TimeMs: last.TimeMs}
				}
			})
			c.start(away)
			c.push("a")
			_, err := c.page(c.cursor, 100)
			require.ErrorIs(c, err, ErrExpired)
		})
	}
}

func TestACursorOfVersion1OutlivesAllItsDisks(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.push("a")
		cursor, first := c.releasedCursor(1, 0), slices.Clone(c.disks)
		for slices.ContainsFunc(first, func(d *stubDisk) bool { return slices.Contains(c.members[0], d) }) {
			c.move()
		}
		c.edit(func() { c.disks = slices.Clone(c.members[0]) })
		c.cursor = cursor
		c.push("a")
		c.requireAll()

		c.edit(func() {
			for _, d := range c.disks {
				d.trimmed = &feedpb.Trimmed{Sequence: 1}
			}
		})
		_, err := c.page(cursor, 100)
		require.ErrorContains(t, err, "no longer kept", "once the new disks have trimmed their logs")
	})
}
