package region

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

const (
	// recordTable has one row, and is the region's own. memberTable is shared.
	recordTable, recordRow = clustermap.RegionTable, clustermap.RegionRow
	memberTable            = "regions"
	// holdTime is how long a request waits for a switch of the primary to end.
	holdTime = 30 * time.Second
)

// standing is the record and the members at one moment. It never changes.
type standing struct {
	terms.Record
	members map[string]types.Member
	// needsLease says that another region could be promoted, even if only because it has not heard of its removal.
	needsLease bool
	// stopped says that a rival keeps this primary from serving, and refused that a removal does.
	stopped, refused bool
}

func (s *standing) membership(region string) terms.Membership {
	switch m, known := s.members[region]; {
	case !known:
		return terms.Stranger
	case m.Removed:
		return terms.Removed
	}
	return terms.Member
}

func (s *standing) leads() bool { return s == nil || s.Leads() }

// restate works out the standing anew. A later primary counts from the moment that it is heard of, even while control is down.
func (r *Region) restate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.restateLocked()
}

func (r *Region) restateLocked() {
	own := r.storedRecord()
	if own.Self == "" {
		own = r.rejoined
	}
	if own.Self == "" {
		return
	}
	s := &standing{Record: own.After(r.news), members: r.members.All()}
	for _, m := range r.enrolled.Members {
		if _, known := s.members[m.Name]; !known {
			s.members[m.Name] = m
		}
	}
	for name, m := range s.members {
		s.needsLease = s.needsLease || name != s.Self && len(m.Prefixes) == 0 && (!m.Removed || len(m.URLs) > 0)
	}
	view := terms.View{Record: s.Record, Membership: s.membership}
	s.stopped, s.refused = view.IsStopped(), view.IsRefused()
	r.standing.Store(s)
	r.changed.Fire()
}

// hear puts news in force at this gateway. Another greeting may have overtaken it.
func (r *Region) hear(news terms.News) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.standing.Load()
	switch after := s.After(news); {
	case after.Equal(s.Record):
		return
	case after.Term != s.Term:
		slog.Warn("another region has been promoted, and this one follows it", "primary", after.Primary)
	case after.RefusedBy != "" && after.RefusedBy != s.RefusedBy:
		slog.Error("another region has removed this one, or the one that it took over from, so this one refuses clients",
			"region", after.RefusedBy)
	case after.Stop.Rival.Primary != "":
		slog.Error("another region was promoted without knowing of this one's promotion, so this one refuses clients",
			"rival", after.Stop.Rival.Primary)
	}
	r.news = r.news.With(news)
	r.restateLocked()
}

// storedRecord returns the record without the news. Until a follower's control has one, its enrolment stands in.
func (r *Region) storedRecord() terms.Record {
	if own, stored := r.records.Get(recordRow); stored {
		return own
	}
	e := r.enrolled
	return terms.Record{Self: e.Self, Secret: e.Secret, Term: e.Term, Primary: e.Primary}
}

// isRefusedAfter is Record.Refused as of an answer of the primary's. One that has been put back may refuse without knowing whom.
func (s *standing) isRefusedAfter(answer *regionpb.Hello) bool {
	return answer.GetRemoved() || s.Refused && answer.GetRefuses()
}

// isRefusedNow is Record.Refused as of the last greetings. While the primary is silent, its other followers speak for it.
func (r *Region) isRefusedNow(s *standing) bool {
	if said := r.lastWordOf(s.Primary); link.Age(said.at) < link.LookLasts {
		return s.isRefusedAfter(said.hello)
	}
	for name, m := range s.members {
		if said := r.lastWordOf(name); !m.Removed && said.hello.GetRemoved() && said.term.Primary == s.Primary &&
			link.Age(said.at) < link.LookLasts {
			return true
		}
	}
	return s.Refused
}

// maintain starts the work that the standing calls for, until the gateway's life ends.
func (r *Region) maintain() {
	for unfinishedSince := time.Now(); wake.After(r.life, link.HelloEvery/5) == nil; {
		s := r.standing.Load()
		if s.Fencing || !s.Equal(r.storedRecord()) {
			r.start("storing the primary", r.storePrimary)
		}
		if s.leads() && s.Phase == terms.Opening { // The gateway that took `promote --over` may have stopped.
			r.start("opening", func(ctx context.Context) error { return r.open(ctx, s.Term, (*terms.Record).Open) })
		}
		if refused := r.isRefusedNow(s); !s.leads() && refused != s.Refused {
			r.start("storing a removal", func(ctx context.Context) error {
				return r.change(ctx, during(s.Term, func(own *terms.Record) { own.Refused = refused }))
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
	var inForce terms.Record
	if err := r.change(ctx, func(own *terms.Record) error { inForce = *own; return nil }); err != nil {
		return err
	}
	r.mu.Lock()
	if r.news.Refusal.By == inForce.RefusedBy {
		r.news.Refusal = terms.Refusal{}
	}
	r.mu.Unlock()
	if !inForce.Fencing {
		return nil
	}
	return r.changeSoon(ctx, inForce.Term, func(own *terms.Record) { own.Fencing = false })
}

// start does some work in the background, unless that is under way. Whatever called for it does so again if it fails.
func (r *Region) start(what string, work func(context.Context) error) {
	r.chores.Begin(what, func() (struct{}, error) {
		err := work(r.life)
		if err != nil {
			r.failures.Store(what, err)
		} else {
			r.failures.Delete(what)
		}
		if err != nil && !errors.Is(err, link.ErrSwitching) && r.life.Err() == nil {
			slog.Warn("failed in "+what, "error", err)
			_ = wake.After(r.life, link.HelloEvery) // It only paces the next attempt.
		}
		return struct{}{}, err
	})
}

// change edits the record, and returns once the result is in force at every gateway.
func (r *Region) change(ctx context.Context, edit func(*terms.Record) error) error {
	return r.changeIf(ctx, nil, edit)
}

func (r *Region) changeIf(ctx context.Context, condition clustermap.Condition, edit func(*terms.Record) error) error {
	return r.records.UpdateIf(ctx, condition, recordRow, func(own terms.Record, stored bool) (terms.Record, error) {
		if s := r.standing.Load(); !stored && s != nil {
			own = s.Record
		}
		r.mu.Lock()
		own = own.After(r.news)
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
		return s, link.ErrSwitching
	}
	return s, nil
}

// HasOthers reports whether the cluster has ever had another region. A nil Region has not.
func (r *Region) HasOthers() bool { return r != nil && r.standing.Load() != nil }

// Own is part of copying.Region.
func (r *Region) Own() *terms.Record { return r.standing.Load().own() }

func (s *standing) own() *terms.Record {
	if s == nil {
		return nil
	}
	return &s.Record
}

// Self is part of copying.Region.
func (r *Region) Self() types.Member {
	s := r.standing.Load()
	return s.members[s.Self]
}

// MayCopy is part of copying.Region.
func (r *Region) MayCopy() (*terms.Record, error) {
	s, err := r.mayCopy()
	return s.own(), err
}

func (r *Region) mayCopy() (*standing, error) {
	s, err := r.confirmed()
	if err == nil && (s.leads() || s.Phase == terms.Opening || s.Fencing) {
		err = link.ErrSwitching
	}
	return s, err
}

// confirmed returns a standing that includes every change which was in force before the call.
func (r *Region) confirmed() (*standing, error) {
	if r.Access.AwaitChanges(); r.Access.InDoubt() {
		return r.standing.Load(), gateway.ErrRightsInDoubt
	}
	return r.standing.Load(), nil
}

// draw returns what a new term needs.
func (r *Region) draw() terms.Draw {
	return terms.Draw{NowMs: uint64(time.Now().UnixMilli()), ID: rand.Uint64() | 1<<63} // The id is never zero.
}

// view returns what this gateway goes by in a standing.
func (r *Region) view(s *standing) terms.View {
	return terms.View{
		Record: s.Record, Membership: s.membership,
		LastTerm: func(region string) terms.Term { return r.lastWordOf(region).term }, HeardBar: r.heardBar(s),
		HasLease: r.hasLease(s) && !r.Access.InDoubt(), PrimaryServes: r.roleOfPrimary(s) == terms.Serving,
	}
}
