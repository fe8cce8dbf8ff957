package browse

import (
	"bytes"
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
	data, err := m.readMade(o)
	if err != nil {
		return err
	}
	if _, err := m.add(o.kind, data); err != nil || o.kind != git.Tree {
		return err
	}
	var sides []git.Cursor
	for _, id := range formers {
		tree, err := m.readMade(object{id, git.Tree})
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

func (m *merger) loosePath(id git.ID) string {
	name := id.String()
	return filepath.Join(m.r.dir, "objects", name[:2], name[2:])
}

// readMade reads an object that Git wrote, or did not write because the repository has it.
func (m *merger) readMade(o object) ([]byte, error) {
	file, err := os.Open(m.loosePath(o.id))
	if errors.Is(err, fs.ErrNotExist) {
		return m.readStored(o)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	inflated, err := zlib.NewReader(file)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(inflated, maxParsedBytes))
	if len(data) == maxParsedBytes {
		return nil, overLimit("a merged file may have at most %d MiB", maxParsedBytes>>20)
	}
	_, content, _ := bytes.Cut(data, []byte{0})
	return content, err
}

// readStored does not take a missing object for damage: Git's folder may have packs that are newer than the view.
func (m *merger) readStored(o object) ([]byte, error) {
	if empty, _ := m.r.Format().Hash(git.Tree, nil); o.id == empty {
		return nil, nil
	}
	stored, err := m.r.Read(o.id)
	if err == nil && stored.Kind != o.kind {
		err = pack.ErrOutdated
	}
	return stored.Data, err
}

// writeLoose gives Git an object that is not to be pushed.
func (m *merger) writeLoose(kind git.Kind, data []byte) (git.ID, error) {
	id, err := m.r.Format().Hash(kind, data)
	if err != nil {
		return git.ID{}, err
	}
	return id, writeFile(m.loosePath(id), pack.Deflate(fmt.Appendf(nil, "%s %d\x00%s", kind, len(data), data)))
}

func writeFile(name string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	return os.WriteFile(name, data, 0o600)
}
