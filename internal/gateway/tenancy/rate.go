package tenancy

// A tenant's rate is for all gateways together. Each second, every gateway that has been asked posts how often, and reads the others' posts.
// It then takes what the others leave of the rate, or its share by demand if that is more. While control is down the shares stay as they are.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/services/tenants"
)

const (
	ratesBoard = "rates"
	shareEvery = time.Second
	// A post counts until it has not been renewed for postLife.
	postLife = 3 * shareEvery
	// A Git command's later requests have a rate of their own, so that no command is cut off halfway, and yet a client
	// that skips the first request is limited. A fetch makes about three.
	laterRequests, laterBurst = 8, 64
)

// rates has a pace for each tenant with a rate, by its id.
type rates struct {
	mu    sync.Mutex
	paces map[string]*pace
	// asked says that some pace has been asked since the last exchange.
	asked bool
	due   chan struct{}
}

type pace struct {
	// limit is the tenant's, and share the part of it that this gateway has.
	limit, share float64
	first, later *rate.Limiter
	// asked counts the first requests since the last exchange, refused ones too.
	asked int
}

func (p *pace) set(limit, share float64) {
	p.limit, p.share = limit, share
	p.first.SetLimit(rate.Limit(limit * share))
	p.first.SetBurst(max(int(limit*share), 1))
	p.later.SetLimit(rate.Limit(laterRequests * limit))
	p.later.SetBurst(int(laterRequests*limit) + laterBurst)
}

// Admit is request.Log.Admit.
func (l *Limits) Admit(repo string, first bool) error {
	if l == nil {
		return nil
	}
	for t := range l.Tenants().Matching(repo) {
		if t.MaxRate > 0 && !l.rates.allow(t, first) {
			return fmt.Errorf("%w: %s may make %v requests a second; try again shortly", gateway.ErrOverRate, t.Prefix, t.MaxRate)
		}
	}
	return nil
}

func (r *rates) allow(t *tenants.Tenant, first bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.paces[t.ID]
	if p == nil {
		p = &pace{share: 1}
		r.paces[t.ID] = p
	}
	if p.limit != t.MaxRate { // They begin full, at the burst that set gives them.
		p.first, p.later = rate.NewLimiter(1, 1<<30), rate.NewLimiter(1, 1<<30)
		p.set(t.MaxRate, p.share)
	}
	if !first {
		return p.later.Allow()
	}
	if p.asked++; !r.asked {
		r.asked = true
		wake.Signal(r.due)
	}
	return p.first.Allow()
}

// renewal is when a gateway's post was first seen at a revision.
type renewal struct {
	revision int64
	at       time.Time
}

func (l *Limits) keepSharingRates(ctx context.Context) {
	for seen := map[string]renewal{}; ; {
		select {
		case <-l.rates.due:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		if wake.After(ctx, shareEvery) != nil {
			return
		}
		own := l.rates.takeDemand(time.Since(began))
		text, _ := json.Marshal(own) // Numbers always encode.
		asking, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
		posts, err := l.Board(asking, ratesBoard, map[string][]byte{l.Gateway: text})
		cancel()
		if err == nil {
			delete(posts, l.Gateway)
			l.rates.divide(own, demandIn(posts, seen))
		}
	}
}

// takeDemand returns the requests a second of each tenant that has asked lately.
func (r *rates) takeDemand(elapsed time.Duration) map[string]float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	demand := map[string]float64{}
	// A pace whose bucket is full again has nothing to remember.
	maps.DeleteFunc(r.paces, func(_ string, p *pace) bool {
		return p.asked == 0 && p.first.Tokens() >= float64(p.first.Burst()) && p.later.Tokens() >= float64(p.later.Burst())
	})
	for id, p := range r.paces {
		if p.asked > 0 {
			demand[id], p.asked = float64(p.asked)/elapsed.Seconds(), 0
		}
	}
	r.asked = false
	return demand
}

// demandIn adds up the posts that are being renewed. One that is seen for the first time may be of any age, and counts once it changes.
func demandIn(posts map[string]clustermap.Post, seen map[string]renewal) map[string]float64 {
	sums := map[string]float64{}
	for name, post := range posts {
		if last, known := seen[name]; !known {
			seen[name] = renewal{revision: post.Revision}
		} else if last.revision != post.Revision {
			seen[name] = renewal{post.Revision, time.Now()}
		}
		var demand map[string]float64
		if time.Since(seen[name].at) < postLife && json.Unmarshal(post.Value, &demand) == nil {
			for id, asked := range demand {
				sums[id] += asked
			}
		}
	}
	return sums
}

func (r *rates) divide(own, others map[string]float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, asked := range own {
		if p := r.paces[id]; p != nil {
			p.set(p.limit, max(1-others[id]/p.limit, asked/(asked+others[id])))
		}
	}
}
