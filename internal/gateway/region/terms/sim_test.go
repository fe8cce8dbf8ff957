package terms

import (
	"encoding/json"
	"flag"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 1500, "how many schedules TestSeeds runs")

// step does one random thing.
func (w *world) step(removals bool) {
	r, other, answered := w.regions[w.IntN(len(w.regions))], w.regions[w.IntN(len(w.regions))], w.IntN(4) > 0
	switch n := w.IntN(100); {
	case n < 35:
		w.greet(r, other, answered)
	case n < 50:
		w.note("%s finds every other out of reach", r.name)
		wasStopped := r.view().IsStopped()
		for name := range r.members {
			r.looks[name], r.waits[name] = true, 0
		}
		r.servedIn = 0
		w.require(!wasStopped || !r.serves(), "a cut link ends no stop")
		w.require(r.members[r.refusedBy] != Member || !r.serves(), "a primary that has learnt of its removal does not serve again")
	case n < 58:
		w.store(r)
		w.change(r, func(own *Record) { own.Fencing = false })
	case n < 63:
		w.note("%s restarts", r.name)
		r.restart()
	case n < 66:
		w.note("%s is paused", r.name)
		clear(r.looks)
	case n < 73:
		w.yield(r, answered)
	case n < 76:
		w.callOff(r, answered)
	case n < 78 && (!r.own().Leads() || w.IntN(4) == 0):
		w.choose(r)
	case n < 81:
		w.open(r)
	case n < 89:
		w.begin(r)
	case n < 92:
		w.overrule(r, other.name)
	case n < 94:
		w.note("%s takes a snapshot", r.name)
		r.snapshot = r.clone()
	case n < 95:
		w.note("%s is put back", r.name)
		r.disk = r.snapshot.clone()
		r.restart()
	case n < 96:
		r.skewMs = w.Int64N(2e9) - 1e9
	case n < 97:
		r.finalized = true
	case n < 98 && len(w.regions) < 5 && r.serves():
		w.note("%s enrols a follower", r.name)
		w.enrol(r)
	case removals && r.own().Leads() && r != other && r.members[other.name] != Stranger:
		w.note("%s removes %s", r.name, other.name)
		r.members[other.name], r.split[other.name] = Removed, r.split[other.name] || r.waits[other.name] > 0
	}
}

// settle lets every link work, and every switch end.
func (w *world) settle() {
	for range 8 {
		for _, r := range w.regions {
			for _, other := range w.regions {
				w.greet(r, other, true)
			}
			w.open(r)
			w.begin(r)
			w.store(r)
		}
	}
}

// requireOnePrimary has an operator choose any region, and name each rival once.
func (w *world) requireOnePrimary() {
	for _, r := range w.regions {
		r.finalized = true
	}
	w.settle()
	serving := slices.DeleteFunc(slices.Clone(w.regions), func(r *region) bool { return !r.serves() })
	w.require(len(serving) <= 1 || !w.knowEachOther(serving), "with working links, at most one region serves")
	leaders := slices.DeleteFunc(slices.Clone(w.regions), func(r *region) bool { return !r.own().Leads() })
	if len(leaders) == 0 { // The primary has been put back to when it was a follower.
		leaders = w.regions[:1]
		w.choose(leaders[0])
		w.begin(leaders[0])
		w.settle()
	}
	chosen := leaders[w.IntN(len(leaders))]
	named := map[string]bool{}
	for _, other := range slices.Concat(w.regions, w.regions) { // After a snapshot, it may learn of one rival only from another.
		if !named[other.name] && w.overrule(chosen, other.name) {
			named[other.name] = true
			w.settle()
		}
	}
	w.require(chosen.serves(), "the chosen region serves")
	for _, r := range w.regions {
		if chosen.members[r.name] != Stranger {
			w.require(r.own().Current().Compare(chosen.own().Current()) == Same, "all others follow it")
			w.require(w.upgrading || r.own().Ancestry.ID == chosen.own().Ancestry.ID, "they know its ancestry")
		}
	}
}

// knowEachOther is false if snapshots have left no region with the address of any other.
func (w *world) knowEachOther(regions []*region) bool {
	return regions[0].asks(regions[1].name) || regions[1].asks(regions[0].name)
}

// run returns the promise that a schedule breaks, if any.
func run(schedule func()) (promise broken) {
	defer func() {
		if failure := recover(); failure != nil {
			var ok bool
			if promise, ok = failure.(broken); !ok {
				panic(failure)
			}
		}
	}()
	schedule()
	return ""
}

func (w *world) check(t *testing.T, name any, schedule func()) {
	t.Helper()
	if promise := run(schedule); promise != "" {
		t.Fatalf("%v breaks the promise that %s:\n%s", name, promise, strings.Join(w.log, "\n"))
	}
}

func TestSeeds(t *testing.T) {
	seen := map[string]int{}
	for seed := range *seeds {
		w, removals := newWorld(seed, seed%4 == 0), seed%3 == 0
		w.check(t, seed, func() {
			for range 30 + w.IntN(150) {
				w.step(removals)
			}
			if !removals {
				w.requireOnePrimary()
			}
		})
		for event, count := range w.seen {
			seen[event] += count
		}
	}
	t.Log(seen)
	require.Len(t, slices.Collect(maps.Keys(seen)), 11, "every kind of event has happened")
}

// force promotes a region while it is cut off.
func (w *world) force(r *region) {
	w.choose(r)
	w.beginAlone(r)
}

// beginAlone ends any opening of a region that finds every other out of reach.
func (w *world) beginAlone(r *region) {
	w.begin(r)
	for name := range r.members {
		r.looks[name] = true
	}
}

func (w *world) switchTo(r *region) {
	w.yield(r, true)
	if r.own().Phase != Draining {
		w.choose(r)
	}
	w.open(r)
	w.beginAlone(r)
}

// meetAround has a region greet some others, and them greet it. Those do not reach each other.
func (w *world) meetAround(middle *region, others ...*region) {
	for range 4 {
		for _, other := range others {
			w.greet(middle, other, true)
			w.greet(other, middle, true)
		}
	}
}

// forceRemoved has east remove west, which north does not hear of, and west be forced, which north then follows.
func (w *world) forceRemoved(east, west, north *region) {
	east.members[west.name] = Removed
	w.force(west)
	w.greet(north, west, true)
}

// Each scenario begins with east as the primary of west and north.
var scenarios = map[string]func(w *world, east, west, north *region){
	"a promotion whose clock was ahead does not win over a later one": func(w *world, _, west, north *region) {
		west.skewMs, north.skewMs = 600_000, 0
		w.switchTo(west)
		w.force(north)
		west.restart()
		w.settle()
		w.require(north.serves() && west.view().IsStopped(), "the serving region goes on")
		w.overrule(north, west.name)
		w.settle()
		w.require(north.serves() && west.own().Primary == north.name, "one command ends a rivalry")
	},
	"a serving primary goes on beside a removed region, also after a restart": func(w *world, east, west, north *region) {
		east.members[west.name], north.members[west.name] = Removed, Removed
		w.force(west)
		w.settle()
		east.restart()
		w.settle()
		w.require(east.serves() && !west.serves(), "only the primary serves")
	},
	"both ends of a switch that was cut off are forced in turn": func(w *world, east, west, _ *region) {
		w.yield(west, true)
		w.force(east)
		w.force(west)
		east.restart()
		w.settle()
		w.require(west.serves() && east.view().IsStopped(), "the serving region goes on")
	},
	"a switch is called off while the region that yielded is being forced": func(w *world, east, west, _ *region) {
		w.yield(west, true)
		w.choose(east)
		forced := east.own().Claimed()
		w.callOff(east, true)
		w.require(east.own().Claimed().Compare(forced) == Same, "a region keeps the term that it has told others of")
	},
	"a switch that had ended is called off by a successor that was put back": func(w *world, east, west, _ *region) {
		west.snapshot = west.clone()
		w.switchTo(west)
		w.settle()
		west.disk = west.snapshot.clone()
		west.restart()
		w.callOff(east, true)
		w.require(east.own().Leads() && east.own().Promoted == east.own().Term, "a region that takes over resets its positions")
	},
	"a switch that never began is called off": func(w *world, east, west, _ *region) {
		w.yield(west, true)
		w.meetAround(east, west)
		w.callOff(east, true)
		w.require(east.own().Leads() && east.own().Promoted == 0, "a switch that is called off resets nothing")
	},
	"a successor that was already opening is forced": func(w *world, east, west, _ *region) {
		w.yield(west, true)
		w.open(west)
		w.force(east)
		w.force(west)
		east.restart()
		w.settle()
		w.require(west.serves() && east.view().IsStopped(), "the serving region goes on")
	},
	"a primary that never heard of its successor is chosen again": func(w *world, east, west, _ *region) {
		w.force(west)
		w.force(east)
		west.restart()
		w.settle()
		w.require(east.serves() && west.view().IsStopped(), "the serving region goes on")
	},
	"a region that was forced halfway through a switch and is put back takes over again": func(w *world, east, west, _ *region) {
		west.snapshot = west.clone()
		w.yield(west, true)
		w.force(west)
		w.settle()
		w.change(east, func(own *Record) { own.Fencing = false })
		west.disk = west.snapshot.clone()
		west.restart()
		w.settle()
		w.require(west.serves() && east.own().Primary == west.name, "one region serves")
	},
	"a removed region that was forced stays stopped when it is cut off again": func(w *world, east, west, north *region) {
		east.snapshot = east.clone()
		east.members[west.name] = Removed
		w.force(west)
		w.greet(west, east, true)
		west.restart()
		w.force(west)
		w.require(!west.serves(), "a primary that has learnt of its removal does not serve again")
		east.disk = east.snapshot.clone()
		east.restart()
		w.meetAround(west, east, north)
		w.require(!west.view().IsRefused(), "it is refused no longer once the other has forgotten that")
	},
	"so does one that has heard of that only from its follower": func(w *world, east, west, north *region) {
		w.forceRemoved(east, west, north)
		w.meetAround(north, east, west)
		west.restart()
		w.beginAlone(west)
		w.require(!west.serves(), "a primary that has learnt of its removal does not serve again")
	},
	"a bar stops a removed region though it has never heard of the one that gives it": func(w *world, east, west, north *region) {
		w.forceRemoved(east, west, north)
		w.meetAround(north, east)
		delete(west.members, east.name)
		w.greet(west, north, true)
		w.require(east.serves() && !west.serves(), "two regions that a third links do not both take writes")
	},
	"a term that repeats a number after a snapshot is no ancestor": func(w *world, east, west, north *region) {
		west.skewMs, west.snapshot = -1e9, west.clone()
		w.force(west)
		w.greet(north, west, true)
		w.switchTo(north)
		west.disk = west.snapshot.clone()
		west.restart()
		w.force(west)
		w.greet(west, north, true)
		w.require(west.view().IsStopped() && north.view().IsStopped() && east.own().Leads(), "the two are rivals")
	},
	"a primary that returns can ask a successor that it has never heard of": func(w *world, east, west, _ *region) {
		w.force(west)
		w.enrol(west)
		south := w.regions[3]
		w.switchTo(south)
		w.greet(south, east, true)
		w.require(east.own().Primary == south.name && east.asks(south.name), "it follows that one")
	},
	"an answer from before a rival heard of a serving primary ends no lease": func(w *world, _, west, north *region) {
		w.switchTo(west)
		w.force(north)
		west.restart()
		w.require(!w.meet(north, west.view().Greeting(north.name)).Wait, "the serving region goes on")
	},
	"a follower that finalizes learns its term's ancestry": func(w *world, _, west, north *region) {
		w.upgrading, north.finalized = true, false
		w.switchTo(west)
		w.greet(north, west, true)
		north.finalized = true
		w.greet(north, west, true)
		w.require(north.own().Ancestry.ID == west.own().Ancestry.ID, "no clock orders its next promotion")
	},
	"a primary stops if a follower reaches both it and its serving rival": func(w *world, east, west, north *region) {
		w.force(west)
		w.force(north)
		w.greet(east, north, true)
		east.servedIn = 0
		w.greet(west, east, true)
		w.require(west.serves(), "a follower of a lost rival stops nobody")
		w.greet(east, north, true)
		w.greet(west, east, true)
		w.require(west.view().IsStopped(), "two regions that reach each other do not both take writes")
		w.settle()
		w.require(north.serves(), "the rival goes on")
	},
	"a follower of a removed region can be brought back": func(w *world, east, west, north *region) {
		east.members[west.name] = Removed
		w.force(west)
		w.greet(north, west, true)
		w.settle()
		w.require(east.serves() && w.overrule(east, west.name), "the primary goes on, and can be chosen")
		w.settle()
		w.require(east.serves() && north.own().Primary == east.name, "the follower returns")
	},
	"a removed region stops if only its follower reaches the primary": func(w *world, east, west, north *region) {
		w.forceRemoved(east, west, north)
		w.meetAround(north, east, west)
		w.require(east.serves() && !west.serves(), "two regions that a third links do not both take writes")
		west.members[east.name], west.split[east.name] = Removed, true
		w.greet(west, north, true)
		w.require(west.serves(), "removing the other makes it a separate cluster")
	},
	"a removed region's follower that is promoted deposes no primary": func(w *world, east, west, north *region) {
		west.skewMs, east.skewMs = 1e9, 0
		w.forceRemoved(east, west, north)
		w.force(north)
		w.greet(east, north, true)
		w.greet(east, north, true)
		w.require(east.serves() && north.view().IsStopped(), "the primary goes on, and the other stops")
		east.restart()
		w.settle()
		w.require(east.serves() && !north.serves(), "a restart changes nothing")
		w.require(w.overrule(north, east.name), "the other can be chosen")
		w.settle()
		w.require(north.serves() && east.own().Primary == north.name, "one command ends a rivalry")
	},
	"nor does it take that primary's followers": func(w *world, east, west, north *region) {
		w.enrol(east)
		south := w.regions[3]
		w.settle()
		w.settle()
		w.forceRemoved(east, west, north)
		w.force(north)
		w.greet(south, east, true)
		w.meetAround(south, east, north)
		w.require(east.serves() && south.own().Primary == east.name && !north.serves(), "only the primary serves")
	},
	"a primary that returns follows a member that has replaced a removed region": func(w *world, east, west, north *region) {
		w.forceRemoved(east, west, north)
		w.force(north)
		east.restart()
		w.settle()
		w.require(north.serves() && east.own().Primary == north.name, "the serving region goes on")
	},
	"a follower that has missed a removed region's successor is only behind": func(w *world, east, west, north *region) {
		w.switchTo(west)
		w.settle()
		w.switchTo(east)
		east.members[west.name] = Removed
		w.meet(east, north.view().Greeting(east.name))
		w.require(east.view().Greeting(north.name).Bar == Bar{}, "its term is not barred")
	},
	"clusters that have split do not outbid each other": func(w *world, east, west, north *region) {
		w.forceRemoved(east, west, north)
		north.members[east.name] = Removed
		before := east.own().Term
		w.greet(east, north, true)
		w.require(east.own().Term == before, "the primary keeps its term")
	},
	"a stop on hearsay outlasts a cut link and a restart": func(w *world, east, west, north *region) {
		w.upgrading, east.finalized, north.finalized = true, false, false
		w.switchTo(west)
		west.record.Ancestry = Draw{ID: 1}.Child(west.name, north.own().Current()).Ancestry
		w.greet(north, west, true)
		w.force(north)
		w.greet(east, north, true)
		w.meetAround(east, west)
		w.store(west)
		west.restart()
		w.beginAlone(west)
		w.require(!west.serves(), "a primary does not serve beside one that may have replaced it")
		w.settle()
		w.require(north.serves() && west.own().Primary == north.name, "it follows that one on its own word")
	},
	"a primary that is put back to before it was forced takes over again": func(w *world, east, west, north *region) {
		west.snapshot = west.clone()
		w.force(west)
		w.settle()
		w.change(east, func(own *Record) { own.Fencing = false })
		west.disk = west.snapshot.clone()
		west.restart()
		w.settle()
		w.require(west.serves() && east.own().Primary == west.name && north.own().Term == west.own().Term, "one region serves")
	},
	"it does so from the region that it replaced, whichever it then followed": func(w *world, east, west, north *region) {
		west.snapshot = west.clone()
		w.switchTo(north)
		w.settle()
		w.force(west)
		w.settle()
		w.change(north, func(own *Record) { own.Fencing = false })
		west.disk = west.snapshot.clone()
		west.restart()
		w.settle()
		w.require(west.serves() && east.own().Primary == west.name, "one region serves")
	},
	"a region below level 13 does not make a rival pass for a successor": func(w *world, east, west, north *region) {
		w.upgrading, east.finalized, west.skewMs, north.skewMs = true, false, 0, 1e9
		w.force(west)
		w.force(north)
		north.restart()
		w.greet(east, north, true)
		w.greet(west, east, true)
		w.require(west.own().Leads() && !west.serves(), "a primary waits for the word of one that may have replaced it")
		w.beginAlone(west)
		w.greet(west, north, true)
		w.settle()
		w.require(west.serves(), "it then goes on beside a rival that has stopped")
		w.overrule(west, north.name)
		w.settle()
		w.require(east.own().Primary == west.name && north.own().Primary == west.name, "one command ends a rivalry")
	},
	"removing one rival does not hide the next": func(w *world, east, west, north *region) {
		west.skewMs, north.skewMs, east.skewMs = 1e9, 0, 0
		w.force(west)
		w.enrol(east)
		south := w.regions[3]
		south.skewMs, north.members[south.name] = 0, Member
		w.force(north)
		w.force(south)
		w.greet(north, west, true)
		north.members[west.name], north.split[west.name] = Removed, true
		w.greet(north, south, true)
	},
	"a switch ends though the answer that began it is lost": func(w *world, _, west, _ *region) {
		w.yield(west, false)
		w.settle()
		w.require(west.serves(), "the successor serves")
	},
	"a removed region's successor stops no primary": func(w *world, east, west, _ *region) {
		east.members[west.name] = Removed
		w.force(west)
		w.enrol(west)
		south := w.regions[3]
		w.switchTo(south)
		w.greet(south, east, true)
		w.require(east.serves(), "the primary goes on")
		east.restart()
		w.greet(south, east, true)
		w.require(east.own().Leads(), "nor does it follow that stranger after a restart")
	},
	"clusters that have removed each other ignore each other's switches": func(w *world, east, west, north *region) {
		east.members[west.name] = Removed
		w.force(west)
		west.members[east.name], west.members[north.name] = Removed, Removed
		w.enrol(east)
		south := w.regions[3]
		w.switchTo(south)
		w.settle()
		west.restart()
		w.settle()
		w.require(south.serves() && west.serves() && west.members[south.name] == Stranger, "both serve")
	},
	"a follower that is away for few enough switches follows by itself": func(w *world, east, west, north *region) {
		for i := range 3 * MaxAncestors {
			w.switchTo([]*region{west, east}[i%2])
			if i%(MaxAncestors-1) == 0 {
				w.greet(north, []*region{west, east}[i%2], true)
				w.require(north.own().Term == west.own().Term, "the follower has the term")
			}
		}
	},
	"a region that was promoted below level 13 is followed by its number": func(w *world, east, west, north *region) {
		w.upgrading = true
		w.switchTo(west)
		w.greet(north, west, true)
		north.finalized, north.news = false, News{}
		north.record = north.record.Under(Term{Number: west.own().Term, Primary: west.name})
		w.force(north)
		north.finalized = true
		w.greet(east, north, true)
		w.switchTo(east)
		w.greet(west, east, true)
		w.require(west.own().Primary == east.name, "a term from before that promotion is an ancestor")
	},
}

func TestScenarios(t *testing.T) {
	for name, scenario := range scenarios {
		w := newWorld(1, false)
		w.check(t, name, func() {
			w.settle()
			scenario(w, w.regions[0], w.regions[1], w.regions[2])
		})
	}
}

func TestTheLargestRecordFitsARowOfControl(t *testing.T) {
	name, d := strings.Repeat("x", 63), Draw{NowMs: math.MaxInt64, ID: math.MaxUint64}
	term := Term{Primary: name}
	for range 2 * MaxAncestors {
		term = d.Child(name, term)
	}
	own := Record{Self: name, Secret: name, Stop: Stop{Rival: term}}.Under(term)
	own.Stop.Rival = term
	own.Force(d)
	data, err := json.Marshal(own)
	require.NoError(t, err)
	require.Less(t, len(data), 15<<10)
}
