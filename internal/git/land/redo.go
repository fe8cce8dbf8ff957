package land

import (
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// Redo makes the objects of a landing that a majority has accepted, and reports whether they are that outcome's.
// The outcome's rows say which commits stayed, so it reads nothing of what the branch has gained.
// It does not make a merge commit, which is left to Land.
func (l *Landing) Redo(head, tip git.ID, won *pb.Outcome) (bool, error) {
	result := git.IDOf(won.Landed.GetNew())
	if git.IDOf(won.Landed.GetOld()) != tip {
		return false, nil
	}
	if result == tip || result == head {
		return true, nil
	}
	made, err := l.redoSteps(head, tip, won.Consumed)
	if isRejection(err) {
		return false, nil
	}
	return made == result && err == nil, err
}

func (l *Landing) redoSteps(head, tip git.ID, rows []*pb.Consumed) (git.ID, error) {
	var steps []step
	for _, row := range rows {
		if row.LeftOut {
			continue
		}
		c, err := l.readCommit(git.IDOf(row.Commit))
		if err != nil {
			return git.ID{}, err
		}
		steps = append(steps, step{commit: c})
	}
	if signed, err := l.signedByOthers(steps); !signed.IsZero() || err != nil || slices.ContainsFunc(steps, step.IsMerge) {
		return git.ID{}, err
	}
	if err := l.mergeSteps(steps, head, tip); err != nil {
		return git.ID{}, err
	}
	last, err := l.readCommit(head)
	if err != nil {
		return git.ID{}, err
	}
	tips, err := l.addReplays(last, steps, tip)
	if err != nil {
		return git.ID{}, err
	}
	// The line keeps up, so that the replica can vote on the next landing.
	return tips[len(steps)], l.Graph.With(l.Objects, nil, l.Branch, tip, func(line *graph.Line) error {
		extend(line, steps, tips)
		return nil
	})
}

// mergeSteps gives each step its tree and its summary.
func (l *Landing) mergeSteps(steps []step, head, tip git.ID) error {
	onto, err := git.ReadCommit(l.Objects, tip)
	if err != nil {
		return err
	}
	m, tree := l.newMerger(), onto.Tree
	for i, s := range steps {
		before, err := parentTree(l.Objects, s.CommitHeader)
		if err == nil && before != s.Tree {
			tree, err = m.root(before, s.Tree, tree)
		}
		if err != nil {
			return err
		}
		summary, err := l.summaryOf(s.commit, head)
		if err != nil {
			return err
		}
		steps[i] = m.step(pushed{commit: s.commit, Summary: summary}, tree)
	}
	return nil
}
