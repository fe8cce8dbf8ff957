package intake

import (
	"sync"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// chain indexes the objects of pushes that were checked one on top of another,
// so that the last of hundreds finds an object with one lookup. They all share
// it, and each sees only those before its own place.
type chain struct {
	mu      sync.Mutex
	pushes  []*Checked
	objects map[git.ID]placed
	// staged holds the places of the pushes whose packs are staged.
	staged []int
}

type placed struct{ place, index int }

// through returns a chain that holds last, whose own chain this is, at its place.
func (ch *chain) through(last *Checked) *chain {
	var before []*Checked
	if ch != nil {
		ch.mu.Lock()
		defer ch.mu.Unlock()
		if len(ch.pushes) == last.place {
			ch.add(last)
		}
		if ch.pushes[last.place] == last {
			return ch
		}
		before = ch.pushes[:last.place] // Another push has been built on in last's place.
	}
	fork := &chain{objects: map[git.ID]placed{}}
	for _, c := range before {
		fork.add(c)
	}
	fork.add(last)
	return fork
}

func (ch *chain) add(c *Checked) {
	for i, o := range c.objects {
		ch.objects[o.id] = placed{len(ch.pushes), i}
	}
	if c.staged != nil {
		ch.staged = append(ch.staged, len(ch.pushes))
	}
	ch.pushes = append(ch.pushes, c)
}

func (ch *chain) at(place int) *Checked {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.pushes[place]
}

func (ch *chain) find(id git.ID, before int) (git.Packed, bool) {
	if ch == nil {
		return git.Packed{}, false
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if at, found := ch.objects[id]; found && at.place < before {
		return ch.pushes[at.place].objects[at.index].Packed, true
	}
	return git.Packed{}, false
}

func (ch *chain) stagedBefore(before int) (files []*pack.File) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for _, place := range ch.staged {
		if place < before {
			files = append(files, ch.pushes[place].staged)
		}
	}
	return files
}
