package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADoublingIsNoReopening(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 2 * idleTime} {
		withGroup(t, 0, func(c *client) {
			reopen := func() {
				c.reopenings.Add(1)
				page, err := c.page(c.cursor, 100)
				require.ErrorIs(c, err, ErrReopened)
				c.take(page)
			}
			c.push("a")
			c.catchUp()
			reopen()
			pass(away)
			c.doublings.Add(1)
			c.push("a")
			c.catchUp()
			reopen()
			c.requireAll()
		})
	}
}
