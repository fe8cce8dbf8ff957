package trial

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"
)

// The failures that an outage may explain. The history checker judges only answers, so any other failure is caught here.
var (
	Refused     = regexp.MustCompile(`no quorum|waited too long for its turn`)
	NoQuorum    = regexp.MustCompile(Refused.String() + `|outcome unknown: the (replicas have not confirmed|quorum was lost)`)
	GatewayGone = regexp.MustCompile(`connection refused|connection reset|broken pipe|EOF`)
)

// Failures holds each failed request against the outages that a test has caused. An outage explains only
// its own kind of failure, of a request that was open during it. No margin is added, so no machine is too slow.
type Failures struct {
	mu      sync.Mutex
	outages []*outage
	others  []string
}

type outage struct {
	explains *regexp.Regexp
	// ended is zero while it lasts.
	ended time.Time
}

// Excuse begins an outage. Call it before the fault, and over once the cluster has said that it has recovered.
func (f *Failures) Excuse(kind *regexp.Regexp) (over func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o := &outage{explains: kind}
	f.outages = append(f.outages, o)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		o.ended = time.Now()
	}
}

// Add judges a request as it fails, so no outage that begins later can explain it.
func (f *Failures) Add(text string, began, ended time.Time) {
	const enoughToShow = 20
	f.mu.Lock()
	defer f.mu.Unlock()
	explained := slices.ContainsFunc(f.outages, func(o *outage) bool {
		return (o.ended.IsZero() || began.Before(o.ended)) && o.explains.MatchString(text)
	})
	if !explained && len(f.others) < enoughToShow {
		f.others = append(f.others, fmt.Sprintf("from %s for %s: %s", began.Format(time.StampMilli), ended.Sub(began), text))
	}
}

func (f *Failures) unexplained() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.others)
}
