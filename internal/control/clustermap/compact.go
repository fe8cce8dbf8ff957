package clustermap

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// compactFormat is that of a snapshot which names each disk once, and gives the members of most groups by number.
const compactFormat = 2

// compact returns a snapshot of rows in that format. A group that has more than its members keeps its row.
func compact(rows []*Row) *Snapshot {
	s, numbers := &Snapshot{Format: compactFormat}, map[protocol.Peer]uint32{}
	var next uint32
	for _, row := range rows {
		c := row.Config
		settled := &SettledGroup{Skipped: c.GetGroup() - next, Version: c.GetVersion()}
		for _, m := range c.GetMembers() {
			disk := protocol.Peer{Node: m.Node, Disk: m.Disk}
			if _, named := numbers[disk]; !named {
				numbers[disk], s.Disks = uint32(len(s.Disks)), append(s.Disks, m)
			}
			settled.Members = append(settled.Members, numbers[disk])
		}
		if c != nil && c.EqualVT(s.configOf(c.Group, settled)) {
			s.Settled, next = append(s.Settled, settled), c.Group+1
		} else {
			s.Rows = append(s.Rows, row)
		}
	}
	return s
}

// configOf returns nil if the group has a member that the snapshot does not name.
func (s *Snapshot) configOf(group uint32, settled *SettledGroup) *pb.Config {
	c := &pb.Config{Group: group, Version: settled.Version, Members: make([]*pb.Member, len(settled.Members))}
	for i, number := range settled.Members {
		if int(number) >= len(s.Disks) {
			return nil
		}
		c.Members[i] = s.Disks[number]
	}
	return c
}

// appendRows appends the rows of a snapshot in either format.
func (s *Snapshot) appendRows(rows []*Row) ([]*Row, error) {
	var next uint32
	rows = slices.Grow(rows, len(s.Settled)+len(s.Rows))
	for _, settled := range s.Settled {
		c := s.configOf(next+settled.Skipped, settled)
		if c == nil {
			return nil, errNoSnapshot
		}
		rows, next = append(rows, GroupRow(c)), c.Group+1
	}
	return append(rows, s.Rows...), nil
}
