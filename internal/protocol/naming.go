package protocol

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/protocol/pb"
)

// A repository is stored for ever under the name with which it was made, which decides its group. Clients know it by its
// present name, which its Meta.naming records if the two differ. An alias is the row under such a name, and says where to look.
//
// Invariants (rule 25):
//   - The repository's own row decides. An alias counts only while the row that it points to holds its name.
//   - Every write of a Naming raises its count by one, and is stale at any other. The count outlasts a purge.
//   - A row takes a name only at the count that the name's alias has recorded. So once that count has passed,
//     an alias that does not count never will, and the name may go to another row. No two rows hold one name.

const (
	// MaxFormerNames is how many names a repository keeps besides its present, its first and its stored one. An older one is free again.
	MaxFormerNames = 16
	// DrawnMark follows the family in the stored name of a fork whose own name is not of that family. Nobody has known it by that name.
	DrawnMark = "~~"
	// AnyName is the Push.name of a write that is right whatever the repository is called now.
	AnyName = "*"
)

// NameIn returns a repository's present name, or "" if that is its stored name. A purged one holds no name.
func NameIn(meta *pb.Meta) string {
	if meta.GetStorageId() == 0 {
		return ""
	}
	return meta.Naming.GetName()
}

// PresentName returns the name by which clients know the repository that is stored under a name.
func PresentName(stored string, meta *pb.Meta) string { return cmp.Or(NameIn(meta), stored) }

// HoldsName reports whether a name, other than its stored one, leads to a repository and may not be given to another.
func HoldsName(meta *pb.Meta, name string) bool {
	return NameIn(meta) == name || meta.GetStorageId() != 0 && slices.Contains(meta.Naming.GetFormer(), name)
}

// AliasNames returns the names of a repository that need an alias, with the present one last.
func AliasNames(meta *pb.Meta) []string {
	names := append(slices.Clone(meta.GetNaming().GetFormer()), NameIn(meta))
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || meta.GetStorageId() == 0 })
}

// IsAlias reports whether a row points to another.
func IsAlias(meta *pb.Meta) bool { return meta.GetNaming().GetAliasOf() != "" }

// IsBare reports whether a row is a tombstone only in form, as it has never been a repository.
func IsBare(meta *pb.Meta) bool { return meta.GetNaming().GetBare() }

// NextNaming returns a row's Naming with only its count raised. Writing that stops every rename that has begun.
func NextNaming(meta *pb.Meta) *pb.Naming {
	next := cmp.Or(meta.GetNaming().CloneVT(), &pb.Naming{})
	next.Count++
	return next
}

// Renamed returns the Naming that gives a name to the repository which is stored under another, or the same.
func Renamed(stored string, meta *pb.Meta, name string) *pb.Naming {
	next := NextNaming(meta)
	former := slices.DeleteFunc(append(next.Former, next.Name), func(old string) bool { return old == "" })
	var first []string
	if strings.Contains(stored, DrawnMark) && len(former) > 0 { // It stays in front, even while it is the present name again.
		first, former = former[:1], former[1:]
	}
	former = slices.DeleteFunc(former, func(old string) bool { return old == name || slices.Contains(first, old) })
	if next.Name, next.Former = name, slices.Concat(first, former[max(len(former)-MaxFormerNames, 0):]); name == stored {
		next.Name = ""
	}
	return next
}

// Renames reports whether a push, if it is accepted, changes a repository's present name.
func Renames(push *pb.Push) bool {
	return push.Op == pb.Op_OP_NAME && push.Meta.GetNaming().GetName() != push.Name
}

// ClaimStep is what a row that wants a name must do next.
type ClaimStep int

// The steps of a claim. The last two are writes, after which the rows are read again.
const (
	// NameTaken says that another repository has the name.
	NameTaken ClaimStep = iota
	// NameClaimed says that the claimant may now take the name, at the count that it has.
	NameClaimed
	// ClaimantChanged says that the claimant must read its own row again.
	ClaimantChanged
	// StopRival raises the count of the row that the alias points to, which could otherwise still take the name.
	StopRival
	// WriteAlias points the name to the claimant.
	WriteAlias
)

// Claimant is a row that wants a name, as it was last read.
type Claimant struct {
	Stored string
	Meta   *pb.Meta
}

// NextStep decides by the row under the name and, if that is an alias, by the row that it points to, which was read after it.
func (c Claimant) NextStep(name string, row, target *pb.Meta) ClaimStep {
	alias, count := row.GetNaming(), c.Meta.GetNaming().GetCount()
	switch {
	case row.GetStorageId() != 0:
		return NameTaken
	case !IsAlias(row):
	case alias.AliasOf != c.Stored && HoldsName(target, name):
		return NameTaken
	case alias.AliasOf != c.Stored && alias.TargetCount == target.GetNaming().GetCount():
		return StopRival
	case alias.AliasOf != c.Stored:
	case target.GetNaming().GetCount() != count: // Writing its count to the alias would let a rival pass a later rename.
		return ClaimantChanged
	case HoldsName(target, name) || alias.TargetCount == count:
		return NameClaimed
	}
	if name == c.Stored { // The create itself replaces the row.
		return NameClaimed
	}
	return WriteAlias
}

// Alias returns the Naming with which a row points to the claimant.
func (c Claimant) Alias(row *pb.Meta) *pb.Naming {
	return &pb.Naming{Count: row.GetNaming().GetCount() + 1, AliasOf: c.Stored, TargetCount: c.Meta.GetNaming().GetCount()}
}

// NamePush returns the write of a row's Naming.
func NamePush(row *pb.Meta, naming *pb.Naming) *pb.Push {
	push := &pb.Push{Op: pb.Op_OP_NAME, Meta: &pb.Meta{Naming: naming}, Name: row.GetNaming().GetName()}
	if naming.AliasOf != "" {
		push.Name = ""
	}
	return push
}
