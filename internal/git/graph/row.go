package graph

import "encoding/binary"

const (
	fieldsBytes = 16
	noParent    = 0x70000000
	extraEdges  = 0x80000000
	maxTime     = 1<<34 - 1
)

// row is a commit as gitformat-commit-graph(5) has it: its tree, two parents, and the generation above a date of 34 bits.
// A table of edges has the other parents of an octopus merge.
type row []byte

func (r row) tree() []byte   { return r[:len(r)-fieldsBytes] }
func (r row) fields() []byte { return r[len(r)-fieldsBytes:] }

func (r row) generation() Generation { return Generation(word(r.fields(), 2) >> 2) }

func (r row) time() int64 { return int64(binary.BigEndian.Uint64(r.fields()[8:]) & maxTime) }

func (r row) appendParents(parents []Commit, edges []byte) []Commit {
	first, second := word(r.fields(), 0), word(r.fields(), 1)
	switch {
	case first == noParent:
		return parents
	case second == noParent:
		return append(parents, Commit(first))
	case second&extraEdges == 0:
		return append(parents, Commit(first), Commit(second))
	}
	parents = append(parents, Commit(first))
	for at := second &^ extraEdges; ; at++ {
		edge := word(edges, at)
		parents = append(parents, Commit(edge&^extraEdges))
		if edge&extraEdges != 0 {
			return parents
		}
	}
}

// fill writes the row, and returns edges with what the row needs appended.
func (r row) fill(c newCommit, edges []byte) []byte {
	copy(r.tree(), c.tree.Bytes())
	words := [2]uint32{noParent, noParent}
	for i, parent := range c.parents[:min(len(c.parents), len(words))] {
		words[i] = uint32(parent)
	}
	if len(c.parents) > len(words) {
		words[1] = extraEdges | uint32(len(edges)/4)
		last := len(c.parents) - 1
		for _, parent := range c.parents[1:last] {
			edges = binary.BigEndian.AppendUint32(edges, uint32(parent))
		}
		edges = binary.BigEndian.AppendUint32(edges, extraEdges|uint32(c.parents[last]))
	}
	binary.BigEndian.PutUint32(r.fields(), words[0])
	binary.BigEndian.PutUint32(r.fields()[4:], words[1])
	binary.BigEndian.PutUint64(r.fields()[8:], uint64(c.generation)*(maxTime+1)+uint64(c.time&maxTime))
	return edges
}
