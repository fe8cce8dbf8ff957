package land

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/charset"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// step is a commit that stays, with its tree on the new base.
type step struct {
	commit
	tree git.ID
	// summary is that of its replay, or zero if that may change other paths than the commit did.
	summary graph.Summary
}

// step returns the step of a commit that m has just merged.
func (m *merger) step(p pushed, tree git.ID) step {
	if m.absorbed {
		return step{commit: p.commit, tree: tree}
	}
	return step{p.commit, tree, p.Summary}
}

// extend adds the replays of steps to the line. Tips is from addReplays.
func extend(line *graph.Line, steps []step, tips []git.ID) {
	for i, s := range steps {
		line.Extend(tips[i+1], s.summary)
	}
}

// skipped is a commit that is left out.
type skipped struct {
	id git.ID
	// sentence is for the pusher.
	sentence string
	// known says that an earlier landing has consumed it, and steps is how many commits stay before it.
	known bool
	steps int
}

// rebase lands commits, which are newest first and have one parent each.
func (l *Landing) rebase(branch *upstream, commits []commit) (Result, error) {
	branch.direct, _ = branch.line.Find(commits[len(commits)-1].FirstParent())
	all, err := branch.lookFor(commits)
	if err != nil {
		return Result{}, err
	}
	if result, found := branch.replayedBefore(all); found {
		return result, nil
	}
	if result, found, err := branch.skippedBefore(); found || err != nil {
		return result, err
	}
	if err := branch.refuseForgotten(); err != nil {
		return Result{}, err
	}
	steps, skips, err := l.replay(branch, all)
	if err != nil {
		return Result{}, err
	}
	result := Result{Tip: branch.tip}
	for _, s := range skips {
		result.Skipped = append(result.Skipped, s.sentence)
	}
	signed, err := l.signedByOthers(steps)
	if err != nil {
		return Result{}, err
	}
	if !signed.IsZero() {
		result.Tip, err = l.keepSignatures(branch.tip, commits, signed, steps[len(steps)-1].tree)
		if err == nil && len(skips) > 0 {
			err = conflict("%s, but a merge cannot leave it out: git rebase --onto the branch from it, and land again", result.Skipped[len(skips)-1])
		}
		return result, err
	}
	tips, err := l.addReplays(commits[0], steps, branch.tip)
	if err != nil {
		return Result{}, err
	}
	extend(branch.line, steps, tips)
	result.Tip = tips[len(steps)]
	result.Consumed = l.rowsOf(steps, skips, tips)
	return result, nil
}

// addReplays adds the commits of steps on top of tip. It returns the branch's value before them, and after each.
func (l *Landing) addReplays(head commit, steps []step, tip git.ID) ([]git.ID, error) {
	by, err := l.replayer(head, steps)
	tips := append(make([]git.ID, 0, len(steps)+1), tip)
	for i := 0; i < len(steps) && err == nil; i++ {
		tip, err = l.addReplay(steps[i], by, charset.Decode, tip)
		tips = append(tips, tip)
	}
	return tips, err
}

// rowsOf returns the rows of a replay. Tips has the branch's value before it, and after each step.
func (l *Landing) rowsOf(steps []step, skips []skipped, tips []git.ID) (rows []*pb.Consumed) {
	for i, s := range steps {
		rows = append(rows, l.row(s.id, tips[0], tips[i+1], false))
	}
	for _, s := range skips {
		if !s.known {
			rows = append(rows, l.row(s.id, tips[0], tips[s.steps], true))
		}
	}
	return rows
}

// startingTrees returns the tree from which commits start, and the tip's.
func (l *Landing) startingTrees(commits []commit, tip git.ID) (base, onto git.ID, err error) {
	base, err = parentTree(l.Objects, commits[len(commits)-1].CommitHeader)
	if err != nil {
		return git.ID{}, git.ID{}, err
	}
	header, err := git.ReadCommit(l.Objects, tip)
	return base, header.Tree, err
}

// replay applies each commit that the branch does not have yet, the oldest first.
func (l *Landing) replay(branch *upstream, all []pushed) (steps []step, skips []skipped, err error) {
	before, tree, err := l.startingTrees([]commit{all[len(all)-1].commit}, branch.tip)
	if err != nil {
		return nil, nil, err
	}
	m := l.newMerger()
	for _, p := range slices.Backward(all) {
		base := before
		before = p.Tree
		if first := l.consumedAs(p); first != nil {
			skips = append(skips, skipped{id: p.id, sentence: protocol.Skipped(first), known: true})
			continue
		}
		next, why, err := l.pick(branch, m, p, base, tree)
		if err != nil {
			return nil, nil, err
		}
		tree = next
		if why == "" {
			steps = append(steps, m.step(p, tree))
		} else {
			skips = append(skips, skipped{id: p.id, sentence: fmt.Sprintf("skipped %s: %s", p.id, why), steps: len(steps)})
		}
	}
	return steps, skips, nil
}

// consumedAs returns the row for which a replay omits p, or nil. A replay of p on the branch is as good as a row.
func (l *Landing) consumedAs(p pushed) *pb.Consumed {
	if first := l.known[p.id].answer; first != nil || p.landedAs.id.IsZero() {
		return first
	}
	return l.row(p.id, p.landedAs.FirstParent(), p.landedAs.id, false)
}

// pick returns tree with the change from before to p. If the commit is to be left out, it says why.
func (l *Landing) pick(branch *upstream, m *merger, p pushed, before, tree git.ID) (next git.ID, skip string, err error) {
	if err := l.checkRewound(p.commit, branch.firsts); err != nil {
		return git.ID{}, "", err
	}
	if before == p.Tree { // Git keeps a commit that was meant to be empty.
		return tree, "", nil
	}
	twin, trusted, err := branch.twinOf(p, tree)
	switch {
	case err != nil:
		return git.ID{}, "", err
	case trusted:
		return tree, twin.String() + " has made the same change", nil
	}
	next, err = m.root(before, p.Tree, tree)
	_, refused := errors.AsType[*git.Rejection](err)
	switch {
	case (refused || err == nil && next != tree) && l.wasLeftOut(p.commit):
		return git.ID{}, "", l.lostItsTwin(p.commit, branch.firsts)
	case err == nil && next != tree && !twin.IsZero():
		return git.ID{}, "", looksAlike(p.id, twin)
	case err == nil && next == tree:
		skip = "the branch has its changes already"
	}
	return next, skip, err
}
