package jobs

import "time"

// While a replica is catching up, its repository is one fault away from taking no pushes. The entries that it takes in make
// work for Cleaning and Maintenance, whose floors alone would take half of a node with one core. That work loses nothing by waiting.

// maxHold bounds how long those classes wait in a row. They then run for as long, so a replica that never catches up cannot stop them.
const maxHold = 30 * time.Second

// catchUpLingers outlasts the gaps between the writes of a starved replica, and its last steps to the live stream.
const catchUpLingers = 3 * time.Second

// catchUp has when the present hold began, and when a replica was last seen catching up.
type catchUp struct{ since, seenAt time.Time }

// NoteCatchUp says that a replica which is far behind has got further.
func (s *Scheduler) NoteCatchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.catchUp.note(time.Now())
}

func (c *catchUp) note(now time.Time) {
	if held := min(c.seenAt.Add(catchUpLingers).Sub(c.since), maxHold); c.since.IsZero() || now.Sub(c.since) >= 2*held {
		c.since = now
	}
	c.seenAt = now
}

func (c *catchUp) holds(now time.Time) bool {
	return now.Sub(c.seenAt) < catchUpLingers && now.Sub(c.since) < maxHold
}
