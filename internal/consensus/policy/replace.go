package policy

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is rule 21. A replacement is a create, an undelete or a configure that also sets references, under no setting's rule.

// checkReplacement rejects one that was worked out for another state, or that does not lead to the references which it names.
func checkReplacement(state *pb.State, push *pb.Push) *pb.Outcome {
	replace, digest := push.Replace, protocol.ParseDigest(state.GetDigest())
	for _, u := range push.Updates {
		digest.Change(u.Ref, u.Old, u.New)
	}
	mayReplace := replace.Verbatim || push.Op == pb.Op_OP_CREATE || push.Op == pb.Op_OP_UNDELETE || push.Op == pb.Op_OP_CONFIGURE
	switch {
	case !mayReplace, protocol.NamedTwice(push) != "":
		return reject(pb.Verdict_INVALID, "", "a replacement is a create, an undelete or a configure, and names each reference once")
	case replace.Unfinished && replace.AtAnyState && len(push.Updates) == 0:
		return nil
	case !bytes.Equal(replace.At, protocol.ContentsID(state)):
		return reject(pb.Verdict_STALE, "", "the repository has changed")
	case !replace.Unfinished && digest != protocol.ParseDigest(replace.Digest):
		return reject(pb.Verdict_INVALID, "", "the updates do not lead to the digest")
	}
	return nil
}

// replaceSettings gives meta the default branch and the settings with which a replacement leaves a repository that had before.
func replaceSettings(meta, before *pb.Meta, push *pb.Push) {
	meta.Head, meta.Settings = push.Meta.GetHead(), RestoredSettings(before, push.Meta.GetSettings())
	if push.Replace.Unfinished {
		Suspend(meta, meta.Settings)
	}
}

// Suspend blocks a repository whose replacement is unfinished, and sets its own settings aside.
func Suspend(meta *pb.Meta, own *pb.Settings) {
	meta.Head = protocol.RestoringHead
	meta.Settings = &pb.Settings{Blocked: true, Hidden: own.Hidden, HiddenFromFetch: own.HiddenFromFetch, Suspended: own}
}

// RestoredSettings returns the settings that a repository has after saved ones are restored over it.
// Whatever restricts it stays as it is, and it gains the restrictions that only the saved ones have.
func RestoredSettings(meta *pb.Meta, saved *pb.Settings) *pb.Settings {
	saved = cmp.Or(saved, &pb.Settings{})
	if meta.GetStorageId() == 0 {
		return saved
	}
	s := protocol.OwnSettings(meta)
	s.Landing, s.LandingMergeCommits, s.SignCommits = saved.Landing, saved.LandingMergeCommits, saved.SignCommits
	s.LandingStrict, s.ReadOnly, s.Blocked = s.LandingStrict || saved.LandingStrict, s.ReadOnly || saved.ReadOnly, s.Blocked || saved.Blocked
	s.StaleReads = s.StaleReads && saved.StaleReads
	s.Hidden, s.HiddenFromFetch = union(s.Hidden, saved.Hidden), union(s.HiddenFromFetch, saved.HiddenFromFetch)
	s.QuotaBytes, s.LfsUrl = cmp.Or(s.QuotaBytes, saved.QuotaBytes), cmp.Or(s.LfsUrl, saved.LfsUrl)
	s.PreReceive, s.PostReceive = cmp.Or(s.PreReceive, saved.PreReceive), cmp.Or(s.PostReceive, saved.PostReceive)
	for _, old := range saved.Protections {
		i := slices.IndexFunc(s.Protections, func(p *pb.Protection) bool { return p.Pattern == old.Pattern })
		if i < 0 {
			s.Protections = append(s.Protections, old.CloneVT())
			continue
		}
		rule := s.Protections[i]
		rule.NoForce, rule.NoDelete = rule.NoForce || old.NoForce, rule.NoDelete || old.NoDelete
		if len(rule.Pushers) == 0 {
			rule.Pushers = old.Pushers
		}
	}
	return s
}

// union returns present, followed by what only saved has.
func union(present, saved []string) []string {
	had := slices.Sorted(slices.Values(present))
	for _, item := range saved {
		if _, found := slices.BinarySearch(had, item); !found {
			present = append(present, item)
		}
	}
	return present
}
