package region

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
)

const (
	// recordTable has one row, and is the region's own. memberTable is shared.
	recordTable, recordRow = "region", "record"
	memberTable            = "regions"
	// holdTime is how long a request waits for a switch of the primary to end.
	holdTime = 30 * time.Second
)

var errSwitching = fmt.Errorf("%w: the primary region is changing, try again shortly", admission.ErrBusy)

// phase is how far a follower has come in taking over.
type phase string

const (
	// The primary has yielded, and the last of its changes are being copied.
	draining phase = "draining"
	// No gateway may begin to copy. Once that is in force at all of them, the region takes writes.
	opening phase = "opening"
)

// record is what a region knows of itself.
type record struct {
	Self string `json:"self"`
	// Secret proves it to the others.
	Secret string `json:"secret"`
	// Term is the time of the last promotion in milliseconds, or higher if a clock was behind.
	Term    uint64 `json:"term"`
	Primary string `json:"primary"`
	// Yielded is the term that this region gave up to Primary, which may still copy from it under that term.
	Yielded uint64 `json:"yielded,omitempty"`
	// Phase and Next, the term that it is to begin, are set while this region takes over.
	Phase phase  `json:"phase,omitempty"`
	Next  uint64 `json:"next,omitempty"`
}

// claim is the word that another region has begun a term.
type claim struct {
	term    uint64
	primary types.Member
}

// standing is the record and the members at one moment. It never changes.
type standing struct {
	record
	members map[string]types.Member
	// rivals says that another region could be promoted.
	rivals bool
}

func (s *standing) leads() bool { return s == nil || s.Primary == s.Self }

// holds reports whether the region keeps a repository.
func (s *standing) holds(repo string) bool { return hasPrefix(s.members[s.Self].Prefixes, repo) }

func hasPrefix(prefixes []string, repo string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(repo, prefix) })
}

// mayLead reports whether a member could be the primary.
func mayLead(m types.Member) bool { return !m.Removed && len(m.Prefixes) == 0 }

// restate works out the standing anew. A later primary counts from the moment that it is heard of, even while control is down.
func (r *Region) restate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.enrolled
	own, stored := r.records.Get(recordRow)
	if !stored && e.Self == "" {
		return
	} else if !stored {
		own = record{Self: e.Self, Secret: e.Secret, Term: e.Term, Primary: e.Primary}
	}
	s := &standing{record: own.after(r.later), members: r.members.All()}
	for _, m := range append(slices.Clip(e.Members), r.later.primary) {
		if _, known := s.members[m.Name]; !known && m.Name != "" {
			s.members[m.Name] = m
		}
	}
	for name, m := range s.members {
		s.rivals = s.rivals || name != s.Self && mayLead(m)
	}
	r.standing.Store(s)
	r.changed.Fire()
}

// after returns the record of a region that has heard a claim. No claim makes it lead.
func (own record) after(c claim) record {
	if c.term <= own.Term || c.primary.Name == own.Self {
		return own
	}
	return record{Self: own.Self, Secret: own.Secret, Term: c.term, Primary: c.primary.Name}
}

// hear takes in the word that another region is the primary.
func (r *Region) hear(c claim) {
	s := r.standing.Load()
	if s.after(c) != s.record {
		slog.Warn("another region has been promoted, and this one follows it", "primary", c.primary.Name)
		r.mu.Lock()
		if c.term > r.later.term {
			r.later = c
		}
		r.mu.Unlock()
		r.restate()
	}
	if stored, _ := r.records.Get(recordRow); r.standing.Load().Term > max(stored.Term, r.enrolled.Term) {
		r.start("storing the primary", func(ctx context.Context) error { return r.change(ctx, func(*record) error { return nil }) })
	}
}

// start does some work in the background, unless that is under way. Whatever called for it does so again if it fails.
func (r *Region) start(what string, work func(context.Context) error) {
	r.chores.begin(what, func() (struct{}, error) {
		err := work(r.life)
		if err != nil && !errors.Is(err, errSwitching) && r.life.Err() == nil {
			slog.Warn("failed in "+what, "error", err)
		}
		return struct{}{}, err
	})
}

// change edits the record, and returns once the result is in force at every gateway.
func (r *Region) change(ctx context.Context, edit func(*record) error) error {
	return r.records.Update(ctx, recordRow, func(own record, stored bool) (record, error) {
		if s := r.standing.Load(); !stored && s != nil {
			own = s.record
		}
		r.mu.Lock()
		own = own.after(r.later)
		r.mu.Unlock()
		err := edit(&own)
		return own, err
	})
}

// await returns the first standing for which a condition holds.
func (r *Region) await(ctx context.Context, holds func(*standing) bool) (*standing, error) {
	for {
		next := r.changed.Next()
		s := r.standing.Load()
		if holds(s) {
			return s, nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return s, ctx.Err()
		}
	}
}

// hold is await for a client's request.
func (r *Region) hold(ctx context.Context, until func(*standing) bool) (*standing, error) {
	ctx, cancel := context.WithTimeout(ctx, holdTime)
	defer cancel()
	s, err := r.await(ctx, until)
	if err != nil {
		return s, errSwitching
	}
	return s, nil
}

// Leads reports whether the gateway may serve a request as if there were no other region. It never blocks.
func (r *Region) Leads() bool {
	s := r.standing.Load()
	return s == nil || s.leads() && r.hasLooked(s)
}

// HasOthers reports whether the cluster has ever had another region. A nil Region has not.
func (r *Region) HasOthers() bool { return r != nil && r.standing.Load() != nil }

// settled waits until the region is the primary or a follower. A primary that has just started or resumed first asks whether it still is one.
func (r *Region) settled(ctx context.Context) (*standing, error) {
	return r.hold(ctx, func(s *standing) bool { return s == nil || s.Phase == "" && (!s.leads() || r.hasLooked(s)) })
}

// AwaitLook returns once a primary has asked whether it still is one. A gateway that starts says that it is ready only then.
func (r *Region) AwaitLook(ctx context.Context) {
	_, _ = r.hold(ctx, func(s *standing) bool { return s == nil || !s.leads() || r.hasLooked(s) }) // Each request checks again.
}

// confirmed returns a standing that includes every change which was in force before the call.
func (r *Region) confirmed() (*standing, error) {
	if r.Access.AwaitChanges(); r.Access.InDoubt() {
		return r.standing.Load(), gateway.ErrRightsInDoubt
	}
	return r.standing.Load(), nil
}

// nextTerm returns a term that follows another. Of two promotions that know nothing of each other, the later one wins.
func nextTerm(after uint64) uint64 { return max(after+1, uint64(time.Now().UnixMilli())) }
