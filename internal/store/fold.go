package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"quorate/internal/git/pack"
)

const (
	// A repository is folded at this many recent objects or bytes. They bound
	// the cost of loading it, and of laying it out for stock Git.
	foldObjects = 2048
	foldBytes   = 8 << 20
	// maxLoosePacks is how many packs a repository has before any are merged.
	maxLoosePacks = 8
)

func (h *head) wantsFold() bool {
	return len(h.recents.objects) >= foldObjects || h.recents.bytes >= foldBytes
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
	if h.wantsFold() {
		_, err = s.fold(r, h)
	}
	r.folding.Unlock()
	if err != nil || !h.wantsFold() {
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
	source, err := s.source(r, h, h.shelf(), h.format())
	if err != nil {
		return nil, err
	}
	p, err := s.newPack(r, h.shelf(), h.format(), func(base string) error { return writePack(base, source, h.recents.ids()) })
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
	if c.was.era != h.era || c.was.shelf() != h.shelf() {
		return errOvertaken
	}
	return nil
}

// mergeable returns the smallest packs, so many that each of the others is at
// least twice as large as they are together, or none. It leaves out the claimed.
func (h *head) mergeable(claimed []packFile) []packFile {
	packs := slices.DeleteFunc(h.packsOn(h.shelf()), func(p packFile) bool { return p.Bitmap || among(claimed)(p) })
	if len(packs) <= maxLoosePacks {
		return nil
	}
	slices.SortFunc(packs, func(a, b packFile) int { return cmp.Compare(a.Bytes, b.Bytes) })
	var bytes uint64
	count := 0
	for i, p := range packs {
		if p.Bytes < 2*bytes {
			count = i + 1
		}
		bytes += p.Bytes
	}
	return packs[:count]
}

// merge has stock Git copy a repository's small packs into one. It keeps every object, and compresses none again.
func (s *Store) merge(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	if !r.merging.TryLock() { // Whoever has it plans again when done.
		return nil
	}
	h := r.head.Load()
	inputs := h.mergeable(r.claimed)
	if len(inputs) > 0 {
		err = s.mergePacks(r, h, inputs)
	}
	r.merging.Unlock()
	if err == nil && len(inputs) > 0 {
		s.plan(name, r.head.Load())
	}
	return err
}

func (s *Store) mergePacks(r *repo, h *head, inputs []packFile) error {
	merged, err := s.newPack(r, h.shelf(), h.format(), func(base string) error { return s.writeMerged(base, r, h, inputs) })
	if err != nil {
		return err
	}
	for _, p := range inputs {
		merged.BorrowedMs = max(merged.BorrowedMs, p.BorrowedMs)
	}
	return s.update(r.name, lazily, func(c *change) error {
		c.replacePacks(among(inputs), merged)
		return c.follows(h)
	})
}

func (s *Store) writeMerged(base string, r *repo, h *head, inputs []packFile) error {
	v := &View{s: s, r: r, h: &head{row: h.row, refs: newRefs(), packs: inputs, recents: newRecents(0)}}
	_, bytes := v.h.size()
	if err := s.space.admit(bytes); err != nil {
		return err
	}
	dir, err := v.uncheckedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	// Given the packs' names instead, Git would walk every tree in them.
	ids, err := v.packedIDs()
	if err != nil {
		return err
	}
	made := filepath.Join(dir.Path, "new")
	sum, err := dir.git().Output(s.ctx, ids, "pack-objects", "--quiet", "--delta-base-offset", "--window=0", made)
	if err != nil {
		return errors.Join(err, v.verifyObjects(s.ctx, nil)) // Which tells whether damage is the cause.
	}
	return linkPack(made+"-"+strings.TrimSpace(string(sum)), base, os.Link)
}

// packedIDs lists the objects of the view's packs, one to a line.
func (v *View) packedIDs() (lines []byte, err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	source, err := v.source()
	if err != nil {
		return nil, err
	}
	for _, file := range source.Files {
		for id := range file.IDs() {
			lines = append(hex.AppendEncode(lines, id.Bytes()), '\n')
		}
	}
	return lines, nil
}
