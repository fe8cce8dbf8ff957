package coordinator

import (
	"maps"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A repository's first entry after a reopening or a handover carries a reset, and nothing is run
// or answered before that has committed (rule 17). Reads wait for it too, so safety needs no more.
// A term also seeks out the repositories that owe one, so that feeds and webhooks hear of the idle ones.

// A reopening may concern every group of a node, so only some are swept at a time, and some repositories of each.
const maxSweptGroups, maxResetting = 16, 4

// resetQueue holds the terms that have yet to seek out their repositories.
type resetQueue struct{ queued, running []*term }

func (t *term) owesReset(s *pb.State) bool {
	return protocol.OwesReset(t.config, s.GetPosition(), s.GetReopening())
}

// nextEntry returns the entry that applies pushes to s, and the state that it leads to.
func (t *term) nextEntry(s *pb.State, pushes []*pb.Voted, timeMs int64) (*pb.Entry, *pb.State) {
	return protocol.NextEntryWith(s, protocol.ResetAfter(t.config, s), pushes, timeMs)
}

// queueResets has the term settle each repository that owes a reset on some member of a majority.
func (t *term) queueResets() {
	t.coordinator.resets.queued = append(t.coordinator.resets.queued, t)
	t.leaveResets()
}

// passResetsOn has the claimant that has outbid this one go on. Its own term may have ended too, and nobody else wakes an idle group.
func (t *term) passResetsOn() {
	if !t.leading && protocol.ReopeningID(t.config) != 0 && t.successor.GetVersion() == t.config.Version {
		t.env.Send(t.successor.Node, leadRequest(t.config, t.successor, false))
	}
}

// leaveResets gives the term's place, if it has one, to the next.
func (t *term) leaveResets() {
	q := &t.coordinator.resets
	q.running = slices.DeleteFunc(q.running, func(running *term) bool { return running == t })
	for len(q.queued) > 0 && len(q.running) < maxSweptGroups {
		next := q.queued[0]
		if q.queued = q.queued[1:]; !next.ended {
			q.running = append(q.running, next)
			next.listOwing()
		}
	}
}

func (t *term) listOwing() {
	var members []protocol.Peer
	names := map[string]bool{}
	p := t.termPoll(&pb.Message_List{List: &pb.List{}})
	p.expired = t.queueResets // Pushes can go on without it.
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		if m.GetListed() == nil {
			return false
		}
		for _, s := range m.GetListed().Repos {
			// A recorded entry counts, as it may have committed. If it creates the repository, the last coordinator's word may
			// publish it after this listing, and nobody would look again.
			furthest := s.Position
			if s.Recorded {
				furthest++
			}
			if protocol.OwesReset(t.config, furthest, s.Reopening) {
				names[s.Repo] = true
			}
		}
		if members = append(members, from); protocol.IsQuorum(t.config, members) {
			p.close()
			t.settleEach(slices.Sorted(maps.Keys(names)))
		}
		return true
	}
	t.open(p)
}

func (t *term) settleEach(left []string) {
	active := maxResetting
	var next func()
	next = func() {
		if len(left) > 0 && !t.ended {
			r := t.repo(left[0])
			left = left[1:]
			r.wait(waiter{met: func() bool { return true }, done: next})
		} else if active--; active == 0 {
			t.leaveResets()
		}
	}
	for range maxResetting {
		next()
	}
}
