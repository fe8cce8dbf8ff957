package refs

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// Branches is the prefix of every branch.
const Branches = "refs/heads/"

var errDigest = errors.New("a replica's references do not match its digest")

// View is a repository's references at one position. It never changes.
type View struct {
	// State is at position 0 for a name never used.
	State *pb.State

	lineage uint64
	root    *node
	head    Ref
}

var unused = &View{State: &pb.State{}, root: &node{}}

// next returns the view at state, given what changed since v, in order of change.
func (v *View) next(state *pb.State, lineage uint64, changes []*pb.Ref) (*View, error) {
	if !protocol.Exists(state) {
		// A tombstone keeps its digest, for an undelete, but shows nothing.
		return &View{State: state, lineage: lineage, root: unused.root}, nil
	}
	next := &View{State: state, lineage: lineage, root: v.root}
	digest := protocol.ParseDigest(v.State.Digest)
	if len(changes) > 0 {
		next.root = update(v.root, latest(changes), &digest)
	}
	if digest != protocol.ParseDigest(state.GetDigest()) {
		return nil, errDigest
	}
	next.head = next.findHead()
	return next, nil
}

// latest returns the last change to each reference, in order of name.
func latest(changes []*pb.Ref) []*pb.Ref {
	changes = slices.Clone(changes)
	byName := func(a, b *pb.Ref) int { return strings.Compare(a.Name, b.Name) }
	if !slices.IsSortedFunc(changes, byName) {
		slices.SortStableFunc(changes, byName)
	}
	kept := changes[:0]
	for i, change := range changes {
		if i+1 == len(changes) || changes[i+1].Name != change.Name {
			kept = append(kept, change)
		}
	}
	return kept
}

// From yields the references in order, from name on.
func (v *View) From(name string) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		v.root.chunks(name, pastAll, func(chunk *node, _ string) bool {
			for ref := range chunk.refs(chunk.seek(name)) {
				if !yield(ref) {
					return false
				}
			}
			return true
		})
	}
}

// first returns the first reference from name on; if there is none, one without a name.
func (v *View) first(name string) Ref {
	for ref := range v.From(name) {
		return ref
	}
	return Ref{}
}

// Lookup returns a reference's value, or nil.
func (v *View) Lookup(name string) []byte {
	if ref := v.first(name); ref.Name == name {
		return rawID(ref.ID)
	}
	return nil
}

// Head returns the branch that a clone checks out: the default branch or,
// until that exists, another one. It has no id if there is no branch at all.
func (v *View) Head() Ref { return v.head }

func (v *View) findHead() Ref {
	head := v.State.GetMeta().GetHead()
	for _, name := range []string{head, Branches + "main", Branches + "master"} {
		if ref := v.first(name); ref.Name == name {
			return ref
		}
	}
	if ref := v.first(Branches); strings.HasPrefix(ref.Name, Branches) {
		return ref
	}
	return Ref{Name: head}
}

// IDBytes returns the length of the repository's object ids.
func (v *View) IDBytes() int { return git.Format(v.State.GetMeta().GetFormat()).Size() }

// bytes estimates the memory that a cached view holds, with its compressed chunks and its haves.
func (v *View) bytes() int64 { return int64(4<<10 + v.root.size*7/4) }
