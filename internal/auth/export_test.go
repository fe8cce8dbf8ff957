package auth

import "time"

// Advance moves a's clock on.
func (a *Access) Advance(d time.Duration) {
	now := a.now
	a.now = func() time.Time { return now().Add(d) }
}
