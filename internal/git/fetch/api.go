// Package fetch makes small packs for readers without starting a process.
package fetch

import (
	"quorate/internal/git"
	"quorate/internal/protocol"
)

// Tags calls each for every reference under refs/tags/ that names an annotated
// tag, with the object that it finally points to.
type Tags func(each func(tag, peeled git.ID)) error

// Budget bounds the work for one pack.
type Budget struct {
	// Objects bounds the objects sent, and the commits visited.
	Objects int
	// Bytes bounds the size of the pack.
	Bytes int
}

// Small is the budget of a fetch whose answer travels in a message.
var Small = Budget{Objects: 2000, Bytes: protocol.MaxInlinePackBytes}

// Answer answers one round of a fetch, or returns git.ErrLarge. With Done and
// no haves, the pack holds all that the wants reach. Tags is called only for include-tag.
func Answer(source git.Source, request *protocol.Fetch, tags Tags, budget Budget) (*protocol.Fetched, error) {
	return nil, git.ErrLarge
}
