package tenancy

// A gateway knows what a tenant holds from its last count of the nodes, and adds what it has let through since.
// It lets through a hundredth of the room that was left without asking again. Anything more waits for a new count.
// So far from a limit no write waits, and close to it every write does.
//
// Invariants:
//   - A write is refused only by a count that began after the write arrived. A delete therefore makes room at once.
//     If that count lacks a group, the client is told to try again, and not that its tenant is full.
//   - What a gateway has let through counts until a count begins after its end. So one gateway alone never passes a limit.
//   - Each other gateway can pass it by a hundredth, and by its writes that are in flight.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
	"quorate/internal/services/tenants"
)

const (
	// unaskedParts is the hundredth.
	unaskedParts = 100
	// A write that finds a count older than recountAfter asks for another, and does not wait for it.
	recountAfter = 2 * time.Second
	// After a count the gateway rests countRest times as long as that took, up to longestRest. A flood of refused writes then cannot keep the nodes counting.
	countRest, longestRest = 4, time.Second
	// countTimeout is the most that a node which hangs adds to a write, if its groups have no majority without it.
	countTimeout = 3 * time.Second
	// maxCounts is how many a write waits for while only writes in flight are in its way. A count may have some of those already.
	maxCounts = 4
)

// Amount is what a write adds.
type Amount struct{ Repos, Bytes uint64 }

func (a Amount) plus(b Amount) Amount  { return Amount{a.Repos + b.Repos, a.Bytes + b.Bytes} }
func (a Amount) minus(b Amount) Amount { return Amount{a.Repos - b.Repos, a.Bytes - b.Bytes} }

// Full is the refusal of a write for which its tenant has no room.
type Full struct{ text string }

func (f *Full) Error() string { return f.text }

// rooms has an account for each tenant with a limit, by its prefix.
type rooms struct {
	mu       sync.Mutex
	accounts map[string]*account
	// wanted has those that the next count is for, and next is closed at its end.
	wanted map[*account]bool
	next   chan struct{}
	due    chan struct{}
}

type account struct {
	prefix string
	// counted is from the last count, which began at countedAt. That is zero before the first.
	counted   Amount
	countedAt time.Time
	// whole says that every group had a majority in that count. Otherwise counted may have what has since been deleted.
	whole bool
	// unseen has been let through, and may be missing from counted. Ended is the part of that which is no longer in flight.
	unseen, ended Amount
}

// Claim is room that a write has been given. The zero value is none.
type Claim struct {
	rooms    *rooms
	accounts []*account
	amount   Amount
}

// Applies reports whether a tenant of a repository has a limit on repositories or bytes.
func (l *Limits) Applies(repo string) bool {
	if l != nil {
		for t := range l.Tenants().Matching(repo) {
			if t.MaxRepos > 0 || t.MaxBytes > 0 {
				return true
			}
		}
	}
	return false
}

// Take gives a write to a repository room under each of its tenants' limits. The caller must End the claim. A refusal is a *Full, or wraps router.ErrNoQuorum.
func (l *Limits) Take(ctx context.Context, repo string, want Amount) (Claim, error) {
	return l.TakeOver(ctx, "", repo, want)
}

// TakeOver is Take for a repository that has had another name, whose tenants count it already.
func (l *Limits) TakeOver(ctx context.Context, from, repo string, want Amount) (Claim, error) {
	if l == nil {
		return Claim{}, nil
	}
	claim := Claim{rooms: &l.rooms, amount: want}
	for t := range l.Tenants().Matching(repo) {
		if (t.MaxRepos == 0 || want.Repos == 0) && (t.MaxBytes == 0 || want.Bytes == 0) || request.From(ctx).Unlimited || strings.HasPrefix(from, t.Prefix) {
			continue
		}
		a, err := l.rooms.take(ctx, t, want)
		if err != nil {
			claim.End(false)
			return Claim{}, err
		}
		claim.accounts = append(claim.accounts, a)
	}
	return claim, nil
}

// SameTenants reports whether every tenant that has one of two names has the other too.
func (l *Limits) SameTenants(one, other string) bool {
	return l == nil || slices.Equal(slices.Collect(l.Tenants().Matching(one)), slices.Collect(l.Tenants().Matching(other)))
}

// End says that the write is over, and whether it may have applied.
func (c Claim) End(mayHaveApplied bool) {
	for _, a := range c.accounts {
		c.rooms.mu.Lock()
		if mayHaveApplied {
			a.ended = a.ended.plus(c.amount)
		} else {
			a.unseen = a.unseen.minus(c.amount)
		}
		c.rooms.mu.Unlock()
	}
}

func (r *rooms) take(ctx context.Context, t *tenants.Tenant, want Amount) (*account, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.accounts[t.Prefix]
	if a == nil {
		a = &account{prefix: t.Prefix}
		r.accounts[t.Prefix] = a
	}
	var full error
	if a.countedAt.IsZero() || a.refusal(t, want, a.unseen, unaskedParts) != nil {
		for range maxCounts {
			if err := r.awaitCount(ctx, a); err != nil {
				return nil, err
			}
			if full = a.refusal(t, want, a.unseen, 1); full == nil || a.refusal(t, want, Amount{}, 1) != nil {
				break
			}
		}
	} else if time.Since(a.countedAt) > recountAfter {
		r.want(a)
	}
	if full == nil {
		a.unseen = a.unseen.plus(want)
	} else if !a.whole {
		return nil, fmt.Errorf("%w: too few nodes answer to tell whether %s has room under its limits; try again later", router.ErrNoQuorum, t.Prefix)
	}
	return a, full
}

// refusal returns nil if want and more fit in one of so many parts of the room that the last count left.
func (a *account) refusal(t *tenants.Tenant, want, more Amount, parts uint64) error {
	over := func(limit, counted, want, more uint64) bool {
		return limit > 0 && want > 0 && want+more > (limit-min(counted, limit))/parts
	}
	switch {
	case over(t.MaxRepos, a.counted.Repos, want.Repos, more.Repos):
		return &Full{fmt.Sprintf("over the tenant's limit: %s may have %d repositories, forks included; delete some, or have the limit raised",
			t.Prefix, t.MaxRepos)}
	case over(t.MaxBytes, a.counted.Bytes, want.Bytes, more.Bytes):
		// It does not say what is used, as a writer of one repository is not to learn of the others.
		return &Full{fmt.Sprintf("over the tenant's limit: %s may store %s, and has no room for %s more; delete repositories, or have the limit raised",
			t.Prefix, humanize.IBytes(t.MaxBytes), humanize.IBytes(want.Bytes))}
	}
	return nil
}

func (r *rooms) want(a *account) {
	r.wanted[a] = true
	wake.Signal(r.due)
}

// awaitCount returns at the end of a count that has not begun yet. It releases mu meanwhile.
func (r *rooms) awaitCount(ctx context.Context, a *account) error {
	r.want(a)
	next := r.next
	r.mu.Unlock()
	defer r.mu.Lock()
	loop.Detach()
	defer request.From(ctx).Start(request.Queue).Stop()
	select {
	case <-next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Limits) keepCounting(ctx context.Context) {
	for {
		select {
		case <-l.rooms.due:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		l.count(ctx)
		_ = wake.After(ctx, min(countRest*time.Since(began), longestRest)) // The loop ends with ctx.
	}
}

func (l *Limits) count(ctx context.Context) {
	r, began := &l.rooms, time.Now()
	r.mu.Lock()
	accounts, done := slices.Collect(maps.Keys(r.wanted)), r.next
	r.wanted, r.next = map[*account]bool{}, make(chan struct{})
	prefixes, ended := make([]string, len(accounts)), make([]Amount, len(accounts))
	for i, a := range accounts {
		prefixes[i], ended[i] = a.prefix, a.ended
	}
	r.mu.Unlock()
	defer close(done)
	if len(accounts) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	held, whole := l.Count(ctx, prefixes)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, a := range accounts {
		counted := Amount{held[i].Repos, held[i].Bytes}
		if !whole { // One group's outage must not stop the tenant's other repositories, nor make room that is not there.
			known := a.counted.plus(ended[i])
			counted = Amount{max(counted.Repos, known.Repos), max(counted.Bytes, known.Bytes)}
		}
		a.counted, a.countedAt, a.whole = counted, began, whole
		a.unseen, a.ended = a.unseen.minus(ended[i]), a.ended.minus(ended[i])
	}
}
