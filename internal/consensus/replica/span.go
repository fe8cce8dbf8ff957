package replica

import (
	"bytes"
	"errors"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A replica that has missed committed entries need not judge their pushes, as a majority has (rule 13). It takes a span of
// them at a time: one pass over their packs, and one write. It believes nothing that the entries' ids do not vouch for:
//
//   - Each entry must lead from the state before it to its own id, which covers its votes.
//   - Each vote must be the hash of its push and outcome, and each pack must have the hash that its push names.
//   - Each reference must hold the value that the push replaced.
//   - Each object gets its id from its content, and all that it or a new value refers to must be stored or in the span.
//
// A span ends before any entry that fails one of these. That entry is run in full, which finds out who is at fault.

// A span ends once it has maxSpanUpdates or maxSpanBytes of packs. That bounds the time that its write takes.
const maxSpanUpdates, maxSpanBytes = 1024, 1 << 20

// maxSpanHeldBytes ends a span sooner. A few bytes of a pack can have a large file stored whole, or merged by a landing.
func maxSpanHeldBytes() int { return min(16<<20, maxHeldBytes()/4) }

// farBehindEntries is up to a second of a busy repository. A replica on the live stream lags by less, even when it is saturated.
const farBehindEntries = 128

var errNeedsRun = errors.New("the entry must be run in full")

// span is the task of unpacking committed entries in a row, and then that of publishing them.
type span struct {
	repo   *repo
	offers []*offer
	// packs has the inline packs of each offer, and steps its entry. The work fills in the rest of each step, or cuts steps short.
	packs [][][]byte
	steps []Step
	// state is the one before the next step, and refs has the values that the steps so far have set.
	state *pb.State
	refs  map[string][]byte
	// last has the objects of the steps so far, which take heldBytes.
	last      Checked
	heldBytes int
}

// startSpan starts on the committed entries from first on, and reports whether there is any that a span can take.
func (p *repo) startSpan(first *offer) bool {
	if p.row.Diverged {
		return false
	}
	s := span{repo: p, state: p.row.State}
	updates, size := 0, 0
	for o := first; o != nil && o.committed && !o.needsRun && updates < maxSpanUpdates && size < maxSpanBytes; o = p.offers[o.Entry.Position+1] {
		packs, complete := p.packsFor(o)
		if !complete || slices.ContainsFunc(o.Entry.Pushes, needsRun) {
			break
		}
		for i, v := range o.Entry.Pushes {
			updates, size = updates+len(v.Push.Updates), size+len(packs[i])
		}
		s.offers, s.packs, s.steps = append(s.offers, o), append(s.packs, packs), append(s.steps, Step{Entry: o.Entry})
	}
	if len(s.offers) > 0 {
		p.occupy()
		p.replica.start(p.name, new(s))
	}
	return len(s.offers) > 0
}

// needsRun holds for an accepted push that does more than change references with a small pack. Those are few.
func needsRun(v *pb.Voted) bool {
	push := v.Push
	plain := protocol.ChangesRefs(push) && !push.Pack.GetStaged() && len(push.Updates) <= maxSpanUpdates && push.Staging == nil &&
		push.NewTimeline == nil && (push.Op == pb.Op_OP_LAND) == (v.Outcome.Landed != nil)
	return v.Outcome.Meta != nil || v.Outcome.Verdict == pb.Verdict_ACCEPTED && !plain
}

// packsFor returns an offer's inline packs, and whether those are all that it needs. Some may have come with ballots.
func (p *repo) packsFor(o *offer) (packs [][]byte, complete bool) {
	count := len(o.Entry.Pushes)
	if packs = o.Packs; len(packs) != count {
		packs, _, _ = p.recall(o.Entry)
	}
	if packs == nil {
		packs = make([][]byte, count)
	}
	for i, v := range o.Entry.Pushes {
		if v.Outcome.Verdict == pb.Verdict_ACCEPTED && v.Push.Pack != nil && len(packs[i]) == 0 {
			return nil, false
		}
	}
	return packs, true
}

func (s *span) work() error {
	view, err := s.repo.replica.Store.View(s.repo.name)
	if err != nil {
		s.steps = nil
		return err
	}
	defer view.Close()
	view.Signal(&s.repo.progress.lookedUp)
	s.refs = map[string][]byte{}
	for i := range s.steps {
		if err := s.unpack(view, &s.steps[i], s.packs[i]); err != nil {
			s.steps = s.steps[:i]
			return err
		}
		if s.heldBytes >= maxSpanHeldBytes() {
			s.steps = s.steps[:i+1]
			break
		}
	}
	return nil
}

// unpack fills in the next step.
func (s *span) unpack(view View, step *Step, packs [][]byte) (err error) {
	next, follows := protocol.ApplyEntry(s.state, step.Entry)
	if !follows || !bytes.Equal(step.Entry.Parent, s.state.GetId()) || view.Row().Diverged {
		return errNeedsRun
	}
	step.State, step.Checked = next, make([]Checked, len(packs))
	for i, v := range step.Entry.Pushes {
		if v.Outcome.Verdict != pb.Verdict_ACCEPTED { // It changes nothing, and nobody keeps its pack.
			continue
		}
		if view.HasDroppedRules(v.Push) || !s.isAuthentic(v, packs[i]) {
			return errNeedsRun
		}
		if err := s.setRefs(view, v); err != nil {
			return err
		}
		if step.Checked[i], err = s.objectsOf(view, v, packs[i]); err != nil {
			return err
		}
	}
	s.state = next
	return nil
}

// isAuthentic reports whether a push, its outcome and its pack are those that were voted on.
func (s *span) isAuthentic(v *pb.Voted, pack []byte) bool {
	vote := protocol.VoteOn(s.repo.name, s.state.GetMeta().GetGeneration(), v.Push, v.Outcome)
	return bytes.Equal(vote, v.Vote) && (v.Push.Pack == nil && len(pack) == 0 || protocol.DescribesPack(v.Push.Pack, pack))
}

// setRefs notes a push's new values, and fails unless the references hold its old ones.
func (s *span) setRefs(view View, v *pb.Voted) (err error) {
	for _, u := range protocol.AppliedUpdates(v) {
		held, set := s.refs[u.Ref]
		if !set {
			if held, err = view.Ref(u.Ref); err != nil {
				return err
			}
		}
		if !bytes.Equal(held, u.Old) {
			return errNeedsRun
		}
		s.refs[u.Ref] = u.New
	}
	return nil
}

// objectsOf returns the objects of an accepted push, or nil if it has to do with none.
func (s *span) objectsOf(view View, v *pb.Voted, pack []byte) (Checked, error) {
	if v.Push.Pack == nil && !slices.ContainsFunc(v.Push.Updates, func(u *pb.Update) bool { return len(u.New) > 0 }) {
		return nil, nil
	}
	checked, err := view.Unpack(v.Push, pack, s.last)
	if err != nil {
		return nil, err
	}
	if landed := v.Outcome.Landed; landed != nil {
		if same, err := checked.Redo(landed.Old, s.state.Meta.Settings, v.Outcome); !same {
			return nil, errors.Join(errNeedsRun, err)
		}
	}
	for _, u := range protocol.AppliedUpdates(v) {
		if len(u.New) == 0 {
			continue
		}
		if _, _, err := checked.Target(u.New); err != nil {
			return nil, err
		}
	}
	s.last, s.heldBytes = checked, s.heldBytes+checked.Bytes()
	return checked, nil
}

// done publishes the entries that were unpacked, unless the replica has had cause to doubt them or itself meanwhile.
func (s *span) done(err error) {
	p := s.repo
	if err != nil {
		s.offers[len(s.steps)].needsRun = true
	}
	s.offers = s.offers[:len(s.steps)]
	p.followLineage()
	withdrawn := func(o *offer) bool { return p.offers[o.Entry.Position] != o }
	if len(s.offers) == 0 || p.row.Diverged || p.group.leaving || slices.ContainsFunc(s.offers, withdrawn) {
		p.vacate(func(error) {}, nil)
		return
	}
	farBehind := p.known.GetPosition() > s.state.Position+farBehindEntries
	p.replica.write(func() error { return p.replica.Store.PublishAll(p.name, s.steps, farBehind) }, func(err error) { p.vacate(s.end, err) })
}

func (s *span) end(err error) {
	p := s.repo
	if err != nil {
		s.offers[0].needsRun = true
		p.entryFailed("publish", s.offers[0], err)
		return
	}
	for _, o := range s.offers {
		p.retire(o)
	}
	spanned.Add(float64(len(s.offers)))
	p.setRow(&pb.Row{State: s.steps[len(s.steps)-1].State, Diverged: p.row.Diverged})
}
