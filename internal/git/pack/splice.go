package pack

import (
	"io"
	"slices"
	"sort"
	"unsafe"

	"quorate/internal/git"
)

// To apply a chain of deltas one by one writes the whole object once for each. A large object is instead
// followed through the chain as a list of spans, of the base and of the deltas, and is written once.

const (
	spliceFromBytes = 128 << 10
	// spanBytes is about how many bytes could be copied in the time that a span takes.
	spanBytes = 256
	// These bound the memory of one splice.
	maxSpans, maxSplicedDeltaBytes = 1 << 17, 8 << 20
)

// span is the bytes of an object up to offset end, which are those of a buffer up to offset to.
type span struct {
	buffer  int
	to, end uint64
}

// spans is an object. Buffer zero is the base, and the others are deltas.
type spans []span

func (r spans) size() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].end
}

func (r spans) add(buffer int, from, size uint64) spans {
	next := span{buffer: buffer, to: from + size, end: r.size() + size}
	if last := len(r) - 1; last >= 0 && r[last].buffer == buffer && r[last].to == from {
		r[last] = next
		return r
	}
	return append(r, next)
}

// addCopy adds a part of base, which must have it.
func (r spans) addCopy(base spans, offset, size uint64) spans {
	for i := sort.Search(len(base), func(i int) bool { return base[i].end > offset }); size > 0; i++ {
		rest := base[i].end - offset
		n := min(size, rest)
		r, offset, size = r.add(base[i].buffer, base[i].to-rest, n), offset+n, size-n
	}
	return r
}

// patched appends to out what a delta, which is that buffer, makes of r. It fails if the delta is bad or the result is in too many spans.
func (r spans) patched(out spans, delta []byte, buffer int) (_ spans, ok bool) {
	baseSize, size, ops, err := parseDelta(delta)
	if err != nil || baseSize != r.size() {
		return nil, false
	}
	for limit := int(min(maxSpans, size/spanBytes)); len(ops) > 0; {
		inserted, offset, n, rest := nextOp(ops)
		switch {
		case n == 0 || len(out) > limit || inserted == nil && offset+n > baseSize:
			return nil, false
		case inserted != nil:
			out = out.add(buffer, uint64(len(delta)-len(rest))-n, n)
		default:
			out = out.addCopy(r, offset, n)
		}
		ops = rest
	}
	return out, out.size() == size
}

func (r spans) each(buffers [][]byte, use func([]byte)) {
	start := uint64(0)
	for _, s := range r {
		use(buffers[s.buffer][s.to-(s.end-start) : s.to])
		start = s.end
	}
}

// apply applies to base the last deltas of a chain, at least one, and returns how many are left.
func (s *Source) apply(base Loaded, chain []link, spare []byte) (out Buffer, left int, err error) {
	left = len(chain)
	if left > 1 && len(base.Data) >= spliceFromBytes && (!s.KeepBases || base.Kind != git.Tree) {
		out, left, err = s.splice(base.Data, chain)
	}
	if err != nil || left < len(chain) {
		return out, left, err
	}
	out, err = s.patch(base.Data, &chain[left-1], spare)
	return out, left - 1, err
}

// splice is apply that may apply no delta. It stops before a bad one, which is for patch to report.
func (s *Source) splice(base []byte, chain []link) (out Buffer, left int, err error) {
	object, left, err := s.spliced(base, chain)
	if err == nil && left < len(chain) {
		out, err = s.join(object.spans, object.buffers)
	}
	return out, left, err
}

// spliced is splice that does not write the object out.
func (s *Source) spliced(base []byte, chain []link) (_ *Spliced, left int, _ error) {
	buffers, held := [][]byte{base}, uint64(0)
	object, spare := spans{}.add(0, 0, uint64(len(base))), spans{}
	for left = len(chain); left > 0 && held+chain[left-1].Size <= maxSplicedDeltaBytes; left-- {
		l := &chain[left-1]
		delta, err := s.inflate(l) // It is on the heap, at that size.
		if err != nil {
			return nil, 0, err
		}
		next, ok := object.patched(spare[:0], delta.Data, len(buffers))
		if !ok || s.allow(l, next.size()) != nil {
			break
		}
		if err := s.spend(uint64(len(next)) * spanBytes); err != nil {
			return nil, 0, err
		}
		object, spare, buffers, held = next, object, append(buffers, delta.Data), held+l.Size
	}
	return &Spliced{object, buffers}, left, nil //nolint:nilerr // Patch reports a delta that is not allowed.
}

func (s *Source) join(object spans, buffers [][]byte) (out Buffer, _ error) {
	if err := s.spend(object.size()); err != nil {
		return Buffer{}, err
	}
	if object.size() > MaxHeapBytes {
		return s.Scratch.Join(&Spliced{object, buffers})
	}
	out.Data = make([]byte, 0, object.size())
	object.each(buffers, func(data []byte) { out.Data = append(out.Data, data...) })
	return out, nil
}

// Spliced is an object that is never written out: spans of a base and of the deltas on it. Those must outlive it.
type Spliced struct {
	spans   spans
	buffers [][]byte
}

// Splice returns a base in that form.
func Splice(base []byte) *Spliced {
	return &Spliced{spans{}.add(0, 0, uint64(len(base))), [][]byte{base}}
}

// Patched returns what a delta makes of the object, or nil if the delta is bad or its result is in too many spans.
func (s *Spliced) Patched(delta []byte) *Spliced {
	next, ok := s.spans.patched(nil, delta, len(s.buffers))
	if !ok {
		return nil
	}
	return &Spliced{next, append(slices.Clip(s.buffers), delta)}
}

// Size returns the object's length.
func (s *Spliced) Size() uint64 { return s.spans.size() }

// MemoryBytes returns the memory that it takes besides the base and the deltas.
func (s *Spliced) MemoryBytes() int {
	return cap(s.spans)*int(unsafe.Sizeof(span{})) + cap(s.buffers)*int(unsafe.Sizeof([]byte{}))
}

// CopyTo gives the object to a writer that keeps its own first error.
func (s *Spliced) CopyTo(out io.Writer) {
	s.spans.each(s.buffers, func(data []byte) { _, _ = out.Write(data) })
}

// Join writes an object out to a scratch file.
func (s Scratch) Join(object *Spliced) (Buffer, error) {
	return s.keep(object.Size(), func(file io.Writer) error {
		object.CopyTo(file)
		return nil
	})
}
