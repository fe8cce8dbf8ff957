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
	if m.version < 3 {
		return mergesAsTextVersion2(contents, path), nil
	}
	files := make([]attr.File, len(contents))
	for depth, content := range contents {
		files[depth] = attr.Parse(content)
	}
	steps := (maxReadBytes - m.readBytes) / matchCost
	matcher := attr.Matcher{Steps: steps}
	states, err := matcher.Attributes(files, path)
	merge := states["merge"]
	// If the steps have run out, so has the budget, whose refusal is the one to give.
	return merge == attr.Unspecified || merge == attr.Set || merge.Value() == "text", cmp.Or(m.spend(matchCost*(steps-matcher.Steps)), err)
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
