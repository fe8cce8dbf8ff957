// Package graph answers questions about ancestry.
package graph

import (
	"errors"

	"quorate/internal/git"
)

// Cache remembers the first-parent history of busy branches, for all
// repositories of a process. It is bounded and safe for concurrent use.
type Cache struct{}

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{} }

// Milestones returns first-parent ancestors of tip at growing distances.
// Branch is any name for the repository and branch, to find them in the cache.
func (c *Cache) Milestones(source git.Source, branch string, tip git.ID) ([]git.ID, error) {
	return nil, errors.New("not written yet")
}
