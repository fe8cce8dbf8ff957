package graph

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quorate/internal/git"
)

// WorthCompacting reports whether Compact would free half of the memory, and lose no filters of changed paths.
func (h *History) WorthCompacting() bool {
	return h.file.bloom == nil && len(*h.added.Load()) > int(h.file.count)
}

// Compact returns a history with the same commits in the tables of a commit-graph, which take under a third of the memory.
// Their numbers differ. It must not be empty.
func (h *History) Compact() *History {
	count, idSize := h.Len(), len(h.ID(0).Bytes())
	ids, order, numbers := make([]byte, 0, count*idSize), make([]Commit, count), make([]uint32, count)
	for c := range Commit(count) {
		ids, order[c] = h.ID(c).Append(ids), c
	}
	id := func(c Commit) []byte { return ids[int(c)*idSize:][:idSize] }
	slices.SortFunc(order, func(a, b Commit) int { return bytes.Compare(id(a), id(b)) })
	var perByte [256]uint32
	for number, c := range order {
		numbers[c] = uint32(number)
		perByte[id(c)[0]]++
	}

	f := file{count: uint32(count), idSize: uint32(idSize), ids: make([]byte, 0, len(ids))}
	f.commits = make([]byte, 0, count*f.rowBytes())
	var upTo uint32
	for _, commits := range perByte {
		upTo += commits
		f.fanout = binary.BigEndian.AppendUint32(f.fanout, upTo)
	}
	var parents []Commit
	for _, c := range order {
		f.ids, f.commits = append(f.ids, id(c)...), h.Tree(c).Append(f.commits)
		parents = h.AppendParents(parents[:0], c)
		f.writeParents(parents, numbers)
		f.commits = binary.BigEndian.AppendUint64(f.commits, uint64(h.Generation(c))*(maxTime+1)+uint64(h.Time(c)))
	}
	compact := &History{file: f, fileBytes: len(f.fanout) + len(f.ids) + len(f.commits) + len(f.edges), numbers: map[git.ID]Commit{}}
	compact.added.Store(new([]addedCommit))
	return compact
}

// writeParents adds the two words that appendParents reads to the last row.
func (f *file) writeParents(parents []Commit, numbers []uint32) {
	words := [2]uint32{noParent, noParent}
	for i, parent := range parents[:min(len(parents), len(words))] {
		words[i] = numbers[parent]
	}
	if len(parents) > len(words) {
		words[1] = extraEdges | uint32(len(f.edges)/4)
		last := len(parents) - 1
		for _, parent := range parents[1:last] {
			f.edges = binary.BigEndian.AppendUint32(f.edges, numbers[parent])
		}
		f.edges = binary.BigEndian.AppendUint32(f.edges, extraEdges|numbers[parents[last]])
	}
	f.commits = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(f.commits, words[0]), words[1])
}
