// Package policy decides whether a push may apply. Replicas vote by it, and a
// gateway asks it first, to spare a push that cannot apply its webhook and its pack.
//
// Invariants:
//   - An answer depends only on the arguments: there is no I/O and no clock.
//   - Stored entries from protocol.OldestLevel on are run again by replicas that missed them, so the verdict
//     and the reference of an answer never change within a version of the rules.
//     A new rule applies only to pushes that name a new version. Reasons may be reworded.
//   - A nil outcome means that the push has passed that step, and no more.
package policy

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// Branches starts the name of every branch.
	Branches = "refs/heads/"
	// Landings and then a branch's name is where to push commits that are to be replayed on that branch.
	Landings = "refs/land/"
)

func reject(verdict pb.Verdict, ref, format string, args ...any) *pb.Outcome {
	return &pb.Outcome{Verdict: verdict, Ref: ref, Reason: fmt.Sprintf(format, args...)}
}

// CheckNames rejects updates that no repository would take. Only gateways ask,
// and before AsLanding, as it is about the names that the client sent.
func CheckNames(push *pb.Push) *pb.Outcome {
	byGit := push.Op == pb.Op_OP_PUSH
	for _, u := range push.Updates {
		switch {
		case len(u.New) > 0 && !git.FitsFiles(u.Ref):
			return reject(pb.Verdict_INVALID, u.Ref, "a part of this name is too long for Git to keep as a file")
		// Stock Git lets a pusher delete a name such as refs/x, but not make one.
		case !git.ValidRefName(u.Ref), byGit && len(u.New) > 0 && strings.Count(u.Ref, "/") < 2:
			return reject(pb.Verdict_INVALID, u.Ref, "funny refname")
		case strings.HasPrefix(u.Ref, Landings) && (!byGit || len(push.Updates) > 1 || len(u.Old) > 0 || len(u.New) == 0):
			return reject(pb.Verdict_INVALID, u.Ref, "refs/land/ is never stored: to land, git push one commit to it and nothing else")
		}
	}
	return malformed(push)
}

// AsLanding returns the landing that a push which has passed CheckNames asks for, or nil.
func AsLanding(push *pb.Push) *pb.Update {
	branch, lands := strings.CutPrefix(push.Updates[0].Ref, Landings)
	if !lands {
		return nil
	}
	return &pb.Update{Ref: Branches + branch, New: push.Updates[0].New}
}

// Permit applies every rule that needs neither references nor objects.
func Permit(state *pb.State, push *pb.Push) *pb.Outcome {
	if o := preconditions(state, push); o != nil || !protocol.ChangesRefs(push) && !IsFence(push) {
		return o
	}
	if o := push.Rejected; o != nil {
		return reject(o.Verdict, o.Ref, "%s", o.Reason)
	}
	if o := malformed(push); o != nil {
		return o
	}
	return forbidden(state.Meta, push)
}

func preconditions(state *pb.State, push *pb.Push) *pb.Outcome {
	meta := state.GetMeta()
	settings := meta.GetSettings()
	if settings == nil {
		settings = &pb.Settings{}
	}
	if o := checkName(meta, push); o != nil {
		return o
	}
	switch {
	case !protocol.Exists(state) && !appliesToTombstone(meta, push.Op) && !protocol.IsVerbatim(push):
		return reject(pb.Verdict_NO_REPOSITORY, "", "repository not found")
	case push.Generation != 0 && push.Generation != meta.GetGeneration():
		return reject(pb.Verdict_WRONG_GENERATION, "", "the repository was deleted or made anew, and is now in generation %d", meta.GetGeneration())
	case push.OldSettings != nil && !push.OldSettings.EqualVT(settings):
		return reject(pb.Verdict_STALE, "", "the repository's settings have changed")
	}
	return nil
}

// malformed guards the digest, which a reference named twice would corrupt.
func malformed(push *pb.Push) *pb.Outcome {
	if len(push.Updates) == 0 || push.Op == pb.Op_OP_LAND && (len(push.Updates) > 1 || len(push.Updates[0].New) == 0) {
		return reject(pb.Verdict_INVALID, "", "a push names at least one reference, and a landing exactly one commit")
	}
	if name := protocol.NamedTwice(push); name != "" {
		return reject(pb.Verdict_INVALID, name, "multiple updates for one reference are not allowed")
	}
	return nil
}

// forbidden applies the settings, apart from no_force, which needs the objects.
func forbidden(meta *pb.Meta, push *pb.Push) *pb.Outcome {
	settings := meta.Settings
	switch {
	case protocol.IsUpkeep(push) && push.Rules.GetVersion() >= protocol.Level14:
	case settings.GetBlocked():
		return reject(pb.Verdict_DENIED, "", "the repository is blocked")
	case settings.GetReadOnly():
		return reject(pb.Verdict_DENIED, "", "the repository is read-only")
	case push.Op == pb.Op_OP_LAND && !settings.GetLanding():
		return reject(pb.Verdict_DENIED, push.Updates[0].Ref, "landing is not turned on for this repository")
	}
	for _, u := range push.Updates {
		deletes := len(u.New) == 0 && len(u.Old) > 0
		switch {
		case protocol.IsTable(u.Ref): // A protection of refs/* is not meant for it.
		case push.Op != pb.Op_OP_UPDATE && protocol.Hides(settings, u.Ref):
			return reject(pb.Verdict_DENIED, u.Ref, "deny updating a hidden ref")
		case len(u.New) > 0 && len(u.Old) == 0 && protocol.HidesObjectsFrom(meta, push) && isFolderOfAny(u.Ref, settings.HiddenFromFetch):
			// Otherwise the clash would tell whether there is a hidden reference, and its name.
			return reject(pb.Verdict_DENIED, u.Ref, "this name is reserved for a folder of hidden refs")
		case deletes && u.Ref == meta.Head:
			return headDeleted(u.Ref)
		case deletes && protected(settings, u.Ref, (*pb.Protection).GetNoDelete):
			return reject(pb.Verdict_DENIED, u.Ref, "protected: it may not be deleted")
		case protected(settings, u.Ref, func(p *pb.Protection) bool {
			return len(p.Pushers) > 0 && !slices.Contains(p.Pushers, push.Pusher)
		}):
			return reject(pb.Verdict_DENIED, u.Ref, "protected: %q may not push to it", push.Pusher)
		}
	}
	return nil
}

func headDeleted(ref string) *pb.Outcome {
	return reject(pb.Verdict_DENIED, ref, "deletion of the current branch prohibited")
}

// KeepHead refuses to delete main or master while it is head in place of the default branch, unless the push makes the default
// branch. One that is HEAD only for coming first by name may go, as any new topic branch can take that place.
// Only gateways ask: which branch is HEAD depends on references that the push does not queue on, so replicas cannot vote on it.
func KeepHead(meta *pb.Meta, head string, push *pb.Push) *pb.Outcome {
	deletes := func(u *pb.Update) bool { return u.Ref == head && len(u.Old) > 0 && len(u.New) == 0 }
	makesDefault := func(u *pb.Update) bool { return u.Ref == meta.Head && len(u.New) > 0 }
	if protocol.IsUsualHead(head) && slices.ContainsFunc(push.Updates, deletes) && !slices.ContainsFunc(push.Updates, makesDefault) {
		return headDeleted(head)
	}
	return nil
}

func isFolderOfAny(ref string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(prefix, ref+"/") })
}

func protected(settings *pb.Settings, ref string, forbids func(*pb.Protection) bool) bool {
	return slices.ContainsFunc(settings.GetProtections(), func(p *pb.Protection) bool {
		return forbids(p) && protocol.Glob(p.Pattern, ref)
	})
}
