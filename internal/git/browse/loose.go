package browse

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zlib"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// collect adds an object that Git made and what it refers to, apart from what is
// at the same path in one of formers. Those are its versions in the sides of the merge.
func (m *merger) collect(o object, formers []git.ID) error {
	if m.has(o.id) || slices.Contains(formers, o.id) {
		return nil
	}
	data, err := m.r.keepMade(o)
	defer m.r.drop(len(data))
	if err != nil {
		return err
	}
	if _, err := m.add(o.kind, data); err != nil || o.kind != git.Tree {
		return err
	}
	var sides []git.Cursor
	for _, id := range formers {
		tree, err := m.r.keepMade(object{id, git.Tree})
		defer m.r.drop(len(tree))
		if err != nil {
			return err
		}
		sides = append(sides, m.r.Format().Entries(tree))
	}
	for c := m.r.Format().Entries(data); c.Exists() && err == nil; c.Next() {
		var versions []git.ID
		for i := range sides {
			if former := sides[i].Seek(c.Entry); former.Kind() == c.Kind() {
				versions = append(versions, former.ID())
			}
		}
		if c.Kind() != git.None {
			err = m.collect(object{c.ID(), c.Kind()}, versions)
		}
	}
	return err
}

func (r *reader) loosePath(id git.ID) string {
	name := id.String()
	return filepath.Join(r.dir, "objects", name[:2], name[2:])
}

// keepMade is keep for an object that Git may have written in this question.
func (r *reader) keepMade(o object) ([]byte, error) {
	if !r.writes || r.dir == "" || o.id.IsZero() {
		return r.keep(o.id, o.kind)
	}
	file, err := os.Open(r.loosePath(o.id))
	if errors.Is(err, fs.ErrNotExist) {
		return r.keepStored(o)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	inflated, err := zlib.NewReader(file)
	if err != nil {
		return nil, err
	}
	in, kind, size := bufio.NewReader(inflated), "", 0
	if _, err := fmt.Fscanf(in, "%s %d\x00", &kind, &size); err != nil {
		return nil, err
	}
	if size > maxParsedBytes {
		return nil, overLimit("a merged file may have at most %d MiB", maxParsedBytes>>20)
	}
	if err := r.hold(size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(in, data)
	return data, err
}

// keepStored does not take a missing object for damage: Git's folder may have packs that are newer than the view.
func (r *reader) keepStored(o object) ([]byte, error) {
	if empty, _ := r.Format().Hash(git.Tree, nil); o.id == empty {
		return nil, nil
	}
	kind, err := r.Kind(o.id)
	if err == nil && kind != o.kind {
		err = pack.ErrOutdated
	}
	if err != nil {
		return nil, err
	}
	return r.keep(o.id, o.kind)
}

// writeLoose gives Git an object that is not to be pushed.
func (m *merger) writeLoose(kind git.Kind, data []byte) (git.ID, error) {
	id, err := m.r.Format().Hash(kind, data)
	if err != nil {
		return git.ID{}, err
	}
	return id, writeFile(m.r.loosePath(id), pack.Deflate(fmt.Appendf(nil, "%s %d\x00%s", kind, len(data), data)))
}

func writeFile(name string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	return os.WriteFile(name, data, 0o600)
}
