package refs

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/protocol/pb"
)

const (
	// maxLeafBytes bounds what a change copies, and what a search reads, unless one reference is larger.
	maxLeafBytes = 1 << 10
	// A scan makes its references in batches that grow to this size.
	maxBatch = 32
)

// tree is references in order of name, in leaves that have no pointer for the collector to follow. The zero tree is empty.
type tree struct {
	leaves       []leaf
	count, bytes int
}

// leaf is the records of one or more references. A record is a name, an id and a peeled id, each after its length.
// Bytes that a leaf has never change, so references point into them.
type leaf []byte

type record struct {
	name       string
	id, peeled []byte
}

// size is the length of the record in a leaf.
func (r record) size() int {
	return protowire.SizeBytes(len(r.name)) + protowire.SizeBytes(len(r.id)) + protowire.SizeBytes(len(r.peeled))
}

// records is a list in order of name, with no name twice. Each is made when it is asked for, as there may be very many.
type records struct {
	count int
	at    func(i int) record
}

func recordsOf(sorted []*pb.Ref) records {
	return records{len(sorted), func(i int) record { return record{sorted[i].Name, sorted[i].Id, sorted[i].Peeled} }}
}

// cut returns the first field, or nil if that is empty, and the rest.
func (l leaf) cut() (field []byte, rest leaf) {
	size, width := binary.Uvarint(l)
	end := width + int(size)
	if size > 0 {
		field = l[width:end:end]
	}
	return field, l[end:]
}

// first returns the first record, and the rest.
func (l leaf) first() (r record, rest leaf) {
	name, rest := l.cut()
	r.name = unsafe.String(unsafe.SliceData(name), len(name))
	r.id, rest = rest.cut()
	r.peeled, rest = rest.cut()
	return r, rest
}

func (l leaf) firstName() string {
	name, _ := l.cut()
	return unsafe.String(unsafe.SliceData(name), len(name))
}

func (l leaf) append(r record) leaf {
	l = append(binary.AppendUvarint(l, uint64(len(r.name))), r.name...)
	l = append(binary.AppendUvarint(l, uint64(len(r.id))), r.id...)
	return append(binary.AppendUvarint(l, uint64(len(r.peeled))), r.peeled...)
}

// find returns the bounds of a name's record. If there is none, both are where it belongs.
func (l leaf) find(name string) (from, to int) {
	for from < len(l) {
		r, rest := l[from:].first()
		if r.name == name {
			return from, len(l) - len(rest)
		} else if r.name > name {
			break
		}
		from = len(l) - len(rest)
	}
	return from, from
}

// leafFor returns the leaf in which a name belongs. There must be some.
func leafFor(leaves []leaf, name string) int {
	return sort.Search(len(leaves)-1, func(i int) bool { return leaves[i+1].firstName() > name })
}

// find is leaf.find in the leaf where a name belongs. The tree must not be empty.
func (t tree) find(name string) (i, from, to int) {
	i = leafFor(t.leaves, name)
	from, to = t.leaves[i].find(name)
	return i, from, to
}

// add takes a record that sorts after all the others. It is for a tree that is being loaded, which no other shares.
func (t *tree) add(r record) {
	added, last := make(leaf, 0, 128).append(r), len(t.leaves)-1
	if last < 0 {
		t.leaves, last = []leaf{nil}, 0
	} else if len(t.leaves[last])+len(added) > maxLeafBytes {
		t.leaves, last = append(t.leaves, make(leaf, 0, maxLeafBytes)), last+1
	}
	t.leaves[last] = append(t.leaves[last], added...)
	t.count, t.bytes = t.count+1, t.bytes+len(added)
}

// with returns the tree with some records put in, and shares the leaves that stay the same.
// If deletes is set, a record without an id takes out the one of its name.
func (t tree) with(changes records, deletes bool) tree {
	next := tree{make([]leaf, 0, len(t.leaves)+1), t.count, t.bytes}
	rest := t.leaves
	for from := 0; from < changes.count; {
		var old leaf
		if len(rest) > 0 {
			i := leafFor(rest, changes.at(from).name)
			next.leaves, old, rest = append(next.leaves, rest[:i]...), rest[i], rest[i+1:]
		}
		to, size := from, len(old)
		for ; to < changes.count; to++ {
			r := changes.at(to)
			if len(rest) > 0 && r.name >= rest[0].firstName() {
				break
			}
			size += r.size()
		}
		merged := make(leaf, 0, size)
		next.bytes -= len(old)
		for ; from < to; from++ {
			r := changes.at(from)
			start, end := old.find(r.name)
			merged, old, next.count = append(merged, old[:start]...), old[end:], next.count-min(end-start, 1)
			if len(r.id) > 0 || !deletes {
				merged, next.count = merged.append(r), next.count+1
			}
		}
		next.addLeaves(append(merged, old...))
	}
	next.leaves = append(next.leaves, rest...)
	return next
}

// addLeaves appends records, and leaves room to grow in each leaf if they are too many for one.
func (t *tree) addLeaves(all leaf) {
	t.bytes += len(all)
	for split := false; len(all) > 0; {
		l := all
		if len(all) > maxLeafBytes {
			rest := all
			for len(all)-len(rest) < maxLeafBytes/2 {
				_, rest = rest.first()
			}
			l, split = all[:len(all)-len(rest)], true
		}
		if all = all[len(l):]; split { // No leaf keeps the others' memory alive.
			l = slices.Clone(l)
		}
		t.leaves = append(t.leaves, l)
	}
}

func (t tree) len() int { return t.count }

func (t tree) lookUp(name string) (r record, found bool) {
	if t.count == 0 {
		return r, false
	}
	i, from, to := t.find(name)
	if from < to {
		r, _ = t.leaves[i][from:].first()
	}
	return r, from < to
}

// get returns a reference, or nil.
func (t tree) get(name string) *pb.Ref {
	if r, found := t.lookUp(name); found {
		return &pb.Ref{Name: r.name, Id: r.id, Peeled: r.peeled}
	}
	return nil
}

// from yields the records that do not sort before a name.
func (t tree) from(name string) iter.Seq[record] {
	return func(yield func(record) bool) {
		if t.count == 0 {
			return
		}
		for i, at, _ := t.find(name); i < len(t.leaves); i, at = i+1, 0 {
			for rest := t.leaves[i][at:]; len(rest) > 0; {
				var r record
				if r, rest = rest.first(); !yield(r) {
					return
				}
			}
		}
	}
}

// ascend calls each, until it returns false, for the references that do not sort before from.
func (t tree) ascend(from string, each func(*pb.Ref) bool) {
	var batch []pb.Ref
	for r := range t.from(from) {
		if len(batch) == cap(batch) {
			batch = make([]pb.Ref, 0, min(2*len(batch)+1, maxBatch))
		}
		batch = append(batch, pb.Ref{Name: r.name, Id: r.id, Peeled: r.peeled})
		if !each(&batch[len(batch)-1]) {
			return
		}
	}
}
