package browse

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

func (r *reader) commit(revs []object, q *pb.Browse_Commit) error {
	root := &node{version: folder(git.ID{})}
	var parents []git.ID
	if len(revs) > 0 {
		if revs[0].kind != git.Commit {
			return invalid("%s is a %s, not a commit", revs[0].id, revs[0].kind)
		}
		tree, err := r.at(revs[0], nil)
		if err != nil {
			return err
		}
		root.version, parents = tree, []git.ID{revs[0].id}
	}
	if err := r.open(root); err != nil {
		return err
	}
	for _, change := range q.Changes {
		if err := r.apply(root, change); err != nil {
			return err
		}
	}
	m := r.newMade()
	if err := m.write(root); err != nil {
		return err
	}
	id, err := m.add(git.Commit, commitText(root.id, authored(q.Authorship), parents...))
	if err != nil {
		return err
	}
	return m.finish(id)
}

// node is a file or a folder that is being edited.
type node struct {
	version
	// children is set in a folder that has been opened, and content in a file that has been written.
	children map[string]*node
	content  []byte
}

func (r *reader) open(n *node) error {
	if n.children != nil {
		return nil
	}
	data, err := git.ReadAs(r, n.id, git.Tree)
	n.children = map[string]*node{}
	for c := r.Format().Entries(data); c.Exists(); c.Next() {
		n.children[string(c.Name())] = &node{version: versionOf(c.Entry)}
	}
	return err
}

// isEmpty reports whether n is a folder from which all files have gone.
func (n *node) isEmpty() bool {
	for _, child := range n.children {
		if !child.isEmpty() {
			return false
		}
	}
	return n.children != nil
}

// place is a name in an open folder.
type place struct {
	in   *node
	name string
}

// get returns what is at the place, or nil.
func (p place) get() *node {
	if n := p.in.children[p.name]; n != nil && !n.isEmpty() {
		return n
	}
	return nil
}

// placeOf opens the folders on the way to a path, and makes those that are missing.
func (r *reader) placeOf(root *node, text []byte) (place, error) {
	p, err := splitPath(text)
	if err != nil {
		return place{}, err
	}
	if len(p) == 0 {
		return place{}, invalid("each change needs a path")
	}
	at := root
	for i, name := range p[:len(p)-1] {
		next := at.children[string(name)]
		if next == nil {
			next = &node{version: folder(git.ID{})}
			at.children[string(name)] = next
		}
		if next.kind != git.Tree {
			return place{}, conflict("%.200q is not a folder", p[:i+1].bytes())
		}
		if err := r.open(next); err != nil {
			return place{}, err
		}
		at = next
	}
	return place{at, string(p[len(p)-1])}, nil
}

// take removes what is at a path, and returns it.
func (r *reader) take(root *node, text []byte) (*node, error) {
	at, err := r.placeOf(root, text)
	if err != nil {
		return nil, err
	}
	n := at.get()
	if n == nil {
		return nil, conflict("%.200q does not exist", text)
	}
	delete(at.in.children, at.name)
	return n, nil
}

func (r *reader) apply(root *node, change *pb.Browse_Change) (err error) {
	if change.Delete {
		_, err := r.take(root, change.Path)
		return err
	}
	var n *node
	if len(change.From) > 0 {
		n, err = r.take(root, change.From)
		if err != nil {
			return err
		}
	}
	at, err := r.placeOf(root, change.Path)
	if err != nil {
		return err
	}
	if n != nil && at.get() != nil {
		return conflict("%.200q exists already", change.Path)
	}
	n = cmp.Or(n, at.get())
	if n == nil && change.Content == nil {
		return conflict("%.200q does not exist", change.Path)
	}
	n = cmp.Or(n, &node{version: version{mode: git.ModeFile}})
	at.in.children[at.name] = n
	return r.edit(n, change)
}

// edit gives a file the content and the mode that a change has.
func (r *reader) edit(n *node, change *pb.Browse_Change) error {
	mode := cmp.Or(change.Mode, n.mode)
	switch {
	case change.Content == nil && mode == n.mode:
	case n.kind == git.Tree:
		return conflict("%.200q is a folder", change.Path)
	case !slices.Contains([]string{git.ModeFile, git.ModeExecutable, git.ModeSymlink, git.ModeSubmodule}, mode):
		return invalid("the mode of %.200q must be 100644, 100755, 120000 or 160000", change.Path)
	case mode == git.ModeSubmodule:
		id, ok := r.Format().ParseID(bytes.TrimSpace(change.Content))
		if !ok {
			return invalid("the content of the submodule %.200q must be a commit's full id", change.Path)
		}
		n.id, n.content = id, nil
	case change.Content != nil:
		n.content = change.Content
	case n.mode == git.ModeSubmodule:
		return invalid("%.200q needs content to become a file", change.Path)
	}
	n.mode = mode
	return nil
}

// write adds the objects of a node that has been edited, and sets its id.
func (m *made) write(n *node) (err error) {
	if n.content != nil {
		n.id, err = m.add(git.Blob, n.content)
	}
	if n.children == nil {
		return err
	}
	keys := map[string]string{} // In a tree, a folder sorts as if its name ended with a slash.
	for name, child := range n.children {
		switch {
		case child.isEmpty():
		case child.kind == git.Tree:
			keys[name+"/"] = name
		default:
			keys[name] = name
		}
	}
	var data []byte
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		child := n.children[keys[key]]
		if err := m.write(child); err != nil {
			return err
		}
		data = child.id.Append(append(data, strings.TrimPrefix(child.mode, "0")+" "+keys[key]+"\x00"...))
	}
	n.id, err = m.add(git.Tree, data)
	return err
}
