package planner

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

const (
	// planGap is the least time between two writes of steps.
	planGap = 50 * time.Millisecond
	// While groups move or grow, planning afresh takes one part in planningParts of the time, unless that would keep a plan beyond longestPlan.
	planningParts, longestPlan = 50, 30 * time.Second
)

// situation is all that a plan depends on, so that an idle cluster is not planned again.
type situation struct {
	at time.Time
	// lasts is how long moves and growth do not outdate the plan.
	lasts   time.Duration
	view    *clustermap.View
	nodes   map[string]standing
	anyDown bool
	// resized counts the reports that brought other sizes.
	resized uint64
}

type standing struct {
	up, quiet, expired, full, readOnly, promises bool
	reopenings                                   uint64
	// report is the node's, if that has promises past its map or declines groups.
	report *clustermap.Usage
	pace   string
}

func (p *planner) situation() situation {
	s := situation{at: time.Now(), view: p.View(), nodes: map[string]standing{}, resized: p.resized.Load()}
	grace := time.Duration(s.view.Cluster().GetGraceSeconds()) * time.Second
	for name, c := range p.conditions(s.view) {
		s.anyDown = s.anyDown || !c.up
		var report *clustermap.Usage
		if len(c.usage.GetPromised())+len(c.usage.GetDeclined()) > 0 {
			report = c.usage
		}
		s.nodes[name] = standing{
			c.up, c.silence > quietFor, !c.up && c.silence > grace, c.full(), c.usage.GetReadOnly(), c.promises(), c.usage.GetReopenings(), report,
			paceOf(c.usage),
		}
	}
	return s
}

// onlyMoved reports whether two views differ in nothing but the progress of moves.
func onlyMoved(before, after *clustermap.View) bool {
	return before.DigestWithoutGroups() == after.DigestWithoutGroups() && before.Reopenings() == after.Reopenings()
}

// outdates reports whether to give up the plan that was made in an earlier situation. Moves and growth only make a better plan
// possible, so they lead to one the less often the more it costs.
func (s situation) outdates(planned situation) bool {
	drifted := s.view != planned.view || s.resized != planned.resized
	return !onlyMoved(planned.view, s.view) || !maps.Equal(s.nodes, planned.nodes) || drifted && s.at.Sub(planned.at) >= planned.lasts
}

// stillListening reports whether the term is so young that the nodes which seem down may only not have reported yet.
func (p *planner) stillListening(now situation) bool {
	return now.anyDown && time.Since(p.began) < quietFor/2
}

func (p *planner) plan(ctx context.Context) error {
	var planned situation
	var s *schedule
	gathering := &rounds{began: p.began}
	for ctx.Err() == nil {
		changed, news := p.Changed(), p.news.Next()
		now := p.situation()
		switch {
		case now.view.Cluster() == nil:
			// The map comes from the other processes, from `control restore` or from `control found`.
		case now.view.Recovery().GetWaiting():
			if err := p.finishRecovery(ctx); err != nil {
				return err
			}
		case now.view.Cluster().Level < protocol.OldestLevel:
			if err := p.leaveEarlierLevel(ctx, now.view); err != nil {
				return err
			}
		case p.stillListening(now):
			// A plan for the few that have reported so far would only be undone.
		default:
			if s == nil || now.outdates(planned) || s.isDone() && now.view != planned.view {
				planned, s = now, newFleet(now.view, p.condition).schedule()
				planned.lasts = min(max(3*now.view.Rush(), planningParts*time.Since(now.at)), longestPlan)
				p.history.Store(new(p.history.Load().with(s.fleet, now.at)))
			}
			if err := p.gather(ctx, gathering, s); err != nil {
				return err
			}
			if err := p.carryOut(ctx, s, news); err != nil {
				return err
			}
			continue
		}
		awaitChange(ctx, changed, news, time.After(beatEvery))
	}
	return ctx.Err()
}

// carryOut begins steps as moves end, until the schedule is done or it is time to look at the nodes again.
func (p *planner) carryOut(ctx context.Context, s *schedule, news <-chan struct{}) error {
	for look := time.After(beatEvery); ; {
		changed, view := p.Changed(), p.View()
		if s.advance(view); !onlyMoved(s.fleet.view, view) || s.isDone() && view != s.fleet.view {
			return nil
		}
		if err := p.begin(ctx, s, view); err != nil || !awaitChange(ctx, changed, news, look) {
			return err
		}
	}
}

// awaitChange reports whether it was the map's change that ended the wait. It lets a burst of changes gather.
func awaitChange(ctx context.Context, changed, news <-chan struct{}, limit <-chan time.Time) (hasChanged bool) {
	select {
	case <-changed:
		hasChanged = true
	case <-news:
	case <-limit:
	case <-ctx.Done():
	}
	return wake.After(ctx, planGap) == nil && hasChanged
}

// begin takes the steps for which there is room.
func (p *planner) begin(ctx context.Context, s *schedule, view *clustermap.View) error {
	rows := s.admit(view)
	metrics.waiting.Store(int64(len(s.steps)))
	if len(rows) > 0 {
		slog.Info("changing groups", "now", len(rows), "later", len(s.steps)-len(rows))
	}
	if _, err := p.Link().Swap(ctx, view, rows, append(view.AllowsSuccessors(), p.reigning())...); err != nil {
		return err
	}
	// Steps that were admitted before these rows arrive would take the same room twice.
	ctx, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
	defer cancel()
	_ = p.Await(ctx, func(v *clustermap.View) bool {
		return !slices.ContainsFunc(rows, func(row *clustermap.Row) bool { return v.Like(row).GetVersion() <= view.Like(row).GetVersion() })
	})
	return nil
}
