package region

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/terms"
)

var (
	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_follower_lag_seconds", Help: "How far this follower is behind or, at the primary, the furthest of its followers. +Inf if that is unknown.",
	}, worstLag)
	// running is the process's region, once it has another.
	running atomic.Pointer[Region]
)

// outage is one result of Parts.WithoutQuorum.
type outage struct {
	at           time.Time
	down, groups uint32
}

// recentOutage spares most greetings a walk over all groups.
func (r *Region) recentOutage() *outage {
	o := r.counted.Load()
	if o == nil || time.Since(o.at) > time.Second {
		o = &outage{at: time.Now()}
		o.down, o.groups = r.WithoutQuorum()
		r.counted.Store(o)
	}
	return o
}

// progress returns how far this region has copied, or nil for the primary.
func (r *Region) progress(s *standing) *types.CopyProgress {
	if s.leads() {
		return nil
	}
	return r.copier.Progress(s.Term)
}

// toldProgress is progress as the primary's status shows it. Without the store of Git LFS, a follower could not take over in full.
func (r *Region) toldProgress(s *standing) *types.CopyProgress {
	p := r.progress(s)
	if p != nil && p.Error == "" && r.LFSFault != nil {
		if fault := r.LFSFault(); fault != "" {
			p = new(*p)
			p.Error = "its gateway " + r.config.Name + " " + fault
		}
	}
	return p
}

// regions describes the members. Of another follower, a follower knows nothing.
func (r *Region) regions(s *standing) (all []types.RegionStatus) {
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		m := s.members[name]
		status := types.RegionStatus{
			Name: m.Name, URLs: m.URLs, Prefixes: m.Prefixes, Self: m.Name == s.Self,
			Primary: m.Name == s.Primary && s.Phase == "", Switching: m.Name == r.successor(s),
		}
		switch {
		case status.Self:
			status.Progress, status.Removed = r.progress(s), r.isRemoved(s)
			status.Refuses, _ = r.trouble(s)
		case m.Removed:
			continue
		case s.leads():
			said := r.lastWordOf(m.Name)
			status.Progress, status.Refuses = said.progressIn(s.Term), said.refuses()
			if rivalry := r.rivalry(s, said); rivalry != "" {
				status.Progress.Error, status.Rival = rivalry, said.term.Primary == m.Name
			}
			if status.Rival && said.role == terms.Stopped {
				status.Refuses = types.RefusesAll
			}
			if err := r.peers.Failure(m.Name); err != nil && status.Progress.Error == "" {
				status.Progress.Error = "the primary cannot reach it, so it cannot take over in a planned switch: " + err.Error()
			}
		}
		all = append(all, status)
	}
	return all
}

// successor names the region that is taking over, or else is empty. Only a region that does not lead tells of its progress.
func (r *Region) successor(s *standing) string {
	switch said := r.lastWordOf(s.Primary); {
	case s.leads() && s.Phase == "":
	case s.Phase != "" || said.hello.GetYielded() == s.Term:
		return s.Self
	case said.progress != nil && (s.Yielded != 0 || link.Age(said.at) < link.LookLasts):
		return s.Primary
	}
	return ""
}

// progressIn returns what a follower's last word still proves to the primary of a term.
func (said lastWord) progressIn(term uint64) *types.CopyProgress {
	if said.progress == nil || said.hello.Term != term {
		return &types.CopyProgress{LagUnknown: true, Error: outOfTouch}
	}
	p, silence := *said.progress, link.Age(said.at)
	p.LagSeconds, p.LagUnknown = p.LagSeconds+silence.Round(time.Millisecond).Seconds(), p.LagUnknown || p.Comparing
	if silence > link.LookLasts {
		p.Error = outOfTouch
	}
	return &p
}

const outOfTouch = "it has not been in touch"

// refuses returns the RegionStatus.Refuses of the region that spoke.
func (said lastWord) refuses() string {
	switch h := said.hello; {
	case h.GetGroupsDown() == 0:
		return ""
	case h.GroupsDown < h.Groups:
		return types.RefusesSome
	}
	return types.RefusesAll
}

// trouble returns what this region refuses for another's sake, and its problem if it has one.
func (r *Region) trouble(s *standing) (refuses string, _ *types.Problem) {
	problem := func(do, format string, args ...any) *types.Problem {
		return &types.Problem{What: fmt.Sprintf(format, args...), Do: do}
	}
	const checkPrimary = "Check the link and the primary's status. If the primary is lost, see `quorate promote --help`."
	switch said, p, refusal, bar := r.lastWordOf(s.Primary), r.progress(s), r.refusal(s), r.heardBar(s); {
	case r.rivalOf(s) != "":
		return types.RefusesAll, r.rivalProblem(s, r.rivalOf(s))
	case refusal != nil:
		return types.RefusesAll, problem("Stop whichever of the two is not to be the primary, and `quorate regions remove` it at the other.", "%v", refusal)
	case s.leads() && s.Phase == "":
	case !s.leads() && r.isRemoved(s):
		return types.RefusesAll, problem("Stop it. If it has been the primary, get its pushes with `quorate export` before you delete its data. "+
			"To follow again, make a new cluster with `--follow`.",
			"this cluster has been removed from the regions of %s, and refuses clients", s.Primary)
	case s.Phase == "" && s.Yielded == 0 && said.term.Primary == s.Self && said.hello.GetYielded() == 0 && link.Age(said.at) < link.LookLasts:
		return types.RefusesAll, problem("Run `quorate promote --accept-loss` at the one that has the later pushes.",
			"this region and %s each follow the other, as one has been put back to before its promotion, so no region serves", s.Primary)
	case r.successor(s) != "":
		return types.RefusesAll, problem("It ends or is called off by itself, if the link and both regions' controls work. If not, see `quorate promote --help`.",
			"the switch to %s is unfinished, and no region serves meanwhile", r.successor(s))
	case r.roleOfPrimary(s) == terms.Stopped:
		return types.RefusesAll, problem("See `quorate status` there.",
			"this follower refuses clients, as its primary, %s, and another region were each made the primary without knowing of the other", s.Primary)
	case !s.leads() && bar.By != "":
		return types.RefusesAll, problem(fmt.Sprintf("To have this one follow %[1]s, run `quorate promote --over %[2]s` at %[1]s. "+
			"To keep %[2]s instead, stop %[3]s and `quorate regions remove` it at %[2]s.", r.lastWordOf(bar.By).term.Primary, s.Primary, bar.By),
			"this follower refuses clients, as the promotion of its primary, %s, comes from a region that %s had removed", s.Primary, bar.By)
	case !r.peers.Reaches(s.Primary):
		return types.RefusesAll, problem(checkPrimary, "this follower refuses clients, as it cannot reach its primary, %s: %q",
			s.Primary, cmp.Or(r.peers.Failure(s.Primary), link.ErrNotAsked))
	case said.refuses() != "":
		return said.refuses(), problem(checkPrimary, "this follower refuses clients, as %d of the %d groups of its primary, %s, have no quorum",
			said.hello.GroupsDown, said.hello.Groups, s.Primary)
	case s.Fencing:
		return types.RefusesSome, problem("That takes seconds, with control and a majority of the nodes.",
			"this former primary refuses reads until all its gateways know that it follows %s", s.Primary)
	case !p.IsBehind():
	case r.roleOfPrimary(s) == terms.Asking: // Say that it was removed, and the region that knows so reaches it but not this follower.
		return "", problem("See `quorate status` there.", "this follower is %s, and its primary, %s, is not serving", p, s.Primary)
	default:
		return "", problem("It should catch up by itself. "+checkPrimary, "this follower of %s is %s", s.Primary, p)
	}
	return "", nil
}

// AddStatus tells of the regions in a cluster's status. A follower's trouble does not make its primary unhealthy.
func (r *Region) AddStatus(ctx context.Context, status *types.Status) {
	s := r.standing.Load()
	if s == nil {
		return
	}
	status.Regions = r.regions(s)
	refuses, problem := r.trouble(s)
	if problem != nil {
		problem.Runbook = types.RunbookRegion
		status.Healthy, status.Problems = false, append(status.Problems, *problem)
	}
	if refuses == types.RefusesAll && status.Repositories != nil {
		status.Repositories = &types.Repositories{Total: status.Repositories.Total, Unavailable: status.Repositories.Total}
	}
	if status.ControlUp {
		status.KeepsUnsent = r.copier.KeepsUnsent(ctx)
	}
}

func worstLag() (seconds float64) {
	if r := running.Load(); r != nil {
		for _, status := range r.regions(r.standing.Load()) {
			if p := status.Progress; p != nil && p.LagUnknown {
				return math.Inf(1)
			} else if p != nil {
				seconds = max(seconds, p.LagSeconds)
			}
		}
	}
	return seconds
}
