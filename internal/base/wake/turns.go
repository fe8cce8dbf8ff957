package wake

import (
	"context"
	"time"
)

// Turns bounds how many peers are being asked at once, by its capacity.
type Turns chan struct{}

// Take waits for a turn. That lasts until end is called, or for longest at most, so silent peers hold up no others for long.
func (t Turns) Take(longest time.Duration) (end func()) {
	t <- struct{}{}
	turn, end := context.WithTimeout(context.Background(), longest)
	context.AfterFunc(turn, func() { <-t })
	return end
}
