package store

import (
	"maps"
	"slices"
)

// purge takes both steps of each purge that is due, which housekeeping takes apart.
func (n *node) purge() error {
	n.keeper.mu.Lock()
	names := slices.Sorted(maps.Keys(n.keeper.purges))
	n.keeper.mu.Unlock()
	for _, name := range names {
		_ = n.pruneForPurge(name) // One that fails stays due.
	}
	return n.Store.purge()
}
