package request

// A write can be held up for minutes between a follower and its primary, while its client sends it again and undoes it. The primary
// must then judge it as of when the follower passed it on (rule 26). No two clocks need agree for that, and it takes no round trip.
// Each gateway tells a follower for how long it has been running, and the follower tells it what that clock showed as it passed a request on.

import (
	"crypto/rand"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// ClockHeader has a Reading, in each answer to another region.
	ClockHeader = "Quorate-Clock"
	// SentHeader has a Reading for each gateway that the request may reach, as several may share an address. Commas part them.
	SentHeader = "Quorate-Sent"
)

var ownClock, ownClockBegan = rand.Text()[:10], time.Now()

// Reading is a time on the clock of one run of a gateway.
type Reading struct {
	Clock string
	Time  time.Duration
}

// ReadClock returns the time on this gateway's clock.
func ReadClock() Reading { return Reading{ownClock, time.Since(ownClockBegan)} }

func (r Reading) String() string { return r.Clock + "=" + strconv.FormatInt(r.Time.Milliseconds(), 10) }

// ParseReading is the inverse of String.
func ParseReading(text string) (_ Reading, ok bool) {
	clock, digits, _ := strings.Cut(strings.TrimSpace(text), "=")
	ms, err := strconv.ParseInt(digits, 10, 44) // More would not fit in a Duration.
	return Reading{clock, time.Duration(ms) * time.Millisecond}, err == nil && len(clock) == len(ownClock)
}

// SentAt returns when a follower passed a request on, or zero if none has said so by this gateway's clock.
// It needs no proof of who sent the header: a false one can only have its own request refused.
func SentAt(header http.Header) time.Time {
	for _, list := range header[SentHeader] {
		for text := range strings.SplitSeq(list, ",") {
			if r, ok := ParseReading(text); ok && r.Clock == ownClock {
				return ownClockBegan.Add(r.Time)
			}
		}
	}
	return time.Time{}
}
