package browse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// MaxRebased bounds the commits of one rebase.
const MaxRebased = 1000

// rebase replays commits as git rebase does: without merges, and without those whose change the branch has.
func (m *merger) rebase(ours, theirs git.ID, base graph.Commit) (git.ID, error) {
	deadline := time.Now().Add(GitTimeout)
	if err := m.checkSize(base); err != nil {
		return git.ID{}, err
	}
	var marked []string
	err := m.r.readGit(nil, func(out *bufio.Reader) error {
		lines := bufio.NewScanner(out)
		for lines.Scan() {
			marked = append(marked, lines.Text())
		}
		return lines.Err()
	}, "rev-list", "--reverse", "--topo-order", "--no-merges", "--cherry-mark", "--right-only", ours.String()+"..."+theirs.String())
	tip := step{ours, m.r.history().Tree(m.ours)}
	for i := 0; i < len(marked) && err == nil; i++ {
		if time.Now().After(deadline) {
			return git.ID{}, overLimit("the rebase did not end within %v", GitTimeout)
		}
		id, _ := m.r.Format().ParseID([]byte(marked[i][1:]))
		tip, err = m.pick(tip, id, marked[i][0] == '=')
		if f, ok := errors.AsType[*failure](err); ok {
			f.reason = fmt.Sprintf("cannot replay %s: %s", id, f.reason)
		}
	}
	return tip.commit, err
}

// step is the tip of a rebase so far.
type step struct{ commit, tree git.ID }

// parentTree returns the tree of a commit's first parent, or the zero ID for a root.
func (m *merger) parentTree(c git.CommitHeader) (git.ID, error) {
	if c.FirstParent().IsZero() {
		return git.ID{}, nil
	}
	parent, err := git.ReadCommit(m.r, c.FirstParent())
	return parent.Tree, err
}

// pick replays one commit. Twin says that a commit of the branch has the same patch.
func (m *merger) pick(onto step, id git.ID, twin bool) (step, error) {
	c, err := git.ReadCommit(m.r, id)
	if err != nil {
		return step{}, err
	}
	before, err := m.parentTree(c)
	if err != nil {
		return step{}, err
	}
	tree, empty := onto.tree, before == c.Tree
	switch {
	case twin && !empty:
		return onto, nil
	case c.FirstParent() == onto.commit:
		return step{id, c.Tree}, nil
	case !empty: // A commit that was meant to be empty stays, and one that becomes empty goes.
		if _, err := m.r.changedFiles(before, c.Tree); err != nil {
			return step{}, err
		}
		// Before version 2.40 Git cannot be told the merge base. A sibling of the commit has the right one.
		sibling, err := m.writeLoose(git.Commit, commitText(onto.tree, authored(m.q.Authorship), slices.Collect(c.Parents())...))
		if err != nil {
			return step{}, err
		}
		tree, err = m.mergeTrees(sibling, id, onto.tree, c.Tree)
		if err != nil || tree == onto.tree {
			return onto, err
		}
	}
	commit, err := m.add(git.Commit, commitText(tree, replayed(c, m.q.Authorship.GetCommitter()), onto.commit))
	return step{commit, tree}, err
}

// replayed returns what follows the parents in a commit's replay. A signature would no longer hold.
func replayed(c git.CommitHeader, committer []byte) []byte {
	author, _ := c.Field("author ")
	encoding, _ := c.Field("encoding ")
	_, message, _ := bytes.Cut(c.Rest, []byte("\n\n"))
	return fmt.Appendf(nil, "%scommitter %s\n%s\n%s", author, committer, encoding, message)
}
