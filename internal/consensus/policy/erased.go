package policy

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A push that no gateway has read yet names no position, so rule 26 cannot tell it from a new one.
// It must still not bring back a secret. So a repository remembers what was erased from it, and no push may bring that again.
// Such a push names no repository either, but only a name. So after a purge the ids stay with the last name that the repository had,
// and pass to whichever takes that name. They pass to no earlier name, which may be another owner's.

// MaxErased bounds the objects that a repository remembers, as they travel with every state. The oldest are forgotten first.
const MaxErased = 1024

// Pack is the objects that a push has brought.
type Pack interface {
	Brings(id []byte) (bool, error)
}

// CheckErased rejects a push whose pack has an object that was erased. An admin's import or restore may bring one back on purpose.
func CheckErased(meta *pb.Meta, push *pb.Push, pack Pack) (*pb.Outcome, error) {
	if push.Pack == nil || !protocol.ChangesRefs(push) || push.Rules.GetLenient() {
		return nil, nil
	}
	for _, id := range meta.Erased {
		if brought, err := pack.Brings(id); err != nil {
			return nil, err
		} else if brought {
			return reject(pb.Verdict_INVALID, push.Updates[0].Ref, "object %x was erased from this repository: take it out of your history", id), nil
		}
	}
	return nil, nil
}

// erasedInRow returns the ids that a row keeps for its own name. A renamed repository's tombstone keeps them for another.
func erasedInRow(row *pb.Meta) [][]byte {
	if row.GetNaming().GetName() != "" {
		return nil
	}
	return row.GetErased()
}

// ErasedUnder returns the ids that pass to a repository which takes a name. Row is the one under that name,
// and target the one that it points to, if it is an alias.
func ErasedUnder(name string, row, target *pb.Meta) (erased [][]byte) {
	if row.GetStorageId() != 0 {
		return nil
	}
	if erased = erasedInRow(row); target.GetStorageId() == 0 && target.GetNaming().GetName() == name {
		return withErased(erased, target.Erased)
	}
	return erased
}

func withErased(erased, more [][]byte) [][]byte {
	erased = slices.Clone(erased)
	for _, id := range more {
		erased = append(slices.DeleteFunc(erased, func(old []byte) bool { return slices.Equal(old, id) }), id)
	}
	return erased[max(0, len(erased)-MaxErased):]
}
