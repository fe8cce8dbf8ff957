package terms

import "slices"

// Role is what a greeting says of the primary that it names.
type Role string

// The roles. A region below level 13 has no rivals, and release 0.7.0 names no role.
const (
	// Serving is said by a gateway that has a primary's lease, and by a follower that has just heard so from its primary.
	Serving Role = "serving"
	// Asking is said by one that has just started or resumed, or is opening. It serves once no region stands in its way.
	Asking Role = "asking"
	// Stopped is said by one whose record has a Stop.
	Stopped Role = "stopped"
)

// Greeting is what one region tells another, in a question or an answer.
type Greeting struct {
	// From is empty if the speaker has proved only that it has the signing key.
	From string
	Term Term
	// Yielded is the number of the term that the speaker gave up for this one, if it did.
	Yielded uint64
	Role    Role
	// Contests is the rival of a Stop that is mutual.
	Contests Ancestor
	// Refuses says that the speaker does not count the listener as a member.
	Refuses bool
}

// Membership is what a region knows of a name.
type Membership int

// A Stranger was enrolled while this region was away.
const (
	Stranger Membership = iota
	Member
	Removed
)

// View is all that one gateway goes by.
type View struct {
	Record
	Membership func(region string) Membership
	// LastNumber returns the number of the term that a region last told this gateway of, or zero.
	LastNumber func(region string) uint64
	// HasLease says that every other region has lately let this one go on, or has been out of reach.
	HasLease bool
	// HasWaited says that the speaker has kept this gateway waiting for long enough to have heard from any other that is serving.
	HasWaited bool
	// PrimaryServes says that this follower's primary has just said that it is serving.
	PrimaryServes bool
	// KeepsAncestry says that the region is at level 13.
	KeepsAncestry bool
}

// IsStopped reports whether a rival keeps the region from serving. Removing the rival ends that.
func (v View) IsStopped() bool {
	return v.Stop.isSet() && v.Membership(v.Stop.Rival.Primary) != Removed
}

// IsServing reports whether the gateway may answer clients as the primary.
func (v View) IsServing() bool { return v.Leads() && v.Phase == "" && v.HasLease && !v.IsStopped() }

// Greeting returns what the gateway says. An answer must be made after the question has been met.
func (v View) Greeting() Greeting {
	g := Greeting{From: v.Self, Term: v.Claimed()}
	switch {
	case g.Term.Primary != v.Self:
		if g.Yielded = v.Yielded; v.PrimaryServes {
			g.Role = Serving
		}
	case v.IsServing():
		g.Role = Serving
	case !v.IsStopped():
		g.Role = Asking
	case v.Stop.Mutual:
		g.Role, g.Contests = Stopped, v.Stop.Rival.asAncestor()
	default:
		g.Role = Stopped
	}
	return g
}

// Conflicts reports whether neither this region nor one in another term would follow the other, so that an operator must choose.
func (v View) Conflicts(t Term) bool {
	order := t.Compare(v.Current())
	return order == Rival || order == Later && (v.Membership(t.Primary) == Removed || v.mayBeRival(t))
}

// mayBeRival is for a term that is later only by its number. A region below level 13 passes a rival's on without its ancestry.
func (v View) mayBeRival(t Term) bool { return !t.hasAncestry() && v.Claimed().hasAncestry() }

// Readable returns another region's term as this one may store it.
func (v View) Readable(t Term) Term {
	if !v.KeepsAncestry {
		t.Ancestry = Ancestry{}
	}
	return t
}

// News is what a gateway has heard. It counts from that moment, even while control is down and cannot store it.
type News struct {
	// Terms has, in order, those that were later than the region's, or the same with their ancestry.
	// The last alone would not do, as its ancestry may not reach back to the term that control has stored.
	Terms []Term
	// Stop applies to the term that the region claimed, whose number is StopIn.
	Stop   Stop
	StopIn uint64
	// Ended is the rival of the stop before, if that has been removed.
	Ended Ancestor
}

// IsEmpty reports whether nothing was heard.
func (n News) IsEmpty() bool { return len(n.Terms) == 0 && !n.Stop.isSet() }

// With adds newer news.
func (n News) With(newer News) News {
	n.Terms = slices.Concat(n.Terms[max(0, len(n.Terms)-MaxAncestors):], newer.Terms)
	if newer.Stop.isSet() {
		n.Stop, n.StopIn, n.Ended = newer.Stop, newer.StopIn, newer.Ended
	}
	return n
}

// After returns the record of a region that has heard some news.
func (own Record) After(n News) Record {
	for _, t := range n.Terms {
		switch order := t.Compare(own.Claimed()); {
		case order == Later && t.Primary != own.Self:
			own = own.Under(t)
		case order == Same && own.Phase != Opening && !own.Current().hasAncestry():
			own.Ancestry = t.Ancestry
		}
	}
	if n.Stop.isSet() && n.StopIn == own.Claimed().Number && (n.Stop.replaces(own.Stop) || own.Stop.Rival.asAncestor() == n.Ended) {
		own.Stop = n.Stop
	}
	return own
}

// replaces keeps two gateways that have heard different things from overwriting each other's stop for ever.
func (s Stop) replaces(old Stop) bool {
	return s.Rival.Number > old.Rival.Number || s.Rival.Number == old.Rival.Number && s.Mutual && !old.Mutual
}

// Response is what a gateway must do about a greeting.
type Response struct {
	News News
	// Wait says that the greeting does not renew the gateway's lease, and ends it.
	Wait bool
	// Admit says that the term's primary is a stranger, which must become a member.
	Admit bool
	// TakeOver says that the speaker has yielded to this region, which must go on with that switch.
	TakeOver bool
	// Absorb says that this primary must go on in a child of its own term and the speaker's.
	Absorb bool
	// Split says that the speaker, a removed region, is a separate cluster from now on, and is never asked again.
	Split bool
}

// Meet decides what follows from a greeting.
func (v View) Meet(g Greeting) (r Response) {
	g.Term = v.Readable(g.Term)
	order, membership := g.Term.Compare(v.Claimed()), v.Membership(g.Term.Primary)
	switch {
	case g.Term.Primary == "":
	case g.Term.Primary == v.Self:
		r = v.meetOwnTerm(g, order)
	case membership == Removed:
		return v.meetRemoved(g, order)
	case v.Membership(g.From) == Removed, membership == Stranger && v.isSplitFrom(g, order):
	case order == Later && g.From != g.Term.Primary && v.mayBeRival(g.Term):
		// Only that primary's own word can tell. Until it has spoken, this one neither follows nor serves.
		unheard := v.LastNumber(g.Term.Primary) < g.Term.Number
		r = Response{Wait: unheard && v.Leads(), Admit: membership == Stranger}
	case order == Later, order == Same && g.Term.hasAncestry() && !v.Current().hasAncestry():
		r = Response{News: News{Terms: []Term{g.Term}}, Admit: membership == Stranger}
	case order == Same: // A gateway may have stored the term, and been restarted before it stored the primary's row.
		r.Admit = membership == Stranger
	case order == Rival:
		r = v.meetRival(g)
		r.Admit = membership == Stranger
	}
	r.Wait = r.Wait || g.Refuses && v.Membership(g.From) == Member
	return r
}

// meetOwnTerm is for a term that names this region as its primary.
func (v View) meetOwnTerm(g Greeting, order Order) (r Response) {
	if order == Same && g.Term.hasAncestry() && !v.Claimed().hasAncestry() {
		return Response{News: News{Terms: []Term{g.Term}}}
	}
	if g.Yielded != 0 && v.Membership(g.From) == Member { // The answer that said so may have been lost.
		switch yielded := g.Term.parent(g.Yielded, g.From); yielded.Compare(v.Claimed()) {
		case Later:
			return Response{News: News{Terms: []Term{yielded}}}
		case Same:
			return Response{TakeOver: v.Phase == ""}
		case Earlier, Rival:
		}
	}
	// The region was forced while its primary was yielding to it, or has been put back to before it led that term.
	r.Absorb = v.Leads() && v.Phase == "" && (order == Later || order == Rival) && v.Membership(g.From) == Member
	return r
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

// meetRival lets a primary that is serving go on beside one that is not.
func (v View) meetRival(g Greeting) Response {
	own := v.Claimed()
	stop := func(mutual bool) Response {
		if own.Primary != v.Self { // A follower has nothing to stop, but must not have a lease if it is promoted.
			return Response{Wait: true}
		}
		news := News{Stop: Stop{g.Term, mutual}, StopIn: own.Number}
		if !v.IsStopped() {
			news.Ended = v.Stop.Rival.asAncestor()
		}
		return Response{News: news, Wait: true}
	}
	switch {
	case g.Refuses, g.From == "": // A stranger is met again once it has been admitted.
		return Response{}
	case g.From != g.Term.Primary:
		// The rival is serving, and may be out of this region's reach, so only this one can stop. If it is lost, its follower stops nobody.
		if g.Role == Serving && own.hasAncestry() && g.Term.hasAncestry() {
			return stop(false)
		}
		return Response{}
	case !own.hasAncestry() || !g.Term.hasAncestry(): // The numbers are equal. Release 0.7.0 lets the first name win.
		return Response{Absorb: v.Leads() && v.Self < g.From}
	case g.Role == Serving:
		return stop(v.IsServing())
	case g.Role == Stopped && g.Contests.ID != 0 && own.includes(g.Contests):
		return stop(true)
	case g.Role == Stopped, v.IsServing():
		return Response{}
	case v.HasWaited && !v.IsStopped():
		return stop(true)
	}
	return Response{Wait: true}
}
