package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// movers is node a's coordinator, and members that answer at once. Each group has one repository, which d lacks.
type movers struct {
	bench
	coordinator *Coordinator
	// answered counts the messages that have had their answer, and moved lists the groups whose stage has ended.
	answered int
	moved    []uint32
	// copies says that d answers a SecureAll for a group in which it is a learner.
	copies bool
	// promised is what the own replica says that it has promised.
	promised *pb.Epoch
}

const moverGroups = 200

func newMovers(gap time.Duration) *movers {
	m := &movers{bench: bench{timedEnv: &timedEnv{scriptedEnv: scriptedEnv{now: time.Unix(1, 0)}}}}
	m.coordinator = New(Options{
		Env: m.timedEnv, Self: "a", Map: protocol.NewMap(moverGroups), Log: slog.New(slog.DiscardHandler),
		Excluded: func(*pb.Config) []protocol.Peer { return nil }, Holds: func(uint32) bool { return true },
		BackgroundGap: func(time.Duration) time.Duration { return gap },
		Moved:         func(c *pb.Config) { m.moved = append(m.moved, c.Group) },
	})
	return m
}

// change gives some groups of a, b and c a new configuration.
func (m *movers) change(from, to uint32, like *pb.Config) {
	var groups []uint32
	for group := from; group < to; group++ {
		config := like.CloneVT()
		config.Group, config.Members = group, members("a", "b", "c")
		m.coordinator.Map.Learn(config)
		groups = append(groups, group)
	}
	m.coordinator.MapChanged(groups)
	m.settle()
}

func learning() *pb.Config { return &pb.Config{Version: 2, Planned: members("a", "b", "d")} }

// settle delivers messages, and fires the timers that are due, until there are none.
func (m *movers) settle() {
	for m.answered < len(m.sent) || m.fireDue() {
		for ; m.answered < len(m.sent); m.answered++ {
			m.deliver(m.sentTo[m.answered], m.sent[m.answered])
		}
	}
}

func (m *movers) fireDue() bool {
	for i, t := range m.timers {
		if !t.at.After(m.now) {
			m.timers = append(m.timers[:i], m.timers[i+1:]...)
			t.fire()
			return true
		}
	}
	return false
}

func (m *movers) deliver(node string, asked *pb.Message) {
	answer, isLearner := protocol.AnswerTo(asked, protocol.Yes), node == "d" && !protocol.IsJoint(m.coordinator.Map.Config(asked.Group))
	switch {
	case asked.To == pb.Role_COORDINATOR:
		answer = asked
	case asked.GetPreVote() != nil:
		answer.Epoch = m.promised
	case asked.GetList() != nil && isLearner:
		answer.Body = &pb.Message_Listed{Listed: &pb.Listed{}}
	case asked.GetList() != nil:
		answer.Body = &pb.Message_Listed{Listed: &pb.Listed{Repos: []*pb.Summary{{Repo: "demo", Position: 1}}}}
	case asked.GetSecureAll() != nil && isLearner && !m.copies:
		return
	}
	m.coordinator.Receive(protocol.Peer{Node: node}, answer)
}

func (m *movers) running() int {
	return len(m.receiversOf(func(m *pb.Message) bool { return m.GetList() != nil })) / 4
}

func TestCopiesWaitWhileAMemberHasAQueueButNotForEver(t *testing.T) {
	for _, node := range []string{"a", "b"} {
		m := newMovers(0)
		m.copies, m.backlogs = true, map[string]time.Duration{node: 2 * brakeAt}
		m.change(0, moverGroups, learning())
		require.Empty(t, m.moved)

		m.now = m.now.Add(reviewGap)
		m.settle()
		require.Len(t, m.moved, maxMovingGroups)

		m.backlogs, m.now = nil, m.now.Add(brakeGap)
		m.settle()
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(m.moved))), moverGroups)
	}
}

func TestTinyGroupsShareATurnOfThePacer(t *testing.T) {
	const gap = 400 * time.Millisecond
	m := newMovers(gap)
	m.copies = true
	m.change(0, moverGroups, learning())
	for turns := 1; turns <= 3; turns++ {
		require.Len(t, m.moved, turns*quietPerTurn-1)
		m.now = m.now.Add(gap)
		m.settle()
	}
}

func TestASwitchWaitsForNoCopy(t *testing.T) {
	m := newMovers(time.Hour)
	m.change(1, moverGroups, learning())
	m.backlogs = map[string]time.Duration{"a": time.Second}
	m.change(0, 1, &pb.Config{Version: 3, Next: members("a", "b", "d")})
	require.Equal(t, []uint32{0}, m.moved)
}

func TestTheFirstClaimInANewConfigurationNeedsNoPreVoteOfTheOthers(t *testing.T) {
	preVoted := func(promised *pb.Epoch) []string {
		m := newMovers(0)
		m.promised = promised
		m.change(0, 1, learning())
		require.Equal(t, 1, m.running())
		return m.receiversOf(func(m *pb.Message) bool { return m.GetPreVote() != nil })
	}
	require.Equal(t, []string{"a"}, preVoted(&pb.Epoch{Version: 1, Round: 7, Node: "b"}))
	require.Equal(t, []string{"a", "b", "c", "d"}, preVoted(&pb.Epoch{Version: 2, Round: 1, Node: "b"}), "another may coordinate")
}

func TestAChangeOfTheMapCostsOnlyTheGroupsThatChanged(t *testing.T) {
	m := newMovers(0)
	m.change(0, moverGroups, &pb.Config{Version: 1})
	for range 2 * claimAllIn / claimAheadAfter {
		m.now = m.now.Add(claimAheadAfter)
		m.settle()
	}
	reads := m.coordinator.Map.CountReads()
	m.change(0, 1, &pb.Config{Version: 2})
	m.now = m.now.Add(claimAheadAfter)
	m.settle()
	require.True(t, m.coordinator.terms[0].leading)
	require.Less(t, reads.Load(), uint64(moverGroups/4))
}
