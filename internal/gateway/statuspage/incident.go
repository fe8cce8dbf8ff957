package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/gateway/activity"
)

// This file is what an operator on call asks first: how bad it is, since when, and whom it hurts.
// A gateway surveys the cluster only while someone looks, so the page may first see a problem hours after it began.
// Two things are known all the same: control times each node's silence, and each gateway times its own failures.

// onset is when the page first saw a problem.
type onset struct {
	Time time.Time
	// Witnessed says that the survey before had no such problem, so it began about then. Otherwise it may be much older.
	Witnessed bool
}

// kind is a problem without the names and counts, which change while it lasts.
func kind(p types.Problem) string {
	what, _, _ := strings.Cut(p.What, ":")
	if p.Runbook == types.RunbookRegion {
		what = "" // A region has one problem at most, whose lag is in the middle of its text.
	}
	return p.Runbook + " " + what
}

// onsetsAfter dates the survey's problems. Before has no Status if nobody has looked lately.
func (s *survey) onsetsAfter(before *survey) (onsets []onset) {
	earlier := map[string]onset{}
	for i, o := range before.onsets {
		earlier[kind(before.Problems[i])] = o
	}
	// What control reports at its return may have begun at any time while it was away.
	witnessed := before.Status != nil && (before.ControlUp || !s.ControlUp)
	for _, p := range s.Problems {
		onsets = append(onsets, cmp.Or(earlier[kind(p)], onset{s.Time, witnessed}))
	}
	return onsets
}

type problem struct {
	types.Problem
	onset
}

func (s *survey) problems() (all []problem) {
	for i, p := range s.Problems {
		all = append(all, problem{p, s.onsets[i]})
	}
	return all
}

// verdict returns the page's heading, and its colour.
func (s *survey) verdict() (heading, level string) {
	down, r := s.Groups.Closed+s.Groups.Unavailable, s.Repositories
	switch {
	case s.Healthy && slices.ContainsFunc(s.Regions, types.RegionStatus.InTrouble):
		return "Serving, but another region is in trouble", "warn"
	case s.Healthy:
		return "Healthy", "good"
	case s.RegionRefuses() == types.RefusesAll, down > 0 && (down == s.Groups.Total || r != nil && r.Total > 0 && r.Unavailable == r.Total):
		return "All repositories are unavailable", "bad"
	case down > 0, s.RegionRefuses() != "":
		return "Some repositories are unavailable", "bad"
	case s.Groups.Unwritable > 0:
		return "Some repositories refuse pushes", "bad"
	}
	return "Serving, but not healthy", "warn"
}

// silence is a node that control has not heard from since a time.
type silence struct {
	Node  string
	Since time.Time
}

// silences returns a few of the nodes that are down, the longest silent first.
func (s *survey) silences() (all []silence) {
	for _, n := range s.Nodes {
		if !n.Up && n.SilentSeconds > 0 {
			all = append(all, silence{n.Name, s.Time.Add(-time.Duration(n.SilentSeconds) * time.Second)})
		}
	}
	slices.SortStableFunc(all, func(a, b silence) int { return a.Since.Compare(b.Since) })
	return all[:min(len(all), report.ShownNames)]
}

// traffic is that of all gateways.
type traffic struct {
	types.Traffic
	// FailingSince is zero unless some gateway has failed a request in the last minute.
	FailingSince time.Time
}

// traffic adds up what the gateways have said. They speak through control, so without it there is only this gateway's own.
func (s *survey) traffic(own *activity.Tally, now time.Time) (sum traffic) {
	gateways, asked := s.Processes, s.Time
	if !s.ControlUp {
		gateways, asked = []types.Presence{{Up: true, Traffic: own.Traffic(now)}}, now
	}
	failed := map[string]int{}
	for _, p := range gateways {
		if t := p.Traffic; p.Up {
			sum.Pushes, sum.FailedPushes = sum.Pushes+t.Pushes, sum.FailedPushes+t.FailedPushes
			sum.Fetches, sum.FailedFetches = sum.Fetches+t.Fetches, sum.FailedFetches+t.FailedFetches
			sum.FailingSeconds = max(sum.FailingSeconds, t.FailingSeconds)
			for _, busy := range t.Failing {
				failed[busy.Repo] += busy.Requests
			}
		}
	}
	if sum.FailingSeconds > 0 {
		sum.FailingSince = asked.Add(-time.Duration(sum.FailingSeconds) * time.Second)
	}
	repos := slices.SortedFunc(maps.Keys(failed), func(a, b string) int { return cmp.Or(failed[b]-failed[a], cmp.Compare(a, b)) })
	for _, repo := range repos[:min(len(repos), report.ShownNames)] {
		sum.Failing = append(sum.Failing, types.Busy{Repo: repo, Requests: failed[repo]})
	}
	return sum
}
