package tenancy

// A gateway knows what a tenant holds from its last count of the nodes, and adds what it has let through since.
// It lets through a hundredth of the room that was left without asking again. Anything more waits for a new count.
// So far from a limit no write waits, and close to it every write does.
//
// Invariants:
//   - A write is refused only by a count that began after the write arrived. A delete therefore makes room at once.
//     Writes in flight refuse none, as they may fail, or be in the count already. A write waits for those.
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

	"quorate/internal/base/admission"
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
	// inFlightWait is how long a write waits while only writes in flight are in its way. A transfer's is for gateway.ReadLease.
	inFlightWait = 10 * time.Second
	// maxAdoptTries is how often an Adopt begins again because it needs more room than it has claimed.
	maxAdoptTries = 3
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
	// loans are those in flight. LoanEnded says that one has ended since the last count began.
	loans     []*loan
	loanEnded bool
	// released is the part of ended's bytes that were holds. A count that lacks those has not found them freed a second time,
	// or they would pass from loan to loan for as long as the tenant keeps forking.
	released uint64
	// nextEnd is closed when a claim ends. It is nil while no write waits for that.
	nextEnd chan struct{}
}

// Claim is room that a write has been given. The zero value is none.
type Claim struct {
	rooms   *rooms
	amounts []claimed
	// endLoan, unless nil, ends the write's Borrow.
	endLoan func()
}

type claimed struct {
	*account
	amount Amount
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

// Take gives a write to a repository room under each of its tenants' limits. The caller must End the claim.
// A refusal is a *Full, or wraps router.ErrNoQuorum or admission.ErrBusy.
func (l *Limits) Take(ctx context.Context, repo string, want Amount) (Claim, error) {
	return l.takeEach(ctx, repo, func(*tenants.Tenant) (Amount, error) { return want, nil })
}

// ErrNoGain is the failure of an Adopt whose question too few nodes have answered.
var ErrNoGain = fmt.Errorf("%w: too few nodes answer to tell how much room this takes; try again later", router.ErrNoQuorum)

// Adopt is Take for an undelete or a transfer, after which the repository with a stored name exists under a name.
// What that adds depends on what each tenant has of its family already, so the nodes are asked.
func (l *Limits) Adopt(ctx context.Context, stored, name string) (Claim, error) {
	// The loan begins only once there is room, or the write would wait for itself. So the nodes are asked again after that.
	asked := map[string]Amount{}
	for range maxAdoptTries {
		claim, err := l.takeEach(ctx, name, func(t *tenants.Tenant) (_ Amount, err error) {
			asked[t.Prefix], err = l.gainOf(ctx, t.Prefix, stored)
			return asked[t.Prefix], err
		})
		if err == nil {
			claim.endLoan, err = l.Borrow(ctx, name)
		}
		grown := false
		for prefix, had := range asked {
			if err == nil {
				var gain Amount
				gain, err = l.gainOf(ctx, prefix, stored)
				grown = grown || gain.Bytes > had.Bytes && l.fallsShort(prefix, gain.Bytes-had.Bytes, &claim)
			}
		}
		if err == nil && !grown {
			return claim, nil
		} else if claim.End(false); err != nil {
			return Claim{}, err
		}
	}
	return Claim{}, fmt.Errorf("%w: the room that this takes keeps changing; try again shortly", admission.ErrBusy)
}

// fallsShort adds some bytes to a claim if the last count had room for them, and otherwise reports true.
// A repository that takes pushes while it is transferred grows between any two questions.
func (l *Limits) fallsShort(prefix string, bytes uint64, claim *Claim) bool {
	l.rooms.mu.Lock()
	defer l.rooms.mu.Unlock()
	a, more := l.rooms.accountOf(prefix), Amount{Bytes: bytes}
	for t := range l.Tenants().Matching(prefix) {
		if t.Prefix == prefix && a.refusal(t, more, a.unseen, 1) != nil {
			return true
		}
	}
	a.unseen, claim.amounts = a.unseen.plus(more), append(claim.amounts, claimed{a, more})
	return false
}

func (l *Limits) gainOf(ctx context.Context, prefix, stored string) (Amount, error) {
	gains, whole := l.askNodes(ctx, countTimeout, func(ctx context.Context) ([]tenants.Holdings, bool) {
		return l.Gain(ctx, []string{prefix}, stored)
	})
	if !whole {
		return Amount{}, ErrNoGain
	}
	return Amount{gains[0].Repos, gains[0].Bytes}, nil
}

// TakeOver is Take for a repository that has had another name, whose tenants count it already.
func (l *Limits) TakeOver(ctx context.Context, from, repo string, want Amount) (Claim, error) {
	return l.takeEach(ctx, repo, func(t *tenants.Tenant) (Amount, error) {
		if strings.HasPrefix(from, t.Prefix) {
			return Amount{}, nil
		}
		return want, nil
	})
}

func (l *Limits) takeEach(ctx context.Context, repo string, wantOf func(*tenants.Tenant) (Amount, error)) (Claim, error) {
	if l == nil || request.From(ctx).Unlimited {
		return Claim{}, nil
	}
	claim := Claim{rooms: &l.rooms}
	for t := range l.Tenants().Matching(repo) {
		if t.MaxRepos == 0 && t.MaxBytes == 0 {
			continue
		}
		want, err := wantOf(t)
		for err == nil && (t.MaxRepos > 0 && want.Repos > 0 || t.MaxBytes > 0 && want.Bytes > 0) {
			a, refusal := l.rooms.take(ctx, t, want)
			if refusal == nil {
				claim.amounts = append(claim.amounts, claimed{a, want})
				break
			}
			// Two forks of one deleted parent may be undeleted at once. The second then needs no room for the parent after all.
			refused := want
			if want, err = wantOf(t); want.Bytes >= refused.Bytes && want.Repos >= refused.Repos {
				err = refusal
			}
		}
		if err != nil {
			claim.End(false)
			return Claim{}, err
		}
	}
	return claim, nil
}

// SameTenants reports whether every tenant that has one of two names has the other too.
func (l *Limits) SameTenants(one, other string) bool {
	return l == nil || slices.Equal(slices.Collect(l.Tenants().Matching(one)), slices.Collect(l.Tenants().Matching(other)))
}

// End says that the write is over, and whether it may have applied.
func (c Claim) End(mayHaveApplied bool) {
	for _, a := range c.amounts {
		c.rooms.mu.Lock()
		if mayHaveApplied {
			a.ended = a.ended.plus(a.amount)
		} else {
			a.unseen = a.unseen.minus(a.amount)
		}
		a.signalEnd()
		c.rooms.mu.Unlock()
	}
	if c.endLoan != nil {
		c.endLoan()
	}
}

func (a *account) signalEnd() {
	if a.nextEnd != nil {
		close(a.nextEnd)
		a.nextEnd = nil
	}
}

func (r *rooms) accountOf(prefix string) *account {
	if r.accounts[prefix] == nil {
		r.accounts[prefix] = &account{prefix: prefix}
	}
	return r.accounts[prefix]
}

func (r *rooms) take(ctx context.Context, t *tenants.Tenant, want Amount) (*account, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.accountOf(t.Prefix)
	if a.countedAt.IsZero() || a.refusal(t, want, a.unseen, unaskedParts) != nil {
		if err := r.awaitRoom(ctx, a, t, want); err != nil {
			return nil, err
		}
	} else if time.Since(a.countedAt) > recountAfter {
		r.want(a)
	}
	a.unseen = a.unseen.plus(want)
	return a, nil
}

// awaitRoom returns nil once a new count has room for want, beside the writes in flight.
func (r *rooms) awaitRoom(ctx context.Context, a *account, t *tenants.Tenant, want Amount) error {
	for deadline := time.Now().Add(inFlightWait); ; {
		r.want(a)
		if err := r.await(ctx, r.next, nil); err != nil {
			return err
		}
		switch full := a.refusal(t, want, Amount{}, 1); {
		case full != nil && !a.whole:
			return fmt.Errorf("%w: too few nodes answer to tell whether %s has room under its limits; try again later", router.ErrNoQuorum, t.Prefix)
		case full != nil:
			return full
		case a.refusal(t, want, a.unseen, 1) == nil:
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("%w: writes that are under way have claimed the room that %s has left; try again shortly", admission.ErrBusy, t.Prefix)
		case a.ended == Amount{}: // Until one ends, another count would say the same.
			if a.nextEnd == nil {
				a.nextEnd = make(chan struct{})
			}
			if err := r.await(ctx, a.nextEnd, time.After(time.Until(deadline)+time.Millisecond)); err != nil {
				return err
			}
		}
	}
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

// await waits for an event or a time, and releases mu meanwhile.
func (r *rooms) await(ctx context.Context, event <-chan struct{}, until <-chan time.Time) error {
	r.mu.Unlock()
	defer r.mu.Lock()
	loop.Detach()
	defer request.From(ctx).Start(request.Queue).Stop()
	select {
	case <-event:
	case <-until:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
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
	prefixes, ended, released := make([]string, len(accounts)), make([]Amount, len(accounts)), make([]uint64, len(accounts))
	for i, a := range accounts {
		prefixes[i], ended[i], released[i] = a.prefix, a.ended, a.released
		a.released, a.loanEnded = 0, false
	}
	r.mu.Unlock()
	defer close(done)
	if len(accounts) == 0 {
		return
	}
	held, whole := l.askNodes(ctx, countTimeout, func(ctx context.Context) ([]tenants.Holdings, bool) { return l.Count(ctx, prefixes) })
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, a := range accounts {
		counted, known := Amount{held[i].Repos, held[i].Bytes}, a.counted.plus(ended[i])
		if !whole { // One group's outage must not stop the tenant's other repositories, nor make room that is not there.
			counted = Amount{max(counted.Repos, known.Repos), max(counted.Bytes, known.Bytes)}
		}
		a.counted, a.countedAt, a.whole = counted, began, whole
		a.unseen, a.ended = a.unseen.minus(ended[i]), a.ended.minus(ended[i])
		had := known.Bytes - released[i]
		a.holdFreed(had - min(had, counted.Bytes))
	}
}
