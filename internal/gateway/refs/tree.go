package refs

import (
	"encoding/hex"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

const (
	// A chunk that would pass twice this size is cut into chunks of this size.
	chunkBytes = 4 << 10
	// fanout does the same for the children of a node.
	fanout = 16
	// lengthBytes precede the id in each line.
	lengthBytes = len(wire.FlushPacket)
)

// Ref is a reference with its ids in hexadecimal. Its strings point into the cache.
type Ref struct {
	Name, ID string
	// Peeled is what an annotated tag finally points to; otherwise empty.
	Peeled string
}

// Raw returns the reference with its ids as bytes.
func (r Ref) Raw() *pb.Ref {
	return &pb.Ref{Name: r.Name, Id: rawID(r.ID), Peeled: rawID(r.Peeled)}
}

// node is part of an immutable B-tree of references, so a new version shares
// all but the changed paths with the last. A leaf, or chunk, holds its
// references as the very packets that advertise them. No node is empty.
type node struct {
	// first is the least name below.
	first string
	// size is the length of all lines below, with room for their peeled forms.
	size     int
	children []*node

	lines string
	// peeled is empty, or has a line for each of those: the id that a tag peels to, or nothing.
	peeled string
	// forms has its lines for each Peeling that has been asked for.
	forms [PeeledAttribute]atomic.Pointer[node]

	compress sync.Once
	deflated segment
	filter   atomic.Pointer[idFilter]
}

// cutLine splits off the first packet of lines. No name contains a space or a newline.
func cutLine(lines string) (ref Ref, rest string) {
	line, rest, _ := strings.Cut(lines[lengthBytes:], "\n")
	ref.ID, ref.Name, _ = strings.Cut(line, " ")
	return ref, rest
}

// seek returns the offset of a chunk's first line whose name is not below name.
func (n *node) seek(name string) int {
	low, high := 0, len(n.lines)
	for low < high {
		start := strings.LastIndexByte(n.lines[:(low+high)/2], '\n') + 1
		if ref, rest := cutLine(n.lines[start:]); ref.Name < name {
			low = len(n.lines) - len(rest)
		} else {
			high = start
		}
	}
	return low
}

// cursor is the rest of a chunk.
type cursor struct{ lines, peeled string }

// from returns a chunk's lines from an offset on.
func (n *node) from(offset int) cursor {
	c := cursor{n.lines[offset:], n.peeled}
	if c.peeled != "" {
		for range strings.Count(n.lines[:offset], "\n") {
			_, c.peeled, _ = strings.Cut(c.peeled, "\n")
		}
	}
	return c
}

func (c *cursor) more() bool { return c.lines != "" }

func (c *cursor) next() (ref Ref, packet string) {
	packet = c.lines
	ref, c.lines = cutLine(c.lines)
	ref.Peeled, c.peeled, _ = strings.Cut(c.peeled, "\n")
	return ref, packet[:len(packet)-len(c.lines)]
}

// refs yields a chunk's references from an offset on, each with its packet.
func (n *node) refs(offset int) iter.Seq2[Ref, string] {
	return func(yield func(Ref, string) bool) {
		for c := n.from(offset); c.more(); {
			if !yield(c.next()) {
				return
			}
		}
	}
}

// chunks calls each, in order, from the chunk in which name would be, until it
// returns false. Every name in a chunk is below its limit.
func (n *node) chunks(name, limit string, each func(chunk *node, limit string) bool) bool {
	if n.children == nil {
		return each(n, limit)
	}
	after := sort.Search(len(n.children), func(i int) bool { return n.children[i].first > name })
	for i := max(after-1, 0); i < len(n.children); i++ {
		next := limit
		if i+1 < len(n.children) {
			next = n.children[i+1].first
		}
		if !n.children[i].chunks(name, next, each) {
			return false
		}
	}
	return true
}

// update returns root with changes, which are in order and name no reference
// twice. An empty tree is an empty chunk.
func update(root *node, changes []*pb.Ref) *node {
	level := root.apply(changes)
	for len(level) > 1 {
		level = parents(level)
	}
	if len(level) == 0 {
		return &node{}
	}
	return level[0]
}

// apply returns the nodes that take the place of n.
func (n *node) apply(changes []*pb.Ref) []*node {
	if n.children == nil {
		return n.merge(changes)
	}
	children := make([]*node, 0, len(n.children)+1)
	for i, child := range n.children {
		mine := len(changes)
		if i+1 < len(n.children) {
			mine = sort.Search(mine, func(c int) bool { return changes[c].Name >= n.children[i+1].first })
		}
		if mine == 0 {
			children = append(children, child)
			continue
		}
		children = append(children, child.apply(changes[:mine])...)
		changes = changes[mine:]
	}
	return parents(children)
}

func parents(children []*node) (nodes []*node) {
	width := 2 * fanout
	if len(children) > width {
		width = fanout
	}
	for group := range slices.Chunk(children, width) {
		// A copy, or a parent would keep its siblings' old children alive.
		parent := &node{first: group[0].first, children: slices.Clone(group)}
		for _, child := range group {
			parent.size += child.size
		}
		nodes = append(nodes, parent)
	}
	return nodes
}

func (n *node) merge(changes []*pb.Ref) []*node {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	for ref, line := range n.refs(0) {
		for len(changes) > 0 && changes[0].Name < ref.Name {
			b.change(changes[0])
			changes = changes[1:]
		}
		if len(changes) > 0 && changes[0].Name == ref.Name {
			b.change(changes[0])
			changes = changes[1:]
			continue
		}
		b.lines = append(b.lines, line...)
		b.endLine(ref.Peeled)
	}
	for _, change := range changes {
		b.change(change)
	}
	b.emit(len(b.ends))
	chunks := b.chunks
	b.chunks = nil
	return chunks
}

func rawID(text string) []byte {
	id, _ := hex.DecodeString(text) // This package wrote it.
	return id
}

// builder cuts lines into chunks.
type builder struct {
	lines []byte
	// ends and peeled have an item for each line.
	ends   []int
	peeled []string
	chunks []*node
}

var builders = sync.Pool{New: func() any { return &builder{} }}

func (b *builder) change(ref *pb.Ref) {
	if len(ref.Id) > 0 {
		b.lines = wire.AppendID(b.lines, "", ref.Id, " ", ref.Name, "\n")
		b.endLine(hex.EncodeToString(ref.Peeled))
	}
}

func (b *builder) endLine(peeled string) {
	b.ends, b.peeled = append(b.ends, len(b.lines)), append(b.peeled, peeled)
	if len(b.lines) > 2*chunkBytes {
		b.emit(sort.SearchInts(b.ends, chunkBytes) + 1)
	}
}

// emit makes a chunk of the first count lines.
func (b *builder) emit(count int) {
	if count == 0 {
		return
	}
	size := b.ends[count-1]
	chunk := &node{size: size, lines: string(b.lines[:size])}
	first, _ := cutLine(chunk.lines)
	chunk.first = first.Name
	if slices.ContainsFunc(b.peeled[:count], func(id string) bool { return id != "" }) {
		chunk.peeled = strings.Join(b.peeled[:count], "\n") + "\n"
		chunk.size += len(chunk.forms) * (size + len(chunk.peeled))
	}
	b.chunks = append(b.chunks, chunk)
	b.lines, b.ends, b.peeled = slices.Delete(b.lines, 0, size), slices.Delete(b.ends, 0, count), slices.Delete(b.peeled, 0, count)
	for i := range b.ends {
		b.ends[i] -= size
	}
}
