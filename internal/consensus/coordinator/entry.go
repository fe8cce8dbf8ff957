package coordinator

import (
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// An entry commits when a majority has recorded it in this epoch. A repository
// has one entry in flight, and there is never a second for its epoch and
// position: if it cannot commit, the term ends.

// maxEntryBytes bounds an entry with its packs, beyond its first ballot.
const maxEntryBytes = 8 << 20

// origin is what stands behind an entry.
type origin int

const (
	// voted: a majority has voted for each of its pushes, in this epoch.
	voted origin = iota
	// unvoted: only the own replica has. The first acknowledgement makes it voted.
	unvoted
	// adopted: an earlier epoch left it recorded. Its pushes were submitted there.
	adopted
)

// proposal is the entry in flight.
type proposal struct {
	repo   *repo
	poll   poll
	packed *pb.EntryWithPacks
	next   *pb.State
	origin origin
	// unsettled is set while an unvoted entry rests on a presumed state.
	unsettled bool
	// ballots is empty in an entry that was adopted or has no pushes.
	ballots []*ballot
	sentAt  time.Time

	// needPacks lists the nodes that have not run the pushes, and disagreeing those that refused the entry while it was unvoted.
	needPacks, disagreeing []string
}

// nextProposal makes the accepted ballots, if any, the next entry.
func (r *repo) nextProposal() *proposal {
	e := &proposal{repo: r, packed: &pb.EntryWithPacks{}}
	var votes []*pb.Voted
	for size := 0; len(r.accepted) > 0 && size < maxEntryBytes; {
		b := r.accepted[0]
		r.accepted[0], r.accepted = nil, r.accepted[1:]
		e.ballots = append(e.ballots, b)
		for i, v := range b.votes() {
			if protocol.JoinsEntry(v) {
				votes, e.packed.Packs = append(votes, v), append(e.packed.Packs, b.pushes[i].pack)
				size += b.pushes[i].bytes
			}
		}
	}
	e.packed.Entry, e.next = r.term.nextEntry(r.state, votes, r.term.coordinator.latestMs())
	return e
}

func (e *proposal) record() {
	r := e.repo
	protocol.Assert(r.proposal == nil, "a repository has one entry in flight")
	r.proposal, e.sentAt = e, r.env.Now()
	if r.phase == settled {
		r.coordinator.Undecided.add(r, e.next.Position)
	}
	timeout := timeoutOf(e.packed.Entry)
	e.poll = poll{repo: r.name, question: e.question, heard: e.heard, expired: e.expired, deadline: e.sentAt.Add(timeout)}
	if e.origin == unvoted {
		r.term.openTo(&e.poll, r.term.unvotedTo()...)
	} else {
		r.term.open(&e.poll)
	}
}

// timeoutOf is how long the replicas may take to write an entry's objects.
func timeoutOf(entry *pb.Entry) time.Duration {
	timeout := claimTimeout
	for _, v := range entry.Pushes {
		timeout = max(timeout, protocol.TimeoutOf(v.Push))
	}
	return timeout
}

func (e *proposal) question(node string) protocol.Body {
	all := &struct {
		body   pb.Message_Record
		record pb.Record
	}{record: pb.Record{EntryWithPacks: e.packed, Unvoted: e.origin == unvoted, Unsettled: e.unsettled}}
	if e.origin != adopted && !slices.Contains(e.needPacks, node) {
		all.record.EntryWithPacks = &pb.EntryWithPacks{Entry: e.packed.Entry}
	}
	if e.origin == unvoted {
		all.record.Credentials = e.ballots[0].credentials()
	}
	all.body.Record = &all.record
	return &all.body
}

func (e *proposal) expired() {
	if e.origin == adopted {
		e.repo.coordinator.unadopted = e.packed.Entry.Id
		if !slices.ContainsFunc(e.repo.term.config.Members, func(m *pb.Member) bool { return !slices.Contains(e.needPacks, m.Node) }) {
			e.repo.coordinator.packless = e.packed.Entry.Id
		}
	}
	e.poll.endTerm()
}

func (e *proposal) heard(from protocol.Peer, m *pb.Message) bool {
	c := e.repo.coordinator
	switch why := m.GetRefusal().GetWhy(); {
	case why == pb.Why_DISAGREES && e.origin == unvoted:
		e.disagreed(from.Node)
		return true
	case m.GetDone() == nil:
		if why == pb.Why_NEED_PACKS && !slices.Contains(e.needPacks, from.Node) {
			e.needPacks = append(e.needPacks, from.Node)
			e.poll.ask(from.Node)
		}
		return false
	case from.Node != c.Self:
		delete(c.pace.late, from.Node)
		if e.origin == unvoted {
			c.pace.observe(c.Env.Now().Sub(e.sentAt))
			e.confirmed(from.Node)
		}
	}
	e.poll.acknowledge(from, m.GetDone())
	if e.poll.isDurable() {
		e.commit()
	}
	return true
}

func (e *proposal) commit() {
	r := e.repo
	protocol.Assert(r.proposal == e && !r.term.ended, "only the entry in flight commits, and within its term")
	protocol.Assert(e.origin != unvoted, "a majority has voted for what commits")
	protocol.Assert(r.phase == settling || e.next.Position == r.state.GetPosition()+1, "positions are committed in order")
	r.coordinator.Undecided.remove(r)
	e.poll.close()
	r.proposal, r.phase, r.state = nil, settled, e.next
	if r.fence == 0 && e.origin != adopted {
		r.fence = e.next.Position
	}
	entries.Inc()
	r.publish()
	holders := e.poll.holders()
	for _, b := range e.ballots {
		b.conclude(holders)
	}
	r.proceed()
	if !r.term.ended {
		r.term.offerHome()
	}
}

// publish tells every replica the committed position.
func (r *repo) publish() {
	m := r.term.message(r.name, &pb.Message_Publish{Publish: &pb.Publish{Position: r.state.Position, Id: r.state.Id}})
	for _, node := range r.term.nodes {
		if !r.term.isStranger(node) && !r.term.awaitsItsTurn(node) {
			r.env.Send(node, m)
		}
	}
}
