// Package idle decides when a role lets go of a repository that is not in use.
//
// A repository in use is dozens of objects, all of which each collection must visit. A node with thousands that are
// each used a few times a minute would spend seconds on that, while pushes wait. So a repository goes through three stages:
//
//   - It is awake while it is in use, and for RestAfter more.
//   - Then it rests on a Shelf, as one string. It wakes from that at once, as the role left it.
//   - After ForgetAfter it is forgotten, and the role must ask the store or the replicas again.
//
// Invariants:
//   - A repository is never both awake and on a shelf.
//   - One leaves the awake ones only in an event of the list's own, so no caller has it in hand meanwhile.
package idle

import (
	"container/list"
	"time"

	"quorate/internal/base/minheap"
	"quorate/internal/protocol"
)

const (
	// RestAfter is longer than the gaps between the steps of a push, and between a push and the reads that it sets off.
	RestAfter = 500 * time.Millisecond
	// ForgetAfter also holds for a repository that cannot rest.
	ForgetAfter = time.Minute
	// Beyond maxAwake, repositories are forgotten however lately they were used.
	maxAwake = 50_000

	// The list looks at twice as many repositories as wake, in steps that hold up no push.
	// It also looks at up to maxPerTick in each tickGap, for when no more wake.
	wakesPerStep = 32
	tickGap      = time.Second
	maxPerTick   = 2048
)

// Repo is a role's repository that is awake. Rest and Forget call List.Remove, unless work in progress still needs it.
type Repo interface {
	LastUsed() time.Time
	Rest() (done bool)
	Forget() (done bool)
}

// List has a role's repositories. Call it only from its Env's events.
type List struct {
	env   protocol.Env
	began time.Time
	// awake has the last used first.
	awake   list.List
	wakes   int
	ticking bool
	// shelves has those that may have records, by when to look for ones to forget.
	shelves      minheap.Heap[*Shelf]
	restingBytes int
}

// NewList returns an empty list.
func NewList(env protocol.Env) *List { return &List{env: env, began: env.Now()} }

// Add returns the place of a repository that is now awake.
func (l *List) Add(repo Repo) *list.Element {
	if l.wakes++; l.wakes%wakesPerStep == 0 {
		l.env.After(0, func() { l.review(2 * wakesPerStep) })
	}
	l.tickLater()
	return l.awake.PushFront(repo)
}

// Use takes note of a use.
func (l *List) Use(place *list.Element) { l.awake.MoveToFront(place) }

// Remove undoes Add.
func (l *List) Remove(place *list.Element) { l.awake.Remove(place) }

func (l *List) tickLater() {
	if l.ticking {
		return
	}
	l.ticking = true
	l.env.After(tickGap, func() {
		l.review(maxPerTick)
		l.forgetResting()
		if l.ticking = false; l.awake.Len() > 0 || l.restingBytes > 0 {
			l.tickLater()
		}
	})
}

// review looks at up to so many of the repositories that were used longest ago.
func (l *List) review(most int) {
	now := l.env.Now()
	for range min(most, l.awake.Len()) {
		place := l.awake.Back()
		repo, left := place.Value.(Repo), false
		switch unused := now.Sub(repo.LastUsed()); {
		case unused >= ForgetAfter || l.awake.Len() > maxAwake:
			left = repo.Forget()
		case unused >= RestAfter:
			left = repo.Rest()
		default:
			return
		}
		if !left {
			l.awake.MoveToFront(place)
		}
	}
}
