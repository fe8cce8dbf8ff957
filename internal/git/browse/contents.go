package browse

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// A partial clone asks for trees and blobs by id, one or two at a time. To show that a reference reaches one, it is enough to name
// a commit that has it, and to test that commit. This file keeps such commits, and search.go finds them.

const (
	// maxHolders and maxListed bound the memory of one repository's contents, at about 25 and 64 MiB.
	maxHolders = 1 << 20
	maxListed  = 8 << 20
	// maxTrunkCommits is how many of the default branch's commits are read one by one, after which a listing is quicker.
	maxTrunkCommits = 1000
	holderBytes     = 24
	keyBytes        = 8
)

// errOutgrown says that contents should be replaced by a new listing.
var errOutgrown = errors.New("too much has been read since the last listing")

// key stands for an id in less memory. The seed is secret, so nobody can make an object with the key of another.
type key uint64

var keySeed = maphash.MakeSeed()

func keyOf(id git.ID) key { return key(maphash.Bytes(keySeed, id.Bytes())) }

// contents remembers which commits have which trees and blobs. That never changes, so it is never out of date.
// It is safe for concurrent use.
type contents struct {
	// base was once the tip of the default branch, and history is all the commits that it reaches.
	base    graph.Commit
	history graph.Set
	// listed has, in order, the objects that base reaches. It is nil until they have been listed.
	listed []key

	mu sync.Mutex
	// holders gives a commit that has an object.
	holders map[key]graph.Commit
	// read has the commits whose additions are in holders.
	read         graph.Set
	trunkCommits int
}

func newContents(base graph.Commit, history graph.Set, listed []key) *contents {
	return &contents{base: base, history: history, listed: listed, holders: map[key]graph.Commit{}}
}

// holder returns a commit that reaches an object.
func (k *contents) holder(id git.ID) (_ graph.Commit, found bool) {
	sought := keyOf(id)
	if _, found := slices.BinarySearch(k.listed, sought); found {
		return k.base, true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	c, found := k.holders[sought]
	return c, found
}

// add notes that c has an object. A commit that was its holder must be read again if c is ever lost.
func (k *contents) add(id git.ID, c graph.Commit) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.holders) >= maxHolders {
		return errOutgrown
	}
	added := keyOf(id)
	if former, found := k.holders[added]; found && former != c {
		k.read.Remove(former)
	}
	k.holders[added] = c
	return nil
}

func (k *contents) hasRead(c graph.Commit) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.read.Has(c)
}

func (k *contents) markRead(c graph.Commit, onTrunk bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.read.Add(c) && onTrunk {
		k.trunkCommits++
	}
}

func (k *contents) isDueForListing() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.trunkCommits >= maxTrunkCommits
}

func (k *contents) memoryBytes() int64 {
	if k == nil {
		return 0
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return int64(keyBytes*(cap(k.listed)+len(k.history)+len(k.read)) + holderBytes*len(k.holders))
}
