package region

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

// Every gateway greets every address of each region that could be the primary. That spreads the news of a promotion, and shows which addresses work.
// The primary also greets those that have been removed, as one of them may take itself for the primary.
const (
	helloEvery, helloTimeout = 500 * time.Millisecond, 3 * time.Second
	// lookLasts is the longest time between the ends of two greetings, unless the process is stopped.
	lookLasts = helloEvery + helloTimeout + time.Second
	// longPatience is how long an address may fail before the packs and the clients' requests on their way there are given up.
	longPatience = 15 * time.Second
)

// addresses is the other regions, as this gateway finds them.
type addresses struct {
	mu  sync.Mutex
	all []*address
	// reports has what each region last said of itself.
	reports map[string]lastWord
	looks   atomic.Pointer[looks]
}

var started = time.Now()

var errNotAsked = errors.New("it has not been asked yet")

// address is one URL of a region. The fields from err on need addresses.mu.
type address struct {
	region, url, ca string
	removed         bool
	transport       *http.Transport
	stop            context.CancelFunc
	// hurry has the next greeting sent at once.
	hurry chan struct{}
	// groupsDown is how many of its own groups the gateway there last said that it cannot reach.
	groupsDown atomic.Uint32
	// err is why the last greeting, or a call since, failed.
	err error
	// began and ended are the times of the last greeting, and worked that of the last one that succeeded.
	began, ended, worked time.Time
	// looked is when the last look began, and failingSince the first of the greetings that have since found nobody.
	looked, failingSince time.Time
	// refusal is errRefused or errRival while the region there keeps this one from serving, as it has done since refusingSince.
	refusal       error
	refusingSince time.Time
	// brief ends when a greeting fails, and long when they have failed for longPatience.
	brief, long patience
}

type patience struct {
	context.Context
	end context.CancelFunc
}

func (p *patience) renew() {
	if p.end != nil {
		p.end()
	}
	p.Context, p.end = context.WithCancel(context.Background())
}

// watch keeps a greeter running for each address.
func (r *Region) watch() {
	for s, first := r.standing.Load(), true; r.life.Err() == nil; first = false {
		r.keepGreeters(first)
		r.changed.Fire()
		s, _ = r.await(r.life, func(now *standing) bool { return now != s }) // The loop sees that life has ended.
	}
}

func (r *Region) keepGreeters(awaited bool) {
	r.addresses.mu.Lock()
	defer r.addresses.mu.Unlock()
	s, old := r.standing.Load(), r.addresses.all
	r.addresses.all = nil
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		m := s.members[name]
		if name == s.Self || len(m.Prefixes) > 0 || m.Removed && !s.leads() {
			continue
		}
		for _, url := range m.URLs {
			same := func(a *address) bool {
				return a.region == name && a.url == url && a.ca == m.CA && a.removed == m.Removed
			}
			if i := slices.IndexFunc(old, same); i >= 0 {
				r.addresses.all = append(r.addresses.all, old[i])
				old = slices.Delete(old, i, i+1)
			} else {
				r.addresses.all = append(r.addresses.all, r.newAddress(m, url, awaited))
			}
		}
	}
	for _, a := range old {
		a.stop()
	}
	r.addresses.sumLooks()
}

// newAddress starts a greeter. Clients wait for its first greeting only if the gateway has just started.
func (r *Region) newAddress(m types.Member, url string, awaited bool) *address {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM([]byte(m.CA))
	a := &address{region: m.Name, url: url, ca: m.CA, removed: m.Removed, hurry: make(chan struct{}, 1), err: errNotAsked}
	a.transport = &http.Transport{
		DialContext: (&net.Dialer{Timeout: helloTimeout}).DialContext, TLSClientConfig: &tls.Config{RootCAs: roots},
		MaxIdleConnsPerHost: 2 * parallelCopies, IdleConnTimeout: 30 * time.Second,
	}
	if !awaited {
		a.looked = time.Now()
	}
	a.brief.renew()
	a.long.renew()
	var ctx context.Context
	ctx, a.stop = context.WithCancel(r.life)
	go func() {
		defer a.transport.CloseIdleConnections()
		for ctx.Err() == nil {
			began := time.Now()
			r.addresses.note(a, began, r.greet(ctx, a))
			r.changed.Fire()
			select {
			case <-a.hurry:
				_ = wake.After(ctx, helloEvery/20) // The loop sees that ctx has ended.
			case <-time.After(helloEvery):
			case <-ctx.Done():
			}
		}
		r.addresses.note(a, time.Now(), ctx.Err())
	}()
	return a
}

// note takes in how a greeting ended. One during which this process was stopped shows nothing.
func (as *addresses) note(a *address, began time.Time, err error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	now := time.Now()
	if age(began) > lookLasts-helloEvery {
		wake.Signal(a.hurry)
		return
	}
	a.noteLook(began, err)
	if a.began, a.ended, a.err = began, now, err; err == nil {
		a.worked = now
	} else {
		a.brief.renew()
		a.transport.CloseIdleConnections()
	}
	if _, answered := errors.AsType[*types.Error](err); !answered && now.Sub(a.worked) > longPatience { // One that is stopping finishes its work.
		a.long.renew()
	}
	as.sumLooks()
}

// choose returns an address of a region that works, or nil. A key keeps to one, whose caches then serve it.
// A gateway answers greetings even when it is cut off from its nodes, so only those count that reach the most groups.
func (as *addresses) choose(region, key string) *address {
	as.mu.Lock()
	defer as.mu.Unlock()
	var working []*address
	fewest := uint32(math.MaxUint32)
	for _, a := range as.all {
		switch down := a.groupsDown.Load(); {
		case a.region != region || a.err != nil:
		case down < fewest:
			working, fewest = append(working[:0], a), down
		case down == fewest:
			working = append(working, a)
		}
	}
	if len(working) == 0 {
		return nil
	}
	return working[xxhash.Sum64String("address "+key)%uint64(len(working))]
}

// failure returns why a region does not answer, once each of its addresses has failed a greeting that began after a time. It hurries those.
func (as *addresses) failure(region string, since time.Time) (err error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	tried := true
	for _, a := range as.all {
		if a.region == region && a.began.Before(since) {
			wake.Signal(a.hurry)
			tried = false
		} else if a.region == region {
			tried, err = tried && a.err != nil, a.err
		}
	}
	if !tried {
		return nil
	}
	return err
}

// refusedFor returns how long a region has kept this gateway from serving, and whether it does.
func (as *addresses) refusedFor(region string) (longest time.Duration, refuses bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, a := range as.all {
		if a.region == region && a.refusal != nil {
			longest, refuses = max(longest, time.Since(a.refusingSince)), true
		}
	}
	return longest, refuses
}

// doubt keeps calls from an address until it has answered another greeting.
func (as *addresses) doubt(a *address, err error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a.err = err
	wake.Signal(a.hurry)
}

// hurry has every address greeted at once.
func (as *addresses) hurry() {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, a := range as.all {
		wake.Signal(a.hurry)
	}
}
