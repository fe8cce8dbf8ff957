package land

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func rewindID(id git.ID) uint64 { return binary.BigEndian.Uint64(id.Bytes()) }

// Rewind returns, for each of a push's moves, its branch's rewinds with what it takes off, or nil if that is nothing.
func Rewind(source git.Source, push *pb.Push, moves []protocol.Move) ([]*pb.Rewinds, error) {
	losses, err := lossesOf(source, push, moves)
	if err != nil {
		return nil, err
	}
	all := make([]*pb.Rewinds, len(moves))
	for i, loss := range losses {
		if loss == nil {
			continue
		}
		more := &pb.Rewinds{Ref: moves[i].Ref, WholeFrom: loss.WholeFrom}
		for _, id := range loss.Listed {
			header, err := git.ReadBrief(source, id)
			if err != nil {
				return nil, err
			}
			more.Commits, more.Dates = append(more.Commits, rewindID(id)), append(more.Dates, header.Time())
			// Whoever pushed the commit still has it under its first id.
			if origin := originOf(source.Format(), header); !origin.IsZero() {
				more.Commits, more.Dates = append(more.Commits, rewindID(origin)), append(more.Dates, header.Time())
			}
		}
		all[i] = protocol.AddRewinds(moves[i].Rewinds, more, push)
		keepSkips(all[i], moves[i].Rewinds, loss, git.IDOf(moves[i].New), push)
	}
	return all, nil
}

func lossesOf(source git.Source, push *pb.Push, moves []protocol.Move) (losses []*graph.Loss, err error) {
	asked := make([]graph.Move, len(moves))
	for i, m := range moves {
		asked[i] = graph.Move{From: git.IDOf(m.Old), To: git.IDOf(m.New), Past: m.Past, Future: m.Future, Whole: m.Whole, Sample: m.Sample}
	}
	if push.Rules.GetVersion() >= protocol.ProofsLevel {
		return graph.Losses(source, asked, push.TimeMs/1000)
	}
	losses = make([]*graph.Loss, len(moves))
	for i := 0; i < len(moves) && err == nil; i++ {
		losses[i], err = lossVersion8(source, asked[i])
	}
	return losses, err
}

// lossVersion8 takes the commits that it does not read to be older than those that it does. Stored entries may name that version, or an earlier one.
func lossVersion8(source git.Source, m graph.Move) (*graph.Loss, error) {
	var kept []git.ID
	if !m.To.IsZero() {
		if forward, err := graph.Reaches(source, m.To, m.From); forward || err != nil {
			return nil, err
		}
		kept = append(kept, m.To)
	}
	nodes, whole, err := graph.Difference(source, []git.ID{m.From}, kept, m.Past)
	loss := &graph.Loss{Partial: !whole}
	for _, node := range nodes {
		loss.Listed = append(loss.Listed, node.ID)
	}
	if !whole && len(nodes) > 0 {
		loss.WholeFrom = nodes[len(nodes)-1].Time() + 1
	}
	return loss, err
}

func (l *Landing) wasForcedOff(c commit) bool {
	return slices.Contains(l.Rewinds.GetCommits(), rewindID(c.id))
}

// dropFrom returns the commit from which to rebase, so as to be rid of c and of all that went with it. A copy of any would pass.
// So would the one that a pull with --rebase makes of a commit that landed under another id.
func (l *Landing) dropFrom(c commit, firsts []commit) git.ID {
	if i := slices.IndexFunc(firsts, func(c commit) bool { return l.wasForcedOff(c) || l.wasLeftOut(c) }); i >= 0 {
		return firsts[i].id
	}
	return c.id
}

// checkRewound refuses a commit, which the branch does not reach, if it once did or may have. Firsts are the push's first parents, newest first.
func (l *Landing) checkRewound(c commit, firsts []commit) error {
	switch {
	case l.Rewinds == nil:
		return nil
	case l.wasForcedOff(c):
		return conflict("%s was forced off the branch: git rebase --onto the branch from %s, and land again", c.id, l.dropFrom(c, firsts))
	case l.dateOnBranch(c) < l.Rewinds.WholeFrom:
		return conflict("%s is too old to tell whether it was forced off the branch: if it belongs there, git rebase --force-rebase, and land again", c.id)
	default:
		return nil
	}
}

// dateOnBranch returns the date under which c would have been forced off. A replay has the date of its landing.
func (l *Landing) dateOnBranch(c commit) int64 {
	date := c.Time()
	if known := l.known[c.id]; known.answer == nil && l.Version >= protocol.ProofsLevel {
		for _, row := range known.rows {
			date = min(date, row.Date)
		}
	}
	return date
}

// refuseRewound is checkRewound for all that a fast-forward adds to tip. Firsts are its first parents.
func (l *Landing) refuseRewound(line *graph.Line, firsts []commit, tip git.ID) error {
	if l.Rewinds == nil {
		return nil
	}
	commits := firsts
	if !isLinear(firsts) {
		nodes, _, err := graph.Difference(l.Objects, []git.ID{firsts[0].id}, []git.ID{tip}, math.MaxInt)
		if err != nil {
			return err
		}
		commits = nil
		for _, node := range nodes {
			commits = append(commits, commit{node.ID, node.CommitHeader})
		}
	}
	if err := l.recall(line, tip, commits...); err != nil {
		return err
	}
	for _, c := range slices.Backward(commits) {
		if refusal := l.checkRewound(c, firsts); refusal != nil {
			if reached, err := l.reaches(tip, c.id); !reached {
				return cmp.Or(err, refusal)
			}
		}
	}
	return nil
}
