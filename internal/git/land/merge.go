package land

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

const maxNamedPaths = 20

// merger applies the difference between two trees to a third. The zero ID is a
// folder that is not there.
type merger struct {
	reader
	// made takes the objects that it makes.
	made Objects
	rule rule
	// makesNoPointer is Landing.HidesFiles.
	makesNoPointer bool
	// folders holds the trees being merged, from the root down.
	folders   []versions
	conflicts []string
	// absorbed says that the last merge left some changed entry as the tip had it.
	absorbed bool
	// removed holds paths that one side removed where it matters whether that was a rename.
	removed struct{ byMine, byTip []string }
}

// rule says what becomes of a file that both sides changed.
type rule int

const (
	// byContent takes it if both sides have the same content, and refuses what a rename could change.
	byContent rule = iota
	// byLine merges its lines too.
	byLine
	// asAccepted is byLine for a landing that has been accepted, so it heeds neither renames nor attributes.
	asAccepted
)

// versions are the three trees of one folder.
type versions struct{ base, mine, tip []byte }

func (m *merger) root(base, mine, tip git.ID) (git.ID, error) {
	m.absorbed = mine == tip
	if mine == tip {
		return tip, nil
	}
	tree, err := m.merge(base, mine, tip)
	if err == nil {
		err = m.refuseRenames(base, mine, m.removed.byMine)
	}
	if err == nil {
		err = m.refuseRenames(base, tip, m.removed.byTip)
	}
	m.removed.byMine, m.removed.byTip = nil, nil
	switch {
	case err != nil:
		return git.ID{}, err
	case len(m.conflicts) > 0:
		return git.ID{}, m.rejection("")
	case tree.IsZero():
		return m.made.Add(Made{Object: git.Object{Kind: git.Tree}})
	default:
		return tree, nil
	}
}

// refuseRenames makes conflicts of paths that a side removed, if it added a file that one of them may have become.
// Git would follow such a rename, and so find a conflict that the paths alone do not show.
func (m *merger) refuseRenames(base, side git.ID, removed []string) error {
	if len(removed) == 0 || len(m.conflicts) > 0 {
		return nil
	}
	added := false
	err := m.eachFile(base, side, func(was, _ git.Entry) (bool, error) {
		added = !was.Exists()
		return !added, nil
	})
	for i := 0; added && err == nil && i < len(removed); i++ {
		err = m.addConflict(removed[i] + " (perhaps renamed)")
	}
	return err
}

func (m *merger) rejection(more string) error {
	return conflict("changed on the branch since your base: %s%s", strings.Join(m.conflicts, ", "), more)
}

func (m *merger) quote(name []byte) string { return strconv.Quote(m.pathTo(name)) }

func (m *merger) conflictAt(name []byte) error { return m.addConflict(m.quote(name)) }

func (m *merger) addConflict(path string) error {
	if slices.Contains(m.conflicts, path) {
		return nil
	}
	if len(m.conflicts) == maxNamedPaths {
		return m.rejection(" and more")
	}
	m.conflicts = append(m.conflicts, path)
	return nil
}

// merge returns tip with what changed from base to mine.
func (m *merger) merge(base, mine, tip git.ID) (git.ID, error) {
	if base == tip {
		return mine, nil
	}
	if base == mine {
		return tip, nil
	}
	trees, err := m.read(base, mine, tip)
	if err != nil {
		return git.ID{}, err
	}
	m.folders = append(m.folders, versions{trees[0], trees[1], trees[2]})
	defer func() { m.folders = m.folders[:len(m.folders)-1] }()
	format := m.objects.Format()
	edit := splice{tree: trees[2], at: format.Entries(trees[2])}
	for was, now := range format.Changes(trees[0], trees[1]) {
		key := either(was, now)
		present := edit.at.Seek(key)
		result, err := m.entry(key, was, now, present)
		if err != nil {
			return git.ID{}, err
		}
		m.absorbed = m.absorbed || bytes.Equal(result, present.Raw)
		edit.replace(present, result)
	}
	return m.finish(&edit, tip)
}

// entry returns what becomes of the tip's entry present, when was has become now.
func (m *merger) entry(key, was, now, present git.Entry) ([]byte, error) {
	if bytes.Equal(was.Raw, present.Raw) {
		return now.Raw, nil
	}
	if m.rule != asAccepted && was.Exists() {
		if !now.Exists() {
			m.removed.byMine = append(m.removed.byMine, m.quote(key.Name()))
		}
		if !present.Exists() {
			m.removed.byTip = append(m.removed.byTip, m.quote(key.Name()))
		}
	}
	if key.Kind() != git.Tree {
		return m.file(key.Name(), was, now, present)
	}
	m.path = append(m.path, key.Name())
	tree, err := m.merge(was.ID(), now.ID(), present.ID())
	m.path = m.path[:len(m.path)-1]
	if err != nil || tree.IsZero() {
		return nil, err
	}
	return tree.Append(slices.Concat([]byte("40000 "), key.Name(), []byte{0})), nil
}

func (m *merger) finish(edit *splice, tip git.ID) (git.ID, error) {
	edit.delta.Copy(edit.copied, len(edit.tree)-edit.copied)
	if edit.delta.Len() == 0 {
		return git.ID{}, nil
	}
	tree, delta := make([]byte, edit.delta.Len()), edit.delta.Delta(len(edit.tree))
	if err := pack.Patch(tree, edit.tree, delta); err != nil {
		return git.ID{}, err
	}
	if edit.grew {
		// A name that is a file on one side and a folder on the other is now there twice.
		if name, _ := fsck.Order(m.objects.Format(), tree); name != nil {
			return tip, m.conflictAt(name)
		}
	}
	if len(m.conflicts) > 0 {
		return tip, nil
	}
	made := Made{Object: git.Object{Kind: git.Tree, Data: tree}, Base: tip, Delta: delta}
	if child := m.objects.Format().Entries(edit.inserted); child.Kind() != git.None { // A submodule's commit need not be stored.
		made.Child = child.ID()
	}
	return m.made.Add(made)
}

// splice edits a tree from start to end, as a delta.
type splice struct {
	tree   []byte
	at     git.Cursor
	delta  pack.DeltaBuilder
	copied int
	// grew says that a name was added.
	grew bool
	// inserted is the last entry that was put in.
	inserted []byte
}

// replace puts entry at the cursor, in place of present. Either may be none.
func (s *splice) replace(present git.Entry, entry []byte) {
	offset := len(s.tree) - len(s.at.Rest)
	s.delta.Copy(s.copied, offset-s.copied)
	s.delta.Insert(entry)
	s.copied, s.inserted = offset+len(present.Raw), entry
	s.grew = s.grew || !present.Exists() && entry != nil
}
