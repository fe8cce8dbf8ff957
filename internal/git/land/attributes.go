package land

import (
	"bytes"
	"cmp"

	"quorate/internal/git"
	"quorate/internal/git/attr"
)

// matchCost is what one step of matching patterns counts for in a landing's budget.
const matchCost = 8

// attributesAllowMerge reports whether a file of the folder being merged has Git's own text
// driver. Git asks only the branch's .gitattributes; one that comes with the commit counts here too.
func (m *merger) attributesAllowMerge(name []byte) (bool, error) {
	if m.rule == asAccepted {
		return true, nil
	}
	for _, side := range []func(versions) []byte{func(v versions) []byte { return v.tip }, func(v versions) []byte { return v.mine }} {
		entries := make([]git.Entry, len(m.folders))
		for depth, folder := range m.folders {
			entries[depth] = findAttributes(m.objects.Format(), side(folder))
		}
		contents, err := m.readFiles(entries...)
		if err != nil || contents == nil {
			return false, err
		}
		if text, err := m.mergesAsText(contents, m.pathTo(name)); err != nil || !text {
			return false, err
		}
	}
	return true, nil
}

// mergesAsText judges a file by the contents of the .gitattributes of each folder on the way to it.
func (m *merger) mergesAsText(contents [][]byte, path string) (bool, error) {
	states, err := m.attributes(contents, path)
	return hasTextMerge(states), err
}

func hasTextMerge(states map[string]attr.State) bool {
	merge := states["merge"]
	return merge == attr.Unspecified || merge == attr.Set || merge.Value() == "text"
}

// attributesIn returns the attributes that the tree root gives to a file of the folder being read, unless they are too large to read.
func (r *reader) attributesIn(root git.ID, name []byte) (states map[string]attr.State, readable bool, _ error) {
	format, entries := r.objects.Format(), make([]git.Entry, len(r.path)+1)
	for depth, folder := 0, root; !folder.IsZero(); depth++ {
		trees, err := r.read(folder)
		if err != nil {
			return nil, false, err
		}
		entries[depth], folder = findAttributes(format, trees[0]), git.ID{}
		for c := format.Entries(trees[0]); depth < len(r.path) && c.Exists() && folder.IsZero(); c.Next() {
			if c.Kind() == git.Tree && bytes.Equal(c.Name(), r.path[depth]) {
				folder = c.ID()
			}
		}
	}
	contents, err := r.readFiles(entries...)
	if err != nil || contents == nil {
		return nil, false, err
	}
	states, err = r.attributes(contents, r.pathTo(name))
	return states, err == nil, err
}

// attributes returns those of a file, given the contents of the .gitattributes of each folder on the way to it.
func (r *reader) attributes(contents [][]byte, path string) (map[string]attr.State, error) {
	files := make([]attr.File, len(contents))
	for depth, content := range contents {
		files[depth] = attr.Parse(content)
	}
	steps := (maxReadBytes - r.readBytes) / matchCost
	matcher := attr.Matcher{Steps: steps}
	states, err := matcher.Attributes(files, path)
	// If the steps have run out, so has the budget, whose refusal is the one to give.
	return states, cmp.Or(r.spend(matchCost*(steps-matcher.Steps)), err)
}

func findAttributes(format git.Format, tree []byte) git.Entry {
	name := []byte(attr.FileName)
	for c := format.Entries(tree); c.Exists() && c.Name()[0] <= name[0]; c.Next() {
		if bytes.Equal(c.Name(), name) && c.Kind() == git.Blob && !c.IsSymlink() {
			return c.Entry
		}
	}
	return git.Entry{}
}
