package terms

import "slices"

// A region that is cut off does not hear of its removal, so it can still be forced, and others that have not heard either may follow it.
// A region that knows of the removal bars that term. It says so to those followers, which tell their primary, and that one stops.
// So a removed region serves only until it, or one of its followers, reaches a region that knows. It stores that, so that no cut link ends it.

// Bar says that a region will not follow a term, as that comes from the promotion of one that it has removed.
type Bar struct {
	Term Ancestor `json:"term"`
	By   string   `json:"by"`
}

// Refusal is news of Record.RefusedBy, for the term with the number In. Without By, it says that a refusal has ended.
// A gateway forgets it once control has stored it, or two that had heard different things would overwrite each other for ever.
type Refusal struct {
	By string
	In uint64
}

// IsRefused reports whether a removal keeps this primary from serving. Removing the region that refuses it ends that.
func (v View) IsRefused() bool { return v.RefusedBy != "" && v.Membership(v.RefusedBy) == Member }

// refusalIn returns what a greeting, and its Bar if that counts, change about that.
func (v View) refusalIn(g Greeting, bar Bar) Refusal {
	own, by := v.Claimed(), bar.By
	if g.Removed {
		by = g.From
	}
	switch {
	case own.Primary != v.Self:
	case !v.IsRefused() && v.Membership(by) == Member:
		return Refusal{by, own.Number}
	case v.IsRefused() && g.From == v.RefusedBy && by == "" && !g.Refuses: // It has been put back, or has become a plain rival.
		return Refusal{In: own.Number}
	}
	return Refusal{}
}

// bars reports whether this region will not follow a term. Nobody follows a removed region. A member that has taken over from one is barred
// only for the sake of a primary that is serving, since one that returns may have been given up for lost.
func (v View) bars(t Term) bool {
	if v.Membership(t.Primary) == Removed {
		return true
	}
	order := t.Compare(v.Claimed())
	return t.Primary != v.Self && (v.IsServing() || v.PrimaryServes) && slices.ContainsFunc(t.Ancestry.Ancestors, func(a Ancestor) bool {
		// A later term whose removed ancestors are all older than this region's term is an operator's choice over that.
		return v.Membership(a.Primary) == Removed && !v.Claimed().includes(a) && (order == Rival || order == Later && a.Number > v.Term)
	})
}

// barFor returns the Bar of a greeting. A member that is only behind is not barred, though its last primary has been removed since.
func (v View) barFor(to string) Bar {
	theirs := v.LastTerm(to)
	if theirs.Primary != "" && v.Conflicts(theirs) && v.bars(theirs) {
		return Bar{theirs.asAncestor(), v.Self}
	} else if to == v.Primary {
		return v.HeardBar
	}
	return Bar{}
}

// barIn returns a greeting's Bar if it applies to this region's term, and comes from a member that follows no removed region.
func (v View) barIn(g Greeting) Bar {
	isOwn := g.Bar.By != "" && v.Claimed().is(g.Bar.Term)
	if isOwn && v.Membership(g.From) == Member && v.Membership(g.Bar.By) != Removed && v.Membership(g.Term.Primary) != Removed {
		return g.Bar
	}
	return Bar{}
}

// mustSidestep reports whether a primary that bars a member's term has yet to store that. Two clusters that have split refuse each other,
// and would otherwise outbid each other for ever.
func (v View) mustSidestep(g Greeting) bool {
	isAhead := func(a Ancestor) bool { return v.Membership(a.Primary) == Removed && a.Number > v.Term }
	return v.IsServing() && v.Membership(g.From) == Member && !g.Refuses && g.Term.hasAncestry() && v.bars(g.Term) &&
		(isAhead(g.Term.asAncestor()) || slices.ContainsFunc(g.Term.Ancestry.Ancestors, isAhead))
}

// meetRemoved is for the term of a region that was promoted before it heard of its removal, or that never heard of its successor.
// Nobody follows it. A primary that returns may have been given up for lost, so it waits for an operator's choice.
func (v View) meetRemoved(g Greeting, order Order) (r Response) {
	leadsOn := g.From == g.Term.Primary && (order == Later || order == Rival || g.Role == Serving)
	if v.IsServing() {
		return Response{Split: leadsOn}
	}
	return Response{Wait: leadsOn && order != Earlier || g.Refuses && v.Membership(g.From) == Member}
}

// isSplitFrom reports whether a stranger belongs to another cluster, though the two still share a signing key.
// Either its term comes from a removed region's promotion, or each side has removed the other.
func (v View) isSplitFrom(g Greeting, order Order) bool {
	return slices.ContainsFunc(g.Term.Ancestry.Ancestors, func(a Ancestor) bool {
		return v.Membership(a.Primary) == Removed && (!v.Claimed().includes(a) || g.Refuses && order == Rival)
	})
}
