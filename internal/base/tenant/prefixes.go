package tenant

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// Prefixes finds the values whose prefixes a name starts with. It never changes, and nil is empty.
type Prefixes[T any] struct {
	sorted []string
	values []T
	// within has, for each prefix, the index of the longest other that it starts with, or -1.
	within []int
}

// NewPrefixes returns nil if there are no values.
func NewPrefixes[T any](values map[string]T) *Prefixes[T] {
	if len(values) == 0 {
		return nil
	}
	p := &Prefixes[T]{sorted: slices.Sorted(maps.Keys(values))}
	for i, prefix := range p.sorted {
		p.values, p.within = append(p.values, values[prefix]), append(p.within, p.longestFrom(i-1, prefix))
	}
	return p
}

// longest returns the index of a name's longest prefix, or -1. Whatever sorts between that and the name starts with it too.
func (p *Prefixes[T]) longest(name string) int {
	if p == nil {
		return -1
	}
	i, exact := slices.BinarySearch(p.sorted, name)
	if exact {
		return i
	}
	return p.longestFrom(i-1, name)
}

func (p *Prefixes[T]) longestFrom(i int, name string) int {
	for i >= 0 && !strings.HasPrefix(name, p.sorted[i]) {
		i = p.within[i]
	}
	return i
}

// Matching yields the values whose prefixes a name starts with, from the longest prefix to the shortest.
func (p *Prefixes[T]) Matching(name string) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := p.longest(name); i >= 0 && yield(p.values[i]); {
			i = p.within[i]
		}
	}
}

// All returns the values in order of prefix. The caller must not change them.
func (p *Prefixes[T]) All() []T {
	if p == nil {
		return nil
	}
	return p.values
}
