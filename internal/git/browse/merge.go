package browse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// MaxConflicts bounds the paths that a conflict names.
const MaxConflicts = 1000

// merger brings one commit into another. The merging itself is stock Git's, which follows renames.
type merger struct {
	*made
	q *pb.Browse_Merge
	// ours is the branch's commit, and theirs the source's.
	ours, theirs graph.Commit
}

func (r *reader) merge(revs []object, q *pb.Browse_Merge) error {
	sides, err := r.commits(revs...)
	if err != nil {
		return err
	}
	if len(sides) != 2 {
		return invalid("a merge has two sides")
	}
	m := &merger{made: r.newMade(), q: q, ours: sides[0], theirs: sides[1]}
	tip, err := m.run(revs[0].id, revs[1].id)
	if err != nil {
		return err
	}
	if q.DryRun {
		m.ids = nil
	}
	return m.finish(tip)
}

// run returns the branch's new value.
func (m *merger) run(ours, theirs git.ID) (git.ID, error) {
	h := m.r.history()
	d, err := h.Diverge(m.ours, m.theirs, m.r.maxSteps())
	switch {
	case err != nil:
		return git.ID{}, err
	case d.Ahead == 0:
		return ours, nil
	case len(d.Bases) == 0:
		return git.ID{}, conflict("the source shares no history with the branch")
	case m.q.Method == pb.Browse_Merge_FAST_FORWARD && d.Behind > 0:
		return git.ID{}, conflict("not a fast-forward: the branch has %d commits that the source lacks", d.Behind)
	case m.q.Method == pb.Browse_Merge_FAST_FORWARD:
		return theirs, nil
	case m.q.Method == pb.Browse_Merge_REBASE && d.Ahead > MaxRebased:
		return git.ID{}, overLimit("a rebase may have at most %d commits", MaxRebased)
	case m.q.Method == pb.Browse_Merge_REBASE:
		return m.rebase(ours, theirs, d.Bases[0])
	}
	tree := h.Tree(m.theirs)
	if d.Behind > 0 {
		if len(d.Bases) > 1 { // Git merges the bases first, and looks for renames in trees that only it knows.
			m.r.sized.all = true
		}
		err := m.checkSize(d.Bases[0])
		if err == nil {
			tree, err = m.mergeTrees(step{ours, h.Tree(m.ours)}, step{theirs, h.Tree(m.theirs)}, false)
		}
		if err != nil {
			return git.ID{}, err
		}
	}
	switch {
	case m.q.Method == pb.Browse_Merge_MERGE:
		return m.addCommit(m.q.Authorship, commitText(tree, authored(m.q.Authorship), ours, theirs))
	case tree == h.Tree(m.ours):
		return ours, nil
	default:
		return m.addCommit(m.q.Authorship, commitText(tree, authored(m.q.Authorship), ours))
	}
}

// checkSize refuses sides that differ from their base in more than MaxChanges.
func (m *merger) checkSize(base graph.Commit) error {
	if m.r.small {
		return git.ErrLarge
	}
	h := m.r.history()
	for _, side := range []graph.Commit{m.ours, m.theirs} {
		if err := m.r.checkChanges(h.Tree(base), h.Tree(side)); err != nil {
			return err
		}
	}
	return nil
}

// step is a commit with its tree.
type step struct{ commit, tree git.ID }

// mergeTrees merges two commits as in a checkout of ours, adds the new objects, and returns the tree.
// The repository has the trees of the sides, or they have been added.
// Roots says that both are root commits. Git may not take any others for unrelated, as it would if damage hid their base.
func (m *merger) mergeTrees(ours, theirs step, roots bool) (git.ID, error) {
	if err := m.r.useAttributes(ours.tree, theirs.tree); err != nil {
		return git.ID{}, err
	}
	args := []string{"merge-tree", "--write-tree", "-z", "--name-only", "--no-messages"}
	if roots {
		args = append(args, "--allow-unrelated-histories")
	}
	var output []byte
	err := m.r.readGit(nil, func(out *bufio.Reader) (err error) {
		output, err = io.ReadAll(io.LimitReader(out, MaxConflicts*(2*MaxPathBytes)))
		if err == nil {
			_, err = io.Copy(io.Discard, out)
		}
		return err
	}, append(args, ours.commit.String(), theirs.commit.String())...)
	fields := bytes.SplitN(bytes.TrimSuffix(output, []byte{0}), []byte{0}, 2*MaxChanges)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 && len(output) > 0 {
		return git.ID{}, conflictIn(fields[1:])
	}
	if err != nil {
		return git.ID{}, err
	}
	tree, _ := m.r.Format().ParseID(bytes.TrimRight(output, "\x00"))
	return tree, m.collect(object{tree, git.Tree}, []git.ID{ours.tree, theirs.tree})
}

func conflictIn(paths [][]byte) error {
	const named = 3
	reason := fmt.Sprintf("conflicts in %.200q", paths[:min(len(paths), named)])
	if len(paths) == 0 {
		reason = "the two sides renamed a folder in ways that conflict"
	} else if len(paths) > named {
		reason += fmt.Sprintf(" and %d more", len(paths)-named)
	}
	return &failure{kind: pb.Browsed_CONFLICT, reason: reason, conflicts: paths[:min(len(paths), MaxConflicts)]}
}
