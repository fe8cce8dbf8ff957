package protocol

import (
	"time"

	"quorate/internal/protocol/pb"
)

// A repository's group is a remainder, so when N groups are doubled, those of group g go to g or to g+N (rule 22).
// Both halves begin with the configuration and the promises of the whole, as if they had always been two groups that were claimed together.
//
// Invariants:
//   - Nodes exchange messages only if they count the same groups.
//   - A node acts on no message that names a repository under another group than its own map does.
//   - No process learns a configuration that was issued after a doubling which it has not made. It would take that for one of both halves.

// doublingShift leaves versions exact as JSON numbers.
const doublingShift = 48

// DoublingGrace is how long requests wait after a doubling, at which every node restarts.
const DoublingGrace = 30 * time.Second

// LeastVersionAfter returns the least version of a configuration that is issued after so many doublings.
func LeastVersionAfter(doublings uint32) uint64 { return uint64(doublings) << doublingShift }

// Doublings returns how often the map's groups have been doubled.
func (m *Map) Doublings() uint32 { return m.table.Load().doublings }

// Size returns Groups and Doublings at one moment.
func (m *Map) Size() (groups, doublings uint32) {
	t := m.table.Load()
	return uint32(len(t.configs)), t.doublings
}

// Double gives the map the groups of a later doubling. Configs has one for each of those. No node's roles may be using the map.
func (m *Map) Double(doublings uint32, configs []*pb.Config) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := newTable(uint32(len(configs)), doublings)
	for group, c := range configs {
		if learnt := m.Config(c.Group); learnt.GetVersion() > c.Version {
			c = learnt
		}
		next.configs[group].Store(knownOf(c))
	}
	m.table.Store(next)
	for node, index := range m.indexes {
		m.fill(node, index.changes()+1) // Whoever follows the changes looks at every group again.
	}
}

// Misdirects reports whether a message is from a process that counts other groups.
func (m *Map) Misdirects(message *pb.Message) bool {
	return message.Group >= m.Groups() || message.Repo != "" && m.Group(message.Repo) != message.Group
}
