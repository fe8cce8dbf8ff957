package coordinator

import (
	"bytes"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// An earlier epoch may have committed an entry and told nobody. A majority has
// then recorded it, so any majority that has promised this epoch shows it. No
// replica records a new entry of this epoch before such a majority has been heard.

// phase is how much a term knows of a repository.
type phase int

const (
	// unsettled: nobody has been asked. State is nil.
	unsettled phase = iota
	// settling: the replicas are being asked, or an entry that they named is being committed. State is nil.
	settling
	// presumed: state is the own replica's, and one push is taking one round on it.
	// Nothing else starts and nothing is decided until that entry commits or the repository is settled.
	presumed
	// settled: state is the committed state, and only this term's proposal can change it.
	settled
)

// settle learns the committed state from a majority. An entry that any of
// them has recorded past it may have committed, so it is recorded again first.
func (r *repo) settle() {
	r.phase, r.state = settling, nil
	var members []protocol.Peer
	var passed passedOver
	var answers []*pb.Settled
	p := r.term.termPoll(&pb.Message_Settle{Settle: &pb.Settle{}})
	p.repo = r.name
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		answer := m.GetSettled()
		if answer == nil || !protocol.IsSealed(answer.Row.State) {
			return false
		}
		if r.passesOver(&passed, from, answer.Row.Recorded.GetEntry()) {
			return true
		}
		if i := slices.Index(members, from); i >= 0 {
			members, answers = slices.Delete(members, i, i+1), slices.Delete(answers, i, i+1)
		}
		members, answers = append(members, from), append(answers, answer)
		published, orphan := protocol.Newest(rowsOf(answers))
		if !protocol.HasMajority(r.term.config, func(m *pb.Member) bool {
			i := slices.IndexFunc(members, func(member protocol.Peer) bool { return member.Is(m) })
			return i >= 0 && reaches(published, orphan, answers[i].MayHaveHeld)
		}) {
			return answer.MayHaveHeld == nil
		}
		p.close()
		switch {
		case orphan == nil:
			r.phase, r.state = settled, published
			r.proceed()
		case protocol.Discards(r.term.config, orphan):
			r.discard(published, orphan.Entry)
		case protocol.PrecedesReopening(r.term.config, orphan):
			r.applyChosen(published, withPacks(orphan.Entry, answers))
		default:
			r.adopt(published, withPacks(orphan.Entry, answers))
		}
		return true
	}
	r.term.open(p)
}

// reaches reports whether the answers have come as far as an entry that a restarted member may have lost (rule 20).
// If that entry committed, an entry of a later epoch at its position is the same one.
func reaches(published *pb.State, recorded *pb.Recorded, held *pb.Held) bool {
	if held.GetPosition() <= published.Position {
		return true
	}
	return recorded.GetEntry().GetPosition() == held.Position &&
		(bytes.Equal(recorded.Entry.Id, held.Id) || held.RecordedIn != nil && protocol.CompareEpochs(recorded.Epoch, held.RecordedIn) > 0)
}

// passedOver is the entry that one attempt to settle does without, and the members that have shown it.
type passedOver struct {
	id      []byte
	holders []protocol.Peer
}

// passesOver reports whether to settle without a member, as its recorded entry could not be adopted last time.
// Any majority will do. If every one has that entry, it may have committed, and the next attempt tries it again.
func (r *repo) passesOver(passed *passedOver, member protocol.Peer, recorded *pb.Entry) bool {
	if recorded == nil {
		return false
	}
	if bytes.Equal(recorded.Id, r.coordinator.unadopted) {
		passed.id, r.coordinator.unadopted = recorded.Id, nil
	}
	if !bytes.Equal(recorded.Id, passed.id) {
		return false
	}
	passed.holders = append(passed.holders, member)
	return protocol.HasMajority(r.term.config, func(m *pb.Member) bool { return !protocol.IsAmong(m, passed.holders) && r.env.UpFor(m.Node) > 0 })
}

func rowsOf(answers []*pb.Settled) []*pb.Row {
	rows := make([]*pb.Row, len(answers))
	for i, a := range answers {
		rows[i] = a.Row
	}
	return rows
}

func withPacks(entry *pb.Entry, answers []*pb.Settled) *pb.EntryWithPacks {
	packed := &pb.EntryWithPacks{Entry: entry}
	for _, a := range answers {
		if len(a.Packs) > 0 && bytes.Equal(a.Row.Recorded.Entry.Id, entry.Id) {
			packed.Packs = a.Packs
		}
	}
	return packed
}

// discard has the survivors of a reopening keep an entry's objects, and then commits the reset in its place.
// Until the group has moved, a majority is all of them. So none keeps the entry, to publish it on a late word from the lost lineage.
func (r *repo) discard(published *pb.State, orphan *pb.Entry) {
	t := r.term
	p := t.termPoll(&pb.Message_SetAside{SetAside: &pb.SetAside{BeforeVersion: t.config.Reopening.Version}})
	p.repo, p.deadline = r.name, r.env.Now().Add(timeoutOf(orphan))
	t.gather(p, (*poll).isDurable, func() {
		empty, next := t.nextEntry(published, nil, t.coordinator.latestMs())
		(&proposal{repo: r, packed: &pb.EntryWithPacks{Entry: empty}, next: next}).record()
	})
}

// applyChosen commits the pushes of an entry that the operator chose at a reopening, together with the reset.
// The entry itself will not do: the lost members may have given its position to another.
func (r *repo) applyChosen(published *pb.State, chosen *pb.EntryWithPacks) {
	entry, _ := r.term.nextEntry(published, chosen.Entry.Pushes, chosen.Entry.TimeMs)
	if bytes.Equal(entry.Id, r.coordinator.packless) {
		r.coordinator.Log.Error("an entry chosen at a reopening is discarded, as no survivor can read its pack", "repo", r.name)
		r.discard(published, chosen.Entry)
		return
	}
	r.adopt(published, &pb.EntryWithPacks{Entry: entry, Packs: chosen.Packs})
}

// adopt commits an entry that an earlier epoch left recorded.
func (r *repo) adopt(published *pb.State, orphan *pb.EntryWithPacks) {
	next, ok := protocol.ApplyEntry(published, orphan.Entry)
	if !ok {
		r.coordinator.Log.Error("a recorded entry does not follow from the published state", "repo", r.name, "position", next.Position)
		r.term.end(pb.Why_NO_QUORUM)
		return
	}
	(&proposal{repo: r, packed: orphan, next: next, origin: adopted}).record()
}
