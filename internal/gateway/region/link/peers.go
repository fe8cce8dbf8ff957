package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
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

const (
	// HelloEvery is the pause between two greetings of an address.
	HelloEvery = 500 * time.Millisecond
	// HelloTimeout bounds one greeting.
	HelloTimeout = 3 * time.Second
	// LookLasts is the longest time between the ends of two greetings, unless the process is stopped.
	LookLasts = HelloEvery + HelloTimeout + time.Second
	// longPatience is how long an address may fail before the packs and the clients' requests on their way there are given up.
	longPatience = 15 * time.Second
	// idleConnections covers the copies of two shards.
	idleConnections = 512
)

// Peers is the other regions, as one gateway finds them. It is safe for concurrent use.
type Peers struct {
	// Greet is called again and again for each address. ErrRefused and ErrRival end the lease, and any other error is no answer.
	Greet func(context.Context, *Address) error
	// Changed is fired after each greeting.
	Changed *wake.Broadcast

	mu    sync.Mutex
	all   []*Address
	looks atomic.Pointer[looks]
}

var started = time.Now()

// ErrNotAsked is the failure of an address before its first greeting.
var ErrNotAsked = errors.New("it has not been asked yet")

// Address is one URL of a region. The fields from err on need Peers.mu.
type Address struct {
	Region    string
	Removed   bool
	url, ca   string
	transport *http.Transport
	stop      context.CancelFunc
	// hurry has the next greeting sent at once.
	hurry chan struct{}
	// GroupsDown is how many of its own groups the gateway there last said that it cannot reach.
	GroupsDown atomic.Uint32
	// Stopping says that it has given notice, and will soon turn requests away.
	Stopping atomic.Bool
	// err is why the last greeting, or a call since, failed.
	err error
	// began and ended are the times of the last greeting, and worked that of the last one that succeeded.
	began, ended, worked time.Time
	// looked is when the last look began, and failingSince the first of the greetings that have since found nobody.
	looked, failingSince time.Time
	// refusal is ErrRefused or ErrRival while the region there keeps this one from serving, as it has done since refusingSince.
	refusal       error
	refusingSince time.Time
	// brief ends when a greeting fails, and long when they have failed for longPatience.
	brief, long patience
	clocks      clocks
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

// Keep has the regions that members returns greeted until life ends, and no others. It asks under a lock, so that the later of two
// calls has the later list. The lease waits for the first greeting of a new address only if that is awaited, as at a gateway's start.
func (ps *Peers) Keep(life context.Context, members func() []types.Member, awaited bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	old := ps.all
	ps.all = nil
	for _, m := range members() {
		for _, url := range m.URLs {
			same := func(a *Address) bool {
				return a.Region == m.Name && a.url == url && a.ca == m.CA && a.Removed == m.Removed
			}
			if i := slices.IndexFunc(old, same); i >= 0 {
				ps.all = append(ps.all, old[i])
				old = slices.Delete(old, i, i+1)
			} else {
				ps.all = append(ps.all, ps.newAddress(life, m, url, awaited))
			}
		}
	}
	for _, a := range old {
		a.stop()
	}
	ps.sumLooks()
}

// newAddress starts a greeter.
func (ps *Peers) newAddress(life context.Context, m types.Member, url string, awaited bool) *Address {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM([]byte(m.CA))
	a := &Address{Region: m.Name, url: url, ca: m.CA, Removed: m.Removed, hurry: make(chan struct{}, 1), err: ErrNotAsked}
	a.transport = &http.Transport{
		DialContext: (&net.Dialer{Timeout: HelloTimeout}).DialContext, TLSClientConfig: &tls.Config{RootCAs: roots},
		MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: 30 * time.Second,
	}
	if !awaited {
		a.looked = time.Now()
	}
	a.brief.renew()
	a.long.renew()
	var ctx context.Context
	ctx, a.stop = context.WithCancel(life)
	go func() {
		defer a.transport.CloseIdleConnections()
		for ctx.Err() == nil {
			began := time.Now()
			ps.note(a, began, ps.Greet(ctx, a))
			ps.Changed.Fire()
			select {
			case <-a.hurry:
				_ = wake.After(ctx, HelloEvery/20) // The loop sees that ctx has ended.
			case <-time.After(HelloEvery):
			case <-ctx.Done():
			}
		}
		ps.note(a, time.Now(), ctx.Err())
	}()
	return a
}

// note takes in how a greeting ended. One during which this process was stopped shows nothing.
func (ps *Peers) note(a *Address, began time.Time, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now := time.Now()
	if Age(began) > LookLasts-HelloEvery {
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
	ps.sumLooks()
}

// choose returns an address of a region that works, or nil. A key keeps to one, whose caches then serve it.
// A gateway answers greetings even when it is cut off from its nodes, so only those count that reach the most groups.
// Among those, one that is stopping is the last resort.
func (ps *Peers) choose(region, key string) *Address {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	var working []*Address
	fewest := uint32(math.MaxUint32)
	for _, a := range ps.all {
		down := 2 * a.GroupsDown.Load()
		if a.Stopping.Load() {
			down++
		}
		switch {
		case a.Region != region || a.err != nil:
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

// Failure returns why a region does not answer, once each of its addresses has failed its last greeting.
func (ps *Peers) Failure(region string) error { return ps.failureSince(region, started) }

// Reaches reports whether an address of a region works.
func (ps *Peers) Reaches(region string) bool { return ps.choose(region, "") != nil }

// failureSince returns why a region does not answer, once each of its addresses has failed a greeting that began after a time.
// It hurries those.
func (ps *Peers) failureSince(region string, since time.Time) (err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	tried := true
	for _, a := range ps.all {
		if a.Region == region && a.began.Before(since) {
			wake.Signal(a.hurry)
			tried = false
		} else if a.Region == region {
			tried, err = tried && a.err != nil, a.err
		}
	}
	if !tried {
		return nil
	}
	return err
}

// doubt keeps calls from an address until it has answered another greeting.
func (ps *Peers) doubt(a *Address, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	a.err = err
	wake.Signal(a.hurry)
}

// Hurry has every address greeted at once.
func (ps *Peers) Hurry() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, a := range ps.all {
		wake.Signal(a.hurry)
	}
}
