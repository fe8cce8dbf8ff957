package intake

import (
	"cmp"
	"iter"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

// Comparing trees costs less than looking up once an edge has implyAboveLinks, and then only for a tree that has added wideAboveLinks.
const implyAboveLinks, wideAboveLinks = 16, 8

// nesting says that one slot's tree has another's as a folder.
type nesting struct{ outer, inner int32 }

// expect notes what an object is, or is said to be.
func (s *slot) expect(kind git.Kind) error {
	if s.kind != git.None && s.kind != kind {
		return wrongKind(s.id)
	}
	s.kind = kind
	return nil
}

func wrongKind(id git.ID) error { return git.Invalid("object %s is referred to as what it is not", id) }

// link enters the links of an item, which it changes.
func (j *job) link(it *item, kind git.Kind, links []fsck.Link) error {
	it.wide = kind == git.Tree && len(links) > wideAboveLinks
	for _, link := range links {
		to, err := j.intern(link.ID)
		if err != nil {
			return err
		}
		it.firstLink = cmp.Or(it.firstLink, to)
		if s := j.slot(to); !s.linked || s.kind != link.Kind || s.role&link.Role != link.Role { // Most links say nothing new.
			if err := s.expect(link.Kind); err != nil {
				return err
			}
			s.role, s.linked = s.role|link.Role, true
			j.slots.Put(int(to), s)
		}
		switch {
		case kind == git.Commit && link.Kind == git.Commit && it.parent == 0:
			it.parent = to
		case link.Kind != git.Tree:
		case kind != git.Tree:
			it.tree = to
		case !j.limits.guardsReaders:
			if err := j.nestings.Add(j.scratch, nesting{it.slot, to}); err != nil {
				return err
			}
		}
	}
	return nil
}

// ownsBorrowed adds to own the bases that were borrowed and then turned up in
// the pack, and reports whether there were any. The job must then run again, or
// its verdict would depend on what this replica happens to hold.
func (j *job) ownsBorrowed() (found bool) {
	for i := range j.slots.Len {
		if s := j.slots.At(i); s.borrowed && s.item != 0 {
			if j.own == nil {
				j.own = map[git.ID]bool{}
			}
			j.own[s.id], found = true, true
		}
	}
	return found
}

// finish makes the checks that need the whole pack. All reads from it and from the repository.
func (j *job) finish(all *pack.Source) error {
	if err := j.checkOwnDepth(); err != nil {
		return err
	}
	outside := 0
	for i := range j.slots.Len {
		s := j.slots.At(i)
		if s.item == 0 {
			outside++
		}
		if s.role != 0 {
			if err := checkRole(all, s); err != nil {
				return err
			}
		}
	}
	for i := 0; outside > implyAboveLinks && i < j.items.Len; i++ {
		if j.items.At(i).wide {
			return j.imply(all)
		}
	}
	return nil
}

func checkRole(all *pack.Source, s *slot) error {
	blob, err := all.Load(s.id)
	if err != nil {
		return err
	}
	defer blob.Free()
	if blob.Kind == git.None {
		return &git.Missing{IDs: [][]byte{s.id.Append(nil)}}
	}
	if err := fsck.Blob(s.role, blob.Data); err != nil {
		return git.Invalid("blob %s: %v", s.id, err)
	}
	return nil
}

// checkOwnDepth is checkDepth without guardsReaders. It counts only the folders that the pack changes.
func (j *job) checkOwnDepth() error {
	nestings := &j.nestings
	if uint64(nestings.Len) <= uint64(j.limits.treeDepth) {
		return nil
	}
	// A tree's nestings are side by side. Its state is the first of them, plus
	// one, and once it has been measured its depth, negated.
	var states pack.Array[int32]
	defer states.Reset()
	if err := states.Zeroed(j.scratch, j.slots.Len); err != nil {
		return err
	}
	for i := nestings.Len; i > 0; i-- {
		states.Set(int(nestings.At(i-1).outer), int32(i))
	}
	state := func(tree int32) int32 { return *states.At(int(tree)) }
	var measure func(tree int32, room uint32) bool
	measure = func(tree int32, room uint32) bool {
		if first := int(state(tree)) - 1; first >= 0 {
			deepest := int32(0)
			for i := first; i < nestings.Len; i++ {
				n := nestings.At(i)
				if n.outer != tree {
					break
				}
				if room == 0 || !measure(n.inner, room-1) {
					return false
				}
				deepest = min(deepest, state(n.inner))
			}
			states.Set(int(tree), deepest-1)
		}
		return uint32(-state(tree)) <= room
	}
	for i := range nestings.Len {
		if !measure(nestings.At(i).outer, j.limits.treeDepth) {
			return j.limits.tooDeep()
		}
	}
	return nil
}

// edge yields the objects that must be stored for the pack to be complete, and their kinds.
func (j *job) edge() iter.Seq2[git.ID, git.Kind] { return j.edgeWith(true) }

// unreadEdge is edge without the bases, which are known to be stored as they have been read.
func (j *job) unreadEdge() iter.Seq2[git.ID, git.Kind] { return j.edgeWith(false) }

func (j *job) edgeWith(bases bool) iter.Seq2[git.ID, git.Kind] {
	return func(yield func(git.ID, git.Kind) bool) {
		for i := 1; i < j.slots.Len; i++ {
			if s := j.slots.At(i); s.item == 0 && (s.borrowed && bases || !s.borrowed && !s.implied) && !yield(s.id, s.kind) {
				return
			}
		}
	}
}
