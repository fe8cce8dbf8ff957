package types

import (
	"encoding/hex"
	"strings"
)

// Ref is a reference and its value, which is all zeros if it does not exist.
type Ref struct {
	Ref string `json:"ref"`
	ID  string `json:"id"`
	// Peeled is what an annotated tag finally points to.
	Peeled string `json:"peeled,omitempty"`
}

// RefPage is part of a repository's references at one position.
type RefPage struct {
	Generation uint64 `json:"generation"`
	Position   uint64 `json:"position"`
	Refs       []Ref  `json:"refs"`
	// Next is the following page's after. The last page has none.
	Next string `json:"next,omitempty"`
}

// Update is a compare-and-swap of one reference. All zeros, or nothing, is no value.
type Update struct {
	Ref string `json:"ref"`
	Old string `json:"old"`
	// New is a pointer so that leaving it out is a mistake, and not a delete.
	New *string `json:"new"`
}

// UpdateRequest changes all its references or none.
type UpdateRequest struct {
	Updates []Update `json:"updates"`
}

// HexID writes an id, or as many zeros as one of that size has digits.
func HexID(id []byte, size int) string {
	if len(id) == 0 {
		return strings.Repeat("0", 2*size)
	}
	return hex.EncodeToString(id)
}

// Written answers a write that was accepted.
type Written struct {
	// Position is that of the entry which holds the write.
	Position uint64 `json:"position"`
}
