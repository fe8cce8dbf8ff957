package land

import (
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

const needsMergeCommit = "lands only by fast-forward, unless the repository has landing_merge_commits on"

// keepSignatures lands a line of commits, of which signed is one, under a merge commit. Rebased is the tree that replaying them gave.
func (l *Landing) keepSignatures(tip git.ID, commits []commit, signed, rebased git.ID) (git.ID, error) {
	if !l.Settings.GetLandingMergeCommits() {
		return git.ID{}, conflict("the signed commit %s %s", signed, needsMergeCommit)
	}
	base, onto, err := l.startingTrees(commits, tip)
	if err != nil {
		return git.ID{}, err
	}
	head := commits[0]
	merged, err := l.newMerger().root(base, head.Tree, onto)
	if err != nil {
		return git.ID{}, err
	}
	if merged != rebased {
		return git.ID{}, conflict("merging %s and rebasing it give different trees: git pull --rebase, and land again", head.id)
	}
	return l.addMerge(merged, tip, head, l.pusher)
}

// landMerges lands commits that include merges under a merge commit, with the tree that git merge gives.
// Firsts are the unreached first parents, newest first.
func (l *Landing) landMerges(branch *upstream, firsts []commit) (Result, error) {
	head := firsts[0]
	if !l.Settings.GetLandingMergeCommits() {
		return Result{}, conflict("the merge %s %s", firsts[slices.IndexFunc(firsts, commit.IsMerge)].id, needsMergeCommit)
	}
	commits, bases, err := l.newCommits(head.id, branch.tip)
	if err != nil {
		return Result{}, err
	}
	base, err := l.mergeBase(head.id, bases)
	if err != nil {
		return Result{}, err
	}
	onto, err := l.readCommit(branch.tip)
	if err != nil {
		return Result{}, err
	}
	if err := l.refuseKnown(branch, commits, onto.Tree); err != nil {
		return Result{}, err
	}
	if err := l.refuseRepeated(branch.line, head.id, branch.tip); err != nil {
		return Result{}, err
	}
	tree, err := l.newMerger().root(base.Tree, head.Tree, onto.Tree)
	if err != nil {
		return Result{}, err
	}
	tip, err := l.addMerge(tree, branch.tip, head, l.pusher)
	return Result{Tip: tip}, err
}

// refuseKnown refuses commits that the branch has had, as a merge cannot leave one out. Onto is its tree.
func (l *Landing) refuseKnown(branch *upstream, commits []commit, onto git.ID) error {
	if err := l.recall(branch.line, branch.tip, commits...); err != nil {
		return err
	}
	all, err := branch.lookFor(commits)
	if err != nil {
		return err
	}
	for _, p := range all {
		twin, trusted := p.landedAs.id, true
		if twin.IsZero() {
			twin, trusted, err = branch.twinOf(p, onto)
		}
		switch {
		case err != nil:
			return err
		case trusted:
			return conflict("%s is on the branch already as %s, and %s", p.id, twin, dropIt)
		case !twin.IsZero():
			return looksAlike(p.id, twin)
		}
		if err := l.checkRewound(p.commit, branch.firsts); err != nil {
			return err
		}
	}
	return branch.refuseForgotten()
}

// newCommits returns exactly the commits that head reaches and tip does not, and their parents that tip does reach.
func (l *Landing) newCommits(head, tip git.ID) (commits []commit, bases []git.ID, err error) {
	nodes, whole, err := l.history().Difference(head, tip, maxMergedCommits)
	if err != nil {
		return nil, nil, err
	}
	candidates, isNew := map[git.ID]*graph.Node{}, map[git.ID]bool{}
	for _, node := range nodes {
		candidates[node.ID] = node
	}
	isOld := l.reachedBy(tip, head)
	// A commit with a new parent is new, so only those at the bottom need a walk.
	var decide func(id git.ID) (bool, error)
	decide = func(id git.ID) (bool, error) {
		node := candidates[id]
		if node == nil {
			return isNew[id], nil
		}
		delete(candidates, id)
		var old []git.ID
		for parent := range node.Parents() {
			parentIsNew, err := decide(parent)
			if err != nil {
				return false, err
			}
			if parentIsNew {
				isNew[id] = true
			} else {
				old = append(old, parent)
			}
		}
		if !isNew[id] {
			if reached, err := isOld(id); reached || err != nil {
				return false, err
			}
		}
		isNew[id], commits, bases = true, append(commits, commit{id, node.CommitHeader}), append(bases, old...)
		return true, nil
	}
	if whole {
		_, err = decide(head)
	}
	if err == nil && (!whole || len(commits) > MaxCommits) {
		err = conflict("more than %d commits land only by fast-forward", MaxCommits)
	}
	return commits, bases, err
}

// reachedBy returns a test of whether tip reaches one of head's commits. Each test is a walk, and one commit with an old date can make
// a walk by dates offer thousands of the branch's own. So once a few have been, it finds all the answers together.
func (l *Landing) reachedBy(tip, head git.ID) func(git.ID) (bool, error) {
	const mostWalks = 16
	var walks int
	var unreached map[git.ID]bool
	return func(id git.ID) (bool, error) {
		if walks < mostWalks {
			reached, err := l.reaches(tip, id)
			if reached {
				walks++
			}
			return reached, err
		}
		if unreached == nil {
			ids, err := l.history().Exactly(head, tip)
			if err != nil {
				return false, err
			}
			unreached = map[git.ID]bool{}
			for _, id := range ids {
				unreached[id] = true
			}
		}
		return !unreached[id], nil
	}
}

// mergeBase returns the one of bases that reaches all the others.
func (l *Landing) mergeBase(head git.ID, bases []git.ID) (commit, error) {
	if len(bases) == 0 {
		return commit{}, conflict("the commits share no history with the branch")
	}
	best := bases[0]
	for _, base := range bases[1:] {
		later, err := l.history().Reaches(base, best)
		if err != nil {
			return commit{}, err
		}
		if later {
			best = base
		}
	}
	for _, base := range bases {
		reached, err := l.history().Reaches(best, base)
		if err != nil {
			return commit{}, err
		}
		if !reached {
			return commit{}, conflict("%s has several merge bases with the branch: merge the branch into it, and land again", head)
		}
	}
	return l.readCommit(best)
}
