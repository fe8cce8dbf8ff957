package terms

import "slices"

// Role is what a greeting says of the primary that it names.
type Role string

// The roles.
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
	// Refuses says that the speaker does not count the listener as a member, and Removed that it once did.
	Refuses, Removed bool
	// Bar is set if the speaker, or a region that it has just heard, will not follow the listener's term.
	Bar Bar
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
	// LastTerm returns the term that a region last told this gateway of, if any.
	LastTerm func(region string) Term
	// HeardBar is one that a greeting has just brought this follower, as Response.Bar.
	HeardBar Bar
	// HasLease says that every other region has lately let this one go on, or has been out of reach.
	HasLease bool
	// HasWaited says that the speaker has kept this gateway waiting for long enough to have heard from any other that is serving.
	HasWaited bool
	// PrimaryServes says that this follower's primary has just said that it is serving.
	PrimaryServes bool
}

// IsStopped reports whether a rival keeps the region from serving. Removing the rival ends that.
func (v View) IsStopped() bool {
	return v.Stop.isSet() && v.Membership(v.Stop.Rival.Primary) != Removed
}

// IsServing reports whether the gateway may answer clients as the primary.
func (v View) IsServing() bool {
	return v.Leads() && v.Phase == "" && v.HasLease && !v.IsStopped() && !v.IsRefused()
}

// Greeting returns what the gateway says to a region. An answer must be made after the question has been met.
func (v View) Greeting(to string) Greeting {
	g := Greeting{From: v.Self, Term: v.Claimed(), Bar: v.barFor(to)}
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
	return order == Rival || order == Later && (v.bars(t) || v.mayBeRival(t))
}

// mayBeRival is for a term that is later only by its number. A region that stored a rival's before level 13 has it without its ancestry.
func (v View) mayBeRival(t Term) bool { return !t.hasAncestry() && v.Claimed().hasAncestry() }

// News is what a gateway has heard. It counts from that moment, even while control is down and cannot store it.
type News struct {
	// Terms has, in order, those that were later than the region's, or the same with their ancestry.
	// The last alone would not do, as its ancestry may not reach back to the term that control has stored.
	Terms []Term
	// Stop applies to the term that the region claimed, whose number is StopIn.
	Stop   Stop
	StopIn uint64
	// Ended is the rival of the stop before, if that has been removed.
	Ended   Ancestor
	Refusal Refusal
}

// IsEmpty reports whether nothing was heard.
func (n News) IsEmpty() bool { return len(n.Terms) == 0 && !n.Stop.isSet() && n.Refusal.In == 0 }

// With adds newer news.
func (n News) With(newer News) News {
	n.Terms = slices.Concat(n.Terms[max(0, len(n.Terms)-MaxAncestors):], newer.Terms)
	if newer.Stop.isSet() {
		n.Stop, n.StopIn, n.Ended = newer.Stop, newer.StopIn, newer.Ended
	}
	if newer.Refusal.In != 0 {
		n.Refusal = newer.Refusal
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
	if n.Refusal.In == own.Claimed().Number {
		own.RefusedBy = n.Refusal.By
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
	// Sidestep says that this primary must go on in a term that is a rival of the speaker's.
	Sidestep bool
	// Offer says that this follower must let its primary, which has been put back, take over from it again.
	Offer bool
	// Succeeded says that this former primary must set Record.Succeeded.
	Succeeded bool
	// Bar is the greeting's, if it counts. A primary then waits, and a follower passes it on.
	Bar Bar
	// Split says that the speaker, a removed region, is a separate cluster from now on, and is never asked again.
	Split bool
}

// Meet decides what follows from a greeting.
func (v View) Meet(g Greeting) (r Response) {
	order, membership := g.Term.Compare(v.Claimed()), v.Membership(g.Term.Primary)
	switch {
	case g.Term.Primary == "":
	case g.Term.Primary == v.Self:
		r = v.meetOwnTerm(g, order)
	case membership == Removed:
		r = v.meetRemoved(g, order)
		r.Sidestep = v.mustSidestep(g)
		return r
	case v.Membership(g.From) == Removed, membership == Stranger && v.isSplitFrom(g, order):
	case v.bars(g.Term):
		r.Sidestep = v.mustSidestep(g)
	case order == Later && g.From != g.Term.Primary && v.mayBeRival(g.Term):
		r = v.meetHearsay(g)
		r.Admit = membership == Stranger
	case order == Later, order == Same && g.Term.hasAncestry() && !v.Current().hasAncestry():
		r = Response{News: News{Terms: []Term{g.Term}}, Admit: membership == Stranger}
	case order == Same: // A gateway may have stored the term, and been restarted before it stored the primary's row.
		r.Admit = membership == Stranger
	case order == Rival:
		r = v.meetRival(g)
		r.Admit = membership == Stranger
	}
	r.Offer = order == Earlier && g.From == v.Primary && g.Term.Primary != g.From && v.canOffer()
	r.Succeeded = order == Same && g.Role == Serving && v.Yielded != 0 && !v.Succeeded
	if bar := v.barIn(g); v.Claimed().Primary != v.Self {
		r.Bar = bar
	} else if !r.Wait { // A rival that bars this region has stopped it as any rival does, and an operator can choose either.
		r.Bar, r.Wait = bar, bar.By != ""
	}
	r.News.Refusal = v.refusalIn(g, r.Bar)
	r.Wait = r.Wait || g.Refuses && v.Membership(g.From) == Member
	return r
}

// meetHearsay is for a term that may be a successor or a rival. Only its primary's own word can tell, and until then this one neither
// follows nor serves. If that word does not come at once, it stops, or else a cut link would let it serve beside a successor.
func (v View) meetHearsay(g Greeting) Response {
	switch {
	case !v.Leads() || v.LastTerm(g.Term.Primary).Number >= g.Term.Number:
		return Response{}
	case v.HasWaited && !v.IsStopped():
		return v.stopFor(g.Term, false)
	}
	return Response{Wait: true}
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

// meetRival lets a primary that is serving go on beside one that is not.
func (v View) meetRival(g Greeting) Response {
	own := v.Claimed()
	stop := func(mutual bool) Response { return v.stopFor(g.Term, mutual) }
	switch {
	case g.Refuses, g.From == "": // A stranger is met again once it has been admitted.
		return Response{}
	case g.From != g.Term.Primary:
		// The rival is serving, and may be out of this region's reach, so only this one can stop. If it is lost, its follower stops nobody.
		if g.Role == Serving && own.hasAncestry() && g.Term.hasAncestry() {
			return stop(false)
		}
		return Response{}
	case !own.hasAncestry() || !g.Term.hasAncestry(): // The numbers are equal. The first name wins, as it did before level 13.
		return Response{Absorb: v.Leads() && v.Phase == "" && v.Self < g.From}
	case g.Role == Serving:
		return stop(v.IsServing() && v.barIn(g).By == "") // One that bars this term goes on.
	case g.Role == Stopped && g.Contests.ID != 0 && own.includes(g.Contests):
		return stop(true)
	case g.Role == Stopped, v.IsServing():
		return Response{}
	case v.HasWaited && !v.IsStopped():
		return stop(true)
	}
	return Response{Wait: true}
}

// stopFor is the response to a rival that this region may not serve beside.
func (v View) stopFor(rival Term, mutual bool) Response {
	own := v.Claimed()
	if own.Primary != v.Self { // A follower has nothing to stop, but must not have a lease if it is promoted.
		return Response{Wait: true}
	}
	news := News{Stop: Stop{rival, mutual}, StopIn: own.Number}
	if !v.IsStopped() {
		news.Ended = v.Stop.Rival.asAncestor()
	}
	return Response{News: news, Wait: true}
}
