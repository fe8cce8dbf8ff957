package backup

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

const branches = "refs/heads/"

// refs maps references to their values, in hexadecimal.
type refs map[string]string

// parseRefs reads lines of an id and a name. It leaves out HEAD, and what tags peel to.
func parseRefs(text []byte) refs {
	all := refs{}
	for line := range bytes.Lines(text) {
		all.add(string(line))
	}
	return all
}

func (r refs) add(line string) {
	id, rest := cutField(line)
	if name, _ := cutField(rest); id != "ref:" && git.ValidRefName(name) {
		r[name] = id
	}
}

func cutField(text string) (field, rest string) {
	const blanks = " \t\n"
	text = strings.TrimLeft(text, blanks)
	if end := strings.IndexAny(text, blanks); end >= 0 {
		return text[:end], text[end:]
	}
	return text, ""
}

func (r refs) names() []string { return slices.Sorted(maps.Keys(r)) }

// withoutTablesOf returns r without the tables that other has. The gateway keeps those through a replacement.
func (r refs) withoutTablesOf(other refs) refs {
	r = maps.Clone(r)
	maps.DeleteFunc(r, func(name, _ string) bool { return protocol.IsTable(name) && other[name] != "" })
	return r
}

// withoutTables returns r without what only the cluster writes, which an import neither brings nor removes.
func (r refs) withoutTables() refs {
	r = maps.Clone(r)
	maps.DeleteFunc(r, func(name, _ string) bool { return protocol.IsTable(name) })
	return r
}

// checkImportable refuses a reference that has the name of a folder of tables, as no table could then be written.
func (r refs) checkImportable() error {
	for dir := path.Clean(protocol.TableRefs); dir != "refs"; dir = path.Dir(dir) {
		if r[dir] != "" {
			return fmt.Errorf("the cluster needs the name %s for Git LFS: rename that reference in the source", dir)
		}
	}
	return nil
}

// ids returns, each once, the values of the references that start with prefix.
func (r refs) ids(prefix string) (ids []string) {
	for name, id := range r {
		if strings.HasPrefix(name, prefix) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// newSince returns, each once, the values that r has and no reference had before. It sorts only those, as the others may be millions.
func (r refs) newSince(before refs) []string {
	values := map[string]bool{}
	for name, id := range r {
		if before[name] != id {
			values[id] = true
		}
	}
	for _, id := range before {
		delete(values, id)
	}
	return slices.Sorted(maps.Keys(values))
}

// update is a compare-and-swap. Empty is no value.
type update struct{ ref, old, new string }

// valueOf returns the value that an id of the API stands for.
func valueOf(id string) string {
	if strings.Trim(id, "0") == "" {
		return ""
	}
	return id
}

// changes returns the updates that turn r into goal. Deletes come first, as they may free a name.
func (r refs) changes(goal refs) (updates []update) {
	for _, name := range r.names() {
		if goal[name] == "" {
			updates = append(updates, update{name, r[name], ""})
		}
	}
	for _, name := range goal.names() {
		if r[name] != goal[name] {
			updates = append(updates, update{name, r[name], goal[name]})
		}
	}
	return updates
}

func newValues(updates []update) (ids []string) {
	for _, u := range updates {
		if u.new != "" {
			ids = append(ids, u.new)
		}
	}
	return ids
}

// naming lists the first few references of some updates.
func naming(updates []update) string {
	const few = 3
	var names []string
	for _, u := range updates[:min(few, len(updates))] {
		names = append(names, types.EscapeRef(u.ref))
	}
	if len(updates) > few {
		names = append(names, fmt.Sprintf("and %d more", len(updates)-few))
	}
	return strings.Join(names, ", ")
}

func parseFormat(name string) (git.Format, error) {
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		if format.String() == name {
			return format, nil
		}
	}
	return 0, fmt.Errorf("unknown object format %q", name)
}
