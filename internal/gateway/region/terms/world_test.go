package terms

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// This file is a model of what gateways do around the terms: one gateway for each region, its control, and the links.
// It also keeps the true ancestry of every term, by which it checks each step.

// disk is what a region's control has stored.
type disk struct {
	record  Record
	members map[string]Membership
	// split has the removed regions that are no longer asked.
	split map[string]bool
	// chosenAt, refusedBy and lossy are the truth, which a snapshot undoes with the rest. The first is the step at which an operator
	// last forced the region, the second a region that has said that it removed this primary, and the last a term that it took by force.
	chosenAt  int
	refusedBy string
	lossy     uint64
}

func (d disk) clone() disk {
	d.members, d.split = maps.Clone(d.members), maps.Clone(d.split)
	return d
}

type region struct {
	disk
	snapshot disk
	name     string
	news     News
	// looks has the regions that have let this one go on, and waits counts the greetings on end in which one has not.
	looks map[string]bool
	waits map[string]int
	heard map[string]Term
	// bar is the last that another region gave in its own name.
	bar Bar
	// skewMs is how wrong its clock is.
	skewMs int64
	// finalized is false while it runs as release 0.7.0 did, which left terms without an ancestry in the records of today.
	finalized bool
	// servedIn is the term in which its primary last answered that it was serving.
	servedIn uint64
}

func (r *region) own() Record { return r.record.After(r.news) }

// asks reports whether a region greets another.
func (r *region) asks(other string) bool {
	return other != r.name && (r.members[other] == Member || r.members[other] == Removed && r.own().Leads() && !r.split[other])
}

func (r *region) view() View {
	v := View{Record: r.own(), HasLease: true}
	v.Membership = func(name string) Membership { return r.members[name] }
	v.LastTerm, v.HeardBar = func(name string) Term { return r.heard[name] }, r.bar
	v.PrimaryServes = r.servedIn == v.Term && !v.Leads()
	for name := range r.members {
		v.HasLease = v.HasLease && (r.looks[name] || !r.asks(name))
	}
	return v
}

// readable returns another region's term as this one stores it.
func (r *region) readable(t Term) Term {
	if !r.finalized {
		t.Ancestry = Ancestry{}
	}
	return t
}

func (r *region) serves() bool { return r.view().IsServing() }

// restart loses all that control has not stored.
func (r *region) restart() {
	r.news, r.looks, r.waits, r.heard = News{}, map[string]bool{}, map[string]int{}, map[string]Term{}
	r.bar, r.servedIn = Bar{}, 0
}

// broken ends a run.
type broken string

type world struct {
	*rand.Rand
	regions []*region
	nowMs   int64
	// ancestors is the truth. It is complete only if every region has been finalized from the start.
	ancestors map[Ancestor]map[Ancestor]bool
	// bornAt has the step at which each term was drawn.
	bornAt    map[Ancestor]int
	upgrading bool
	seen      map[string]int
	log       []string
}

func newWorld(seed uint64, upgrading bool) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), nowMs: 1e12, upgrading: upgrading,
		ancestors: map[Ancestor]map[Ancestor]bool{}, bornAt: map[Ancestor]int{}, seen: map[string]int{},
	}
	first := w.add("r0", Term{Number: uint64(w.nowMs), Primary: "r0"}, map[string]Membership{})
	w.enrol(first)
	w.enrol(first)
	return w
}

func (w *world) add(name string, t Term, members map[string]Membership) *region {
	members[name] = Member
	r := &region{name: name, finalized: !w.upgrading || w.IntN(2) == 0, skewMs: []int64{0, 0, -1e9, 1e9}[w.IntN(4)]}
	r.disk = disk{record: Record{Self: name}.Under(t), members: maps.Clone(members), split: map[string]bool{}}
	r.snapshot = r.clone()
	r.restart()
	w.regions = append(w.regions, r)
	return r
}

func (w *world) enrol(at *region) {
	r := w.add(fmt.Sprint("r", len(w.regions)), at.own().Current(), at.members)
	r.split, r.finalized = maps.Clone(at.split), r.finalized || at.own().Current().hasAncestry()
}

func (w *world) named(name string) *region {
	return w.regions[slices.IndexFunc(w.regions, func(r *region) bool { return r.name == name })]
}

func (w *world) note(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *world) require(holds bool, promise string) {
	if !holds {
		panic(broken(promise))
	}
}

func (w *world) draw(r *region) Draw {
	w.nowMs += w.Int64N(3)
	d := Draw{NowMs: uint64(w.nowMs + r.skewMs)}
	if r.finalized {
		d.ID = w.Uint64()&^(numberSpread-1) | 1<<63 // Numbers then repeat as often as they can.
	}
	return d
}

// born records a new term's true ancestors.
func (w *world) born(t Term, parents ...Term) {
	all := map[Ancestor]bool{}
	for _, parent := range parents {
		all[parent.asAncestor()] = true
		maps.Copy(all, w.ancestors[parent.asAncestor()])
		w.require(t.Number > parent.Number, "a term's number is above its parents'")
	}
	w.ancestors[t.asAncestor()], w.bornAt[t.asAncestor()] = all, len(w.log)
	w.require(len(t.Ancestry.Ancestors) <= MaxAncestors, "an ancestry is bounded")
}

func (w *world) descends(t, u Term) bool { return w.ancestors[t.asAncestor()][u.asAncestor()] }

func (w *world) areRivals(t, u Term) bool {
	return !w.upgrading && t.asAncestor() != u.asAncestor() && !w.descends(t, u) && !w.descends(u, t)
}

// change is one write to control, which stores the news too.
func (w *world) change(r *region, edit func(*Record)) {
	own := r.own()
	edit(&own)
	data, err := json.Marshal(own)
	r.record = Record{}
	w.require(err == nil && json.Unmarshal(data, &r.record) == nil && r.record.Equal(own), "a record is read as it was stored")
	r.news.Refusal = Refusal{}
}

func (w *world) store(r *region) { w.change(r, func(*Record) {}) }

// meet has a region act on a greeting, as a gateway does.
func (w *world) meet(r *region, g Greeting) Response {
	before := r.view()
	before.HasWaited = r.waits[g.From] >= 3
	g.Term = r.readable(g.Term)
	response := before.Meet(g)
	if response.Admit {
		r.members[g.Term.Primary], r.looks[g.Term.Primary] = Member, true
	}
	if !r.own().After(response.News).Equal(r.own()) {
		r.news = r.news.With(response.News)
	}
	if r.members[g.From] == Member {
		r.heard[g.From] = g.Term
	}
	if response.Bar.By == g.From || r.bar.By == g.From {
		r.bar = response.Bar
	}
	if now := r.own(); now.Term != before.Term {
		w.seen["a region follows"]++
		w.require(!now.Leads(), "no greeting makes a region lead")
		w.require(now.Term > before.Term, "a region's number rises")
		w.require(w.upgrading || w.descends(now.Current(), before.Claimed()), "a region follows only a descendant of its term")
		w.require(before.Membership(now.Primary) != Removed, "nobody follows a removed region")
		w.require(!before.IsServing() || !w.promotedSince(now.Current(), before),
			"a removed region's promotion deposes no primary that is serving")
		w.require(w.upgrading || before.Claimed().Primary != r.name || w.bornAt[now.Current().asAncestor()] > r.chosenAt,
			"no earlier promotion deposes a region that an operator has forced")
		r.refusedBy = ""
		w.require(now.Fencing || !before.Leads() && !before.Fencing, "a former primary copies nothing until it is fenced")
	}
	w.noteRefusal(r, g, response)
	switch {
	case response.TakeOver:
		w.change(r, func(own *Record) { own.Drain(g.Term) })
	case response.Absorb:
		w.seen["a primary absorbs a term"]++
		w.change(r, func(own *Record) { own.Absorb([]Term{g.Term}, w.draw(r)) })
		w.born(r.own().Current(), before.Current(), g.Term)
	case response.Sidestep:
		w.seen["a primary sidesteps a term"]++
		w.change(r, func(own *Record) { own.Sidestep(g.Term, w.draw(r)) })
		w.born(r.own().Current(), before.Current())
		w.require(r.serves() && r.own().Promoted == before.Promoted, "a primary that sidesteps goes on as it was")
	case response.Offer:
		w.seen["a former primary offers its term"]++
		w.change(r, (*Record).Offer)
		w.require(r.own().Deposed, "a term that was taken by force does not pass for one whose writes have all crossed")
	case response.Succeeded:
		w.change(r, func(own *Record) { own.Succeeded = true })
	case response.Split:
		w.seen["clusters split"]++
		r.split[g.From] = true
	}
	return response
}

// noteRefusal keeps the truth of refusedBy. Control is taken to be up, so that no restart loses a refusal.
func (w *world) noteRefusal(r *region, g Greeting, response Response) {
	by := response.Bar.By
	if g.Removed && r.members[g.Term.Primary] != Removed {
		by = g.From
	}
	switch {
	case r.own().Claimed().Primary != r.name:
	case r.members[by] == Member && r.members[r.refusedBy] != Member:
		w.seen["a primary learns that it was removed"]++
		r.refusedBy = by
		w.store(r)
	case g.From == r.refusedBy && by == "" && !g.Refuses:
		r.refusedBy = ""
		w.store(r)
	}
}

// removedIn returns the promotions of removed regions that a term comes from, and that a region's own does not.
func (w *world) removedIn(t Term, v View) (all []Ancestor) {
	own := v.Claimed().asAncestor()
	for a := range w.ancestors[t.asAncestor()] {
		if !w.upgrading && v.Membership(a.Primary) == Removed && a != own && !w.ancestors[own][a] {
			all = append(all, a)
		}
	}
	return all
}

// promotedSince reports whether one of those came after the region's own term.
func (w *world) promotedSince(t Term, v View) bool {
	return slices.ContainsFunc(w.removedIn(t, v), func(a Ancestor) bool { return w.ancestors[a][v.Current().asAncestor()] })
}

// greet is a question and, unless that is lost, its answer.
func (w *world) greet(a, b *region, answered bool) {
	if !a.asks(b.name) {
		return
	}
	w.note("%s greets %s, answered: %v", a.name, b.name, answered)
	wasA, wasB := a.view(), b.view()
	question, removed := wasA.Greeting(b.name), a.members[b.name] == Removed
	if question.Refuses = removed; removed || b.members[a.name] != Member {
		unproven := question
		unproven.From = ""
		w.meet(b, unproven)
	}
	accepted := !removed && b.members[a.name] == Member
	if accepted {
		w.meet(b, question)
	}
	if b.members[a.name] == Removed && b.members[question.Term.Primary] == Removed {
		w.require(b.serves() || !wasB.IsServing(), "a removed region's question stops no primary")
	}
	if !answered {
		return
	}
	answer := b.view().Greeting(a.name)
	if answer.Refuses = !accepted; !accepted {
		answer.Yielded, answer.Bar, answer.Removed = 0, Bar{}, !removed && b.members[a.name] == Removed
	}
	if removed && answer.Term.Primary != b.name {
		a.looks[b.name] = true
	} else if a.looks[b.name] = !w.meet(a, answer).Wait; !a.looks[b.name] {
		a.waits[b.name]++
	}
	if a.own().Primary == b.name {
		if a.servedIn = 0; answer.Role == Serving && answer.Term.Primary == b.name {
			a.servedIn = answer.Term.Number
		}
	}
	if a.looks[b.name] {
		a.waits[b.name] = 0
	}
	if accepted && !b.own().Leads() == a.own().Leads() && a.own().Term == b.own().Term && a.own().Primary == b.own().Primary {
		shareMembers(a, b)
	}
	w.checkMeeting(a, b, wasA, wasB, accepted)
}

// shareMembers merges the tables of a primary and its follower.
func shareMembers(a, b *region) {
	for _, pair := range [][2]*region{{a, b}, {b, a}} {
		from, to := pair[0], pair[1]
		for name, membership := range from.members {
			if to.members[name] == Stranger {
				to.looks[name] = true
			}
			if name != to.name && name != from.name {
				to.members[name], to.split[name] = max(to.members[name], membership), to.split[name] || from.split[name]
			}
		}
	}
}

// checkMeeting has the promises about two regions that have just exchanged greetings.
func (w *world) checkMeeting(a, b *region, wasA, wasB View, accepted bool) {
	theirs, bothLead := wasB.Claimed(), wasA.Leads() && wasB.Claimed().Primary == b.name
	switch {
	case a.members[b.name] == Removed:
		w.require(a.serves() || !wasA.IsServing(), "a removed region's answer stops no primary that is serving")
		if b.own().Leads() && bothLead && !wasA.IsServing() && (w.descends(theirs, wasA.Claimed()) || w.areRivals(theirs, wasA.Claimed())) {
			w.seen["a removed region keeps a primary from starting"]++
			w.require(w.upgrading || !a.looks[b.name], "a primary does not start beside a removed region that has replaced it")
		}
	case !accepted:
		w.require(!a.serves() || a.members[theirs.Primary] == Removed, "a primary that a member refuses does not serve")
	case bothLead && (wasA.IsServing() && len(w.removedIn(theirs, wasA)) > 0 || wasB.IsServing() && len(w.removedIn(wasA.Claimed(), wasB)) > 0):
		// The question was made before its answer showed what to bar, and a bar ends a lease only in an answer.
		b.looks[a.name] = b.looks[a.name] && !w.meet(b, a.view().Greeting(b.name)).Wait
		w.require(!a.serves() || !b.serves(), "a primary and a removed region's successor do not both serve")
	case bothLead && w.areRivals(wasA.Claimed(), theirs):
		w.checkRivals(a, b, wasA, wasB)
	case !w.upgrading:
		w.require(!a.serves() || b.own().Claimed().Primary != b.name, "no primary serves on an answer of another's")
	}
}

func (w *world) checkRivals(a, b *region, wasA, wasB View) {
	stopped := func(r *region) bool { return r.view().IsStopped() }
	contested := wasA.IsStopped() && wasA.Stop.Mutual || wasB.IsStopped() && wasB.Stop.Mutual
	w.require(!a.serves() || !b.serves(), "two rivals that have met do not both serve")
	switch {
	case wasA.IsServing() && wasB.IsServing():
		w.seen["two serving rivals meet"]++
		w.require(stopped(a) && stopped(b), "two rivals that are serving both stop")
	case contested:
	case wasA.IsServing():
		w.seen["a serving rival meets another"]++
		w.require(a.serves() && stopped(b), "of two rivals, the one that is serving goes on and the other stops")
	case wasB.IsServing():
		w.require(b.serves() && stopped(a), "of two rivals, the one that is serving goes on and the other stops")
	case !wasA.IsStopped() && wasB.IsStopped():
		w.require(a.looks[b.name], "a primary starts again beside a rival that it has stopped")
	case !wasA.IsStopped():
		w.require(!a.looks[b.name], "of two rivals that are not serving, neither starts")
		w.require(stopped(a) || a.waits[b.name] <= 3, "and no cut link lets them start later")
	}
}

// yield is the call with which a follower begins a planned switch.
func (w *world) yield(follower *region, answered bool) {
	was := follower.own()
	primary := w.named(was.Primary)
	if was.Leads() || was.Phase != "" || primary.members[follower.name] != Member || !primary.serves() || primary.own().Term != was.Term {
		return
	}
	w.note("%s yields to %s, answered: %v", primary.name, follower.name, answered)
	given := primary.own().Current()
	w.change(primary, func(own *Record) {
		w.require(own.Yield(was.Term, follower.name, w.draw(primary)), "a primary can yield")
	})
	w.born(primary.own().Current(), given)
	w.require(!primary.serves(), "a primary that has yielded does not serve")
	if answered {
		w.change(follower, func(own *Record) { own.Drain(follower.readable(primary.own().Current())) })
	}
}

func (w *world) callOff(former *region, answered bool) {
	was := former.own()
	successor := w.named(was.Primary)
	if was.Yielded == 0 || successor.members[former.name] != Member {
		return
	}
	w.note("%s calls off its switch to %s, answered: %v", former.name, successor.name, answered)
	before, off := successor.own(), false
	w.change(successor, func(own *Record) {
		off = own.Decline(former.name, was.Yielded, successor.readable(was.Current()), w.draw(successor))
	})
	if !off {
		return
	}
	if again := successor.own().Current(); again.Number != before.Term {
		w.seen["a switch is called off"]++
		w.born(again, was.Current())
		w.require(before.Phase != Opening, "a successor that may have been heard as the primary does not decline")
	}
	if answered {
		w.change(former, func(own *Record) { own.Resume(former.readable(successor.own().Current())) })
	}
}

// open is the step of a planned switch after the successor has copied everything.
func (w *world) open(r *region) {
	if r.own().Phase == Draining {
		w.note("%s opens", r.name)
		w.change(r, (*Record).Open)
		w.require(r.view().Greeting("").Term.Primary == r.name, "a region that is opening names itself")
	}
}

// choose is `promote --accept-loss`, at any step of a switch, or at a primary.
func (w *world) choose(r *region) {
	was := r.own()
	if was.Leads() && was.Phase != "" {
		return
	}
	w.note("%s is forced from %q", r.name, was.Phase)
	r.chosenAt = len(w.log)
	if was.Leads() {
		w.change(r, func(own *Record) { own.Renew(w.draw(r)) })
		w.require(r.own().HasLedSince(was.Term), "a write is not in doubt because its primary has begun another term")
	} else {
		w.change(r, func(own *Record) { own.Force(w.draw(r)) })
		r.lossy = was.Term
	}
	if now := r.own().Claimed(); was.Phase == "" {
		w.born(now, was.Current())
	} else if now.Number != was.Next {
		w.born(now, was.Current(), was.next())
	}
	w.require(r.view().Greeting("").Term.Primary == r.name, "a region that is opening names itself")
}

func (w *world) begin(r *region) {
	if r.own().Phase == Opening {
		w.note("%s begins", r.name)
		wasStopped := r.view().IsStopped() && w.areRivals(r.own().Claimed(), r.own().Stop.Rival)
		ended := r.own().Term
		w.change(r, (*Record).Begin)
		w.require(r.lossy != ended || r.own().Seized == ended, "a forced switch does not pass for one that lost nothing")
		w.require(r.view().IsStopped() || !wasStopped, "a new term of its own ends no stop but by the rival that it overrules")
		w.require(r.own().Promoted == r.own().Term, "a region that takes over resets its positions")
	}
}

// rivalsOf returns what `promote --over` finds.
func (r *region) rivalsOf(name string) (rivals []Term) {
	add := func(from string, t Term) {
		if (from == name || t.Primary == name) && r.view().Conflicts(t) {
			rivals = append(rivals, t)
		}
	}
	add("", r.own().Stop.Rival)
	for _, from := range slices.Sorted(maps.Keys(r.heard)) {
		add(from, r.heard[from])
	}
	return rivals
}

func (w *world) overrule(r *region, name string) bool {
	was, rivals := r.view(), r.rivalsOf(name)
	if !was.Leads() || len(rivals) == 0 || !r.finalized {
		return false
	}
	w.note("%s is chosen over %s", r.name, name)
	w.seen["an operator chooses"]++
	r.refusedBy = ""
	w.change(r, func(own *Record) { own.Overrule(rivals, was.IsServing(), w.draw(r)) })
	w.born(r.own().Claimed(), append(rivals, was.Claimed())...)
	w.require(r.serves() == was.IsServing(), "a choice neither interrupts a primary, nor lets one serve before its rival's lease has ended")
	return true
}
