package bulk

import "quorate/internal/git"

// idSet holds object ids, but not the zero one.
type idSet map[git.ID]struct{}

func setOf(ids [][]byte) idSet {
	set := make(idSet, len(ids))
	for _, id := range ids {
		set.add(id)
	}
	return set
}

func (s idSet) add(id []byte) {
	if id := git.IDOf(id); !id.IsZero() {
		s[id] = struct{}{}
	}
}

func (s idSet) has(id []byte) bool {
	_, ok := s[git.IDOf(id)]
	return ok
}

func (s idSet) list() [][]byte {
	ids := make([][]byte, 0, len(s))
	for id := range s {
		ids = append(ids, id.Bytes())
	}
	return ids
}
