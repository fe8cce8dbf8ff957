package tenancy

// A tenant's rate is for all gateways together. Each second, every gateway that has been asked posts how often, and reads the others' posts.
// It then takes what the others leave of the rate, or its share by demand if that is more. While control is down the shares stay as they are.
//
// A command's first request is refused if the tenant is over its rate. A later one is free if it has credit: see commands.go.
// The posts also say how much credit was left over, and the strays of all gateways share that. So a command counts once, though a balancer
// spreads its requests. Any other stray counts as a command, but waits for its turn, since it may be the middle of one.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/services/tenants"
)

const (
	ratesBoard = "rates"
	shareEvery = time.Second
	// A post counts until it has not been renewed for postLife.
	postLife = 3 * shareEvery
	// A stray waits for up to strayWait, and with up to maxWaiting others of its tenant. Otherwise it is refused.
	strayWait, maxWaiting = 10 * time.Second, 256
	// A gateway keeps the others' spare credit of so many exchanges, and at least so many steps of it.
	coverExchanges, leastCover = 3, 4
	// leastStrayPart of a gateway's strays counts as its demand, so that it has a share for those that come before their credit.
	leastStrayPart = 0.05
	// A pace that has not been asked for idlePace is dropped, once its bucket is full.
	idlePace = time.Minute
)

// rates has a pace for each tenant with a rate, by its id.
type rates struct {
	mu    sync.Mutex
	paces map[string]*pace
	tabs  tabs
	// asked says that some pace has been asked since the last exchange.
	asked bool
	due   chan struct{}
}

// demand is what a tenant has asked of some gateways.
type demand struct {
	// Opened counts the first requests, refused ones too.
	Opened float64
	// Strays and Spare are by step. Spare is the credit that was granted, less that which was taken.
	Strays, Spare [request.Steps]float64
}

// commands returns how many d comes to, where all is the demand of all gateways.
func (d demand) commands(all demand) float64 {
	sum := d.Opened
	for step, strays := range d.Strays {
		if strays > 0 {
			sum += strays * max(1-all.Spare[step]/all.Strays[step], 0)
		}
	}
	return sum
}

func (d demand) plus(more demand) demand {
	d.Opened += more.Opened
	for step := range d.Strays {
		d.Strays[step], d.Spare[step] = d.Strays[step]+more.Strays[step], d.Spare[step]+more.Spare[step]
	}
	return d
}

type pace struct {
	// limit is the tenant's, and share the part of it that this gateway has.
	limit, share float64
	bucket       *rate.Limiter
	// demand is since the last exchange.
	demand
	askedAt time.Time
	// cover is this gateway's part of all gateways' spare credit, by step.
	cover   [request.Steps]float64
	waiting int
}

func (p *pace) set(limit, share float64) {
	p.limit, p.share = limit, share
	p.bucket.SetLimit(rate.Limit(limit * share))
	p.bucket.SetBurst(max(int(limit*share), 1))
}

// Admit is request.Log.Admit.
func (l *Limits) Admit(ctx context.Context, a request.Asking) error {
	if l == nil {
		return nil
	}
	for t := range l.Tenants().Matching(a.Repo) {
		if err := l.rates.admit(ctx, t, a); err != nil {
			return err
		}
	}
	return nil
}

// AdmitCall counts a call that names no repository, once for each tenant that has one of some prefixes.
func (l *Limits) AdmitCall(ctx context.Context, prefixes []string) error {
	if l == nil {
		return nil
	}
	asked := map[string]bool{}
	for _, prefix := range prefixes {
		for t := range l.Tenants().Matching(prefix) {
			if asked[t.ID] {
				continue
			}
			asked[t.ID] = true
			if err := l.rates.admit(ctx, t, request.Asking{Step: request.WholeCommand}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rates) admit(ctx context.Context, t *tenants.Tenant, a request.Asking) error {
	if t.MaxRate == 0 || r.allow(ctx, t, a) {
		return nil
	}
	return fmt.Errorf("%w: %s may make %v requests a second; try again shortly", gateway.ErrOverRate, t.Prefix, t.MaxRate)
}

func (r *rates) allow(ctx context.Context, t *tenants.Tenant, a request.Asking) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.paceOf(t)
	if a.Step.Opens() {
		p.Opened++
		allowed := p.bucket.Allow()
		if allowed && a.Step != request.WholeCommand {
			p.grant(r.tabs.of(t.ID, a), creditFor(a))
		}
		return allowed
	}
	tab := r.tabs.of(t.ID, a)
	if !p.take(tab, a.Step) {
		switch p.Strays[a.Step]++; {
		case p.cover[a.Step] >= 1:
			p.cover[a.Step]--
		case r.awaitTurn(ctx, p):
			p.grant(tab, creditFor(a))
			p.take(tab, a.Step)
		default:
			return false
		}
	}
	if a.Step == request.LFSBatch { // Some transfers are tried again.
		p.grant(tab, credit{request.LFSTransfer: int32(a.Files + a.Files/8)})
	}
	return true
}

func (r *rates) paceOf(t *tenants.Tenant) *pace {
	p := r.paces[t.ID]
	if p == nil {
		p = &pace{share: 1}
		r.paces[t.ID] = p
	}
	if p.limit != t.MaxRate { // It begins full, at the burst that set gives it.
		p.bucket = rate.NewLimiter(1, 1<<30)
		p.set(t.MaxRate, p.share)
	}
	if p.askedAt = time.Now(); !r.asked {
		r.asked = true
		wake.Signal(r.due)
	}
	return p
}

// awaitTurn reports whether a stray has had its turn. It releases mu while it waits.
func (r *rates) awaitTurn(ctx context.Context, p *pace) bool {
	turn := p.bucket.Reserve()
	wait := turn.Delay()
	if wait == 0 {
		return true
	} else if wait > strayWait || p.waiting >= maxWaiting {
		turn.Cancel()
		return false
	}
	p.waiting++
	r.mu.Unlock()
	loop.Detach()
	timer := request.From(ctx).Start(request.Queue)
	err := wake.After(ctx, wait)
	timer.Stop()
	r.mu.Lock()
	p.waiting--
	return err == nil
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
		asking, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
		posts, err := l.Board(asking, ratesBoard, map[string][]byte{l.Gateway: encodeDemand(own)})
		cancel()
		if err == nil {
			delete(posts, l.Gateway)
			l.rates.divide(own, demandIn(posts, seen))
		}
	}
}

// takeDemand returns that of each tenant that has asked lately, for one second.
func (r *rates) takeDemand(elapsed time.Duration) map[string]demand {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.paces, func(_ string, p *pace) bool {
		return time.Since(p.askedAt) > idlePace && p.bucket.Tokens() >= float64(p.bucket.Burst())
	})
	all := map[string]demand{}
	for id, p := range r.paces {
		d, owed := demand{Opened: p.Opened / elapsed.Seconds()}, demand{}
		for step, spare := range p.Spare { // Credit that is taken after it was posted as spare comes off a later post.
			d.Strays[step], d.Spare[step], owed.Spare[step] = p.Strays[step]/elapsed.Seconds(), max(spare, 0)/elapsed.Seconds(), min(spare, 0)
		}
		if p.demand = owed; d != (demand{}) {
			all[id] = d
		}
	}
	r.asked = false
	return all
}

// A post has only numbers, which is all that release 0.8.0 reads: Opened under a tenant's id, and the others under that and a suffix.
func (d *demand) fields(each func(suffix string, value *float64)) {
	each("", &d.Opened)
	for step := range d.Strays {
		each(" t"+strconv.Itoa(step), &d.Strays[step])
		each(" p"+strconv.Itoa(step), &d.Spare[step])
	}
}

func encodeDemand(all map[string]demand) []byte {
	numbers := map[string]float64{}
	for id, d := range all {
		d.fields(func(suffix string, value *float64) {
			if *value != 0 {
				numbers[id+suffix] = math.Ceil(*value*100) / 100
			}
		})
	}
	text, _ := json.Marshal(numbers) // Numbers always encode.
	return text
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
		var numbers map[string]float64
		if time.Since(seen[name].at) < postLife && json.Unmarshal(post.Value, &numbers) == nil {
			for key, number := range numbers {
				sums[key] += number
			}
		}
	}
	return sums
}

func (r *rates) divide(demands map[string]demand, posted map[string]float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, own := range demands {
		p := r.paces[id]
		if p == nil {
			continue
		}
		var others demand
		others.fields(func(suffix string, value *float64) { *value = posted[id+suffix] })
		all := own.plus(others)
		asked, byOthers := own.commands(all), others.commands(all)
		for step, strays := range own.Strays {
			if strays > 0 {
				part := all.Spare[step] * strays / all.Strays[step]
				p.cover[step], asked = min(p.cover[step]+part, max(coverExchanges*part, leastCover)), max(asked, leastStrayPart*strays)
			}
		}
		if asked > 0 {
			p.set(p.limit, max(1-byOthers/p.limit, asked/(asked+byOthers)))
		}
	}
}
