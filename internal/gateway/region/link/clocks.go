package link

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/gateway/request"
)

const (
	// maxClocks bounds the gateways behind one address whose clocks are followed. The one that was heard longest ago gives way.
	maxClocks = 32
	// clockLasts is how long a clock is followed after it was last heard. Two clocks drift apart by well under a second in that time.
	clockLasts = 10 * time.Minute
)

// clocks follows the clocks of the gateways at an address, for request.SentHeader.
//
// Invariant: a clock is taken to be no earlier than it is. So a slow link or a late answer never makes a request look late.
type clocks struct {
	mu    sync.Mutex
	heard map[string]heardClock
}

type heardClock struct {
	// began is when the clock showed zero, or a little before. HeardAt is when that was last borne out.
	began, heardAt time.Time
}

// hear takes in the answer to a request. The gateway read its clock at some moment between the request and the answer.
func (c *clocks) hear(answer http.Header, asked, answered time.Time) {
	reading, ok := request.ParseReading(answer.Get(request.ClockHeader))
	if answer.Del(request.ClockHeader); !ok { // The answer may be passed on to a client.
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	earliest, latest := asked.Add(-reading.Time), answered.Add(-reading.Time)
	began := c.heard[reading.Clock].began
	if began.Before(earliest) || began.After(latest) { // This answer is the closer one, or one of the machines has been suspended.
		began = earliest
	}
	if c.heard == nil {
		c.heard = map[string]heardClock{}
	}
	if c.heard[reading.Clock] = (heardClock{began, answered}); len(c.heard) > maxClocks {
		delete(c.heard, slices.MinFunc(slices.Collect(maps.Keys(c.heard)), func(a, b string) int {
			return c.heard[a].heardAt.Compare(c.heard[b].heardAt)
		}))
	}
}

// stamp says in a request's header what each clock showed at a time.
func (c *clocks) stamp(header http.Header, sent time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var readings []string
	for name, clock := range c.heard {
		if sent.Sub(clock.heardAt) < clockLasts {
			readings = append(readings, request.Reading{Clock: name, Time: sent.Sub(clock.began)}.String())
		}
	}
	header.Set(request.SentHeader, strings.Join(readings, ","))
}

// TellClock gives another region this gateway's clock, in the header of the answer to its request.
func TellClock(w http.ResponseWriter, r *http.Request) {
	if r.Header[termHeader] != nil {
		w.Header().Set(request.ClockHeader, request.ReadClock().String())
	}
}
