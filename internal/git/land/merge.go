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

const (
	maxNamedPaths = 20
	// maxMergeBytes bounds the trees that one landing reads, as a small tree can name one folder a million times.
	maxMergeBytes = 1 << 30
	// treeCostBytes is what the smallest tree counts for.
	treeCostBytes = 16 << 10
)

// merger applies the difference between two trees to a third. The zero ID is a
// folder that is not there.
type merger struct {
	objects   Objects
	maxDepth  int
	readBytes int
	path      [][]byte
	conflicts []string
}

func (m *merger) root(base, mine, tip git.ID) (git.ID, error) {
	tree, err := m.merge(base, mine, tip)
	switch {
	case err != nil:
		return git.ID{}, err
	case len(m.conflicts) > 0:
		return git.ID{}, m.rejection("")
	case tree.IsZero():
		return m.objects.Add(git.Object{Kind: git.Tree}, git.ID{}, nil)
	default:
		return tree, nil
	}
}

func (m *merger) rejection(more string) error {
	return conflict("changed on the branch since your base: %s%s", strings.Join(m.conflicts, ", "), more)
}

func (m *merger) conflictAt(name []byte) error {
	path := strconv.Quote(string(bytes.Join(append(m.path, name), []byte("/"))))
	if slices.Contains(m.conflicts, path) {
		return nil
	}
	if len(m.conflicts) == maxNamedPaths {
		return m.rejection(" and more")
	}
	m.conflicts = append(m.conflicts, path)
	return nil
}

func (m *merger) read(ids ...git.ID) (trees [3][]byte, err error) {
	if len(m.path) > m.maxDepth {
		return trees, git.Invalid("the depth of a tree is over the limit of %d (max_tree_depth)", m.maxDepth)
	}
	for i, id := range ids {
		if trees[i], err = git.ReadAs(m.objects, id, git.Tree); err != nil {
			return trees, err
		}
		m.readBytes += len(trees[i])
	}
	if m.readBytes += treeCostBytes; m.readBytes > maxMergeBytes {
		return trees, conflict("a change to so many folders lands only by fast-forward")
	}
	return trees, nil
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
	format := m.objects.Format()
	edit := splice{tree: trees[2], at: format.Entries(trees[2])}
	for was, now := range format.Changes(trees[0], trees[1]) {
		key := now
		if !key.Exists() {
			key = was
		}
		present := edit.at.Seek(key)
		result, err := m.entry(key, was, now, present)
		if err != nil {
			return git.ID{}, err
		}
		edit.replace(present, result)
	}
	return m.finish(&edit, tip)
}

// entry returns what becomes of the tip's entry present, when was has become now.
func (m *merger) entry(key, was, now, present git.Entry) ([]byte, error) {
	if bytes.Equal(was.Raw, present.Raw) {
		return now.Raw, nil
	}
	if key.Kind() != git.Tree {
		return present.Raw, m.conflictAt(key.Name())
	}
	m.path = append(m.path, key.Name())
	tree, err := m.merge(was.ID(), now.ID(), present.ID())
	m.path = m.path[:len(m.path)-1]
	if tree.IsZero() {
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
	return m.objects.Add(git.Object{Kind: git.Tree, Data: tree}, tip, delta)
}

// splice edits a tree from start to end, as a delta.
type splice struct {
	tree   []byte
	at     git.Cursor
	delta  pack.DeltaBuilder
	copied int
	// grew says that a name was added.
	grew bool
}

// replace puts entry at the cursor, in place of present. Either may be none.
func (s *splice) replace(present git.Entry, entry []byte) {
	offset := len(s.tree) - len(s.at.Rest)
	s.delta.Copy(s.copied, offset-s.copied)
	s.delta.Insert(entry)
	s.copied = offset + len(present.Raw)
	s.grew = s.grew || !present.Exists() && entry != nil
}
