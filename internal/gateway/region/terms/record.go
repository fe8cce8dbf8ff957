package terms

import (
	"cmp"
	"reflect"
)

// Phase is how far a region has come in taking over.
type Phase string

const (
	// Draining means that the primary has yielded, and that the last of its changes are being copied.
	Draining Phase = "draining"
	// Opening means that no gateway may begin to copy. Once that is in force at all of them, the region takes writes.
	Opening Phase = "opening"
)

// Record is what a region knows of itself. Its control stores it, and each step of a switch is one conditional write of it.
type Record struct {
	Self string `json:"self"`
	// Secret proves it to the others.
	Secret string `json:"secret"`
	// Term, Primary and Ancestry are the parts of Current, laid out as release 0.7.0 stored the first two.
	Term     uint64   `json:"term"`
	Primary  string   `json:"primary"`
	Ancestry Ancestry `json:"ancestry,omitzero"`
	// Promoted is the term in which this region last took over from another.
	Promoted uint64 `json:"promoted,omitempty"`
	// Forced is the last term that it ended without that term's primary, or whose primary left it the resets of such a switch.
	Forced uint64 `json:"forced,omitempty"`
	// Seized is the last term that it ended by force. Unlike Forced, it says that pushes may be missing from that very switch.
	Seized uint64 `json:"seized,omitempty"`
	// LeadsSince is the first of the terms that this primary has led on end, if it has had several.
	LeadsSince uint64 `json:"leads_since,omitempty"`
	// Backlog is the last term whose primary handed it calls that the cluster's webhook may be owed.
	Backlog uint64 `json:"backlog,omitempty"`
	// Yielded is the term that this region gave up to Primary, which may still copy from it under that term.
	Yielded uint64 `json:"yielded,omitempty"`
	// Deposed says that Primary once took that term by force, and so may lack its last writes. See Offer.
	Deposed bool `json:"deposed,omitempty"`
	// Succeeded says that Primary has been heard serving in the term that this region yielded to it. See Resume.
	Succeeded bool `json:"succeeded,omitempty"`
	// Phase, and the term that this region is to begin, are set while it takes over.
	Phase        Phase    `json:"phase,omitempty"`
	Next         uint64   `json:"next,omitempty"`
	NextAncestry Ancestry `json:"next_ancestry,omitzero"`
	// Declined is the term that this region was to begin, in a switch that Primary has called off.
	Declined uint64 `json:"declined,omitempty"`
	// Fencing says that this region was the primary, and that some gateway of its may still acknowledge writes.
	// It copies nothing meanwhile.
	Fencing bool `json:"fencing,omitempty"`
	// Refused says that a primary has answered that it has removed this region, and that none has accepted it since.
	// A removed region gets no rows, so it must remember that here, through restarts and switches.
	Refused bool `json:"refused,omitempty"`
	// RefusedBy names a region that has told this primary that it will not follow it, because of a removal. See View.IsRefused.
	RefusedBy string `json:"refused_by,omitempty"`
	// Stop is set while a rival keeps this primary from serving.
	Stop Stop `json:"stop,omitzero"`
}

// Stop is why a primary does not serve. It is stored, so that neither a restart nor a cut link ends it.
type Stop struct {
	Rival Term `json:"rival"`
	// Mutual says that the rival must stop too, as both or neither were serving when they met.
	Mutual bool `json:"mutual,omitempty"`
}

func (s Stop) isSet() bool { return s.Rival.Primary != "" }

// Equal is ==.
func (own Record) Equal(other Record) bool { return reflect.DeepEqual(own, other) }

// Leads reports whether the region is the primary of its term. It may not be serving.
func (own Record) Leads() bool { return own.Primary == own.Self }

// Current returns the region's term.
func (own Record) Current() Term { return Term{own.Term, own.Primary, own.Ancestry} }

// Claimed returns the term that the region tells the others of. One that is opening names the term that it is about to begin,
// so that none of its answers lets the last primary go on.
func (own Record) Claimed() Term {
	if own.Phase == Opening {
		return own.next()
	}
	return own.Current()
}

func (own Record) next() Term { return Term{own.Next, own.Self, own.NextAncestry} }

// HasLedSince reports whether the region has been the primary in a term and in all that followed, so that it has every write of that term.
func (own Record) HasLedSince(term uint64) bool {
	return own.Leads() && cmp.Or(own.LeadsSince, own.Term) <= term && term <= own.Term
}

// Under returns the record for a new term, whose primary may be the region itself.
func (own Record) Under(t Term) Record {
	next := Record{
		Self: own.Self, Secret: own.Secret, Term: t.Number, Primary: t.Primary, Ancestry: t.Ancestry,
		Promoted: own.Promoted, Forced: own.Forced, Seized: own.Seized, Backlog: own.Backlog,
	}
	if !next.Leads() {
		next.Fencing, next.Refused = own.Fencing || own.Leads(), own.Refused
		return next
	}
	if next.RefusedBy = own.RefusedBy; own.Leads() {
		next.LeadsSince = cmp.Or(own.LeadsSince, own.Term)
	}
	if own.Stop.isSet() && t.Compare(own.Stop.Rival) != Later {
		next.Stop = own.Stop
	}
	return next
}

// Yield is the first step of a planned switch: the primary of a term begins to follow its successor, in a term that the successor
// has yet to begin. It may be repeated, and reports whether the region has yielded that term to that successor.
func (own *Record) Yield(term uint64, to string, d Draw) bool {
	if own.Leads() && own.Term == term && own.Phase == "" {
		*own = own.Under(d.Child(to, own.Current()))
		own.Yielded = term
	}
	return own.HasYielded(term, to)
}

// HasYielded reports whether the region has given up a term to a successor, and has heard of no later one.
func (own Record) HasYielded(term uint64, to string) bool {
	return own.Primary == to && own.Yielded == term
}

// Offer is for a former primary whose successor was forced, and has then been put back to when it was a follower. Each would follow the
// other for ever. This region has copied the successor's pushes since, so it yields after the event, and the two end a planned switch.
func (own *Record) Offer() {
	if own.canOffer() {
		own.Yielded, own.Deposed = own.Ancestry.Ancestors[0].Number, true
	}
}

func (own Record) canOffer() bool {
	parents := own.Ancestry.Ancestors
	return !own.Leads() && own.Phase == "" && own.Yielded == 0 && !own.Fencing && len(parents) > 0 && parents[0].Primary == own.Self
}

// Drain is the successor's first step. A region that is being forced meanwhile keeps the term that it has told others of.
func (own *Record) Drain(next Term) {
	if own.Phase == "" {
		own.Phase, own.Next, own.NextAncestry = Draining, next.Number, next.Ancestry
	}
}

// Open is its second, once it has copied everything.
func (own *Record) Open() {
	if own.Phase == Draining {
		own.Phase = Opening
	}
}

// Force is the first step of a forced promotion. It always draws a new term, even halfway through a planned switch.
// The region that yielded knows the term of that switch, and may have been forced into a child of it and then been lost.
// That promotion is the older one, and must meet this one as a rival and not as its successor.
func (own *Record) Force(d Draw) {
	parents := []Term{own.Current()}
	if own.Phase != "" {
		parents = append(parents, own.next())
	}
	next := d.Child(own.Self, parents...)
	own.Phase, own.Next, own.NextAncestry = Opening, next.Number, next.Ancestry
	own.Seized = own.Term
}

// Begin makes a region that is opening the primary.
func (own *Record) Begin() {
	if own.Phase == Opening {
		own.takeOver(own.Claimed())
	}
}

// takeOver is for a term before which another region may have used the next positions of any repository.
func (own *Record) takeOver(t Term) {
	*own = own.Under(t)
	own.Promoted = t.Number
}

// Decline is how a successor calls off a planned switch: it follows the region that yielded again, in a child of the term that it was
// to begin. It may be repeated, and reports whether the switch is off. One that is opening may have been heard, and so cannot decline.
func (own *Record) Decline(from string, yielded uint64, next Term, d Draw) bool {
	if own.Primary == from && own.Term == yielded && own.Phase != Opening {
		*own = own.Under(d.Child(from, next))
		own.Declined = next.Number
	}
	return own.Primary == from && own.Declined == next.Number && own.Phase != Opening
}

// Resume is the other side of that: the region that yielded leads the term which its successor has drawn for it.
// If an operator has forced it meanwhile, it keeps that promotion.
//
// A successor that has led and was then put back to a snapshot declines too. It has shown positions and called webhooks that this region
// may not have copied, so that ends as a forced promotion does.
func (own *Record) Resume(t Term) {
	switch {
	case own.Phase != "":
	case own.Deposed || own.Succeeded:
		own.Forced, own.Seized = own.Term, own.Term
		own.takeOver(t)
	default:
		*own = own.Under(t)
	}
}

// Absorb has a primary go on in a child of its own term and of others, so that the regions in all of them follow it.
func (own *Record) Absorb(others []Term, d Draw) {
	if own.Leads() && own.Phase == "" {
		own.takeOver(d.Child(own.Self, append([]Term{own.Current()}, others...)...))
	}
}

// Renew has a primary go on in a child of its own term alone, which is a rival of any promotion that it has missed.
// So no region that was forced earlier, and then lost, can return and depose it.
func (own *Record) Renew(d Draw) {
	if own.Leads() && own.Phase == "" {
		*own = own.Under(d.Child(own.Self, own.Current()))
	}
}

// Sidestep is Renew beside a term that this primary will not follow, so that the two stay apart when it restarts.
// The new number is above that term's, by which View.bars later knows an operator's choice between them.
func (own *Record) Sidestep(barred Term, d Draw) {
	d.NowMs = max(d.NowMs, barred.Number+1)
	own.Renew(d)
}

// Overrule is an operator's choice of this primary over some rivals. Unless it is serving, one of them may be, so it opens as a forced
// promotion does, and must outlast that one's lease before it begins.
func (own *Record) Overrule(rivals []Term, serving bool, d Draw) {
	next := d.Child(own.Self, append([]Term{own.Claimed()}, rivals...)...)
	own.Phase, own.Next, own.NextAncestry = Opening, next.Number, next.Ancestry
	own.Forced, own.RefusedBy = next.Number, "" // Webhooks may have heard from both.
	if serving {
		own.Begin()
	}
}
