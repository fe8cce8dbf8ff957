package repair

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// After a short absence nearly every group differs, but each in only a few of its repositories. To list the groups would
// have both nodes read all that they hold. So the peer first names what has changed lately, which it has in memory, with each group's digest.
// A digest is a sum over the repositories, so the asker can tell whether those make up the whole difference. Only the other groups are listed.
// Nothing rests on what the peer counts as recent: a repository that it leaves out, or one that is written meanwhile, costs a listing.

// maxRecent bounds one such answer, beyond its last group. The asker reads each row by itself.
const maxRecent = 512

// listRecent fills in the answer to a comparison that asks only for that.
func (f *Finder) listRecent(theirs *pb.Compare, listed *pb.Listed) {
	for i, group := range theirs.Groups {
		digest := f.Disk.GroupDigest(group)
		if digest == 0 || digest == theirs.Digests[i] {
			continue
		}
		if len(listed.Repos) >= maxRecent {
			listed.Resume = group
			return
		}
		listed.Partly = append(listed.Partly, &pb.PartlyListed{Group: group, Digest: digest})
		listed.Repos = append(listed.Repos, f.Replica.Recent(group)...)
	}
}

// lookUp returns what this node has of the listed repositories, and the groups that differ in others too. It blocks.
func (f *Finder) lookUp(listed *pb.Listed) (mine map[string]*pb.Summary, unexplained []uint32, _ error) {
	mine = make(map[string]*pb.Summary, len(listed.Repos))
	explained := map[uint32]uint64{}
	for _, s := range listed.Repos {
		row, err := f.Disk.Row(s.Repo)
		if err != nil {
			return nil, nil, err
		}
		if row.State.GetPosition() > 0 || row.Recorded != nil {
			mine[s.Repo] = &pb.Summary{Position: row.State.GetPosition(), Id: row.State.GetId()}
		}
		theirs := &pb.State{Position: s.Position, Id: s.Id}
		explained[f.Map.Group(s.Repo)] += protocol.GroupTerm(s.Repo, theirs) - protocol.GroupTerm(s.Repo, row.State)
	}
	for _, part := range listed.Partly {
		if f.Disk.GroupDigest(part.Group)+explained[part.Group] != part.Digest {
			unexplained = append(unexplained, part.Group)
		}
	}
	return mine, unexplained, nil
}

// pass goes past the groups that an answer has covered, and returns those of them that need no listing. Both lists are in order.
func (c *comparison) pass(covered int, unexplained []uint32) (compared []uint32) {
	for _, group := range c.groups[:covered] {
		if _, found := slices.BinarySearch(unexplained, group); found {
			c.unexplained = append(c.unexplained, group)
		} else {
			compared = append(compared, group)
		}
	}
	if c.groups = c.groups[covered:]; len(c.groups) == 0 {
		c.groups, c.unexplained, c.inFull = c.unexplained, nil, true
	}
	return compared
}
