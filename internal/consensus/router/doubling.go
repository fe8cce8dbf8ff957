package router

import "time"

// doublingGrace is how long requests wait after a doubling, at which every node restarts (rule 22).
const doublingGrace = 30 * time.Second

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
	return !c.doubling.at.IsZero() && c.env.Now().Sub(c.doubling.at) < doublingGrace
}
