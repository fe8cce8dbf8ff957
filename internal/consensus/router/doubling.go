package router

import (
	"time"

	"quorate/internal/protocol"
)

// doubling is the last that a client has noticed.
type doubling struct {
	count uint32
	at    time.Time
}

func (c *Client) noteDoubling() {
	if count := c.cluster.Doublings(); count != c.doubling.count {
		c.doubling = doubling{count, c.env.Now()}
	}
}

// awaitsDoubling reports whether nodes that do not answer may only be restarting for one.
func (c *Client) awaitsDoubling() bool {
	c.noteDoubling()
	return !c.doubling.at.IsZero() && c.env.Now().Sub(c.doubling.at) < protocol.DoublingGrace
}
