//go:build ignore

package store

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

const (
	// A merge of more than this is left to stock Git, whose memory is not the node's.
	maxOwnMergeObjects = 1 << 17
	maxOwnMergeBytes   = 512 << 20
	// maxLoosePacks is how many packs a repository has before any are merged.
	maxLoosePacks = 8
)

// mergeable returns the smallest packs, so many that each of the others is at
// least twice as large as they are together, or none. It leaves out the claimed.
func (h *head) mergeable(claimed []packFile) []packFile {
	packs := slices.DeleteFunc(h.packsOn(h.storageId()), func(p packFile) bool { return p.Bitmap || among(claimed)(p) })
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

// merge copies a repository's small packs into one. It keeps every object.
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
	merged, err := s.newPack(r, h.storageId(), h.format(), func(base string) error { return s.writeMerged(base, r, h, inputs) })
	if err != nil {
		return err
	}
	merged.Merged = true
	for _, p := range inputs {
		merged.BorrowedMs = max(merged.BorrowedMs, p.BorrowedMs)
	}
	return s.update(r.name, lazily, func(c *change) error {
		c.replacePacks(among(inputs), merged)
		return c.follows(h)
	})
}

func (s *Store) writeMerged(base string, r *repo, h *head, inputs []packFile) error {
	v := &View{s: s, r: r, h: &head{row: h.row, packs: inputs, recents: newRecents(0)}}
	objects, bytes := v.h.size()
	if err := s.space.admit(bytes); err != nil {
		return err
	}
	source, err := v.source()
	if err != nil {
		return err
	}
	large := func(p packFile) bool { return p.Objects > pack.MaxOrderedObjects }
	if objects > maxOwnMergeObjects || bytes > maxOwnMergeBytes || slices.ContainsFunc(inputs, large) {
		return v.mergeByGit(base, source)
	}
	ids, seen := make([]git.ID, 0, objects), make(map[git.ID]bool, objects)
	if err := eachPacked(source, func(id git.ID) {
		if !seen[id] {
			ids, seen[id] = append(ids, id), true
		}
	}); err != nil {
		return err
	}
	source.Cache = nil
	return writePack(base, source, ids)
}

func (v *View) mergeByGit(base string, source *pack.Source) error {
	dir, err := v.uncheckedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	// Given the packs' names instead, Git would walk every tree in them.
	var lines []byte
	if err := eachPacked(source, func(id git.ID) { lines = append(id.AppendHex(lines), '\n') }); err != nil {
		return err
	}
	made := filepath.Join(dir.Path, "new")
	sum, err := dir.git().Output(v.s.ctx, lines, "pack-objects", "--quiet", "--delta-base-offset", "--window=0", made)
	if err != nil {
		return errors.Join(err, v.verifyObjects(v.s.ctx, nil)) // Which tells whether damage is the cause.
	}
	return linkPack(made+"-"+strings.TrimSpace(string(sum)), base, os.Link)
}

// eachPacked visits the objects of a source's packs, some perhaps twice.
func eachPacked(source *pack.Source, visit func(git.ID)) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	for _, file := range source.Files {
		for id := range file.IDs() {
			visit(id)
		}
	}
	return nil
}
