package types

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/config"
	"quorate/internal/protocol/pb"
)

// SettingsOf describes a repository's settings, without the webhooks' secrets.
// While a restore is unfinished they are the repository's own, apart from blocked.
func SettingsOf(meta *pb.Meta) Settings {
	s := own(meta.Settings)
	protections := []Protection{}
	for _, p := range s.Protections {
		protections = append(protections, Protection{
			Pattern: EscapeRef(p.Pattern), NoForce: p.NoForce, NoDelete: p.NoDelete, Pushers: p.Pushers,
		})
	}
	return Settings{
		DefaultBranch: new(strings.TrimPrefix(EscapeRef(meta.Head), "refs/heads/")),
		Landing:       new(s.Landing), LandingStrict: new(s.LandingStrict), LandingMergeCommits: new(s.LandingMergeCommits),
		ReadOnly: new(s.ReadOnly), Blocked: new(meta.Settings.GetBlocked()), StaleReads: new(s.StaleReads), SignCommits: new(s.SignCommits),
		Hidden: escapeAll(s.Hidden), HiddenFromFetch: escapeAll(s.HiddenFromFetch), QuotaBytes: new(s.QuotaBytes),
		Protections: &protections, LFSURL: new(s.LfsUrl), ExpireAfter: expiryText(s.ExpireAfterSeconds),
		PreReceive: &Webhook{URL: s.PreReceive.GetUrl()}, PostReceive: &Webhook{URL: s.PostReceive.GetUrl()},
	}
}

// Stored undoes SettingsOf, for settings that have every field. It checks nothing.
func (s Settings) Stored() *pb.Settings {
	unescape := func(prefixes *[]string) (all []string) {
		for _, prefix := range *prefixes {
			all = append(all, UnescapeRef(prefix))
		}
		return all
	}
	hook := func(w *Webhook) *pb.Webhook {
		if w.URL == "" {
			return nil
		}
		return &pb.Webhook{Url: w.URL, Secret: w.Secret}
	}
	stored := &pb.Settings{
		Landing: *s.Landing, LandingStrict: *s.LandingStrict, LandingMergeCommits: *s.LandingMergeCommits, SignCommits: *s.SignCommits,
		ReadOnly: *s.ReadOnly, Blocked: *s.Blocked, StaleReads: *s.StaleReads, QuotaBytes: *s.QuotaBytes, LfsUrl: *s.LFSURL,
		Hidden: unescape(s.Hidden), HiddenFromFetch: unescape(s.HiddenFromFetch), PreReceive: hook(s.PreReceive), PostReceive: hook(s.PostReceive),
	}
	stored.ExpireAfterSeconds, _ = ParseExpiry(*cmp.Or(s.ExpireAfter, new("")))
	for _, p := range *s.Protections {
		rule := &pb.Protection{Pattern: UnescapeRef(p.Pattern), NoForce: p.NoForce, NoDelete: p.NoDelete, Pushers: p.Pushers}
		stored.Protections = append(stored.Protections, rule)
	}
	return stored
}

// Settings returns what a request sets, apart from the default branch.
func (r CreateRequest) Settings() Settings {
	return Settings{
		Landing: &r.Landing, LandingStrict: &r.LandingStrict, LandingMergeCommits: &r.LandingMergeCommits, SignCommits: &r.SignCommits,
		ReadOnly: &r.ReadOnly, Blocked: &r.Blocked, StaleReads: &r.StaleReads, QuotaBytes: r.QuotaBytes, LFSURL: r.LFSURL, ExpireAfter: r.ExpireAfter,
		Hidden: &r.Hidden, HiddenFromFetch: &r.HiddenFromFetch, Protections: &r.Protections, PreReceive: r.PreReceive, PostReceive: r.PostReceive,
	}
}

// maxExpiry keeps sums of such times far from overflowing.
const maxExpiry = 3650 * 24 * time.Hour

// ParseExpiry reads expire_after, and returns its seconds. Zero is never.
func ParseExpiry(text string) (seconds uint64, _ error) {
	var d config.Duration
	if err := d.UnmarshalText([]byte(cmp.Or(text, "0"))); err != nil || d.Duration < 0 || d.Duration > maxExpiry || d.Duration%time.Second != 0 {
		return 0, fmt.Errorf(`expire_after must be whole seconds from 1s to 3650d, such as "90m" or "30d", or "0" for never, and %.40q is not`, text)
	}
	return uint64(d.Duration / time.Second), nil
}

// expiryText returns nil for never. A program of 0.7.0 then sees the settings that it knows, and computes the same Fingerprint.
func expiryText(seconds uint64) *string {
	if seconds == 0 {
		return nil
	}
	text, _ := config.Duration{Duration: time.Duration(seconds) * time.Second}.MarshalText() // It never fails.
	return new(string(text))
}

func own(s *pb.Settings) *pb.Settings { return cmp.Or(s.GetSuspended(), s, &pb.Settings{}) }

func escapeAll(prefixes []string) *[]string {
	escaped := []string{}
	for _, prefix := range prefixes {
		escaped = append(escaped, EscapeRef(prefix))
	}
	return &escaped
}

// changeOf returns the settings that differ between before and after, or nil if none does.
func changeOf(before, after *pb.Settings) *SettingsChange {
	if before == nil || after == nil {
		return nil
	}
	was, is := SettingsOf(&pb.Meta{Settings: before}), SettingsOf(&pb.Meta{Settings: after})
	change := &SettingsChange{Old: was, New: is}
	change.Old.Protections, change.New.Protections = without(*was.Protections, *is.Protections), without(*is.Protections, *was.Protections)
	olds, news := reflect.ValueOf(&change.Old).Elem(), reflect.ValueOf(&change.New).Elem()
	for i := range olds.NumField() {
		if reflect.DeepEqual(olds.Field(i).Interface(), news.Field(i).Interface()) {
			olds.Field(i).SetZero()
			news.Field(i).SetZero()
		}
	}
	// A webhook whose secret alone has changed is listed with the same URL on both sides.
	if !own(before).PreReceive.EqualVT(own(after).PreReceive) {
		change.Old.PreReceive, change.New.PreReceive = was.PreReceive, is.PreReceive
	}
	if !own(before).PostReceive.EqualVT(own(after).PostReceive) {
		change.Old.PostReceive, change.New.PostReceive = was.PostReceive, is.PostReceive
	}
	if *change == (SettingsChange{}) {
		return nil
	}
	return change
}

// without returns the rules that are not among others.
func without(rules, others []Protection) *[]Protection {
	byPattern := map[string]Protection{}
	for _, other := range others {
		byPattern[other.Pattern] = other
	}
	shared := func(rule Protection) bool { return reflect.DeepEqual(rule, byPattern[rule.Pattern]) }
	return new(slices.DeleteFunc(slices.Clone(rules), shared))
}
