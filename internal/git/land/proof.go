package land

// A header or a patch id only suggests that the branch has had a commit. This file decides whether that is enough to leave it out.

import (
	"errors"

	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/protocol/pb"
)

const rebaseAndCheck = "git pull --rebase, check the result, and land again"

// unkept gives the objects of a merge their ids, and drops them.
type unkept struct{ Objects }

func (u unkept) Add(made Made) (git.ID, error) { return u.Format().Hash(made.Kind, made.Data) }

// isReplay reports whether c, a commit of the branch, is what a landing makes of origin.
// Anybody can write the header, and git commit --amend keeps it, so c must also have the tree that replaying origin gives.
func (l *Landing) isReplay(c commit, origin git.ID) (bool, error) {
	if originOf(l.Objects.Format(), c.CommitHeader) != origin {
		return false, nil
	}
	if git.IDOf(l.known[origin].answer.GetNew()) == c.id {
		return true, nil
	}
	original, err := l.readCommit(origin)
	if err != nil || c.FirstParent().IsZero() {
		return false, err
	}
	onto, err := parentTree(l.Objects, c.CommitHeader)
	if err != nil {
		return false, err
	}
	return l.replayGives(original, onto, c.Tree)
}

// replayGives reports whether replaying c on the tree onto gives the tree result.
func (l *Landing) replayGives(c commit, onto, result git.ID) (bool, error) {
	base, err := parentTree(l.Objects, c.CommitHeader)
	if err != nil {
		return false, err
	}
	m := &merger{reader: l.newReader(), made: unkept{l.Objects}, rule: byLine}
	m.readBytes = l.proofBytes
	tree, err := m.root(base, c.Tree, onto)
	l.proofBytes = m.readBytes
	if _, refused := errors.AsType[*git.Rejection](err); refused && m.readBytes <= maxReadBytes {
		return false, nil
	}
	return err == nil && tree == result, err
}

// checkLeftOut refuses a commit that a row has as left out, if these rules would not have left it out. Earlier ones needed no proof.
func (l *Landing) checkLeftOut(row *pb.Consumed, tip git.ID) error {
	if !row.GetLeftOut() {
		return nil
	}
	c, err := l.readCommit(git.IDOf(row.Commit))
	if err != nil {
		return err
	}
	then, err := l.readCommit(git.IDOf(row.New))
	if err != nil {
		return err
	}
	sound, err := l.trustsPatch(c, c.Tree, then.Tree)
	if !sound && err == nil {
		sound, err = l.replayGives(c, then.Tree, then.Tree)
	}
	if !sound && err == nil {
		sound, err = l.reaches(tip, c.id)
	}
	if !sound && err == nil {
		return conflict("%s was left out by an earlier landing, but the branch may lack its change: %s", c.id, rebaseAndCheck)
	}
	return err
}

// twinOf is samePatch with trustsPatch. Onto is the tree on which p is to land.
func (u *upstream) twinOf(p pushed, onto git.ID) (twin git.ID, trusted bool, err error) {
	if twin, err = u.samePatch(p); err == nil && !twin.IsZero() {
		trusted, err = u.landing.trustsPatch(p.commit, u.firsts[0].Tree, p.Tree, onto) // Git compares patches with the head checked out.
	}
	return twin, trusted, err
}

// trustsPatch reports whether another commit with p's patch id may stand for it. That id has no white space and no line numbers.
// So it counts only for files that Git compares by lines and the landing may merge by lines, under the attributes of each of roots.
func (l *Landing) trustsPatch(p commit, roots ...git.ID) (bool, error) {
	before, err := parentTree(l.Objects, p.CommitHeader)
	if err != nil || l.Settings.GetLandingStrict() {
		return false, err
	}
	r, trusted := l.newReader(), true
	err = r.eachFile(before, p.Tree, func(was, now git.Entry) (bool, error) {
		for _, root := range roots {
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
	return conflict("%s looks like %s on the branch, but may make another change: %s", id, twin, rebaseAndCheck)
}
