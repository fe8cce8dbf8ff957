package store

import (
	"cmp"
	"slices"

	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// foldSize is the most recent objects that a repository has before they are folded. It bounds the cost of loading it.
var foldSize = objects.Size{Objects: 1024, Bytes: 8 << 20}

// newFilesBytes stands for the blocks that a few new files and folders take beyond their bytes.
const newFilesBytes = 32 << 10

func (s *Store) foldIfDue(name string) error {
	if err := s.postponeFold(name); err != nil {
		return err
	}
	return s.foldIf(name, func(st *repoState) bool { return st.objects.RecentSize().Exceeds(foldSize) })
}

func (s *Store) foldIf(name string, due func(*repoState) bool) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.folding.Lock()
	defer r.folding.Unlock()
	st := r.state.Load()
	if !due(st) {
		return nil
	}
	if _, err := s.fold(r, st, space.Growth); err != nil {
		return err
	}
	return s.trim(name)
}

// fold moves a state's recent objects into a thin pack, and returns that state's packs as they then are.
// The caller has held r.folding since st was the newest.
func (s *Store) fold(r *repo, st *repoState, floor space.Floor) ([]objects.Pack, error) {
	size := st.objects.RecentSize()
	if size.Objects == 0 {
		return st.objects.Packs, nil
	}
	if err := cmp.Or(s.space.Expect(floor, size.Bytes+newFilesBytes), s.space.Take(floor, newFilesBytes)); err != nil {
		return nil, err
	}
	set := st.objects.DownTo(floor)
	thin, err := set.Fold(st.storageID(), st.format(), objects.Among(slices.Concat(r.claimed, r.completing)))
	if err != nil {
		return nil, st.source().Explain(err)
	}
	others := st.objects.Where(func(p objects.Pack) bool { return p.Name != thin.Name }).Packs
	packs := append(slices.Clip(others), thin)
	err = s.update(r.name, lazily, func(c *change) error {
		c.objectChange.Fold(&st.objects, thin)
		return c.follows(st)
	})
	if slices.ContainsFunc(packs, objects.Pack.IsFull) {
		s.keeper.queues[completeTask].Add(r.name)
	}
	return packs, err
}

// follows returns maintenance.ErrOvertaken unless the change builds on the same objects as st, or more.
func (c *change) follows(st *repoState) error {
	if c.was.era != st.era || c.was.storageID() != st.storageID() {
		return maintenance.ErrOvertaken
	}
	return nil
}
