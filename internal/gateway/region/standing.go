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
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
)

const (
	// recordTable has one row, and is the region's own. memberTable is shared.
	recordTable, recordRow = clustermap.RegionTable, clustermap.RegionRow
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
	// Promoted is the term in which this region last took over from another.
	Promoted uint64 `json:"promoted,omitempty"`
	// Forced is the last term that it ended without that term's primary, or whose primary left it the resets of such a switch.
	Forced uint64 `json:"forced,omitempty"`
	// Backlog is the last term whose primary handed it calls that the cluster's webhook may be owed. Earlier releases drop it.
	Backlog uint64 `json:"backlog,omitempty"`
	// Yielded is the term that this region gave up to Primary, which may still copy from it under that term.
	Yielded uint64 `json:"yielded,omitempty"`
	// Phase and Next, the term that it is to begin, are set while this region takes over.
	Phase phase  `json:"phase,omitempty"`
	Next  uint64 `json:"next,omitempty"`
	// Declined is the term that this region was to begin, in a switch that Primary has called off.
	Declined uint64 `json:"declined,omitempty"`
	// Fencing says that this region was the primary, and that some gateway of its may still acknowledge writes. It copies nothing meanwhile.
	Fencing bool `json:"fencing,omitempty"`
	// Refused says that Primary last answered that it has removed this region. A removed one gets no rows, and must remember that through a restart.
	Refused bool `json:"refused,omitempty"`
}

// isRefusedAfter is Refused as of an answer of the primary's. One that has retired its keys no longer knows whom it refuses.
func (own record) isRefusedAfter(answer *regionpb.Hello) bool {
	return answer.GetRemoved() || own.Refused && answer.GetRefuses()
}

// under returns the record for a new term, whose primary may be the region itself.
func (own record) under(primary string, term uint64) record {
	fencing := primary != own.Self && (own.Fencing || own.Primary == own.Self)
	return record{Self: own.Self, Secret: own.Secret, Term: term, Primary: primary, Promoted: own.Promoted, Forced: own.Forced, Backlog: own.Backlog, Fencing: fencing}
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
	// rivals says that another region could be promoted, even if only because it has not heard of its removal. One that is no longer asked is none.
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
	for _, m := range e.Members {
		if _, known := s.members[m.Name]; !known {
			s.members[m.Name] = m
		}
	}
	for name, m := range s.members {
		s.rivals = s.rivals || name != s.Self && len(m.Prefixes) == 0 && (!m.Removed || len(m.URLs) > 0)
	}
	r.standing.Store(s)
	r.changed.Fire()
}

// after returns the record of a region that has heard a claim. No claim makes it lead.
func (own record) after(c claim) record {
	if c.term <= own.Term || c.primary.Name == own.Self || own.Phase == opening && c.term <= own.Next {
		return own
	}
	return own.under(c.primary.Name, c.term)
}

// hear takes in the word that another region is the primary. Nobody follows a region that it has removed.
func (r *Region) hear(c claim) {
	s := r.standing.Load()
	if m, known := s.members[c.primary.Name]; m.Removed || c.term < s.Term {
		return
	} else if !known {
		r.borrowMember(c.primary)
	}
	if s.after(c) != s.record {
		slog.Warn("another region has been promoted, and this one follows it", "primary", c.primary.Name)
		r.mu.Lock()
		if c.term > r.later.term {
			r.later = c
		}
		r.mu.Unlock()
		r.restate()
	}
}

// maintain starts the work that the standing calls for, until the gateway's life ends.
func (r *Region) maintain() {
	for unfinishedSince := time.Now(); wake.After(r.life, helloEvery/5) == nil; {
		s := r.standing.Load()
		if stored, _ := r.records.Get(recordRow); s.Fencing || s.Term > max(stored.Term, r.enrolled.Term) {
			r.start("storing the primary", r.storePrimary)
		}
		said := r.addresses.lastWordOf(s.Primary)
		if refused := s.isRefusedAfter(said.hello); !s.leads() && age(said.at) < lookLasts && refused != s.Refused {
			r.start("storing a removal", func(ctx context.Context) error {
				return r.change(ctx, during(s.Term, func(own *record) { own.Refused = refused }))
			})
		}
		if r.control.HasBorrowed() {
			r.start("storing the primary's rights", r.rights().storeBorrowed)
		}
		if s.Yielded == 0 || !r.awaitsSuccessor(s) {
			unfinishedSince = time.Now()
		} else if time.Since(unfinishedSince) > callOffAfter {
			r.start("calling off the switch", func(ctx context.Context) error { return r.callOff(ctx, s) })
		}
	}
}

// storePrimary puts what this gateway has heard in force at all of them. Only then does the fencing end.
func (r *Region) storePrimary(ctx context.Context) error {
	var inForce record
	if err := r.change(ctx, func(own *record) error { inForce = *own; return nil }); err != nil || !inForce.Fencing {
		return err
	}
	return r.changeSoon(ctx, inForce.Term, func(own *record) { own.Fencing = false })
}

// start does some work in the background, unless that is under way. Whatever called for it does so again if it fails.
func (r *Region) start(what string, work func(context.Context) error) {
	r.chores.begin(what, func() (struct{}, error) {
		err := work(r.life)
		if err != nil {
			r.failures.Store(what, err)
		} else {
			r.failures.Delete(what)
		}
		if err != nil && !errors.Is(err, errSwitching) && r.life.Err() == nil {
			slog.Warn("failed in "+what, "error", err)
			_ = wake.After(r.life, helloEvery) // It only paces the next attempt.
		}
		return struct{}{}, err
	})
}

// change edits the record, and returns once the result is in force at every gateway.
func (r *Region) change(ctx context.Context, edit func(*record) error) error {
	return r.changeIf(ctx, nil, edit)
}

func (r *Region) changeIf(ctx context.Context, condition clustermap.Condition, edit func(*record) error) error {
	return r.records.UpdateIf(ctx, condition, recordRow, func(own record, stored bool) (record, error) {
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

// HasOthers reports whether the cluster has ever had another region. A nil Region has not.
func (r *Region) HasOthers() bool { return r != nil && r.standing.Load() != nil }

// confirmed returns a standing that includes every change which was in force before the call.
func (r *Region) confirmed() (*standing, error) {
	if r.Access.AwaitChanges(); r.Access.InDoubt() {
		return r.standing.Load(), gateway.ErrRightsInDoubt
	}
	return r.standing.Load(), nil
}

// nextTerm returns a term that follows another. Of two promotions that know nothing of each other, the later one wins.
func nextTerm(after uint64) uint64 { return max(after+1, uint64(time.Now().UnixMilli())) }
