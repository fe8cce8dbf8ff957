package protocol

import (
	"cmp"
	"strings"

	"quorate/internal/protocol/pb"
)

// FamilyOf returns the part of a name before any ~. Repositories of one family
// are in one group, so they are on the same nodes and may be forks of each other.
func FamilyOf(repo string) string {
	family, _, _ := strings.Cut(repo, "~")
	return family
}

// MayBeForkOf reports whether a name suits a fork of parent.
func MayBeForkOf(repo, parent string) bool {
	return repo != parent && strings.HasPrefix(repo, FamilyOf(parent)+"~")
}

// IsFork reports whether a repository may store objects that are not its own.
func IsFork(meta *pb.Meta) bool { return meta.GetForkOf() != "" }

// DonorOf returns the relative that is the most likely to have a fork's history. That is its parent,
// unless a restore has found more of it elsewhere, as in a sibling that has what the parent has lost.
func DonorOf(meta *pb.Meta) string { return cmp.Or(meta.GetForkDonor(), meta.GetForkOf()) }

// MakesFork reports whether a push creates a fork with its parent's references.
func MakesFork(push *pb.Push) bool {
	return CreatesWithRefs(push) && IsFork(push.Meta) && (push.Replace == nil || IsVerbatim(push))
}

// SourceOfObjects returns the parent or the stage that has the objects of a push to repo, or "", and the position at which the gateway read it.
func SourceOfObjects(repo string, push *pb.Push) (donor string, position uint64) {
	switch {
	case push.Staging != nil:
		return StageOf(repo), push.Staging.Position
	case MakesFork(push):
		return push.Meta.ForkOf, push.Meta.ForkPosition
	}
	return "", 0
}

// CreatesWithRefs reports whether a push needs objects on a storage id that is not published yet.
func CreatesWithRefs(push *pb.Push) bool { return push.Op == pb.Op_OP_CREATE && len(push.Updates) > 0 }

// StoresUnreadable reports whether a repository may store objects that only an admin, or only a relative's readers, may read.
func StoresUnreadable(meta *pb.Meta) bool {
	return IsFork(meta) || len(meta.GetSettings().GetHiddenFromFetch()) > 0
}

// Confines reports whether the repository may store objects that a push must find missing.
// One from a stage names only the stage's values, which were confined there, and a copy only those of its primary.
// Whoever restores may read every relative anyway. A stage has no commit-graph, so the check would read all history for each fork.
func Confines(meta *pb.Meta, push *pb.Push) bool {
	return push.Staging == nil && !push.Restores && !IsVerbatim(push) && (IsFork(meta) || HidesObjectsFrom(meta, push))
}

// HidesObjectsFrom reports whether a push must find missing what only references that are hidden from readers reach.
func HidesObjectsFrom(meta *pb.Meta, push *pb.Push) bool {
	return len(meta.GetSettings().GetHiddenFromFetch()) > 0 && push.Op != pb.Op_OP_UPDATE && !HasEarlierRules(push)
}
