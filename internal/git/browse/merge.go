package browse

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// MaxConflicts bounds the paths that a conflict names.
const MaxConflicts = 1000

// merger brings one commit into another. Unless that is plain, the merging itself is stock Git's, which follows renames.
type merger struct {
	*made
	q *pb.Browse_Merge
	// ours is the branch's commit, and theirs the source's.
	ours, theirs graph.Commit
	// overlap, unless nil, has the only folders in which Git will look.
	overlap map[string]bool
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
		err := m.checkSize(d.Bases[0], len(d.Bases) == 1)
		if err == nil && len(d.Bases) == 1 {
			tree, err = m.mergeOnBase(h.Tree(d.Bases[0]), step{ours, h.Tree(m.ours)}, step{theirs, tree})
		} else if err == nil {
			m.r.sized.all = true // Git merges the bases first, and looks for renames in trees that only it knows.
			tree, err = m.mergeCommits(m.r.readGit, step{ours, h.Tree(m.ours)}, step{theirs, tree})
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

// checkSize refuses sides that differ from their base in more than MaxChanges. If Git is to merge only
// their trees, and will pass over what the branch alone has changed, that does not count.
func (m *merger) checkSize(base graph.Commit, onlyTrees bool) (err error) {
	h := m.r.history()
	if err = m.r.checkChanges(h.Tree(base), h.Tree(m.theirs)); err == nil && onlyTrees {
		m.overlap, err = m.r.overlapOf(h.Tree(base), h.Tree(m.ours), h.Tree(m.theirs))
	}
	if err != nil || m.overlap != nil {
		return err
	}
	return m.r.checkChanges(h.Tree(base), h.Tree(m.ours))
}

// step is a commit with its tree.
type step struct{ commit, tree git.ID }

// mergeOnBase is mergeTrees for the two sides themselves, and does without Git if it can.
func (m *merger) mergeOnBase(base git.ID, ours, theirs step) (git.ID, error) {
	if m.overlap != nil {
		if tree, err := m.mergePlainly(base, ours.tree, theirs.tree); !errors.Is(err, errNotPlain) {
			return tree, err
		}
	}
	return m.mergeTrees(base, ours, theirs)
}

// mergeTrees merges two trees as in a checkout of ours, adds the new objects, and returns the tree. Base may be zero.
// The repository has the three, or they have been added.
//
// Before version 2.40 Git cannot be told the merge base. So it is given a history of three commits, and has none to search.
func (m *merger) mergeTrees(base git.ID, ours, theirs step) (git.ID, error) {
	if _, err := m.r.git(); err != nil { // It makes the folder for those.
		return git.ID{}, err
	}
	if base.IsZero() {
		base, _ = m.r.Format().Hash(git.Tree, nil) // Git knows the empty tree without storing it.
	}
	var commits []git.ID
	for i, tree := range []git.ID{base, ours.tree, theirs.tree} {
		const nobody = "Quorate <quorate@localhost> 1 +0000"
		text := commitText(tree, fmt.Appendf(nil, "author %s\ncommitter %s\n\n%d\n", nobody, nobody, i), commits[:min(i, 1)]...)
		id, err := m.writeLoose(git.Commit, text)
		if err != nil {
			return git.ID{}, err
		}
		commits = append(commits, id)
	}
	tree, err := m.mergeCommits(m.r.readGitOnTrees, step{commits[1], ours.tree}, step{commits[2], theirs.tree})
	if f, ok := errors.AsType[*failure](err); ok && len(f.conflicts) > 0 { // A file that a folder is in the way of gets the name of its commit.
		names := strings.NewReplacer(commits[1].String(), ours.commit.String(), commits[2].String(), theirs.commit.String())
		f.reason = names.Replace(f.reason)
		for i, path := range f.conflicts {
			f.conflicts[i] = []byte(names.Replace(string(path)))
		}
	}
	return tree, err
}

// mergeCommits is mergeTrees for commits whose bases Git finds.
func (m *merger) mergeCommits(run func(io.Reader, func(*bufio.Reader) error, ...string) error, ours, theirs step) (git.ID, error) {
	if err := m.r.useAttributesIn(m.overlap, ours.tree, theirs.tree); err != nil {
		return git.ID{}, err
	}
	var output []byte
	err := run(nil, func(out *bufio.Reader) (err error) {
		output, err = io.ReadAll(io.LimitReader(out, MaxConflicts*(2*MaxPathBytes)))
		if err == nil {
			_, err = io.Copy(io.Discard, out)
		}
		return err
	}, "merge-tree", "--write-tree", "-z", "--name-only", "--no-messages", ours.commit.String(), theirs.commit.String())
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
