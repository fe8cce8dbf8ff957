package pack

import (
	"cmp"
	"encoding/binary"
	"io"

	"quorate/internal/git"
)

// Marks is a set of a source's objects. It takes one bit for each object in a pack of Git's.
type Marks struct {
	source  *Source
	inFiles map[*File][]byte
	singles map[git.ID]bool
	// recent has some of the members. Most entries of a tree were in the last one, and need no search of an index.
	recent [1 << 16]git.ID
}

// NewMarks returns an empty set.
func NewMarks(source *Source) *Marks {
	return &Marks{source: source, inFiles: map[*File][]byte{}, singles: map[git.ID]bool{}}
}

// Add reports whether an object, which must be stored, is new to the set.
func (m *Marks) Add(id git.ID) (isNew bool, _ error) {
	recent := m.recentFor(id)
	if *recent == id {
		return false, nil
	}
	l, err := m.source.locate(id)
	if !l.found() {
		return false, m.source.Explain(cmp.Or(err, git.Absent(id)))
	}
	*recent, isNew = id, !m.has(id, l)
	if l.file == nil {
		m.singles[id] = true
		return isNew, nil
	}
	if m.inFiles[l.file] == nil {
		m.inFiles[l.file] = make([]byte, l.file.index.Load().count/8+1)
	}
	m.inFiles[l.file][l.number/8] |= 1 << (l.number % 8)
	return isNew, nil
}

// Has reports whether an object is in the set.
func (m *Marks) Has(id git.ID) (bool, error) {
	if recent := m.recentFor(id); *recent == id || len(m.inFiles)+len(m.singles) == 0 {
		return *recent == id, nil
	}
	l, err := m.source.locate(id)
	found := m.has(id, l)
	if found {
		*m.recentFor(id) = id
	}
	return found, m.source.Explain(err)
}

func (m *Marks) recentFor(id git.ID) *git.ID { return &m.recent[binary.BigEndian.Uint16(id.Bytes())] }

func (m *Marks) has(id git.ID, l link) bool {
	if bits := m.inFiles[l.file]; bits != nil {
		return bits[l.number/8]&(1<<(l.number%8)) != 0
	}
	return m.singles[id]
}

// Assemble writes a pack of the set's count objects, for which each must call write once. Unlike
// the function Assemble it keeps nothing for an object, so it makes no deltas, and names their bases by id.
func (m *Marks) Assemble(out io.Writer, count int, each func(write func(git.ID) error) error) error {
	w := newWriter(out, m.source.ObjectFormat, count)
	var work Work
	err := each(func(id git.ID) error {
		packed, err := m.source.Packed(id)
		if err != nil {
			return err
		}
		work.Add(uint64(len(packed.Deflated)))
		if reuse, err := m.mayReuse(id, packed.Base); err != nil {
			return err
		} else if reuse {
			w.Packed(id, packed)
			return w.out.err
		}
		object, err := m.source.Load(id)
		if err != nil {
			return err
		}
		defer object.Free()
		w.Object(id, object.Kind, object.Data)
		return w.out.err
	})
	if err == nil {
		_, err = w.Close()
	}
	return err
}

// mayReuse keeps deltas from forming a cycle. A file has its deltas' bases, so the copy of one that
// is sent is in that file, in an earlier one or a single object. Only the last can lead back.
func (m *Marks) mayReuse(id, base git.ID) (bool, error) {
	if base.IsZero() {
		return true, nil
	}
	sent, err := m.Has(base)
	return sent && (m.singles[id] || !m.singles[base]) && !isEmpty(m.source.ObjectFormat, id), err
}
