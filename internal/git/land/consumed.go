package land

// A branch has a row for each commit that a landing has replayed or left out, and for each landing's head.

import (
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// past is what a branch remembers of a commit.
type past struct {
	// answer is the row of an earlier landing whose result the branch still reaches, or nil.
	answer *pb.Consumed
	// rows are those of all its landings, whether or not they stand.
	rows []*pb.Consumed
}

// recall fills in l.known for commits. It looks up each of them once.
func (l *Landing) recall(line *graph.Line, tip git.ID, commits ...commit) error {
	for _, c := range commits {
		if _, recalled := l.known[c.id]; recalled || l.Consumed == nil {
			continue
		}
		rows, err := l.Consumed(c.id.Bytes())
		if err != nil {
			return err
		}
		for _, skip := range l.skipsOf(c.id) {
			rows = append(rows, asRow(c.id, skip))
		}
		answer, err := protocol.FirstAnswer(rows, func(row *pb.Consumed) (bool, error) { return l.stands(line, tip, row) })
		if err == nil {
			err = l.checkLeftOut(answer, tip)
		}
		if err != nil {
			return err
		}
		l.known[c.id] = past{answer, rows}
	}
	return nil
}

// stands reports whether tip reaches the result of a row, which need not be stored.
func (l *Landing) stands(line *graph.Line, tip git.ID, row *pb.Consumed) (bool, error) {
	if found, _ := line.Find(git.IDOf(row.New)); found {
		return true, nil
	}
	return l.history().Reaches(tip, git.IDOf(row.New))
}

// repeat answers a push whose head an earlier landing has consumed.
func repeat(tip git.ID, first *pb.Consumed) Result {
	result := Result{Tip: tip}
	result.Before.Old, result.Before.New = git.IDOf(first.Old), git.IDOf(first.New)
	if first.LeftOut {
		result.Skipped = []string{protocol.Skipped(first)}
	}
	return result
}

// row returns the row of a commit, by a landing that found the branch at one commit and has taken it to another.
func (l *Landing) row(id, from, to git.ID, leftOut bool) *pb.Consumed {
	return &pb.Consumed{Commit: id.Append(nil), Old: from.Append(nil), New: to.Append(nil), LeftOut: leftOut, Date: l.seconds()}
}

func (l *Landing) wasLeftOut(c commit) bool {
	return slices.ContainsFunc(l.known[c.id].rows, (*pb.Consumed).GetLeftOut) || len(l.skipsOf(c.id)) > 0
}

// refuseLeftOut refuses a fast-forward by a line of commits of which one has been left out.
// The branch is then back at that commit's base or before, so what stood for the commit has been forced off.
func (l *Landing) refuseLeftOut(firsts []commit) error {
	if i := slices.IndexFunc(firsts, l.wasLeftOut); i >= 0 {
		return l.lostItsTwin(firsts[i], firsts)
	}
	return nil
}

// lostItsTwin refuses a commit that was left out for changes which the branch has lost. Firsts are the push's first parents, newest first.
func (l *Landing) lostItsTwin(c commit, firsts []commit) error {
	return conflict("%s was left out by an earlier landing, and its changes were forced off the branch: git rebase --onto the branch from %s, and land again",
		c.id, l.dropFrom(c, firsts))
}
