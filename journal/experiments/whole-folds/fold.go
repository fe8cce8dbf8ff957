//go:build ignore

package store

import (
	"time"
)

const (
	// A repository is folded at this many recent objects or bytes. They bound
	// the cost of loading it, and of laying it out for stock Git.
	foldObjects = 2048
	foldBytes   = 8 << 20
	// One that was folded within foldGap waits for hotFoldFactor times as much.
	// Each fold rewrites the deltas whose bases it lacks, and makes a pack to merge.
	foldGap       = time.Second
	hotFoldFactor = 4
)

func (h *head) wantsFold() bool { return h.foldsWorth() > 0 }

func (h *head) foldsWorth() int {
	return max(len(h.recents.objects)/foldObjects, h.recents.bytes/foldBytes)
}

func (s *Store) foldIfDue(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	if !r.folding.TryLock() { // Whoever has it plans again when done.
		return nil
	}
	h := r.head.Load()
	due := h.wantsFold() && time.Since(r.foldedAt) >= foldGap || h.foldsWorth() >= hotFoldFactor
	if due {
		_, err = s.fold(r, h)
	}
	if due && err == nil {
		r.foldedAt = time.Now()
		time.AfterFunc(foldGap, func() { s.keeper.folds.add(name) })
	}
	r.folding.Unlock()
	if err != nil || !due {
		return err
	}
	s.plan(name, r.head.Load())
	return s.trim(name)
}

// fold moves a head's recent objects into a pack, and returns that, if any.
// The caller has held r.folding since h was the newest.
func (s *Store) fold(r *repo, h *head) ([]packFile, error) {
	if len(h.recents.objects) == 0 {
		return nil, nil
	}
	if err := s.space.above(s.space.reserve.Load()/2 + int64(h.recents.bytes)); err != nil {
		return nil, err
	}
	source, err := s.source(r, h, h.storageId(), h.format())
	if err != nil {
		return nil, err
	}
	p, err := s.newPack(r, h.storageId(), h.format(), func(base string) error { return writePack(base, source, h.recents.ids()) })
	if err != nil {
		return nil, err
	}
	return []packFile{p}, s.update(r.name, lazily, func(c *change) error {
		c.addPack(p)
		c.dropRecents(h.recents.next)
		return c.follows(h)
	})
}

// follows returns errOvertaken unless the change builds on the same objects as h, or more.
func (c *change) follows(h *head) error {
	if c.was.era != h.era || c.was.storageId() != h.storageId() {
		return errOvertaken
	}
	return nil
}
