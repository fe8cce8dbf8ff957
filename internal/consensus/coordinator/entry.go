package coordinator

import (
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// maxEntryBytes bounds an entry with its packs, beyond its first ballot.
const maxEntryBytes = 8 << 20

// proposal is the entry in flight. There is never a second for its epoch and
// position: if it cannot commit, the term ends.
type proposal struct {
	repo   *repo
	poll   poll
	parcel *pb.Parcel
	next   *pb.State
	// ballots is empty in an entry that was adopted or has no pushes.
	ballots []*ballot
	adopted bool

	acked []protocol.Peer
	// ownAck waits here until another node has heard of the write. Were the
	// disk put back to before it, nobody could otherwise tell (rule 16).
	ownAck []protocol.Peer
	// asked lists the nodes that are being asked to witness it.
	asked []string
	// needPacks lists the nodes that missed a run.
	needPacks []string
}

// propose makes the accepted ballots, if any, the next entry.
func (r *repo) propose() {
	e := &proposal{repo: r, parcel: &pb.Parcel{}}
	var votes []*pb.Voted
	for size := 0; len(r.accepted) > 0 && size < maxEntryBytes; r.accepted[0], r.accepted = nil, r.accepted[1:] {
		b := r.accepted[0]
		e.ballots = append(e.ballots, b)
		for i, v := range b.votes() {
			if protocol.JoinsEntry(v) {
				votes, e.parcel.Packs = append(votes, v), append(e.parcel.Packs, b.pushes[i].pack)
				size += b.pushes[i].bytes
			}
		}
	}
	e.parcel.Entry, e.next = protocol.NextEntry(r.state, votes, r.env.Now().UnixMilli())
	e.record()
}

// adopt commits an entry that an earlier epoch left recorded.
func (r *repo) adopt(published *pb.State, orphan *pb.Parcel) {
	next, ok := protocol.ApplyEntry(published, orphan.Entry)
	if !ok {
		r.coordinator.Log.Error("a recorded entry does not follow from the published state", "repo", r.name, "position", next.Position)
		r.term.end(pb.Why_NO_QUORUM)
		return
	}
	(&proposal{repo: r, parcel: orphan, next: next, adopted: true}).record()
}

func (e *proposal) record() {
	e.repo.proposal = e
	bare := &pb.Message_Record{Record: &pb.Record{Parcel: &pb.Parcel{Entry: e.parcel.Entry}}}
	timeout := claimTimeout
	for _, v := range e.parcel.Entry.Pushes {
		timeout = max(timeout, protocol.TimeoutOf(v.Push))
	}
	e.poll = poll{repo: e.repo.name, heard: e.heard, deadline: e.repo.env.Now().Add(timeout)}
	e.poll.expired = func() {
		if e.adopted {
			e.repo.coordinator.unadopted = e.parcel.Entry.Id
		}
		e.repo.term.end(pb.Why_NO_QUORUM)
	}
	e.poll.question = func(node string) protocol.Body {
		if e.adopted || slices.Contains(e.needPacks, node) {
			return &pb.Message_Record{Record: &pb.Record{Parcel: e.parcel}}
		}
		return bare
	}
	e.repo.term.open(&e.poll)
}

func (e *proposal) heard(from protocol.Peer, m *pb.Message) bool {
	switch {
	case m.GetDone() == nil:
		if m.GetRefusal().GetWhy() == pb.Why_NEED_PACKS && !slices.Contains(e.needPacks, from.Node) {
			e.needPacks = append(e.needPacks, from.Node)
		}
		return false
	case from.Node == e.repo.coordinator.Self && len(e.repo.term.nodes) > 1:
		e.ownAck = []protocol.Peer{from}
	default:
		e.acked = append(e.acked, from)
	}
	e.tally()
	return true
}

// tally commits on a majority. It asks for a witness only when the own
// acknowledgement would complete one, or will have to as a member is down.
func (e *proposal) tally() {
	down := func(node string) bool { return e.repo.env.UpFor(node) == 0 }
	switch {
	case e.repo.proposal != e || e.repo.term.ended:
	case protocol.IsQuorum(e.repo.term.config, e.acked):
		e.commit()
	case e.ownAck == nil:
	case protocol.IsQuorum(e.repo.term.config, slices.Concat(e.acked, e.ownAck)):
		for _, p := range e.acked {
			e.askWitness(p.Node)
		}
	case slices.ContainsFunc(e.repo.term.nodes, down):
		for _, node := range e.repo.term.nodes {
			if node != e.repo.coordinator.Self && !down(node) {
				e.askWitness(node)
			}
		}
	}
}

// askWitness counts the own acknowledgement once node has heard the disk's write count. Any message carries the count.
func (e *proposal) askWitness(node string) {
	if slices.Contains(e.asked, node) {
		return
	}
	e.asked = append(e.asked, node)
	recall := &pb.Message{
		To: pb.Role_WITNESS, From: pb.Role_COORDINATOR,
		Body: &pb.Message_Recall{Recall: &pb.Recall{Disk: e.ownAck[0].Disk}},
	}
	e.repo.coordinator.calls.Ask(node, recall, firstResend, func(answer *pb.Message) {
		if answer == nil {
			e.asked = without(e.asked, node)
			e.repo.env.After(firstRetry, e.tally)
			return
		}
		e.acked, e.ownAck = append(e.acked, e.ownAck...), nil
		e.tally()
	})
}

func (e *proposal) commit() {
	e.poll.close()
	e.repo.proposal, e.repo.state = nil, e.next
	e.repo.fenced = e.repo.fenced || !e.adopted
	entries.Inc()
	e.repo.publish()
	for _, b := range e.ballots {
		b.conclude()
	}
	e.repo.proceed()
	if !e.repo.term.ended {
		e.repo.term.offerHome()
	}
}

// publish tells every replica the committed position.
func (r *repo) publish() {
	m := r.term.message(r.name, &pb.Message_Publish{Publish: &pb.Publish{Position: r.state.Position, Id: r.state.Id}})
	for _, node := range r.term.nodes {
		r.env.Send(node, m)
	}
}
