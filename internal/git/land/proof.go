package land

// A header or a patch id only suggests that the branch has had a commit. This file decides whether that is enough to leave it out.

import (
	"errors"

	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/protocol"
)

// unkept gives the objects of a merge their ids, and drops them.
type unkept struct{ Objects }

func (u unkept) Add(made Made) (git.ID, error) { return u.Format().Hash(made.Kind, made.Data) }

// isReplay reports whether c, a commit of the branch, is what a landing makes of origin.
// Anybody can write the header, and git commit --amend keeps it, so c must also have the tree that replaying origin gives.
func (l *Landing) isReplay(c commit, origin git.ID) (bool, error) {
	if originOf(l.Objects.Format(), c.CommitHeader) != origin {
		return false, nil
	}
	if l.Version < protocol.ProofsLevel || git.IDOf(l.known[origin].answer.GetNew()) == c.id {
		return true, nil
	}
	original, err := l.readCommit(origin)
	if err != nil || c.FirstParent().IsZero() {
		return false, err
	}
	base, onto, err := l.startingTrees([]commit{original}, c.FirstParent())
	if err != nil {
		return false, err
	}
	m := &merger{reader: l.newReader(), made: unkept{l.Objects}, rule: byLine, version: l.Version}
	m.readBytes = l.proofBytes
	tree, err := m.root(base, original.Tree, onto)
	l.proofBytes = m.readBytes
	if _, refused := errors.AsType[*git.Rejection](err); refused && m.readBytes <= maxReadBytes {
		return false, nil
	}
	return err == nil && tree == c.Tree, err
}

// twinOf is samePatch with trustsPatch.
func (u *upstream) twinOf(p pushed, onto git.ID) (twin git.ID, trusted bool, err error) {
	if twin, err = u.samePatch(p); err == nil && !twin.IsZero() {
		trusted, err = u.trustsPatch(p.commit, onto)
	}
	return twin, trusted, err
}

// trustsPatch reports whether another commit with p's patch id may stand for it. That id has no white space and no line numbers.
// So it counts only for files that Git compares by lines and the landing may merge by lines. Onto is the tree on which p is to land.
func (u *upstream) trustsPatch(p commit, onto git.ID) (bool, error) {
	l := u.landing
	if l.Version < protocol.ProofsLevel {
		return true, nil
	}
	before, err := parentTree(l.Objects, p.CommitHeader)
	if err != nil || l.Settings.GetLandingStrict() {
		return false, err
	}
	r, trusted := l.newReader(), true
	err = r.eachFile(before, p.Tree, func(was, now git.Entry) (bool, error) {
		// Git compares patches while the push's head is checked out.
		for _, root := range []git.ID{u.firsts[0].Tree, p.Tree, onto} {
			states, readable, err := r.attributesIn(root, either(was, now).Name())
			if diff := states["diff"]; !readable || !hasTextMerge(states) || diff != attr.Unspecified && diff != attr.Set {
				trusted = false
				return false, err
			}
		}
		return true, nil
	})
	if _, overLimit := errors.AsType[*git.Rejection](err); overLimit {
		return false, nil
	}
	return trusted, err
}

// looksAlike refuses a commit that Git's rebase may leave out for twin, though the branch may lack its change.
func looksAlike(id, twin git.ID) error {
	return conflict("%s looks like %s on the branch, but may make another change: git pull --rebase, check the result, and land again", id, twin)
}
