package recovery

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// catchUpFor is how long a keeper goes on catching up. It then notes the groups in which it has, and is asked again about the rest.
const catchUpFor = time.Second

// ErrNotesRemoved is from a SaveNotes that could only remove all notes. That drops a note, and stores none.
var ErrNotesRemoved = errors.New("the notes could not be written, and were removed")

// pair is a member and the one that it has declared absent.
type pair struct{ by, absent protocol.Peer }

func pairOf(n *pb.Note) pair { return pair{peerOf(n.By), peerOf(n.Absent)} }

// notebook is what the node keeps of its peers' declarations.
type notebook struct {
	notes map[pair]*note
	// taking has the declarations for which the node is catching up.
	taking map[pair]*pb.Declare
	// declared has the serial of each pair's latest declaration.
	declared map[pair]*pb.Serial
	// saving is set while the notes are being written, and afterSave waits for the next write.
	saving    bool
	afterSave []func(error)
}

// note has no groups once it is dropped. Its declarer must still learn of it, until the file no longer has it.
type note struct {
	voids  uint64
	groups map[uint32]*pb.NotedGroup
	// prunedAt is the count of the map's changes when the groups in which it has expired were last dropped.
	prunedAt uint64
}

func (r *Recovery) keep(n *pb.Note) {
	p := pairOf(n)
	if r.notes[p] == nil || r.notes[p].voids != n.Voids {
		r.notes[p] = &note{voids: n.Voids, groups: map[uint32]*pb.NotedGroup{}}
	}
	for _, g := range n.Groups {
		r.notes[p].groups[g.Group] = g
	}
}

// holds reports whether a note is still good for a group. It must expire before one of the three can leave the group and
// come back, since the declarer forgets a keeper that it has no group with. That takes three versions at least, and the keeper's promise.
func (r *Recovery) holds(g *pb.NotedGroup) bool {
	version := r.Map.Config(g.Group).GetVersion()
	return version <= lastVersionOf(g.Version, g.Joint) || !g.Joint && r.Replica.Promised(g.Group).GetVersion() <= g.Version
}

// lastVersionOf returns the last version in which a note is sure to hold, if it was stored in the given one.
func lastVersionOf(version uint64, joint bool) uint64 {
	if joint {
		return version + 1
	}
	return version + 2
}

// notesNaming returns the notes by a member or about it, each with those of some groups in which it holds.
func (r *Recovery) notesNaming(member protocol.Peer, configs []*pb.Config) (notes []*pb.Note) {
	for _, p := range r.notedPairs() {
		if p.by != member && p.absent != member {
			continue
		}
		n := &pb.Note{By: memberOf(p.by), Absent: memberOf(p.absent), Voids: r.notes[p].voids}
		for _, config := range configs {
			if g := r.notes[p].groups[config.Group]; g != nil && r.holds(g) {
				n.Groups = append(n.Groups, g)
			}
		}
		notes = append(notes, n)
	}
	return notes
}

func (r *Recovery) notedPairs() []pair {
	return slices.SortedFunc(maps.Keys(r.notes), func(a, b pair) int { return cmp.Or(comparePeers(a.by, b.by), comparePeers(a.absent, b.absent)) })
}

// takeNote stores a note for those of the groups in which this node durably holds all that the declarer did.
func (r *Recovery) takeNote(from protocol.Peer, declared *pb.Declare, answer func(protocol.Body)) {
	p := pair{from, peerOf(declared.Note.GetAbsent())}
	if precedes(declared.Serial, r.declared[p]) {
		answer(overtaken())
		return
	}
	if r.declared[p] = declared.Serial; r.taking[p].GetId() == declared.Id { // The first copy of the message will be answered.
		return
	}
	r.taking[p] = declared
	asked, caughtUp := map[uint32]*pb.NotedGroup{}, []*pb.NotedGroup{}
	for _, g := range declared.Note.Groups {
		if r.Map.Config(g.Group) != nil {
			asked[g.Group] = g
		}
	}
	theirs := newHoldings(r.Env.Now())
	quote := func(question *pb.AskHoldings) { question.Declaration = declared.Id }
	r.askHoldings(from, slices.Sorted(maps.Keys(asked)), quote, func(configs []*pb.Config, said *pb.Holdings, page *holdings) {
		theirs.add(page)
		for _, held := range said.Entries {
			if held.RecordedIn == nil && page.groups[r.Map.Group(held.Repo)].entries[held.Repo] != nil {
				r.Replica.Learn(&pb.Summary{Repo: held.Repo, Position: held.Position, Id: held.Id}, from.Node)
			}
		}
		for _, config := range withNoLaterPromise(configs, said) {
			if g := asked[config.Group]; said.Declared && g.Version == config.Version && r.isMember(config) {
				caughtUp = append(caughtUp, g)
			}
		}
	}, func() {
		r.catchUp(from, theirs, time.Millisecond, func() {
			caughtUp = slices.DeleteFunc(caughtUp, func(g *pb.NotedGroup) bool {
				return theirs.groups[g.Group].entries != nil || theirs.promises[g.Group] != nil || r.Map.Config(g.Group).Version != g.Version
			})
			r.store(declared, &pb.Note{By: memberOf(p.by), Absent: memberOf(p.absent), Voids: declared.Note.Voids, Groups: caughtUp}, answer)
		})
	})
}

// catchUp calls done once the replica has all of a peer's holdings, or has tried for long enough.
func (r *Recovery) catchUp(member protocol.Peer, theirs *holdings, wait time.Duration, done func()) {
	if r.forgetReached(theirs); r.caughtUp(member, theirs) || wait > catchUpFor/2 {
		done()
	} else {
		r.Env.After(wait, func() { r.catchUp(member, theirs, 2*wait, done) })
	}
}

// store makes durable what the replica has caught up with, and then the note, unless its declaration has been dropped meanwhile.
func (r *Recovery) store(declared *pb.Declare, n *pb.Note, answer func(protocol.Body)) {
	r.write(r.Disk.Sync, func(err error) {
		if r.taking[pairOf(n)] != declared {
			answer(overtaken())
			return
		}
		if delete(r.taking, pairOf(n)); err != nil || len(n.Groups) == 0 {
			answer(protocol.Refuse(pb.Why_ABSTAIN, "this node has not caught up"))
			return
		}
		r.keep(n)
		r.save(answer, &pb.Message_Noted{Noted: n})
	})
}

func overtaken() protocol.Body {
	return protocol.Refuse(pb.Why_ABSTAIN, "the message has been overtaken")
}

func precedes(a, b *pb.Serial) bool {
	return a != nil && a.Run == b.GetRun() && a.Number < b.GetNumber()
}

// dropNote answers once no restart can bring a note back. Copies of a withdrawal may still come after the next declaration.
func (r *Recovery) dropNote(p pair, withdrawal *pb.Withdraw, answer func(protocol.Body)) {
	if precedes(withdrawal.Serial, r.declared[p]) {
		answer(overtaken())
		return
	}
	if keeper := withdrawal.Keeper; keeper != r.self.Disk && !slices.Contains(r.FormerDisks, keeper) {
		answer(protocol.Refuse(pb.Why_ABSTAIN, "that disk's notes are in another state folder"))
		return
	}
	delete(r.taking, p)
	if n := r.notes[p]; n != nil {
		clear(n.groups)
	}
	r.save(answer, &pb.Message_Untold{Untold: r.untold()})
}

// heardOfRestart stops taking the notes that a member's earlier run asked for, as the member would not learn of them.
func (r *Recovery) heardOfRestart(member protocol.Peer, question *pb.AskHoldings) {
	maps.DeleteFunc(r.taking, func(p pair, _ *pb.Declare) bool { return p.by == member })
	r.fenceOff(question.Restarted.Nodes)
	r.readNotes(member, question.Notes)
}

// save writes the notes, and then answers with body. Calls that come during a write share the next.
func (r *Recovery) save(answer func(protocol.Body), body protocol.Body) {
	r.afterSave = append(r.afterSave, func(err error) {
		if _, keeps := body.(*pb.Message_Noted); err != nil && (keeps || !errors.Is(err, ErrNotesRemoved)) {
			body = protocol.Refuse(pb.Why_ABSTAIN, err.Error())
		}
		answer(body)
	})
	r.writeNotes()
}

func (r *Recovery) writeNotes() {
	if r.saving || len(r.afterSave) == 0 {
		return
	}
	var all []*pb.Note
	var dropped []pair
	for _, p := range r.notedPairs() {
		n := r.notes[p]
		if changes := r.Map.ChangesOf(r.Self); n.prunedAt != changes {
			n.prunedAt = changes
			maps.DeleteFunc(n.groups, func(_ uint32, g *pb.NotedGroup) bool { return !r.holds(g) })
		}
		if len(n.groups) == 0 {
			dropped = append(dropped, p)
			continue
		}
		all = append(all, &pb.Note{By: memberOf(p.by), Absent: memberOf(p.absent), Voids: n.voids, Groups: slices.Collect(maps.Values(n.groups))})
	}
	waiters := r.afterSave
	r.saving, r.afterSave = true, nil
	r.write(func() error { return r.SaveNotes(all) }, func(err error) {
		r.saving = false
		for _, p := range dropped {
			if err == nil && len(r.notes[p].groups) == 0 {
				delete(r.notes, p)
			}
		}
		for _, done := range waiters {
			done(err)
		}
		r.writeNotes()
	})
}

// write runs fn away from the events.
func (r *Recovery) write(fn func() error, done func(error)) {
	var err error
	r.Env.Go("", func() { err = fn() }, func() { done(err) })
}
