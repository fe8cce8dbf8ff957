package faults_test

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The failures that an outage may explain. The history checker judges only answers, so any
// other failure, such as a repository or an acknowledged commit that is not found, is caught here.
var (
	refused     = regexp.MustCompile(`no quorum|waited too long for its turn`)
	noQuorum    = regexp.MustCompile(refused.String() + `|outcome unknown: the quorum was lost`)
	gatewayGone = regexp.MustCompile(`connection refused|connection reset|broken pipe|EOF`)
)

// failures holds each failed request against the outages that a test has caused. An outage explains only
// its own kind of failure, of a request that was open during it. No margin is added, so no machine is too slow.
type failures struct {
	mu      sync.Mutex
	outages []*outage
	others  []string
}

type outage struct {
	explains *regexp.Regexp
	// ended is zero while it lasts.
	ended time.Time
}

// excuse begins an outage. Call it before the fault, and over once the cluster has said that it has recovered.
func (f *failures) excuse(kind *regexp.Regexp) (over func()) {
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

// add judges a request as it fails, so no outage that begins later can explain it.
func (f *failures) add(text string, began, ended time.Time) {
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

func (f *failures) unexplained() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.others)
}

func TestOutageExplainsOnlyItsOwnFailures(t *testing.T) {
	var f failures
	early := time.Now()
	f.add("no quorum, before", early, time.Now())
	over := f.excuse(noQuorum)
	f.add("no quorum, during", time.Now(), time.Now())
	f.add("not found, during", time.Now(), time.Now())
	over()
	f.add("no quorum, open throughout", early, time.Now())
	f.add("no quorum, after", time.Now(), time.Now())

	require.Len(t, f.unexplained(), 3)
	for i, text := range []string{"no quorum, before", "not found, during", "no quorum, after"} {
		require.Contains(t, f.unexplained()[i], text)
	}
}
