package land

// A replica stores a landing's pack when it records the entry, and the commits that the landing made only when it
// publishes it. So after a crash an acknowledged landing may have its commits on no disk. If the cluster is upgraded
// then, this build must make them again, though it no longer has the rules that accepted them.
//
// Nothing here judges a landing, and nothing here is trusted: the ids of the commits must be the outcome's.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/charset"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// These levels changed what a landing makes or stores.
const (
	// skipsLevel began to leave out commits that the branch has had, and to name each replay's origin.
	skipsLevel = 2
	// encodingsLevel began to convert a commit whose encoding is not its committer's.
	encodingsLevel = 3
	// rowsLevel began to list in the outcome which commits stayed, and corrected some encodings.
	rowsLevel = 6
)

// Remake is Redo for a landing that was accepted at a level before protocol.OldestLevel. It makes merge commits too.
func (l *Landing) Remake(head, tip git.ID, won *pb.Outcome, level uint32) (bool, error) {
	result := git.IDOf(won.Landed.GetNew())
	if level >= rowsLevel || result == tip || result == head {
		if same, err := l.Redo(head, tip, won); same || err != nil {
			return same, err
		}
	}
	var made git.ID
	var err error
	if level < rowsLevel {
		made, err = l.remakeReplays(head, tip, won.Reason, level)
	}
	if made != result && (err == nil || isRejection(err)) {
		made, err = l.remakeMerge(head, tip, level)
	}
	if isRejection(err) {
		return false, nil
	}
	return made == result && err == nil, err
}

func isRejection(err error) bool { return errors.As(err, new(*git.Rejection)) }

func (l *Landing) acceptedMerger() *merger {
	return &merger{reader: l.newReader(), made: l.Objects, rule: asAccepted}
}

func (l *Landing) remakeMerge(head, tip git.ID, level uint32) (git.ID, error) {
	commits, bases, err := l.newCommits(head, tip)
	if err != nil || len(commits) == 0 {
		return git.ID{}, err
	}
	base, err := l.mergeBase(head, bases)
	if err != nil {
		return git.ID{}, err
	}
	onto, err := l.readCommit(tip)
	if err != nil {
		return git.ID{}, err
	}
	last := commits[len(commits)-1]
	tree, err := l.acceptedMerger().root(base.Tree, last.Tree, onto.Tree)
	if err != nil {
		return git.ID{}, err
	}
	return l.addMerge(tree, tip, last, func(whole commit) committer {
		author := l.pusher(whole)
		if level < encodingsLevel {
			author.encoding = ""
		}
		return author
	})
}

// remakeReplays returns the zero ID if the push is not a line of commits. Told is what the pusher was told.
func (l *Landing) remakeReplays(head, tip git.ID, told string, level uint32) (made git.ID, err error) {
	err = l.Graph.With(l.Objects, l.Index, l.Branch, tip, func(line *graph.Line) error {
		chain, err := l.descend(line, head)
		if err != nil {
			return err
		}
		commits, err := unreached(line, chain, func(id git.ID) (bool, error) { return l.reaches(tip, id) })
		if err != nil || len(commits) == 0 || !isLinear(commits) {
			return err
		}
		if level < skipsLevel {
			made, err = l.remakeFirstReplays(commits, tip)
			return err
		}
		branch := &upstream{landing: l, line: line, head: head, tip: tip, firsts: commits}
		branch.direct, _ = line.Find(commits[len(commits)-1].FirstParent())
		if branch.fork, err = findFork(line, chain, head); err != nil {
			return err
		}
		steps, err := l.stepsThatStayed(branch, told)
		if err == nil {
			made, err = l.remakeSteps(commits[0], steps, tip, level)
		}
		return err
	})
	return made, err
}

// stepsThatStayed works out which commits a landing without rows kept. Its pusher was told only of the last that it left out.
func (l *Landing) stepsThatStayed(branch *upstream, told string) (steps []step, _ error) {
	all, err := branch.lookFor(branch.firsts)
	if err != nil {
		return nil, err
	}
	before, tree, err := l.startingTrees(branch.firsts, branch.tip)
	if err != nil {
		return nil, err
	}
	m := l.acceptedMerger()
	for _, p := range slices.Backward(all) {
		base := before
		before = p.Tree
		if !p.landedAs.id.IsZero() || strings.Contains(told, "skipped "+p.id.String()) {
			continue
		}
		if base != p.Tree { // A commit that was meant to be empty stayed.
			if twin, err := branch.samePatch(p); err != nil {
				return nil, err
			} else if !twin.IsZero() {
				continue
			}
			next, err := m.root(base, p.Tree, tree)
			if err != nil {
				return nil, err
			} else if next == tree {
				continue
			}
			tree = next
		}
		steps = append(steps, step{commit: p.commit, tree: tree})
	}
	return steps, nil
}

func (l *Landing) remakeSteps(head commit, steps []step, tip git.ID, level uint32) (git.ID, error) {
	by, err := l.replayer(head, steps)
	for i := 0; i < len(steps) && err == nil; i++ {
		if steps[i].commit, err = l.whole(steps[i].commit); err != nil {
			break
		}
		if level < encodingsLevel {
			by.encoding = charset.Of(steps[i].CommitHeader)
		}
		tip, err = l.addReplay(steps[i], by, charset.DecodeUncorrected, tip)
	}
	return tip, err
}

// remakeFirstReplays replays as the first release did: every commit, with the token's subject as its committer.
func (l *Landing) remakeFirstReplays(commits []commit, tip git.ID) (git.ID, error) {
	before, tree, err := l.startingTrees(commits, tip)
	if err != nil {
		return git.ID{}, err
	}
	m, committer := l.acceptedMerger(), fmt.Appendf(nil, "committer %s %d +0000\n", l.pusherIdentity(), l.seconds())
	for _, c := range slices.Backward(commits) {
		tree, err = m.root(before, c.Tree, tree)
		if err == nil {
			c, err = l.whole(c)
		}
		if err != nil {
			return git.ID{}, err
		}
		old, at := c.Field("committer ")
		tip, err = l.addCommit(tree, bytes.Join([][]byte{c.Rest[:at], committer, c.Rest[at+len(old):]}, nil), nil, tip)
		if err != nil {
			return git.ID{}, err
		}
		before = c.Tree
	}
	return tip, nil
}
