package policy

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A push that no gateway has read yet names no position, so rule 26 cannot tell it from a new one.
// It must still not bring back a secret. So a repository remembers what was erased from it, and no push may bring that again.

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

func withErased(erased, more [][]byte) [][]byte {
	for _, id := range more {
		erased = append(slices.DeleteFunc(erased, func(old []byte) bool { return slices.Equal(old, id) }), id)
	}
	return erased[max(0, len(erased)-MaxErased):]
}
