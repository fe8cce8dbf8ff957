package model_test

// This file chooses the steps. Most are ones that should succeed, and the rest meet taken names, old addresses and limits.

import (
	"math/rand/v2"
	"slices"
)

var (
	branches = []string{"refs/heads/main", "refs/heads/topic"}
	nodes    = []string{"node1", "node2", "node3"}
)

// kind is a kind of step. Its take does nothing if the model has no repository for it.
type kind struct {
	weight int
	take   func(*world)
}

// onLive takes a step on any repository that exists.
func onLive(take func(*world, *repo)) func(*world) {
	return func(w *world) {
		if live := w.live(); len(live) > 0 {
			take(w, pick(w.choices, live))
		}
	}
}

func onAny(take func(*world, *repo)) func(*world) {
	return func(w *world) {
		if all := w.all(); len(all) > 0 {
			take(w, pick(w.choices, all))
		}
	}
}

// losableSteps are those that are taken just before a primary is lost, and while a node is down.
var losableSteps = []kind{
	{8, func(w *world) { w.create(w.newName()) }},
	{22, onLive((*world).drawPush)},
	{8, onLive(func(w *world, r *repo) { w.fork(w.addressOf(r), w.newName()) })},
	{10, onLive((*world).drawRename)},
}

var everyStep = append([]kind{
	{5, onLive(func(w *world, r *repo) { w.upload(w.addressOf(r), w.newFile()) })},
	{4, onLive(func(w *world, r *repo) { w.lock(w.addressOf(r), pick(w.choices, []string{"a.bin", "b.bin"})) })},
	{4, onLive(func(w *world, r *repo) { w.bring(r, pick(w.choices, w.live())) })},
	{3, onLive((*world).setWebhooks)},
	{2, onLive((*world).stage)},
	{5, onLive((*world).delete)},
	{10, onAny((*world).undelete)},
	{7, onAny((*world).purge)},
	{3, onLive((*world).prune)},
	{5, onLive((*world).drawErase)},
	{5, (*world).backup},
	{2, func(w *world) { w.backupPrefix(pick(w.choices, tenants)) }},
	{7, (*world).drawRestore},
	{4, (*world).drawImport},
	{1, func(w *world) { w.refill(pick(w.choices, nodes)) }},
	{1, func(w *world) { w.without(pick(w.choices, nodes), w.drawLosable) }},
	{2, (*world).switchRegions},
	{1, func(w *world) { w.failOver(w.drawLosable) }},
}, losableSteps...)

func pick[T any](r *rand.Rand, all []T) T { return all[r.IntN(len(all))] }

func (w *world) oneIn(n int) bool { return w.choices.IntN(n) == 0 }

func (w *world) draw(kinds []kind) {
	var lots []kind
	for _, k := range kinds {
		lots = append(lots, slices.Repeat([]kind{k}, k.weight)...)
	}
	pick(w.choices, lots).take(w)
}

func (w *world) drawLosable() {
	for range 4 {
		w.draw(losableSteps)
	}
}

// newName returns a name that is most often free.
func (w *world) newName() string {
	free := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return w.holder(name) != nil })
	if len(free) == 0 || w.oneIn(5) {
		free = names
	}
	return pick(w.choices, free)
}

// addressOf returns a repository's name, or at times an old address.
func (w *world) addressOf(r *repo) string {
	if w.oneIn(4) {
		return pick(w.choices, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !r.holds(name) }))
	}
	return r.name
}

func (w *world) drawPush(r *repo) {
	ref := pick(w.choices, branches)
	switch tip := r.refs[ref]; {
	case len(r.refs) == len(branches) && ref != branches[0] && w.oneIn(3): // HEAD's branch cannot be deleted.
		w.push(w.addressOf(r), ref, nil)
	case tip != nil && w.oneIn(3):
		w.pushNew(w.addressOf(r), ref, tip.parent, w.oneIn(3))
	default:
		w.pushNew(w.addressOf(r), ref, tip, w.oneIn(2))
	}
}

func (w *world) drawRename(r *repo) {
	if w.oneIn(4) {
		w.rename(r, w.addressOf(r))
	} else {
		w.rename(r, w.newName())
	}
}

func (w *world) drawErase(r *repo) {
	var lost []*commit
	reached := r.reached()
	for c := range r.seen {
		if !reached[c] {
			lost = append(lost, c)
		}
	}
	if slices.SortFunc(lost, func(a, b *commit) int { return a.number - b.number }); len(lost) > 0 {
		w.erase(r, pick(w.choices, lost))
	}
}

func (w *world) drawRestore() {
	if saved := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !w.saved.knows(name) }); len(saved) > 0 {
		w.restore(pick(w.choices, saved))
	}
}

func (w *world) drawImport() {
	name := pick(w.choices, names)
	var parent *commit
	var f *file
	if r := w.holder(name); r != nil && !w.oneIn(3) {
		parent = r.refs[branches[0]]
	}
	if w.oneIn(2) {
		f = w.newFile()
	}
	w.importInto(name, w.newCommit(parent, f))
}
