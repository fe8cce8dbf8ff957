package sim

import (
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestScenariosOfRenames(t *testing.T) {
	t.Run("a name has one holder, however gateways race and die", raceForNames)
	playAll(t, []scenario{{"a push waits behind a transfer", (*scene).pushBehindATransfer}})
}

func (s *scene) pushBehindATransfer() {
	s.create(s.a)
	meta := s.r.head().Meta
	release := s.jam(traffic{kind: records})
	renamed := s.push(s.g1, protocol.NamePush(meta, protocol.Renamed(s.r.name, meta, "newco/app")))
	rival := s.push(s.g2, protocol.NamePush(meta, protocol.Renamed(s.r.name, meta, "third/app")))
	ours, theirs := s.r.child(nil), s.r.child(nil)
	byNewOwner := pushOf(update(refX, nil, ours))
	byNewOwner.Name = "newco/app"
	allowed, late := s.push(s.g1, byNewOwner, ours), s.push(s.g2, pushOf(update(refX, nil, theirs)), theirs)
	release()
	s.wait(time.Second)
	s.accepted(renamed)
	s.accepted(allowed)
	require.Equal(s.t, pb.Verdict_RENAMED, rival.Outcome.GetVerdict())
	require.Equal(s.t, pb.Verdict_RENAMED, late.Outcome.GetVerdict())

	// In a race the coordinator answers the losers itself, and must not tell the old owner what the reference holds.
	release = s.jam(traffic{kind: records})
	racer := func(old *commit) (*commit, *router.Answer) {
		c := s.r.child(old)
		push := pushOf(update(refX, old, c))
		push.Name = "newco/app"
		return c, s.push(s.g1, push, c)
	}
	first, _ := racer(ours)
	_, allowed = racer(first)
	late = s.push(s.g1, pushOf(update(refX, nil, theirs)), theirs)
	release()
	s.wait(time.Second)
	s.accepted(allowed)
	require.Equal(s.t, pb.Verdict_RENAMED, late.Outcome.GetVerdict())

	// The old owner's push is refused by the next coordinator too.
	s.a.process.kill()
	s.elect(s.b)
	late = s.push(s.g2, pushOf(update(refY, nil, theirs)), theirs)
	s.wait(5 * time.Second)
	require.Equal(s.t, pb.Verdict_RENAMED, late.Outcome.GetVerdict(), late.Err)
	s.a.start()
	meta = s.r.head().Meta
	back := s.push(s.g1, protocol.NamePush(meta, protocol.Renamed(s.r.name, meta, s.r.name)))
	s.wait(5 * time.Second)
	s.accepted(back)
}

// rows is a cluster in which each read and write of a row is one step, as the protocol makes them.
type rows map[string]*pb.Meta

func (r rows) write(name string, push *pb.Push) bool {
	state := &pb.State{Meta: r[name]}
	if policy.Permit(state, push) != nil {
		return false
	}
	outcome := policy.Administer(state, push)
	if outcome.Verdict == pb.Verdict_ACCEPTED {
		r[name] = outcome.Meta
	}
	return outcome.Verdict == pb.Verdict_ACCEPTED
}

// claim does as a gateway does, but has no patience with a rival. It stops at each step, and gives up if pause says so.
func (r rows) claim(by protocol.Claimant, name string, pause func() bool) bool {
	for pause() {
		row := r[name]
		if !pause() {
			break
		}
		target := r[row.GetNaming().GetAliasOf()]
		switch step := by.NextStep(name, row, target); {
		case !pause(), step == protocol.NameTaken, step == protocol.ClaimantChanged:
			return false
		case step == protocol.NameClaimed:
			return true
		case step == protocol.WriteAlias:
			r.write(name, protocol.NamePush(row, by.Alias(row)))
		default:
			r.write(row.Naming.AliasOf, protocol.NamePush(target, protocol.NextNaming(target)))
		}
	}
	return false
}

// act renames, creates or purges the row under one name, with another name if it needs one.
func (r rows) act(kind int, stored, name string, pause func() bool) bool {
	meta := r[stored]
	by := protocol.Claimant{Stored: stored, Meta: meta}
	switch create := (&pb.Push{Op: pb.Op_OP_CREATE, Meta: &pb.Meta{}}); {
	case kind == 0:
		return pause() && r.write(stored, &pb.Push{Op: pb.Op_OP_PURGE, Name: protocol.NameIn(meta)})
	case meta.GetStorageId() != 0:
		push := protocol.NamePush(meta, protocol.Renamed(stored, meta, name))
		push.Generation = meta.Generation
		return (name == stored || r.claim(by, name, pause)) && r.write(stored, push)
	case name == stored && !protocol.IsAlias(meta):
		return pause() && r.write(stored, create)
	default: // A fork under any name, a restore, or a create over an alias.
		create.Meta.Naming = protocol.Renamed(stored, &pb.Meta{Naming: &pb.Naming{Count: meta.GetNaming().GetCount()}}, name)
		return r.claim(by, stored, pause) && (name == stored || r.claim(by, name, pause)) && r.write(stored, create)
	}
}

// check requires that no name is held twice, and that each leads to its holder.
func (r rows) check(t *testing.T, names []string, seed uint64) {
	for stored, meta := range r {
		if protocol.IsAlias(meta) && meta.StorageId != 0 {
			t.Fatalf("rule 25: with seed %d, %s is both a repository and an alias: %v", seed, stored, r)
		}
		for _, name := range names {
			if name != stored && protocol.HoldsName(meta, name) && r[name].GetNaming().GetAliasOf() != stored {
				t.Fatalf("rule 25: with seed %d, %s holds %s, which does not lead to it: %v", seed, stored, name, r)
			}
		}
	}
}

func raceForNames(t *testing.T) {
	names, done := []string{"a", "b", "c"}, 0
	for seed := range uint64(5_000) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), rows{}
		pick := func() string { return names[rng.IntN(len(names))] }
		var next [3]func() (struct{}, bool)
		var stop [3]func()
		for i := range next {
			next[i], stop[i] = iter.Pull(func(yield func(struct{}) bool) {
				for alive := true; alive; {
					pause := func() bool {
						alive = alive && yield(struct{}{})
						return alive && rng.IntN(40) > 0 // Otherwise its gateway dies, and a new one begins something else.
					}
					if r.act(rng.IntN(4), pick(), pick(), pause) {
						done++
					}
					pause()
				}
			})
		}
		for range 25 {
			actor := rng.IntN(len(next))
			for range 1 + rng.IntN(6) {
				next[actor]()
				r.check(t, names, seed)
			}
		}
		for _, end := range stop {
			end()
		}
		// Whatever they have left, a name that nobody holds can be had.
		for _, name := range names {
			free := r[name].GetStorageId() == 0 && !protocol.HoldsName(r[r[name].GetNaming().GetAliasOf()], name)
			require.Equal(t, free, r.act(1, "new "+name, name, func() bool { return true }), "seed %d, %s in %v", seed, name, r)
		}
	}
	require.Greater(t, done, 25_000)
}
