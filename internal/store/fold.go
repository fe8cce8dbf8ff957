package store

import (
	"cmp"
	"slices"

	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// foldSize is the most recent objects that a repository has before they are folded. It bounds the cost of loading it.
var foldSize = objects.Size{Objects: 1024, Bytes: 8 << 20}

// newFilesBytes stands for the blocks that a few new files and folders take beyond their bytes.
const newFilesBytes = 32 << 10

func (s *Store) foldIfDue(name string) error {
	return s.foldIf(name, func(h *head) bool { return h.objects.RecentSize().Exceeds(foldSize) })
}

func (s *Store) foldIf(name string, due func(*head) bool) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.folding.Lock()
	defer r.folding.Unlock()
	h := r.head.Load()
	if !due(h) {
		return nil
	}
	if _, err := s.fold(r, h, space.Growth); err != nil {
		return err
	}
	return s.trim(name)
}

// fold moves a head's recent objects into a thin pack, and returns that head's packs as they then are.
// The caller has held r.folding since h was the newest.
func (s *Store) fold(r *repo, h *head, floor space.Floor) ([]objects.Pack, error) {
	size := h.objects.RecentSize()
	if size.Objects == 0 {
		return h.objects.Packs, nil
	}
	if err := cmp.Or(s.space.Expect(floor, size.Bytes+newFilesBytes), s.space.Take(floor, newFilesBytes)); err != nil {
		return nil, err
	}
	set := h.objects.DownTo(floor)
	thin, err := set.Fold(h.storageID(), h.format(), objects.Among(slices.Concat(r.claimed, r.completing)))
	if err != nil {
		return nil, h.source().Explain(err)
	}
	others := h.objects.Where(func(p objects.Pack) bool { return p.Name != thin.Name }).Packs
	return append(slices.Clip(others), thin), s.update(r.name, lazily, func(c *change) error {
		c.objectChange.Fold(&h.objects, thin)
		return c.follows(h)
	})
}

// follows returns errOvertaken unless the change builds on the same objects as h, or more.
func (c *change) follows(h *head) error {
	if c.was.era != h.era || c.was.storageID() != h.storageID() {
		return errOvertaken
	}
	return nil
}
