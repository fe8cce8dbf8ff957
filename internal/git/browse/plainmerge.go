package browse

// The two sides of most merges have changed different files. The result is then the branch's folders with the source's entries put in,
// which takes less time to write than Git takes to start. Git would write the same trees, unless it has something to mend in them.

import (
	"bytes"
	"strings"

	"quorate/internal/git"
)

// splicer makes the trees of such a merge.
type splicer struct {
	r     *reader
	trees [][]byte
	room  int
}

// mergePlainly is mergeTrees for sides that have an overlap, or returns errNotPlain and adds nothing.
func (m *merger) mergePlainly(base, ours, theirs git.ID) (git.ID, error) {
	s := &splicer{r: m.r, room: maxPlainBytes}
	tree, err := s.splice(base, ours, theirs)
	for i := 0; i < len(s.trees) && err == nil; i++ {
		_, err = m.add(git.Tree, s.trees[i])
	}
	return tree, err
}

func (s *splicer) splice(base, ours, theirs git.ID) (git.ID, error) {
	var sides [3][]byte
	for i, id := range []git.ID{base, ours, theirs} {
		var err error
		sides[i], err = s.r.keep(id, git.Tree)
		defer s.r.drop(len(sides[i]))
		if err != nil {
			return git.ID{}, err
		} else if !s.isAsGitWrites(sides[i]) {
			return git.ID{}, errNotPlain
		}
	}
	if s.room -= len(sides[1]) + len(sides[2]) - min(len(sides[0]), len(sides[2])); s.room < 0 {
		return git.ID{}, errNotPlain
	}
	merged, c := make([]byte, 0, len(sides[1])), s.r.Format().Entries(sides[1])
	for was, now := range s.r.Format().Changes(sides[0], sides[2]) {
		key := now
		if !key.Exists() {
			key = was
		}
		for ; c.Exists() && c.Compare(key) < 0; c.Next() {
			merged = append(merged, c.Raw...)
		}
		var our git.Entry
		if c.Exists() && c.Compare(key) == 0 {
			our = c.Entry
			c.Next()
		}
		entry, err := s.entry(was, our, now)
		if err != nil {
			return git.ID{}, err
		}
		merged = append(merged, entry...)
	}
	for ; c.Exists(); c.Next() {
		merged = append(merged, c.Raw...)
	}
	id, err := s.r.Format().Hash(git.Tree, merged)
	if len(merged) == 0 || err != nil { // Git drops a folder that the two sides have emptied between them.
		return git.ID{}, errNotPlain
	}
	if id != ours && id != theirs {
		s.trees = append(s.trees, merged)
	}
	return id, nil
}

// entry merges one that the source has changed.
func (s *splicer) entry(base, ours, theirs git.Entry) ([]byte, error) {
	switch {
	case bytes.Equal(ours.Raw, base.Raw) || bytes.Equal(ours.Raw, theirs.Raw):
		return theirs.Raw, nil
	case base.Kind() != git.Tree || ours.Kind() != git.Tree || theirs.Kind() != git.Tree:
		return nil, errNotPlain
	}
	tree, err := s.splice(base.ID(), ours.ID(), theirs.ID())
	return tree.Append(bytes.Clone(ours.Raw[:len(ours.Raw)-s.r.Format().Size()])), err
}

// isAsGitWrites reports whether a tree's entries are in order, and their modes spelled in the usual way. An imported one may be neither.
func (s *splicer) isAsGitWrites(tree []byte) bool {
	var last git.Entry
	left := len(tree)
	for c := s.r.Format().Entries(tree); c.Exists(); c.Next() {
		mode := strings.TrimPrefix(c.Mode(), "0")
		if last.Exists() && last.Compare(c.Entry) >= 0 || len(c.Raw) <= len(mode) || string(c.Raw[:len(mode)]) != mode || c.Raw[len(mode)] != ' ' {
			return false
		}
		last, left = c.Entry, left-len(c.Raw)
	}
	return left == 0
}
