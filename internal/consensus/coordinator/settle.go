package coordinator

import (
	"bytes"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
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
	var answers []*pb.Settled
	p := r.term.termPoll(&pb.Message_Settle{Settle: &pb.Settle{}})
	p.repo = r.name
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		answer := m.GetSettled()
		if answer == nil || !protocol.IsSealed(answer.Row.State) {
			return false
		}
		if r.passesOver(from, answer.Row.Recorded.GetEntry()) {
			return true
		}
		members, answers = append(members, from), append(answers, answer)
		if protocol.IsQuorum(r.term.config, members) {
			p.close()
			if published, orphan := newest(answers); orphan != nil {
				r.adopt(published, orphan)
			} else {
				r.phase, r.state = settled, published
				r.proceed()
			}
		}
		return true
	}
	r.term.open(p)
}

// passesOver reports whether to settle without a member, as its recorded entry could not be adopted last time.
// Any majority will do. If every one has that entry, it may have committed, and the next attempt tries it again.
func (r *repo) passesOver(member protocol.Peer, recorded *pb.Entry) bool {
	if recorded == nil || !bytes.Equal(recorded.Id, r.coordinator.unadopted) {
		return false
	}
	r.coordinator.unadopted = nil
	return protocol.HasMajority(r.term.config, func(m *pb.Member) bool { return !member.Is(m) && r.env.UpFor(m.Node) > 0 })
}

// newest returns the highest published state and, of the entries recorded
// after it, the one with the highest epoch.
func newest(answers []*pb.Settled) (published *pb.State, orphan *pb.Parcel) {
	published = &pb.State{}
	for _, a := range answers {
		if a.Row.State.GetPosition() > published.Position {
			published = a.Row.State
		}
	}
	var best *pb.Recorded
	for _, a := range answers {
		if rec := a.Row.Recorded; rec.GetEntry().GetPosition() == published.Position+1 && protocol.CompareEpochs(rec.Epoch, best.GetEpoch()) > 0 {
			best = rec
		}
	}
	if best == nil {
		return published, nil
	}
	orphan = &pb.Parcel{Entry: best.Entry}
	for _, a := range answers {
		if len(a.Packs) > 0 && bytes.Equal(a.Row.Recorded.Entry.Id, best.Entry.Id) {
			orphan.Packs = a.Packs
		}
	}
	return published, orphan
}

// adopt commits an entry that an earlier epoch left recorded.
func (r *repo) adopt(published *pb.State, orphan *pb.Parcel) {
	next, ok := protocol.ApplyEntry(published, orphan.Entry)
	if !ok {
		r.coordinator.Log.Error("a recorded entry does not follow from the published state", "repo", r.name, "position", next.Position)
		r.term.end(pb.Why_NO_QUORUM)
		return
	}
	(&proposal{repo: r, parcel: orphan, next: next, origin: adopted}).record()
}
