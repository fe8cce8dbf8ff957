package git

import (
	"errors"
	"fmt"

	"quorate/internal/protocol/pb"
)

var (
	// ErrDamaged is wrapped by any error which shows that one repository's data is unsound.
	ErrDamaged = errors.New("repository is damaged")
	// ErrNoSigningKey says that the key which is to sign a commit has not reached this process.
	ErrNoSigningKey = errors.New("the signing key is not here")
	// ErrUnindexed says that a landing or a delete would have to read a long history, which is being indexed.
	ErrUnindexed = errors.New("the branch's history is not indexed yet")
	// ErrLarge says that a fetch is work for stock Git.
	ErrLarge = errors.New("too large to answer in process")
)

// Rejection is a fault of the push, which every sound replica finds alike.
type Rejection struct {
	// Verdict is INVALID, or CONFLICT from a landing.
	Verdict pb.Verdict
	Reason  string
}

func (r *Rejection) Error() string { return r.Reason }

// Invalid returns the rejection of a push that is malformed, dangerous or over a limit.
func Invalid(format string, args ...any) error {
	return &Rejection{Verdict: pb.Verdict_INVALID, Reason: fmt.Sprintf(format, args...)}
}

// Missing lists objects that a push needs and this replica lacks.
type Missing struct{ IDs [][]byte }

func (m *Missing) Error() string { return fmt.Sprintf("missing necessary object %x", m.IDs[0]) }

// Absent returns the error for an object that ought to be stored and is not.
func Absent(id ID) error {
	return fmt.Errorf("%w: object %s is missing or unsound", ErrDamaged, id)
}
