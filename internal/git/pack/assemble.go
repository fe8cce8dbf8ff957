package pack

import (
	"bufio"
	"cmp"
	"io"
	"runtime/debug"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

const (
	// maxAssembledDepth is Git's own default for the depth of deltas.
	maxAssembledDepth = 50
	// The sizes of a whole entry that are worth an attempt at a delta. A blob is
	// mostly whole because its pusher found none, and seldom in the cache.
	diffTreeAboveBytes = 2 << 10
	diffBlobAboveBytes = 256 << 10
	// A delta is made only if at most one part in this many is new.
	maxNewShare = 2
	// A pack of tightFromObjects is likely to be shared by many readers, or to be kept, so its size matters more than its making.
	tightFromObjects = 1000
	// maxFormerSteps bounds the search for a former version, as deltas of two packs can form a cycle.
	maxFormerSteps = 1000
	// A map with room for over maxMapRoom takes milliseconds to make, in one step. It grows in small ones.
	maxMapRoom = 1 << 14
)

// Selection is the objects for a pack.
type Selection struct {
	// IDs names each object once.
	IDs []git.ID
	// Outside holds the objects that the reader has, if the pack may be thin.
	Outside map[git.ID]bool
	// Former gives for some objects an earlier version, which is in IDs or which the reader has.
	Former map[git.ID]git.ID
	// Offsets has deltas name the bases that are in the pack by offset.
	Offsets bool
	// Bases, unless nil, is given the base of each object that is written as a delta.
	Bases map[git.ID]git.ID
	// MaxBytes, unless zero, gives git.ErrLarge before a stored stream is read that would end beyond it.
	MaxBytes uint64
	// forGit has the deltas written whole that would take Git over its limit of memory.
	forGit bool
}

// Assemble writes a pack, reusing stored bytes where it can. A base comes before its deltas.
func Assemble(out io.Writer, source *Source, selection Selection) (_ *Writer, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err) // A large object is mapped.
	room := min(len(selection.IDs), maxMapRoom)
	a := assembler{
		Selection: selection, source: source, depths: make(map[git.ID]int, room), bases: map[git.ID]git.ID{},
		out: NewWriter(out, source.ObjectFormat, len(selection.IDs)),
	}
	a.out.bases = a.Bases
	if len(a.IDs) >= tightFromObjects {
		a.out.deflaters = tightDeflaters
	}
	if a.Offsets {
		a.out.offsets = make(map[git.ID]uint64, room)
	}
	var steps loop.Steps
	for _, id := range a.IDs {
		steps.Take()
		a.depths[id] = unwritten
	}
	for _, id := range a.IDs {
		if err := a.write(id); err != nil {
			return nil, err
		}
	}
	_, err = a.out.Close()
	return a.out, err
}

// Complete writes those objects of source as a pack that needs no other, and its
// index, and returns the pack's checksum. Deltas among them are kept.
func Complete(source *Source, ids []git.ID, pack, index io.Writer) ([]byte, error) {
	buffered := bufio.NewWriterSize(pack, 64<<10)
	w, err := Assemble(buffered, source, Selection{IDs: ids, Offsets: true, forGit: true})
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil {
		return nil, err
	}
	return w.checksum, w.WriteIndex(index)
}

// The depths of objects that are not in the pack yet.
const (
	unwritten = -1
	writing   = -2
)

type assembler struct {
	Selection
	source *Source
	out    *Writer
	depths map[git.ID]int
	// bases has the stored bases that formerOf has looked up.
	bases map[git.ID]git.ID
	// standIns has, for a stored base that cannot be used, one of its deltas that was written whole. The others are much like that.
	standIns map[git.ID]git.ID
	work     Work
	window   window
}

func (a *assembler) write(id git.ID) error {
	if a.depths[id] != unwritten {
		return nil
	}
	a.depths[id] = writing
	packed, err := a.source.packed(id, &a.window)
	if err != nil {
		return a.source.Explain(err)
	}
	if packed.Kind == git.None {
		return git.Absent(id)
	}
	a.work.Add(uint64(len(packed.Deflated)))
	depth, err := a.depthOver(packed.Base)
	if err != nil {
		return err
	}
	if depth > 0 && (isEmpty(a.source.ObjectFormat, id) || a.forGit && isHugeDelta(packed.Packed)) {
		depth = 0
	}
	if depth > 0 || packed.Base.IsZero() && !a.worthDiffing(id, packed) {
		err = a.copy(id, packed)
	} else {
		depth, err = a.encode(id, packed)
	}
	a.depths[id] = depth
	return a.source.Explain(cmp.Or(err, a.out.out.err))
}

// copy writes an object as it is stored.
func (a *assembler) copy(id git.ID, packed stored) error {
	if a.MaxBytes > 0 && a.out.out.offset+uint64(packed.streamBytes()) > a.MaxBytes {
		return git.ErrLarge
	}
	a.out.add(id, packed, nil)
	return nil
}

func (a *assembler) worthDiffing(id git.ID, whole stored) bool {
	_, hasFormer := a.Former[id]
	size := len(whole.Deflated)
	if a.MaxBytes > 0 { // A stream with a tail is cheaper to copy than to compare, but only its delta may fit.
		size = whole.streamBytes()
	}
	return hasFormer && (size > diffBlobAboveBytes || whole.Kind != git.Blob && size > diffTreeAboveBytes)
}

// depthOver writes base if it belongs in the pack, and returns the depth that a
// delta to it would have, or zero if there can be none. Writing bases first
// breaks the cycles that two packs' choices of deltas can form.
func (a *assembler) depthOver(base git.ID) (int, error) {
	if _, inside := a.depths[base]; !inside {
		if a.Outside[base] {
			return 1, nil
		}
		return 0, nil
	}
	if err := a.write(base); err != nil || a.depths[base] == writing || a.depths[base] >= maxAssembledDepth {
		return 0, err
	}
	return a.depths[base] + 1, nil
}

// formerOf returns the latest former version of an object that is not stored as a delta over it.
// Git stores old versions over new ones, and turning such a chain around would encode all of it again.
func (a *assembler) formerOf(id git.ID) (git.ID, error) {
	former := a.Former[id]
	for at, steps := former, 0; a.depths[at] < 0 && steps < maxFormerSteps; steps++ {
		if a.depths[at] == writing {
			former = a.Former[former]
			at = former
			continue
		}
		base, known := a.bases[at]
		if !known {
			packed, err := a.source.packed(at, nil)
			if err != nil {
				return git.ID{}, err
			}
			base, a.bases[at] = packed.Base, packed.Base
		}
		at = base
	}
	return former, nil
}

// encode writes an object as a new delta to its former version, or else whole.
func (a *assembler) encode(id git.ID, packed stored) (depth int, err error) {
	former, err := a.formerOf(id)
	if err == nil {
		depth, err = a.depthOver(former)
	}
	if err != nil {
		return 0, err
	}
	if standIn, found := a.standIns[packed.Base]; found && depth == 0 {
		former, depth = standIn, 1
	}
	var object, base Loaded
	defer object.Free()
	defer base.Free()
	whole, size := packed.Base.IsZero(), packed.Size
	if !whole {
		object, err = a.source.Load(id)
		size = uint64(len(object.Data))
	}
	if err == nil && depth > 0 {
		base, err = a.source.loadBase(former, packed.Kind, size)
	}
	// A base that is too short for any delta spares the inflating of a large object.
	if err == nil && whole && uint64(len(base.Data)) >= size-size/maxNewShare {
		object, err = a.source.Load(id)
	}
	if err != nil {
		return 0, err
	}
	a.work.Add(deflateCost * uint64(len(object.Data)))
	if delta := newDelta(base, object); delta != nil {
		a.out.Delta(id, former, delta)
		return depth, nil
	}
	if whole {
		return 0, a.copy(id, packed)
	}
	a.out.Object(id, object.Kind, object.Data)
	if len(object.Data) > diffTreeAboveBytes {
		if a.standIns == nil {
			a.standIns = map[git.ID]git.ID{}
		}
		a.standIns[packed.Base] = id
	}
	return 0, nil
}
