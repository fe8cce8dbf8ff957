package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isIncomplete reads to the end, after long enough for a session to notice any change in the disks.
func (c *client) isIncomplete() bool {
	pass(readTimeout)
	c.catchUp()
	page, err := c.page(c.cursor, MaxPage)
	require.NoError(c, err)
	c.take(page)
	return page.Incomplete
}

func TestAPageIsIncompleteWithoutAMajorityOfEachGroup(t *testing.T) {
	for _, nodes := range []int{3, 30} {
		withFleet(t, 0, nodes, 1, func(c *client) {
			group := c.members[0]
			group[0].kill(false)
			require.False(c, c.isIncomplete(), "with a minority down")
			c.push("a")
			group[1].kill(false)
			require.True(c, c.isIncomplete(), "with a majority down")
			pass(2 * idleTime)
			require.True(c, c.isIncomplete(), "in a new session")
			c.start(group[0])
			require.False(c, c.isIncomplete(), "once a majority is back")
			require.Equal(c, c.committed, c.heard)
		})
	}
}

func TestAPageIsIncompleteBesideStalledDisks(t *testing.T) {
	withFleet(t, 0, 30, 1, func(c *client) {
		c.catchUp()
		pass(time.Minute)
		require.False(c, c.isIncomplete(), "while the disks are only idle")
		for _, d := range c.members[0] {
			d.stalled.Store(true)
		}
		c.push("a")
		require.True(c, c.isIncomplete())
		require.Empty(c, c.heard)
	})
}

func TestAPageIsIncompleteWhileAGroupsDisksAreHeldUp(t *testing.T) {
	withGroup(t, 0, func(c *client) {
		c.edit(func() {
			for _, d := range c.disks {
				d.publish("unreadable", 1, 0)
				delete(d.positions, "unreadable")
			}
		})
		c.push("a")
		require.True(c, c.isIncomplete())
		require.Empty(c, c.heard)
	})
}
