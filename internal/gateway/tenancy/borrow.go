package tenancy

// A fork or an undelete asks no room for what it shares with a relative that its tenant pays for already. If that relative is
// deleted before the write applies, a count shows room which the write then takes back. So whatever a count finds freed stays
// claimed by the borrowers that were in flight, and a write that needs that room waits for them, as for any write in flight.

import (
	"context"
	"slices"

	"quorate/internal/gateway/request"
)

// loan is one borrower's part in an account.
type loan struct{ holds []*hold }

// hold is what one count has found freed. The account has it as unseen, once, however many borrowers may take it back.
type hold struct {
	bytes uint64
	// borrowers are those that were in flight at that count, and still are.
	borrowers int
}

// Borrow is for a write to a repository that is about to read what it will share. The caller must call end once the write is over.
func (l *Limits) Borrow(ctx context.Context, repo string) (end func(), _ error) {
	if l == nil || request.From(ctx).Unlimited {
		return func() {}, nil
	}
	r := &l.rooms
	r.mu.Lock()
	defer r.mu.Unlock()
	var accounts []*account
	for t := range l.Tenants().Matching(repo) {
		if t.MaxBytes == 0 {
			continue
		}
		a := r.accountOf(t.Prefix)
		if accounts = append(accounts, a); a.countedAt.IsZero() { // Otherwise the next count could not tell what has been freed.
			r.want(a)
			if err := r.await(ctx, r.next, nil); err != nil {
				return nil, err
			}
		}
	}
	loans := make([]loan, len(accounts))
	for i, a := range accounts {
		a.loans = append(a.loans, &loans[i])
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for i, a := range accounts {
			a.loans = slices.DeleteFunc(a.loans, func(other *loan) bool { return other == &loans[i] })
			for _, h := range loans[i].holds {
				if h.borrowers--; h.borrowers == 0 {
					a.release(h)
				}
			}
			a.loanEnded = true
			a.signalEnd()
		}
	}, nil
}

// holdFreed takes the bytes that a count has found freed.
func (a *account) holdFreed(freed uint64) {
	if freed == 0 || len(a.loans) == 0 && !a.loanEnded { // The count may have missed the write of one that has ended.
		return
	}
	h := &hold{freed, len(a.loans)}
	a.unseen.Bytes += freed
	for _, l := range a.loans {
		l.holds = append(l.holds, h)
	}
	if h.borrowers == 0 {
		a.release(h)
	}
}

// release leaves it to the next count to say whether a hold's borrowers have taken its bytes back.
func (a *account) release(h *hold) {
	a.ended.Bytes, a.released = a.ended.Bytes+h.bytes, a.released+h.bytes
}
