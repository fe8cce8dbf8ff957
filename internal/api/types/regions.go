package types

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// String ends a sentence that begins "the follower is".
func (p *CopyProgress) String() string {
	text := fmt.Sprintf("%v behind", time.Duration(p.LagSeconds*float64(time.Second)).Round(100*time.Millisecond))
	if p.LagUnknown {
		text = "an unknown time behind"
	}
	if p.Pending > 0 {
		text += fmt.Sprintf(", with %d repositories to copy", p.Pending)
	}
	if p.Comparing {
		text += ", and has yet to finish comparing all repositories"
	}
	if p.Error != "" {
		text += fmt.Sprintf(" (%q)", p.Error)
	}
	return text
}

// worryingLag makes a follower's status unhealthy.
const worryingLag = 10 * time.Second

// IsBehind reports whether the lag is more than a healthy follower has.
func (p *CopyProgress) IsBehind() bool { return p.LagUnknown || p.LagSeconds > worryingLag.Seconds() }

// InTrouble reports whether the region refuses clients, or would lose more than a moment's pushes if it were promoted.
func (r RegionStatus) InTrouble() bool {
	return r.Refuses != "" || r.Rival || r.Progress != nil && (r.Progress.IsBehind() || r.Progress.Error != "")
}

// Role says what a region is, and how far a follower has come.
func (r RegionStatus) Role() string {
	text := "a follower"
	switch {
	case r.Removed:
		return "this cluster, which has been removed"
	case r.Rival:
		text = "a rival primary"
	case r.Switching:
		text = "taking over in an unfinished switch"
	case r.Primary:
		text = "the primary"
	case len(r.Prefixes) > 0:
		text += " of " + strings.Join(r.Prefixes, " ")
	}
	if r.Self {
		text = "this cluster, " + text
	}
	if r.Refuses != "" {
		text += ", refusing " + r.Refuses + " repositories"
	}
	if r.Progress != nil {
		text += ", " + r.Progress.String()
	}
	return text
}

// The values of RegionStatus.Refuses.
const (
	RefusesSome = "some"
	RefusesAll  = "all"
)

// RegionCannotServe is in the refusal of /readyz?all if another region is the cause. That may need an operator.
const RegionCannotServe = "this region cannot serve"

// RegionRefuses returns the Refuses of the cluster that answers.
func (s *Status) RegionRefuses() string {
	for _, r := range s.Regions {
		if r.Self {
			return r.Refuses
		}
	}
	return ""
}

// Holds reports whether a region keeps a repository.
func (m Member) Holds(repo string) bool {
	return len(m.Prefixes) == 0 || slices.ContainsFunc(m.Prefixes, func(prefix string) bool { return strings.HasPrefix(repo, prefix) })
}

// MayLead reports whether a region could be the primary.
func (m Member) MayLead() bool { return !m.Removed && len(m.Prefixes) == 0 }
