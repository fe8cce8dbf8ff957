package pack

import (
	"errors"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"quorate/internal/git"
)

// A pack's entries form trees: a whole object is a root, and each delta is a child of its base. A walk of a tree inflates each
// entry once and applies each delta once, with no cache and no lookup. The trees are independent, so several goroutines share them.

const (
	// A goroutine takes rootsAtOnce entries at a time, and walks the trees of those that are roots.
	rootsAtOnce = 256
	// MaxWalkBytes bounds the bases that one goroutine holds.
	MaxWalkBytes = 2 * MaxHeapBytes
	// headerWindow bytes are read at a time to find the bases.
	headerWindow = 256 << 10
	noEntry      = -1
)

// Verification hashes every object of one file. Any number of goroutines call Work, and then one calls Finish.
type Verification struct {
	file *File
	// These have an item for each entry, in the order of the file.
	ids     []git.ID
	offsets []uint64
	// firstChild and nextSibling are the trees.
	firstChild, nextSibling []int32
	isRoot, verified        []bool

	next   atomic.Int64
	failed atomic.Bool
}

// NewVerification reads the index of the source's one file, and the header of each entry.
func (s *Source) NewVerification() (_ *Verification, err error) {
	v := &Verification{file: s.Files[0]}
	if v.ids, v.offsets, err = v.file.inOrder(); err != nil {
		return nil, err
	}
	count := len(v.ids)
	v.firstChild, v.nextSibling = slices.Repeat([]int32{noEntry}, count), make([]int32, count)
	v.isRoot, v.verified = make([]bool, count), make([]bool, count)
	return v, v.eachEntry(s, func(i int, e Entry) error {
		baseOffset := e.BaseOffset
		if !e.BaseID.IsZero() {
			at, _, err := v.file.find(e.BaseID)
			if err != nil {
				return err
			}
			baseOffset = at.offset
		}
		if base, found := slices.BinarySearch(v.offsets, uint64(baseOffset)); found {
			v.nextSibling[i], v.firstChild[base] = v.firstChild[base], int32(i)
		}
		v.isRoot[i] = e.Kind != git.None
		return nil
	})
}

// eachEntry leaves out those whose headers are malformed. They are in no tree, and Finish reports them.
func (v *Verification) eachEntry(s *Source, each func(int, Entry) error) error {
	end, err := v.file.end()
	if err != nil {
		return err
	}
	var window []byte
	windowAt := 0
	for i := range v.offsets {
		if v.offsets[i] < HeaderBytes || v.offsets[i] >= uint64(end) {
			continue
		}
		offset := int(v.offsets[i])
		if min(offset+maxEntryHeaderBytes, end) > windowAt+len(window) {
			if err := s.spend(headerWindow); err != nil {
				return err
			}
			windowAt = offset
			if window, err = ReadFull(v.file.data, int64(offset), min(headerWindow, end-offset)); err != nil {
				return err
			}
		}
		if e, malformed := parseEntry(window[offset-windowAt:], offset, v.file.format); malformed == nil {
			if err := each(i, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// Work walks trees until none is left. The source gives it only a Meter.
func (v *Verification) Work(s *Source) (err error) {
	defer func() {
		if err != nil {
			v.failed.Store(true)
		}
	}()
	defer Guard(debug.SetPanicOnFault(true), &err)
	w := &walk{Verification: v, source: &Source{ObjectFormat: v.file.format, Meter: s.Meter, MaxBytes: MaxHeapBytes}}
	for !v.failed.Load() {
		to := int(v.next.Add(rootsAtOnce))
		if to-rootsAtOnce >= len(v.ids) {
			break
		}
		for i := to - rootsAtOnce; i < min(to, len(v.ids)); i++ {
			if v.isRoot[i] {
				if err := w.tree(int32(i)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Finish verifies what the walks have left: objects that are too large for the heap, the deltas on those, and entries with no sound base.
func (v *Verification) Finish(s *Source) error {
	var left []git.ID
	for i, verified := range v.verified {
		if !verified {
			left = append(left, v.ids[i])
		}
	}
	return s.VerifyAll(left)
}

// walk is one goroutine's.
type walk struct {
	*Verification
	source *Source
	// bases has those with children left, the deepest last. They hold heldBytes.
	bases     []walkedBase
	heldBytes int
	// spare is a buffer that nothing needs any more. Two then serve a whole chain.
	spare []byte
}

type walkedBase struct {
	data  []byte
	child int32
}

func (w *walk) tree(root int32) error {
	l := linkAt(w.file, int(w.offsets[root]))
	if err := l.readHeader(); err != nil {
		return err
	}
	if l.Size > MaxHeapBytes { // It is hashed as it is inflated, and its deltas are left.
		err := (&Source{Meter: w.source.Meter}).verifyWhole(&l, w.ids[root])
		w.verified[root] = err == nil
		return err
	}
	kind := l.Kind
	content, err := w.source.inflate(&l)
	if err == nil {
		err = w.take(root, kind, content)
	}
	for err == nil && len(w.bases) > 0 {
		err = w.nextDelta(kind)
	}
	return err
}

func (w *walk) nextDelta(kind git.Kind) error {
	top := &w.bases[len(w.bases)-1]
	base, i, spare := top.data, top.child, w.spare
	w.spare = nil
	if top.child = w.nextSibling[i]; top.child == noEntry {
		w.bases, w.heldBytes, w.spare = w.bases[:len(w.bases)-1], w.heldBytes-len(base), base
	}
	l := linkAt(w.file, int(w.offsets[i]))
	if err := l.readHeader(); err != nil {
		return err
	}
	content, err := w.source.patch(base, &l, spare)
	if errors.Is(err, git.ErrLarge) {
		return nil
	} else if err != nil {
		return err
	}
	return w.take(i, kind, content)
}

// take hashes an entry's content, and keeps that for its children if there is room.
func (w *walk) take(i int32, kind git.Kind, content Buffer) error {
	if err := w.file.verifyHash(w.ids[i], Loaded{Kind: kind, Buffer: content}); err != nil {
		return err
	}
	if w.verified[i] = true; w.firstChild[i] != noEntry && w.heldBytes+len(content.Data) <= MaxWalkBytes {
		w.bases, w.heldBytes = append(w.bases, walkedBase{content.Data, w.firstChild[i]}), w.heldBytes+len(content.Data)
	} else {
		w.spare = content.Data
	}
	return nil
}
