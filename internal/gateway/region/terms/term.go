// Package terms decides which region is the primary. It does no I/O and reads no clock, so a simulator runs the code that ships.
//
// A term is one region's time as the primary. Each promotion begins a term that is a child of the one which the promoted
// region knew, and the term carries the list of its ancestors. Two terms of which neither descends from the other are rivals.
// That happens when a region is forced that has missed a promotion, and nothing then says which has the pushes that matter.
//
// Invariants:
//   - A region moves only to a descendant of its term, and never leads because of what it hears.
//   - A term's number is higher than those of its ancestors. Repositories record the number, and refuse a lower one.
//   - A primary that meets a rival which is serving stops, until an operator chooses between them.
//   - A region that an operator has forced is deposed only by a term that was drawn later.
//   - A primary that has heard of its own removal does not serve again, until an operator has removed the other or chosen this one.
//   - A removed region never stops a primary that is serving, and nor does a term that comes from its promotion.
//
// term.go orders terms, record.go has the steps of a switch, meet.go what a region makes of another's greeting,
// and removed.go what it makes of a removed region's promotion.
package terms

import (
	"cmp"
	"slices"
)

const (
	// MaxAncestors lets a Record with three terms fit in a row of control. The term of a region that has missed more switches
	// than this passes for a rival, so an operator must choose where the region could have followed by itself.
	MaxAncestors = 32
	// numberSpread is how far a number may be drawn above its parent's.
	numberSpread = 1024
)

// Term is one region's time as the primary. The zero value is no term.
type Term struct {
	// Number is the time of the promotion in milliseconds, or higher if that clock was behind an ancestor's.
	Number   uint64   `json:"number"`
	Primary  string   `json:"primary"`
	Ancestry Ancestry `json:"ancestry,omitzero"`
}

// Ancestry places a term among the others. It is empty for a cluster's first term, and for any that was stored
// before level 13. Only its number then orders that term.
type Ancestry struct {
	// ID is random. A region that is put back to a snapshot and promoted again may well repeat a number.
	ID uint64 `json:"id"`
	// Ancestors has the parents, and then the latest of the others.
	Ancestors []Ancestor `json:"ancestors"`
	// Root is the highest number of an ancestor without an ancestry. Every term up to that number counts as an ancestor.
	Root uint64 `json:"root"`
}

// Ancestor is a Term without its own ancestors.
type Ancestor struct {
	ID      uint64 `json:"id"`
	Number  uint64 `json:"number"`
	Primary string `json:"primary"`
}

// Order is how one term stands to another.
type Order int

// The orders.
const (
	Same Order = iota
	Earlier
	Later
	Rival
)

func (t Term) hasAncestry() bool { return t.Ancestry.ID != 0 }

func (t Term) asAncestor() Ancestor { return Ancestor{t.Ancestry.ID, t.Number, t.Primary} }

// Compare returns Later if t descends from u, and Earlier if u descends from t.
func (t Term) Compare(u Term) Order {
	switch {
	case t.descendsFrom(u.asAncestor()):
		return Later
	case u.descendsFrom(t.asAncestor()):
		return Earlier
	case t.is(u.asAncestor()):
		return Same
	}
	return Rival
}

func (t Term) is(a Ancestor) bool {
	return t.Number == a.Number && t.Primary == a.Primary && (t.Ancestry.ID == a.ID || !t.hasAncestry() || a.ID == 0)
}

func (t Term) descendsFrom(a Ancestor) bool {
	if !t.hasAncestry() || a.ID == 0 {
		return t.Number > a.Number
	}
	return a.Number <= t.Ancestry.Root || slices.Contains(t.Ancestry.Ancestors, a)
}

// includes reports whether a is t or one of its ancestors.
func (t Term) includes(a Ancestor) bool { return t.is(a) || t.descendsFrom(a) }

// parent returns the term that its primary gave up for t, in a planned switch.
func (t Term) parent(number uint64, primary string) Term {
	parent := Term{Number: number, Primary: primary}
	if all := t.Ancestry.Ancestors; len(all) > 0 && all[0].ID != 0 {
		older := slices.DeleteFunc(slices.Clone(all), func(a Ancestor) bool { return a.Number >= number })
		parent.Ancestry = Ancestry{ID: all[0].ID, Ancestors: older, Root: t.Ancestry.Root}
	}
	return parent
}

// Draw is what a new term needs from outside.
type Draw struct {
	// NowMs may be wrong by any amount.
	NowMs uint64
	// ID is random, and was zero before level 13.
	ID uint64
}

// Child returns a new term that descends from some others.
func (d Draw) Child(primary string, parents ...Term) Term {
	child, ancestry := Term{Number: d.NowMs, Primary: primary}, Ancestry{ID: d.ID}
	var older []Ancestor
	for _, parent := range parents {
		if child.Number <= parent.Number { // Two regions whose clocks are behind should still not choose one number.
			child.Number = parent.Number + 1 + d.ID%numberSpread
		}
		if !parent.hasAncestry() {
			ancestry.Root = max(ancestry.Root, parent.Number)
		}
		ancestry.Root = max(ancestry.Root, parent.Ancestry.Root)
		ancestry.Ancestors, older = append(ancestry.Ancestors, parent.asAncestor()), append(older, parent.Ancestry.Ancestors...)
	}
	slices.SortFunc(older, func(a, b Ancestor) int { return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(b.ID, a.ID)) })
	ancestry.Ancestors = append(ancestry.Ancestors, slices.Compact(older)...)
	ancestry.Ancestors = ancestry.Ancestors[:min(len(ancestry.Ancestors), MaxAncestors)]
	if d.ID != 0 {
		child.Ancestry = ancestry
	}
	return child
}
