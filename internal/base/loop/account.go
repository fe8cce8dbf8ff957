package loop

import (
	"time"

	"quorate/internal/base/minheap"
	"quorate/internal/base/tenant"
)

// Waiting tasks are in a tree of accounts. The root's children are tenants, and theirs are repositories. One rule holds at both levels:
// the tasks of light children go first, in order of arrival, and then those of the heavy child that has used the least.
// So a tenant gets no more time by spreading its work over forks, and a quiet repository still passes its own tenant's storm.

const (
	// An account is heavy once it has used heavyUse. Its use is halved each halfLife.
	heavyUse = 2 * stallAfter
	halfLife = time.Second
)

// level is an account's depth in the tree.
type level int

const (
	ofAll level = iota
	ofTenant
	ofRepo
)

// account is ready for use as a root.
type account struct {
	level level
	// used is the time that its tasks have taken, over its weight.
	used     time.Duration
	children map[string]*account
	// light has the tasks of the light children, or all of a repository's. Heavy has the children that hold tasks, by their use.
	light ring
	heavy minheap.Heap[*account]
	// place is in its parent's heavy.
	place minheap.Place
}

func (a *account) isEmpty() bool { return a.light.size == 0 && a.heavy.Len() == 0 }

// childOf returns the name and the weight of the child to which a repository belongs.
func (a *account) childOf(repo string) (name string, weight float64) {
	if a.level == ofAll {
		t := tenant.Of(repo)
		return t.Name, t.Weight
	}
	return repo, 1
}

func (a *account) push(t *task) {
	if !a.pushIfHeavy(t) {
		a.light.push(t)
	}
}

func (a *account) pushIfHeavy(t *task) bool {
	if len(a.children) == 0 {
		return false
	}
	name, _ := a.childOf(t.account)
	child := a.children[name]
	if child == nil || child.used < heavyUse {
		return false
	}
	child.push(t)
	if !child.place.InHeap() {
		a.heavy.Set(&child.place, child, child.used)
	}
	return true
}

// next returns the account whose light ring has the task that is to go next. That ring is empty if no task waits.
func (a *account) next() *account {
	for a.light.size > 0 && a.pushIfHeavy(a.light.peek()) { // Its account has grown heavy since it came.
		a.light.pop()
	}
	if a.heavy.Len() > 0 {
		// One that has waited until it is light again goes first.
		if least, used := a.heavy.Min(); a.light.size == 0 || used < heavyUse {
			return least.next()
		}
	}
	return a
}

// pop takes the first task of the account that next has just returned.
func (a *account) pop(from *account) *task {
	if from == a {
		return a.light.pop()
	}
	least, _ := a.heavy.Min()
	t := least.pop(from)
	if least.isEmpty() {
		a.heavy.Remove(&least.place)
	}
	return t
}

// charge adds to the use of a repository and of its tenant.
func (a *account) charge(repo string, took time.Duration) {
	if a.level == ofRepo {
		return
	}
	name, weight := a.childOf(repo)
	child := a.children[name]
	if child == nil {
		if a.children == nil {
			a.children = map[string]*account{}
		}
		child = &account{level: a.level + 1}
		a.children[name] = child
	}
	child.used += time.Duration(float64(took) / weight)
	if child.place.InHeap() {
		a.heavy.Set(&child.place, child, child.used)
	}
	child.charge(repo, took)
}

// forget halves each use so many times, and drops the accounts that have nothing left to tell.
func (a *account) forget(halvings int64) {
	for name, child := range a.children {
		child.used >>= halvings
		child.forget(halvings)
		if child.place.InHeap() {
			a.heavy.Set(&child.place, child, child.used)
		} else if child.used < heavyUse/8 {
			delete(a.children, name)
		}
	}
}

// since returns when the oldest waiting task came, or never. It visits each heavy account.
func (a *account) since() time.Duration {
	at := a.light.since()
	for child := range a.heavy.All {
		at = min(at, child.since())
	}
	return at
}
