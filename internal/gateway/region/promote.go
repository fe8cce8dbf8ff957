package region

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/base/wake"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

// A planned switch takes four steps, none of which looks at a repository that has not just changed.
//  1. The primary yields: it records that it follows its successor, and waits until each of its gateways has that.
//  2. The successor drains: each shard copies to the end of the feed.
//  3. The successor opens: its gateways stop copying.
//  4. It records that it is the primary.
//
// Once the first is done, the successor's gateways take the others by themselves, through any restart. A forced switch takes only the last two,
// and between them outlasts the primary's looks.
const (
	// closeEnough is the lag at which a switch may begin. Writes wait while the rest is copied.
	closeEnough = 5 * time.Second
	// switchTimeout is how long each half of a planned switch is waited for. An operator who accepts a loss waits for lossTimeout.
	switchTimeout, lossTimeout = time.Minute, 10 * time.Second
)

// Promote makes this region the primary, and one that serves.
func (r *Region) Promote(ctx context.Context, request types.PromoteRequest) (done types.Promotion, err error) {
	r.AwaitLook(ctx)
	if !r.HasOthers() {
		return done, conflict("this cluster follows no other")
	}
	if request.Over != "" {
		if _, err := r.rivalTerms(r.standing.Load(), request.Over); err != nil {
			return done, err
		}
	}
	if done, err = r.takeLead(ctx, request.AcceptLoss); err == nil && request.Over != "" {
		done.Former, done.Forced, err = request.Over, true, r.overrule(ctx, request.Over)
	}
	if err != nil {
		return done, err
	}
	return done, r.checkServes(ctx)
}

// takeLead makes a follower the primary. If it cannot do so without loss, it does so only if that is accepted.
func (r *Region) takeLead(ctx context.Context, acceptLoss bool) (types.Promotion, error) {
	s := r.standing.Load()
	switch {
	case s.leads() && acceptLoss:
		return types.Promotion{}, r.renew(ctx, s)
	case s.leads():
		return types.Promotion{}, nil
	case !s.members[s.Self].MayLead() || r.isRemoved(s):
		return types.Promotion{}, conflict("this follower holds only some prefixes, or has been removed, so it cannot be the primary")
	case s.Yielded != 0 && r.awaitsSuccessor(s) && r.callOff(ctx, s) == nil && r.standing.Load().leads():
		if r.standing.Load().Seized != s.Term {
			return types.Promotion{Former: s.Primary}, nil
		}
		return types.Promotion{Former: s.Primary, Forced: true, Progress: &types.CopyProgress{LagUnknown: true}}, nil
	}
	patience := switchTimeout
	if acceptLoss {
		patience = lossTimeout
	}
	done, progress := types.Promotion{Former: s.Primary}, r.progress(s)
	err := r.switchOver(ctx, s, patience)
	switch now := r.standing.Load(); {
	case now.leads() && now.Seized == s.Term && acceptLoss: // Another command has forced it, before this one or meanwhile.
		done.Forced, done.Progress = true, progress
		return done, nil
	case now.leads() && now.Seized == s.Term:
		return done, conflict("this cluster is the primary, but by a forced promotion, so it may lack the last pushes of %s. "+
			"That region keeps them once it follows: run `quorate regions unsent` there", s.Primary)
	case err == nil || ctx.Err() != nil:
		return done, err
	case !acceptLoss:
		return done, conflict("%v. To promote this follower all the same, and lose what it has not copied, give --accept-loss", err)
	}
	done.Forced, done.Progress = true, r.progress(s)
	slog.Warn("promoting this region without its primary", "reason", err)
	return done, r.openForced(ctx, s.Term)
}

// renew is a forced promotion of a region that takes itself for the primary already. One that it cannot reach may have been forced
// without its knowing, and then been lost in turn. That older promotion must not undo the operator's choice when it returns.
func (r *Region) renew(ctx context.Context, s *standing) error {
	for name, m := range s.members {
		if name != s.Self && m.MayLead() && r.peers.Reach(ctx, name) != nil {
			defer r.peers.Hurry()
			return r.change(ctx, during(s.Term, func(own *terms.Record) { own.Renew(r.draw()) }))
		}
	}
	return nil
}

func (r *Region) switchOver(ctx context.Context, s *standing, patience time.Duration) error {
	within := func(until func(*standing) bool) bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err := r.await(ctx, until)
		return err == nil
	}
	if err := r.peers.Reach(ctx, s.Primary); err != nil {
		return fmt.Errorf("the primary, %s, cannot be reached: %w", s.Primary, err)
	}
	if r.roleOfPrimary(s) == terms.Stopped {
		return fmt.Errorf("nothing has changed, as the primary, %s, has been stopped by a rival and cannot hand over", s.Primary)
	}
	ready := func(now *standing) bool {
		p := r.progress(now)
		return now.Term != s.Term || now.Phase != "" || !p.LagUnknown && p.Error == "" && p.LagSeconds < closeEnough.Seconds()
	}
	const cannotEnd = "nothing has changed, as this follower could not end the switch: %w"
	if patience == switchTimeout && !ready(r.standing.Load()) { // If its own nodes are the cause, it would only say so after a minute.
		if err := r.checkCanLead(ctx); err != nil {
			return fmt.Errorf(cannotEnd, err)
		}
	}
	if !within(ready) {
		return fmt.Errorf("nothing has changed, as this follower is not ready: it is %s", r.progress(s))
	}
	if now := r.standing.Load(); now.Term == s.Term && now.Phase == "" {
		if err := r.checkCanLead(ctx); err != nil {
			return fmt.Errorf(cannotEnd, err)
		}
		r.failures.Delete("opening")
		err := r.takeOver(ctx, now, 0)
		if _, refused := errors.AsType[*types.Error](err); refused {
			return fmt.Errorf("the switch cannot go on: %w", err)
		} else if err != nil && !errors.Is(err, link.ErrSwitching) {
			return fmt.Errorf("%w. The primary may have yielded, and the switch then ends by itself once the link works: run promote again to see", err)
		}
	}
	var hindrance string
	ended := func(now *standing) bool {
		if now.Term == s.Term {
			hindrance = "it was " + r.progress(now).String()
			if err, failed := r.failures.Load("opening"); failed {
				hindrance = fmt.Sprint(err)
			}
		}
		return now.Term != s.Term
	}
	if !within(ended) {
		return fmt.Errorf("no region takes writes until this one has the primary's last changes, and it is %s", r.progress(s))
	} else if now := r.standing.Load(); now.Declined != 0 {
		return fmt.Errorf("the switch was called off, and %s is still the primary. This follower had not taken over, as %s", now.Primary, hindrance)
	} else if !now.leads() {
		return fmt.Errorf("%s has become the primary meanwhile", now.Primary)
	}
	return nil
}

// checkCanLead tries what the successor's steps need, before the primary stops for them.
func (r *Region) checkCanLead(ctx context.Context) error {
	if err := r.checkGroups("its"); err != nil {
		return err
	}
	g := r.Survey(ctx) // Nodes that answer may still be empty, full, or waiting for a peer.
	if refusing := g.Closed + g.Unavailable + g.Unwritable; refusing > 0 {
		return conflict("%d of its %d groups take no writes: see `quorate status`", refusing, g.Total)
	}
	return r.change(ctx, func(*terms.Record) error { return nil })
}

// checkGroups fails unless every group has a majority, as draining needs in both regions.
func (r *Region) checkGroups(whose string) error {
	if down, groups := r.Outage(); down > 0 {
		return conflict("%d of %s %d groups have too few nodes answering", down, whose, groups)
	}
	return nil
}

// isRemoved reports whether the primary no longer counts this follower as a member.
func (r *Region) isRemoved(s *standing) bool {
	return s.members[s.Self].Removed || s.Refused || !s.leads() && r.isRefusedNow(s) || r.lastWordOf(s.Primary).hello.GetRefuses()
}

// takeOver has the primary yield, and begins to drain it. Unless next is zero, it only goes on with a switch to that term.
func (r *Region) takeOver(ctx context.Context, s *standing, next uint64) error {
	yielded := new(regionpb.Yield)
	if err := r.peers.Ask(ctx, &s.Record, "yield", "", &regionpb.Yield{Term: next}, yielded); err != nil {
		return err
	}
	if err := r.inheritRights(ctx); err != nil {
		return err
	}
	return r.changeSoon(ctx, s.Term, func(own *terms.Record) {
		if own.Drain(termIn(yielded.Term, s.Self, yielded.Lineage)); yielded.OwesResets {
			own.Forced = s.Term
		}
	})
}

// termIn returns a term that another region has drawn.
func termIn(number uint64, primary string, lineage []byte) terms.Term {
	return terms.Term{Number: number, Primary: primary, Ancestry: decodeLineage(lineage).Ancestry}
}

// yield is the primary's side of takeOver. It may be repeated.
func (r *Region) yield(ctx context.Context, to string, term uint64, begins bool) (*regionpb.Yield, error) {
	checkSuccessor := func(m types.Member) error {
		if !m.MayLead() {
			return conflict("%s cannot be the primary", to)
		}
		return nil
	}
	if err := checkSuccessor(r.standing.Load().members[to]); err != nil {
		return nil, err
	}
	if s := r.standing.Load(); begins && s.leads() {
		if err := r.peers.Reach(ctx, to); err != nil {
			return nil, conflict("the primary cannot reach %s, and so could not follow it: %v. See `quorate regions address --help`", to, err)
		}
	}
	if err := r.hearEveryGateway(ctx); err != nil { // Writes must not stop for a switch that cannot go on.
		return nil, err
	}
	if err := r.checkGroups("the primary's"); err != nil {
		return nil, err
	}
	adopted, err := r.control.Job(adoptJob).Checkpoint(ctx)
	if err != nil {
		return nil, err
	}
	s := r.standing.Load()
	yielded := &regionpb.Yield{OwesResets: s.Deposed || owesResets(s.Record, adopted)}
	err = r.changeIf(ctx, r.members.While(to, checkSuccessor), func(own *terms.Record) error { // It may have been removed meanwhile.
		if begins && own.Leads() && own.Yield(term, to, r.draw()) {
			slog.Warn("this region yields to another, which it then follows", "primary", to)
		}
		if yielded.Term, yielded.Lineage = own.Term, (lineage{Ancestry: own.Ancestry}).encode(); !own.HasYielded(term, to) {
			return link.ErrSwitching
		}
		return nil
	})
	if err == nil {
		err = r.hearEveryGateway(ctx)
	}
	return yielded, err
}

// hearEveryGateway succeeds once each has itself said that it has the record. The end of a silent one's lease would rest on its clock.
func (r *Region) hearEveryGateway(ctx context.Context) error {
	silent, err := r.control.SilentGateways(ctx)
	if len(silent) > 0 {
		return conflict("these gateways of the primary do not answer: %s. Start them or, if they are stopped for certain, run `quorate control forget NAME` there",
			report.Few(silent))
	}
	return err
}

// open ends a term in which this region follows, or is stopped, and begins its own. Its first step is Record.Open or Record.Force.
func (r *Region) open(ctx context.Context, term uint64, first func(*terms.Record)) error {
	var yielded bool
	err := r.change(ctx, during(term, func(own *terms.Record) {
		yielded = own.Phase == terms.Draining
		first(own)
	}))
	if err == nil && !yielded {
		err = wake.After(ctx, link.LeaseLasts+link.HelloEvery) // The margin is for clocks that run at different rates.
	}
	if err == nil {
		err = r.changeSoon(ctx, term, (*terms.Record).Begin)
	}
	return r.endOpening(ctx, term, err)
}

// endOpening returns how an opening has ended, whose last write gave an error or none.
func (r *Region) endOpening(ctx context.Context, term uint64, err error) error {
	if errors.Is(err, link.ErrSwitching) { // The gateways open too, and their write reaches the view a moment before the standing.
		_, _ = r.hold(ctx, func(s *standing) bool { return s.Term != term }) // The standing says how it has ended.
	}
	if s := r.standing.Load(); !s.leads() || s.Term == term {
		return cmp.Or(err, link.ErrSwitching)
	}
	if err == nil {
		slog.Warn("this region is now the primary")
	}
	r.peers.Hurry()
	return nil
}

// during returns an edit of the record that fails once a term has ended.
func during(term uint64, edit func(*terms.Record)) func(*terms.Record) error {
	return func(own *terms.Record) error {
		if own.Term != term {
			return link.ErrSwitching
		}
		edit(own)
		return nil
	}
}

// changeSoon is change for an edit that other gateways may learn of later. One that is down would hold it up for seconds.
func (r *Region) changeSoon(ctx context.Context, term uint64, edit func(*terms.Record)) error {
	ctx, ended := context.WithCancelCause(ctx)
	defer ended(nil)
	go func() { ended(r.change(r.life, during(term, edit))) }()
	made := func(s *standing) bool {
		edited := s.Record
		edit(&edited)
		return s.Term != term || edited.Equal(s.Record)
	}
	if _, err := r.await(ctx, made); err != nil && !made(r.standing.Load()) {
		return context.Cause(ctx)
	}
	return nil
}
