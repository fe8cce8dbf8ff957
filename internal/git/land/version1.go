package land

import (
	"bytes"
	"slices"
	"strconv"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// LandVersion1 is Land by the first version of the rules, which stored entries may name.
// It merges by path, knows nothing of what has landed or been forced off, and returns the new tip.
func (l *Landing) LandVersion1(head, tip git.ID) (git.ID, error) {
	var commits []commit
	err := l.Graph.With(l.Objects, l.Index, l.Branch, tip, func(line *graph.Line) error {
		chain, err := l.descend(line, head)
		if err == nil {
			commits, err = unreached(line, chain, func(id git.ID) (bool, error) { return l.reaches(tip, id) })
		}
		return err
	})
	if err != nil || len(commits) == 0 {
		return tip, err
	}
	forward, err := l.isForward(commits, tip)
	switch {
	case forward || err != nil:
		return head, err
	case len(commits) > MaxCommits:
		return git.ID{}, conflict("more than %d commits land only by fast-forward", MaxCommits)
	case slices.ContainsFunc(commits, commit.IsMerge):
		return git.ID{}, conflict("a merge lands only by fast-forward")
	case commits[len(commits)-1].FirstParent().IsZero():
		return git.ID{}, conflict("the commits share no history with the branch")
	case slices.ContainsFunc(commits, commit.signed):
		return git.ID{}, conflict("a signed commit lands only by fast-forward")
	default:
		return l.replayVersion1(commits, tip)
	}
}

func (l *Landing) replayVersion1(commits []commit, tip git.ID) (git.ID, error) {
	before, tree, err := l.startingTrees(commits, tip)
	if err != nil {
		return git.ID{}, err
	}
	m := merger{reader: l.newReader(), made: l.Objects, rule: byPath}
	committer := "committer " + l.pusherIdentity() + " " + strconv.FormatInt(l.seconds(), 10) + " +0000\n"
	for _, c := range slices.Backward(commits) {
		tree, err = m.root(before, c.Tree, tree)
		if err == nil {
			c, err = l.whole(c)
		}
		if err != nil {
			return git.ID{}, err
		}
		old, at := c.Field("committer ")
		tip, err = l.addCommit(tree, bytes.Join([][]byte{c.Rest[:at], []byte(committer), c.Rest[at+len(old):]}, nil), nil, tip)
		if err != nil {
			return git.ID{}, err
		}
		before = c.Tree
	}
	return tip, nil
}
