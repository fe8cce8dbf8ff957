package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Two histories of one repository fork only after a fault that the protocol
// cannot mask, such as a disk that was put back unnoticed. One peer's word then
// proves nothing about who is right. A replica gives up entries that it has
// published only if a majority of the present members have others in their place.

// compareTimeout is how long a comparison waits for silent members, and the least gap between two.
const compareTimeout = 500 * time.Millisecond

var errForked = errors.New("the snapshot is of another history")

// contradicted disbelieves word of a commit that does not fit the replica's history, and asks the members.
func (p *repo) contradicted() {
	p.known = nil
	for _, o := range p.offers {
		p.discard(o)
	}
	p.questionHistory()
}

// questionHistory compares the history now or, if it just has, after a pause.
func (p *repo) questionHistory() {
	switch now := p.env.Now(); {
	case now.Sub(p.doubt.comparedAt) >= compareTimeout:
		p.doubt.comparedAt = now
		p.compareHistory(p.advance)
	case !p.doubt.compareDue:
		p.doubt.compareDue = true
		p.env.After(compareTimeout, func() {
			p.doubt.compareDue = false
			if p.place != nil {
				p.questionHistory()
			}
		})
	}
}

// attestation is an entry that a member has in its history.
type attestation struct {
	by    protocol.Peer
	entry *pb.Publish
}

// compareHistory marks the replica diverged if a majority's history differs from its own.
func (p *repo) compareHistory(done func()) {
	state, others := p.row.State, p.others()
	if state.GetPosition() == 0 || len(others) == 0 {
		done()
		return
	}
	var answers []attestation
	asked := &call.Call{Among: others}
	asked.Late = func() {
		p.replica.calls.Close(asked)
		look(p, func(v View) ([]protocol.Peer, error) { return differing(v, answers), nil }, func(peers []protocol.Peer, _ error) {
			if p.row.State == state && p.group.member() && protocol.IsQuorum(p.replica.Map.Config(p.group.id), peers) {
				p.doubt.forkedFrom = peers
				p.markDiverged("a majority has another history")
			}
			done()
		})
	}
	asked.Answer = func(from protocol.Peer, m *pb.Message) {
		answers = append(answers, attestation{from, m.GetAttested()})
		if len(answers) == len(others) {
			asked.Late()
		}
	}
	m := &pb.Message{
		Id: p.replica.calls.Open(asked, compareTimeout), To: pb.Role_REPLICA, From: pb.Role_REPLICA, Group: p.group.id, Repo: p.name,
		Body: &pb.Message_Attest{Attest: &pb.Publish{Position: state.Position, Id: state.Id}},
	}
	for _, node := range others {
		p.env.Send(node, m)
	}
}

// differing returns the members that attested to an entry which is not in v's history.
func differing(v View, answers []attestation) (peers []protocol.Peer) {
	for _, a := range answers {
		if differ(entryAt(v, a.entry.GetPosition()), a.entry) {
			peers = append(peers, a.by)
		}
	}
	return peers
}

// attest answers even from a diverged replica, as entries prove themselves.
func (p *repo) attest(req request, theirs *pb.Publish) {
	look(p, func(v View) (*pb.Publish, error) {
		return entryAt(v, min(theirs.Position, v.Row().State.GetPosition())), nil
	}, func(ours *pb.Publish, err error) {
		if err != nil {
			p.replica.abstain(req)
			return
		}
		p.replica.answer(req, &pb.Message_Attested{Attested: ours})
		if differ(ours, theirs) && p.place != nil && p.replica.believes(req) {
			p.questionHistory()
		}
	})
}

// entryAt names the published entry at a position. Its id is empty if the history no longer shows it.
func entryAt(v View, position uint64) *pb.Publish {
	at := &pb.Publish{Position: position}
	if state := v.Row().State; position == state.GetPosition() {
		at.Id = state.GetId()
	} else if next, err := page(v, position, 1, true); err == nil && len(next) > 0 {
		at.Id = next[0].Parent
	}
	return at
}

func differ(a, b *pb.Publish) bool {
	return a.GetPosition() == b.GetPosition() && len(a.GetId()) > 0 && len(b.GetId()) > 0 && !bytes.Equal(a.Id, b.Id)
}

// contradicts reports whether a snapshot shows that state is not in its history.
func contradicts(snapshot *pb.Snapshot, state *pb.State) bool {
	theirs := &pb.Publish{Position: snapshot.State.GetPosition(), Id: snapshot.State.GetId()}
	if len(snapshot.Entries) > 0 {
		theirs = &pb.Publish{Position: snapshot.Entries[0].Position - 1, Id: snapshot.Entries[0].Parent}
	}
	return differ(theirs, &pb.Publish{Position: state.GetPosition(), Id: state.GetId()})
}

// yielding returns what a snapshot from source must follow from: the replica's row or, if it gives up its history to that source, nothing.
func (p *repo) yielding(source string) *pb.Row {
	if p.row.Diverged && slices.ContainsFunc(p.doubt.forkedFrom, func(peer protocol.Peer) bool { return peer.Node == source }) {
		return &pb.Row{State: &pb.State{}, Diverged: true}
	}
	return p.row
}
