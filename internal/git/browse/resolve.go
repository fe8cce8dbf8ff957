package browse

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
)

const (
	// MaxPathBytes bounds a path, and with it how deep a question goes.
	MaxPathBytes = 4096
	// MaxRevisions bounds the revisions of one question, other than for many objects.
	MaxRevisions = 16
)

// object is an object that the caller may see, or none.
type object struct {
	id   git.ID
	kind git.Kind
}

// resolve returns what revisions name, past any tags, and notes that in the answer.
func (r *reader) resolve(revs [][]byte) ([]object, error) {
	if len(revs) > MaxRevisions {
		return nil, invalid("a request may name at most %d revisions", MaxRevisions)
	}
	objects, err := r.lookUp(revs, AllObjects)
	if err != nil {
		return nil, err
	}
	for i, o := range objects {
		if o.kind == git.None {
			return nil, notFound("no such revision: %.200q is no branch, tag or reference, nor the full id of an object that one reaches", orHead(revs[i]))
		}
		objects[i], err = r.peel(o)
		if err != nil {
			return nil, err
		}
		r.Resolved, r.needs = append(r.Resolved, objects[i].id.Append(nil)), append(r.needs, objects[i].id)
	}
	return objects, nil
}

func orHead(rev []byte) string {
	if len(rev) == 0 {
		return "HEAD"
	}
	return string(rev)
}

// lookUp returns what each revision names. An object that is stored but not reached is none, like any other.
func (r *reader) lookUp(revs [][]byte, effort Effort) ([]object, error) {
	ids, unproven := map[string]git.ID{}, objectSet{}
	for _, rev := range revs {
		if _, found := ids[string(rev)]; found {
			continue
		}
		id, isID := r.Format().ParseID(rev)
		var err error
		if !isID {
			id, err = r.named(orHead(rev))
		} else if !id.IsZero() {
			unproven[id] = git.None
		}
		if err != nil {
			return nil, err
		}
		ids[string(rev)] = id
	}
	// A stored object takes another time to look up than an absent one, so the full effort looks up only those that are reached.
	var err error
	for id := range unproven {
		if effort != AllObjects && err == nil {
			var o object
			o, err = r.confirmed(id, false)
			unproven[id] = o.kind
		}
	}
	if err == nil {
		err = r.strikeReached(unproven, effort)
	}
	known := map[git.ID]object{}
	for id := range unproven {
		known[id] = object{}
	}
	objects := make([]object, len(revs))
	for i := 0; i < len(revs) && err == nil; i++ {
		id := ids[string(revs[i])]
		o, found := known[id]
		if !found {
			o, err = r.confirmed(id, true)
		}
		objects[i], known[id] = o, o
	}
	return objects, err
}

// confirmed is stored for a revision, which a damaged pack must not turn into a fault of the question.
func (r *reader) confirmed(id git.ID, ofRef bool) (object, error) {
	o, err := r.stored(id)
	switch {
	case err != nil || o.kind == git.Commit || id.IsZero():
		return o, err
	case o.kind == git.None && ofRef:
		return o, git.Absent(id)
	default:
		return o, r.source.Confirm(id)
	}
}

// stored returns an object with its kind, or none if it is not stored.
func (r *reader) stored(id git.ID) (object, error) {
	if len(id.Bytes()) != r.Format().Size() {
		return object{}, nil
	}
	kind, err := r.Kind(id)
	if kind == git.None {
		return object{}, err
	}
	return object{id, kind}, nil
}

// named returns the value of the reference that a name stands for. Git would prefer a tag to a branch,
// and so let whoever may push a tag change what others see under a branch's name. Here that is refused.
func (r *reader) named(name string) (value git.ID, _ error) {
	var first string
	for _, ref := range r.meanings(name) {
		id, err := r.ref(ref)
		switch {
		case err != nil:
			return git.ID{}, err
		case value.IsZero():
			first, value = ref, id
		case !id.IsZero() && id != value:
			return git.ID{}, invalid("ambiguous revision: %.200q could be %.200q or %.200q, so give the full name", name, first, ref)
		}
	}
	return value, nil
}

// meanings returns the references that a name may stand for. A full name has one, whether it exists or not.
func (r *reader) meanings(name string) []string {
	switch {
	case name == "HEAD":
		return []string{name}
	case strings.HasPrefix(name, "refs/"):
		return []string{name}
	case strings.HasPrefix(name, "heads/"):
		return []string{"refs/" + name, "refs/heads/" + name}
	default:
		return []string{"refs/" + name, "refs/tags/" + name, "refs/heads/" + name}
	}
}

// ref returns the value of HEAD or of a reference, if the caller may see it, or the zero ID.
func (r *reader) ref(name string) (_ git.ID, err error) {
	if name == "HEAD" {
		if name, err = r.repo.Head(); err != nil {
			return git.ID{}, err
		}
	}
	if !git.ValidRefName(name) || r.hidden(name) || protocol.IsTable(name) && !r.readsTables {
		return git.ID{}, nil
	}
	id, err := r.repo.Refs.Ref(name)
	return git.IDOf(id), err
}

func (r *reader) hidden(ref string) bool { return r.repo.Hidden != nil && r.repo.Hidden(ref) }

func (r *reader) peel(o object) (object, error) {
	id, kind, err := git.Peel(r, o.id, o.kind, nil)
	return object{id, kind}, err
}

// commits returns the numbers of revisions that must be commits.
func (r *reader) commits(revs ...object) (numbers []graph.Commit, err error) {
	for _, o := range revs {
		if o.kind != git.Commit {
			return nil, invalid("%s is a %s, not a commit", o.id, o.kind)
		}
		c, err := r.number(o.id)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, c)
	}
	return numbers, nil
}

// path is the names that lead from the root of a tree. It is empty for the root.
type path [][]byte

func splitPath(text []byte) (path, error) {
	if len(text) > MaxPathBytes {
		return nil, invalid("a path may have at most %d bytes", MaxPathBytes)
	}
	trimmed := bytes.Trim(text, "/")
	if len(trimmed) == 0 {
		return nil, nil
	}
	names := bytes.Split(trimmed, []byte("/"))
	if slices.ContainsFunc(names, func(name []byte) bool {
		return len(name) == 0 || string(name) == "." || string(name) == ".." || bytes.IndexByte(name, 0) >= 0
	}) {
		return nil, invalid("invalid path %.200q: give it from the repository's root, without . or ..", text)
	}
	return names, nil
}

func (p path) bytes() []byte { return bytes.Join(p, []byte("/")) }

// version is what a tree has at a path. The zero value is nothing.
type version struct {
	object
	mode string
}

func versionOf(e git.Entry) version { return version{object{e.ID(), e.Kind()}, e.Mode()} }

func (v version) exists() bool { return v.mode != "" }

// isFile reports whether it is a regular file.
func (v version) isFile() bool { return v.mode == git.ModeFile || v.mode == git.ModeExecutable }

// tree returns the id of a folder, or the zero ID, which reads as empty.
func (v version) tree() git.ID {
	if v.kind != git.Tree {
		return git.ID{}
	}
	return v.id
}

func folder(tree git.ID) version { return version{object{tree, git.Tree}, git.ModeFolder} }

// at returns what is at a path in a commit or a tree. With no path a blob is itself.
func (r *reader) at(o object, p path) (version, error) {
	switch {
	case o.kind == git.Commit:
		header, err := git.ReadCommit(r, o.id)
		if err != nil {
			return version{}, err
		}
		return r.descend(header.Tree, p)
	case o.kind == git.Tree:
		return r.descend(o.id, p)
	case o.kind == git.Blob && len(p) == 0:
		return version{o, git.ModeFile}, nil
	default:
		return version{}, nil
	}
}

// expect is at for a path that must be of one kind.
func (r *reader) expect(o object, p path, kind git.Kind) (git.ID, error) {
	v, err := r.at(o, p)
	nouns := map[git.Kind]string{git.None: "submodule", git.Tree: "folder", git.Blob: "file"}
	switch {
	case err != nil:
		return git.ID{}, err
	case !v.exists():
		return git.ID{}, notFound("no such path: %.200q is not in %s", p.bytes(), o.id)
	case v.kind != kind:
		return git.ID{}, notFound("%.200q is a %s, not a %s", p.bytes(), nouns[v.kind], nouns[kind])
	}
	return v.id, nil
}

func (r *reader) descend(tree git.ID, p path) (v version, err error) {
	v = folder(tree)
	for i := 0; i < len(p) && err == nil; i++ {
		v, err = r.child(v, p[i])
	}
	return v, err
}

// child returns the entry with that name in what may be a folder.
func (r *reader) child(parent version, name []byte) (v version, err error) {
	if parent.tree().IsZero() {
		return version{}, nil
	}
	err = r.visitAs(parent.id, git.Tree, func(tree pack.Buffer) error {
		v = r.entryIn(tree.Data, name)
		return nil
	})
	return v, err
}

func (r *reader) entryIn(tree, name []byte) version {
	for c := r.Format().Entries(tree); c.Exists(); c.Next() {
		if bytes.Equal(c.Name(), name) {
			return versionOf(c.Entry)
		}
	}
	return version{}
}
