package protocol

import (
	"cmp"
	"strings"
)

// Compare orders epochs. Nil is lower than any that was claimed.
func (e *Epoch) Compare(o *Epoch) int {
	return cmp.Or(
		cmp.Compare(e.GetVersion(), o.GetVersion()),
		cmp.Compare(e.GetRound(), o.GetRound()),
		strings.Compare(e.GetNode(), o.GetNode()),
		cmp.Compare(e.GetNonce(), o.GetNonce()),
	)
}

// MaxEpoch returns the higher of two epochs.
func MaxEpoch(a, b *Epoch) *Epoch {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}
