package sim

import (
	"bytes"
	"fmt"
	"slices"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// repo is the truth about one repository. An entry joins it at the moment when
// a coordinator first says that it is committed, and that moment is when its
// pushes take effect. Every answer must agree with a version that was the
// latest at some time during its op, which proves the history linearizable.
type repo struct {
	// large keeps it out of batches.
	large bool

	w     *world
	name  string
	index int
	group uint32
	// parent is set if the repository is created as a fork.
	parent *repo
	// aside is its stage, if it has one.
	aside *repo
	// versions has one item for each position, from zero.
	versions []*version
	// tallies lists who durably recorded what, for the next position.
	tallies []*tally
	// reopenedAt is the position from which the survivors went on.
	reopenedAt uint64
	// salvaged is the next entry, if it had been committed and a survivor had recorded it. It needs no second commit.
	salvaged *pb.Entry
	// repeated is a position that a handover has given to a second entry.
	repeated protocol.Position
	// chosen is the next entry, if the operator chose to apply it. Discarded holds the ids of the others that survivors had recorded.
	chosen    *pb.Entry
	discarded map[string]bool
	// shown is the highest position for clients that any state has had, on any timeline.
	shown protocol.Position
	// trimmed is set once some replica has let go of history.
	trimmed bool
}

// version is a repository at one position.
type version struct {
	*pb.State
	entry *pb.Entry
	refs  refs
}

type tally struct {
	*pb.Recorded
	by []protocol.Peer
}

func newRepo(w *world, index int, groups uint32) *repo {
	name := fmt.Sprintf("r%d", index)
	return &repo{w: w, name: name, index: index, group: protocol.GroupOf(name, groups), versions: []*version{{State: &pb.State{}}}}
}

func (w *world) repoNamed(name string) *repo {
	if target, isStage := protocol.CutStage(name); isStage {
		return w.repoNamed(target).aside
	}
	return w.repos[name[len(name)-1]-'0']
}

func (r *repo) head() *version { return r.versions[len(r.versions)-1] }

// recorded takes note that a disk holds an entry durably.
func (r *repo) recorded(by protocol.Peer, recorded *pb.Recorded) {
	for _, t := range r.tallies {
		if t.Entry.Position == recorded.Entry.Position && protocol.CompareEpochs(t.Epoch, recorded.Epoch) == 0 {
			if !slices.Contains(t.by, by) {
				t.by = append(t.by, by)
			}
			if !bytes.Equal(t.Entry.Id, recorded.Entry.Id) {
				r.w.failf("rule 8: two entries for position %d of %s in one epoch", t.Entry.Position, r.name)
			}
			return
		}
	}
	r.tallies = append(r.tallies, &tally{recorded, []protocol.Peer{by}})
}

// commit takes a coordinator's word that an entry is committed, and checks it.
func (r *repo) commit(position uint64, id []byte) {
	if position <= r.head().Position {
		if !bytes.Equal(id, r.versions[position].Id) {
			r.w.failf("promise 2: two entries committed at position %d of %s", position, r.name)
		}
		return
	}
	i := slices.IndexFunc(r.tallies, func(t *tally) bool {
		return bytes.Equal(t.Entry.Id, id) && protocol.IsQuorum(r.w.control.versions[r.group][t.Epoch.Version-1], t.by)
	})
	if i < 0 {
		r.w.failf("promise 1: entry %d of %s is called committed before a majority recorded it in one epoch", position, r.name)
		return
	}
	r.checkChoice(r.tallies[i].Entry)
	r.checkNotForgotten(r.tallies[i].Entry)
	r.apply(r.tallies[i].Entry)
	r.tallies = slices.DeleteFunc(r.tallies, func(t *tally) bool { return t.Entry.Position <= position })
	r.w.counts["entries"]++
	r.checkDurable()
}

// apply runs an entry's pushes through the model, one after another.
func (r *repo) apply(e *pb.Entry) {
	state, follows := protocol.ApplyEntry(r.head().State, e)
	if !follows {
		r.w.failf("promise 2: entry %d of %s does not follow from the one before", e.Position, r.name)
	}
	r.w.tracef("ledger", "COMMIT %s %s", r.name, entryText{e})
	v := &version{State: &pb.State{Meta: r.head().Meta}, refs: r.head().refs}
	for _, voted := range e.Pushes {
		o := r.w.ops[nameOf(voted.Push)]
		o.enter(e.Position)
		o.checkConfined(voted)
		o.checkReplaced(voted)
		o.checkNotLate(v, voted.Outcome)
		if !o.justified(v, voted.Outcome) {
			r.w.failf("promise 2: entry %d of %s holds %s as %s, which is wrong on %v", e.Position, r.name, o.name, outcomeText{voted.Outcome}, v.refs)
		}
		if meta := voted.Outcome.Meta; meta != nil {
			if meta.StorageId != v.Meta.GetStorageId() {
				r.checkLandings(v)
				v.refs = refs{}
			}
			v.Meta = meta
		}
		v.refs = r.updated(v.refs, protocol.AppliedUpdates(voted))
	}
	r.checkShown(state, e)
	v.State, v.entry = state, e
	r.versions = append(r.versions, v)
	if !protocol.MatchesDigest(state, v.refs.list()) {
		r.w.failf("promise 3: the digest of entry %d of %s is not that of %v", e.Position, r.name, v.refs)
	}
}

func (r *repo) updated(values refs, updates []*pb.Update) refs {
	for _, u := range updates {
		values[refIndex(u.Ref)] = r.w.objects.find(u.New)
	}
	return values
}

// enter takes note that the push is in a committed entry.
func (o *op) enter(position uint64) {
	switch {
	case o.entered != 0:
		o.w.failf("at most once: %s is in entries %d and %d", o.name, o.entered, position)
	case o.answer != nil && o.answer.Status != router.Unknown && !o.revivable:
		o.w.failf("promise 5: %s is in entry %d after it was told %s", o.name, position, answerText{o.answer})
	case o.push.Key != "" && o.keyed(o.head()) != nil:
		o.w.failf("at most once: the key of %s was used before entry %d", o.name, position)
	}
	o.entered = position
}

// keyed returns the latest version, up to last, whose entry holds the op's key. It is of last's
// generation or, if its push named one, of an earlier one with the same contents.
func (o *op) keyed(last *version) *version {
	for _, v := range slices.Backward(o.versions[1 : last.Position+1]) {
		first := v.voted(func(p *pb.Push) bool { return p.Key == o.push.Key })
		if first == nil {
			continue
		}
		undeleted := v.Meta.GetStorageId() == last.Meta.GetStorageId()
		if v.Position >= last.Born || undeleted && first.Push.Generation != 0 {
			return v
		}
		break
	}
	return nil
}

func (v *version) voted(match func(*pb.Push) bool) *pb.Voted {
	for _, voted := range v.entry.GetPushes() {
		if match(voted.Push) {
			return voted
		}
	}
	return nil
}

// checkLandings demands that main, as it is last seen on its storage id, has every landing made there exactly once.
func (r *repo) checkLandings(last *version) {
	for _, v := range r.versions {
		for _, voted := range v.entry.GetPushes() {
			if voted.Outcome.Landed == nil || v.Meta.StorageId != last.Meta.GetStorageId() {
				continue
			}
			pushed, copies := r.w.objects.find(voted.Push.Updates[0].New), 0
			for c := last.refs[refMain]; c != nil; c = c.parent {
				if c.original == pushed {
					copies++
				}
			}
			r.w.counts["landings"]++
			if copies != 1 {
				r.w.failf("landing: %s of %s is on main %d times", pushed, voted.Push.Pusher, copies)
			}
		}
	}
}

// checkPublished demands that a replica shows only committed states, and those whole.
func (r *repo) checkPublished(node string, s *stored) {
	if e := r.salvaged; e != nil && e.Position == r.head().Position+1 && bytes.Equal(e.Id, s.row.State.GetId()) {
		r.apply(e)
	}
	if s.position() > r.head().Position || !bytes.Equal(s.row.State.GetId(), r.versions[s.position()].Id) {
		r.w.failf("promise 2: %s publishes an entry %d of %s that is not committed", node, s.position(), r.name)
	} else if want := r.versions[s.position()].refs; !s.damaged && s.refs != want {
		r.w.failf("promise 3: %s has %v at position %d of %s, not %v", node, s.refs, s.position(), r.name, want)
	}
}

func (w *world) checkDurable() {
	for _, r := range w.repos {
		r.checkDurable()
	}
}

// checkDurable demands that a majority of the group's present members would have the last entry after a power cut.
// A member whose disk is lost counts as it last was: the others then share a holder with every majority.
func (r *repo) checkDurable() {
	head, config := r.head(), r.w.control.config(r.group)
	// One survivor may have been ahead of the other, if only by an entry that it had recorded and that the other knew to be committed.
	ahead := head.Position == r.reopenedAt || head.Position == r.reopenedAt+1 && protocol.OwesReset(config, head.Position, head.GetReopening())
	if ahead && len(config.Members) == 2 {
		return
	}
	if !protocol.IsMajority(config.Members, func(m *pb.Member) bool {
		member := protocol.Peer{Node: m.Node, Disk: m.Disk}
		return slices.ContainsFunc(append(slices.Clip(r.w.undone[member]), r.w.durable[member]), func(held *image) bool {
			s := held.copies[r.index]
			return s.position() >= head.Position || bytes.Equal(s.row.Recorded.GetEntry().GetId(), head.Id)
		})
	}) {
		r.w.failf("promise 1: entry %d of %s is not durable on a majority", head.Position, r.name)
	}
}
