package browse

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/charset"
	"quorate/internal/git/graph"
)

// MaxRebased bounds the commits of one rebase.
const MaxRebased = 1000

// rebase replays commits as git rebase does: without merges, and without those whose change the branch has.
func (m *merger) rebase(ours, theirs git.ID, base graph.Commit) (git.ID, error) {
	deadline, cancel := jobs.WithTimeout(m.r.ctx, GitTimeout)
	defer cancel()
	if err := m.checkSize(base, false); err != nil {
		return git.ID{}, err
	}
	// Git compares patches while the source is checked out, so its attributes say which files are binary.
	if err := m.r.useAttributes(m.r.history().Tree(m.theirs), m.r.history().Tree(base)); err != nil {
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
		if errors.Is(context.Cause(deadline), context.DeadlineExceeded) {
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
		if err := m.r.checkChanges(before, c.Tree); err != nil {
			return step{}, err
		}
		tree, err = m.mergeTrees(before, onto, step{id, c.Tree})
		if err != nil || tree == onto.tree {
			return onto, err
		}
	}
	commit, err := m.replay(id, tree, onto.commit)
	return step{commit, tree}, err
}

// replay adds a commit with the author and the message of another, whose signature would no longer hold.
// The committer is in UTF-8, so the rest is converted to that, as Git does.
func (m *merger) replay(id, tree, parent git.ID) (git.ID, error) {
	data, err := m.r.keep(id, git.Commit)
	if err == nil {
		err = m.r.hold(len(data))
	}
	if err != nil {
		return git.ID{}, err
	}
	defer m.r.drop(2 * len(data))
	c, _ := m.r.Format().ParseCommit(data)
	c, converted := charset.InUTF8(c)
	committer := m.q.Authorship.GetCommitter()
	if !converted && charset.IsUTF8(charset.Of(c)) {
		c.Rest, converted = charset.Mend(c.Rest), true
	}
	if !converted && !charset.IsPlain(committer) {
		return git.ID{}, conflict("it cannot be converted from its encoding, %.40q: rebase it with git, or give a committer in ASCII",
			charset.Of(c))
	}
	author, _ := c.Field("author ")
	encoding, _ := c.Field("encoding ")
	_, message, _ := bytes.Cut(c.Rest, []byte("\n\n"))
	header := commitText(tree, fmt.Appendf(nil, "%scommitter %s\n%s\n", author, committer, encoding), parent)
	return m.addCommit(m.q.Authorship, append(header, message...))
}
