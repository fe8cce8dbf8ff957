package replica

import (
	"maps"
	"slices"
	"time"
)

const (
	// A repair is failing once every attempt has failed for failingAfter, which outlasts a peer's restart. It is logged once in failingLogGap.
	failingAfter, failingLogGap = 15 * time.Second, time.Minute
)

// setbacks is what an operator is told of a repair's attempts since the last that helped.
type setbacks struct {
	since, loggedAt time.Time
	// cause is why the last snapshot failed, if one was tried.
	cause error
}

// noteSetback takes note of an attempt that did not help.
func (p *repo) noteSetback(source string) {
	s, now := &p.repair.setbacks, p.env.Now()
	if s.since.IsZero() {
		s.since, p.replica.setBack[p.name] = now, p
	}
	if !p.isFailing() || now.Sub(s.loggedAt) < failingLogGap {
		return
	}
	s.loggedAt = now
	cause := "no peer has supplied the entries"
	if s.cause != nil {
		cause = s.cause.Error()
	}
	p.replica.Log.Warn("repair keeps failing", "repo", p.name, "for", now.Sub(s.since).Round(time.Second), "source", source, "error", cause)
}

func (p *repo) isFailing() bool {
	since := p.repair.setbacks.since
	return !since.IsZero() && p.env.Now().Sub(since) >= failingAfter
}

// FailingRepairs returns, in order, the repositories whose repair keeps failing.
func (r *Replica) FailingRepairs() []string {
	maps.DeleteFunc(r.setBack, func(_ string, p *repo) bool { return p.place == nil || p.repair.setbacks.since.IsZero() })
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.setBack)), func(name string) bool {
		p := r.setBack[name]
		return !p.isFailing() || !p.group.member() || !r.repairs.Has(name) && r.watched[name] == nil
	})
}

// IsCatchingUp reports whether the replica is behind on a repository, and is running or fetching what it lacks with no lasting failure.
func (r *Replica) IsCatchingUp(name string) bool {
	p := r.repos[name]
	if p == nil {
		return r.refills.Has(name) && r.Store.Writable()
	}
	return p.group.member() && !p.row.GetDiverged() && !p.isFailing() && r.Store.Writable() &&
		(p.busy || p.known.GetPosition() > p.published())
}
