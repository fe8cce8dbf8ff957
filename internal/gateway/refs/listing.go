package refs

import (
	"encoding/binary"
	"iter"
	"sync"

	"quorate/internal/base/loop"
	"quorate/internal/git/wire"
)

// Listing is an answer that lists references. It points to the cache's
// chunks, so building it costs a step a chunk and copies next to nothing.
type Listing struct {
	pieces []piece
	// capabilities wait for the first reference.
	capabilities string
}

type piece struct {
	text string
	// chunk is set if text is all of it.
	chunk *node
}

var listings = sync.Pool{New: func() any { return new(Listing) }}

// NewListing returns an empty listing, which the caller may Release.
func NewListing() *Listing { return listings.Get().(*Listing) }

// Release lets another request have the listing's memory.
func (l *Listing) Release() {
	if len(l.pieces) <= maxLoopChunks {
		clear(l.pieces)
		*l = Listing{pieces: l.pieces[:0]}
		listings.Put(l)
	}
}

// Add appends packets.
func (l *Listing) Add(packets string) { l.add(piece{text: packets}) }

// Offer has the next reference carry capabilities, as the first one does in protocol 0.
func (l *Listing) Offer(capabilities string) { l.capabilities = capabilities }

// Offering reports whether capabilities still wait for a reference.
func (l *Listing) Offering() bool { return l.capabilities != "" }

func (l *Listing) add(p piece) {
	if p.text == "" {
		return
	}
	if len(l.pieces) == maxLoopChunks {
		loop.Compute()
	}
	if l.Offering() {
		ref, rest := cutLine(p.text)
		first := wire.Append(make([]byte, 0, 512), ref.ID, " ", ref.Name, "\x00", l.capabilities, "\n")
		l.pieces, l.capabilities, p = append(l.pieces, piece{text: string(first)}), "", piece{text: rest}
	}
	l.pieces = append(l.pieces, p)
}

// Peeling is a way to list what an annotated tag finally points to.
type Peeling int

// The ways are not to, a second packet as in protocol 0, and an attribute as in ls-refs.
const (
	Unpeeled Peeling = iota
	PeeledPacket
	PeeledAttribute
)

// AddRefs appends a packet for each selected reference of v.
func (l *Listing) AddRefs(v *View, selection Selection, tags Peeling) {
	for _, s := range selection {
		v.root.chunks(s.start, pastAll, func(chunk *node, limit string) bool {
			switch peels, whole := tags != Unpeeled && chunk.peeled != "", s.start <= chunk.first && limit <= s.end; {
			case peels && whole:
				form := chunk.form(tags)
				l.add(piece{form.lines, form})
			case peels:
				l.Add(chunk.render(s, tags))
			case whole:
				l.add(piece{chunk.lines, chunk})
			default:
				l.Add(chunk.lines[chunk.seek(s.start):chunk.seek(s.end)])
			}
			return limit < s.end
		})
	}
}

// form returns the chunk with its tags peeled, which is kept. Every fetch lists the tags.
func (n *node) form(tags Peeling) *node {
	kept := &n.forms[tags-PeeledPacket]
	if kept.Load() == nil {
		kept.CompareAndSwap(nil, &node{lines: n.render(span{end: pastAll}, tags)})
	}
	return kept.Load()
}

func (n *node) render(s span, tags Peeling) string {
	var out []byte
	for ref, line := range n.refs(0) {
		switch {
		case ref.Name < s.start || ref.Name >= s.end:
		case ref.Peeled != "" && tags == PeeledPacket:
			out = wire.Append(append(out, line...), ref.Peeled, " ", ref.Name, "^{}\n")
		case ref.Peeled != "":
			out = wire.Append(out, ref.ID, " ", ref.Name, " peeled:", ref.Peeled, "\n")
		default:
			out = append(out, line...)
		}
	}
	return string(out)
}

// Size returns the length of the listing in bytes.
func (l *Listing) Size() (size int) {
	for _, p := range l.pieces {
		size += len(p.text)
	}
	return size
}

// Pieces yields the listing's bytes.
func (l *Listing) Pieces() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, p := range l.pieces {
			if !yield(p.text) {
				return
			}
		}
	}
}

const (
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// lastBlock is an empty final deflate block.
	lastBlock = "\x01\x00\x00\xff\xff"
)

// Gzip returns the listing as one gzip member. Each chunk is compressed by
// itself and only once, into a segment that ends on a byte boundary.
func (l *Listing) Gzip() *Listing {
	packed := &Listing{pieces: make([]piece, 0, len(l.pieces)+2)}
	packed.Add(gzipHeader)
	var sum uint32
	for _, p := range l.pieces {
		s := p.deflated()
		packed.Add(s.data)
		sum = s.extend(sum)
	}
	trailer := binary.LittleEndian.AppendUint32([]byte(lastBlock), sum)
	packed.Add(string(binary.LittleEndian.AppendUint32(trailer, uint32(l.Size()))))
	return packed
}

func (p piece) deflated() segment {
	if p.chunk == nil {
		return newSegment(p.text)
	}
	p.chunk.compress.Do(func() { p.chunk.deflated = newSegment(p.text) })
	return p.chunk.deflated
}
