package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/smart"
)

// bundle is a reference with all those that were ever pushed together with it.
// Judged as one linearizable object, it shows both that each reference is a
// compare-and-swap and that no listing saw part of a push.
type bundle struct {
	repo     *Repo
	refs     []string
	pushes   []*Push
	baseline bool
}

func mayApply(p *Push) bool { return p.Outcome == smart.Acknowledged || p.Outcome == smart.Unknown }

// bundles leaves out the references that nobody pushed to and that no listing saw change.
func (r *Repo) bundles(pushes []Push, baseline bool) []*bundle {
	byRef := map[string]*bundle{}
	var all []*bundle
	of := func(ref string) *bundle {
		if byRef[ref] == nil {
			byRef[ref] = &bundle{repo: r, refs: []string{ref}, baseline: baseline}
			all = append(all, byRef[ref])
		}
		return byRef[ref]
	}
	for i := range pushes {
		for _, u := range pushes[i].Updates {
			first, b := of(pushes[i].Updates[0].Ref), of(u.Ref)
			if b != first && mayApply(&pushes[i]) && !baseline {
				for _, ref := range b.refs {
					byRef[ref] = first
				}
				first.refs, b.refs = append(first.refs, b.refs...), nil
			}
		}
	}
	for i := range pushes {
		for _, u := range pushes[i].Updates {
			if b := byRef[u.Ref]; len(b.pushes) == 0 || b.pushes[len(b.pushes)-1] != &pushes[i] {
				b.pushes = append(b.pushes, &pushes[i])
			}
		}
	}
	for _, view := range r.Views {
		for ref, values := range view.Values {
			if byRef[ref] == nil && !r.always(ref, values[0].ID) {
				of(ref)
			}
		}
	}
	return slices.DeleteFunc(all, func(b *bundle) bool { return b.refs == nil })
}

// always reports whether every listing that covers ref gave it that value.
func (r *Repo) always(ref string, id content.ID) bool {
	return !slices.ContainsFunc(r.Views, func(v *View) bool {
		return len(v.Listings) > 0 && v.covers(ref) && !slices.Equal(v.Values[ref], []Value{{0, id}})
	})
}

func (b *bundle) check() []Breach {
	ops, initial, listed := b.reads()
	if breaches := b.checkValues(initial, listed); breaches != nil {
		return breaches
	}
	ops = b.appendPushes(ops, listed)
	stuck, state := linearize(ops, initial)
	if stuck == nil {
		return nil
	}
	// If the writes contradict each other, no listing or rejection is to blame.
	writes := slices.DeleteFunc(slices.Clone(ops), func(op operation) bool { return op.action != write })
	if winner, held := linearize(writes, initial); winner != nil {
		stuck, state = winner, held
	}
	kind := [...]Kind{read: StaleRead, finalRead: LostPush, reject: FalseRejection, write: FalseWin}[stuck.action]
	if len(b.refs) > 1 {
		var alone []Breach
		for _, ref := range b.refs {
			alone = append(alone, (&bundle{repo: b.repo, refs: []string{ref}, pushes: b.pushes}).check()...)
		}
		if alone != nil {
			return alone
		}
		kind = TornPush
	}
	var terms []string
	for _, t := range stuck.terms {
		terms = append(terms, fmt.Sprintf("%s as %s, which then held %s", b.refs[t.ref], t.old, state[t.ref]))
	}
	return []Breach{b.repo.breach(kind, "the request of %s names %s", stuck.Span, strings.Join(terms, "; "))}
}

// value is a reference of the bundle holding an id.
type value struct {
	ref int
	id  content.ID
}

// reads returns the listings as operations, the state that the first of them saw, and every value seen.
func (b *bundle) reads() (ops []operation, initial []content.ID, listed map[value]Span) {
	initial, listed = make([]content.ID, len(b.refs)), map[value]Span{}
	firstSeen := slices.Repeat([]Span{{Return: never}}, len(b.refs))
	lulls := b.lulls()
	for _, view := range b.repo.Views {
		var terms []term
		var ahead [][]Value
		for i, ref := range b.refs {
			if view.covers(ref) {
				terms, ahead = append(terms, term{ref: i}), append(ahead, view.Values[ref])
			}
		}
		if terms == nil {
			continue
		}
		// Nothing changes during a lull, so one of its equal listings stands for all. A busy repository has thousands of bundles.
		var shown Span
		for n, span := range view.Listings {
			for i, values := range ahead {
				if len(values) > 0 && values[0].Listing == n {
					terms, shown = slices.Clone(terms), Span{}
					terms[i].old, ahead[i] = values[0].ID, values[1:]
					listed[value{terms[i].ref, values[0].ID}] = span
				}
				if t := &terms[i]; span.Return < firstSeen[t.ref].Return {
					firstSeen[t.ref], initial[t.ref] = span, t.old
				}
			}
			if n+1 == view.Final {
				ops = append(ops, operation{span, finalRead, terms})
			} else if !shown.surrounds(span) {
				ops, shown = append(ops, operation{span, read, terms}), lullAround(lulls, span)
			}
		}
	}
	return ops, initial, listed
}

// lulls returns, in order, the times in which none of the bundle's pushes can take effect.
func (b *bundle) lulls() (lulls []Span) {
	from := -never
	for _, p := range slices.SortedFunc(slices.Values(b.pushes), func(a, b *Push) int { return cmp.Compare(a.Call, b.Call) }) {
		if from < p.Call {
			lulls = append(lulls, Span{from, p.Call})
		}
		if from = max(from, p.Return); p.Outcome == smart.Unknown {
			return lulls
		}
	}
	return append(lulls, Span{from, never})
}

// lullAround returns the lull that surrounds a span, or an empty one.
func lullAround(lulls []Span, span Span) Span {
	i, _ := slices.BinarySearchFunc(lulls, span, func(lull, span Span) int { return cmp.Compare(lull.Return, span.Return) })
	if i < len(lulls) && lulls[i].surrounds(span) {
		return lulls[i]
	}
	return Span{}
}

func (s Span) surrounds(inner Span) bool { return s.Call < inner.Call && inner.Return < s.Return }

// terms returns the updates of a push that fall in the bundle.
func (b *bundle) terms(p *Push) (terms []term) {
	for _, u := range p.Updates {
		if ref := slices.Index(b.refs, u.Ref); ref >= 0 && (u.Stale || p.Outcome != smart.Lost) {
			terms = append(terms, term{ref, u.Old, u.New})
		}
	}
	return terms
}

// checkValues looks for a listed value that no push can have written.
func (b *bundle) checkValues(initial []content.ID, listed map[value]Span) []Breach {
	writer := map[value]*Push{}
	for _, p := range b.pushes {
		for _, u := range p.Updates {
			if v := (value{slices.Index(b.refs, u.Ref), u.New}); writer[v] == nil || mayApply(p) {
				writer[v] = p
			}
		}
	}
	for v, span := range listed {
		switch p := writer[v]; {
		case v.id.IsZero() || v.id == initial[v.ref]:
		case p == nil:
			return []Breach{b.repo.breach(StrangeValue, "the listing of %s has %s at %s", span, b.refs[v.ref], v.id)}
		case !mayApply(p):
			return []Breach{b.repo.breach(FailedVisible, "the listing of %s has %s at %s, from the %s push of %s", span, b.refs[v.ref], v.id, p.Outcome, p.Span)}
		}
	}
	return nil
}

func (b *bundle) appendPushes(ops []operation, listed map[value]Span) []operation {
	closed := slices.ContainsFunc(ops, func(op operation) bool { return op.action == finalRead })
	expected := map[value]bool{}
	for _, p := range b.pushes {
		if mayApply(p) {
			for _, t := range b.terms(p) {
				expected[value{t.ref, t.old}] = true
			}
		}
	}
	// A value that no listing shows and no push replaces was never held before the final read.
	// Leaving out the unknown pushes that would have written one keeps the search narrow.
	traceless := func(t term) bool {
		_, seen := listed[value{t.ref, t.new}]
		return closed && !t.new.IsZero() && !seen && !expected[value{t.ref, t.new}]
	}
	for _, p := range b.pushes {
		switch terms := b.terms(p); {
		case terms == nil:
		case p.Outcome == smart.Acknowledged:
			ops = append(ops, operation{p.Span, write, terms})
		case p.Outcome == smart.Unknown && !slices.ContainsFunc(terms, traceless):
			ops = append(ops, operation{Span{p.Call, never}, write, terms})
		case p.Outcome == smart.Lost && !b.baseline:
			for i := range terms {
				ops = append(ops, operation{p.Span, reject, terms[i : i+1]})
			}
		}
	}
	return ops
}
