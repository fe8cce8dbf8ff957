package copying

import (
	"maps"
	"slices"
	"sync"
)

// tally is a set of names, each of which stays until all who added it are done.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(name string) (done func()) {
	count := func(n int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.counts == nil {
			t.counts = map[string]int{}
		}
		if t.counts[name] += n; t.counts[name] == 0 {
			delete(t.counts, name)
		}
	}
	count(1)
	return func() { count(-1) }
}

func (t *tally) has(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts[name] > 0
}

// some returns up to most of the names.
func (t *tally) some(most int) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.counts))[:min(len(t.counts), most)]
}
