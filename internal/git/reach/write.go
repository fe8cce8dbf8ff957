package reach

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// A commit may add objects that the pack does not bring for it, as when it moves a folder. A few bytes can name millions of those.
// So each costs one credit, and a commit that runs out of credit gets no record. A walk has mostly marked such a folder already.
const (
	creditAtFirst   = 4096
	creditPerCommit = 64
	creditPerObject = 4
)

var errNoCredit = errors.New("the commit adds too much that is not its own")

// WriteIndex writes the reachability index of a file. Source has all that the file refers to.
// Records are copied from the indexes of the files that it was made of, so only its other commits are read.
func WriteIndex(out io.Writer, file *pack.File, madeOf []*pack.File, source *pack.Source, indexes Indexes) error {
	files := pack.Source{ObjectFormat: source.ObjectFormat, Files: append([]*pack.File{file}, madeOf...), Meter: source.Meter}
	objects, err := pack.NewMultiIndex(&files, file)
	if err != nil {
		return source.Explain(err)
	}
	earlier, err := loadRecords(objects, indexes)
	if err != nil {
		return source.Explain(err)
	}
	checksum, _ := file.Checksum() // Its index has been read.
	sum := source.Format().Checksum()
	w := indexWriter{out: bufio.NewWriter(io.MultiWriter(out, sum)), source: source, file: file, earlier: earlier, count: objects.NumbersIn(file).Len(), credit: creditAtFirst}
	_, _ = w.out.Write(append([]byte(signature), checksum...)) // Flush returns the first error.
	if err := cmp.Or(objects.EachCommit(w.add), objects.Verify(), w.out.Flush()); err != nil {
		return source.Explain(err)
	}
	_, err = out.Write(sum.Sum(nil))
	return err
}

type indexWriter struct {
	out     *bufio.Writer
	source  *pack.Source
	file    *pack.File
	earlier *records
	// count is how many objects the file has. Their numbers are their places.
	count int
	// listed has those of them that a record names.
	listed pack.Marks
	credit int
	// members are those of the record that is being made.
	members []byte
}

func (w *indexWriter) add(commit pack.Number) (err error) {
	w.members, w.credit = w.members[:0], w.credit+creditPerCommit
	if record, found := w.earlier.find(commit); found {
		err = w.earlier.each(record, git.Commit, git.Blob, w.append)
	} else {
		err = w.read(commit)
	}
	if errors.Is(err, errNoCredit) || errors.Is(err, git.ErrDamaged) { // No reference may reach it. If one does, a walk reports the damage.
		return nil
	} else if err != nil {
		return err
	}
	_, _ = w.out.Write(binary.AppendUvarint(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(commit)), uint64(len(w.members))))
	_, err = w.out.Write(w.members)
	return err
}

func (w *indexWriter) read(commit pack.Number) error {
	id, err := w.earlier.objects.ID(commit)
	if err != nil {
		return err
	}
	header, err := git.ReadCommit(w.source, id)
	if err != nil {
		return err
	}
	for parent := range header.Parents() {
		if err := w.append(member{kind: git.Commit, id: parent}); err != nil {
			return err
		}
	}
	root, err := rootChange(w.source, header)
	if err != nil {
		return err
	}
	trees := map[git.ID]bool{}
	return eachAdded(w.source, root, func(id git.ID, kind git.Kind) (bool, error) {
		if trees[id] {
			return false, nil
		}
		if kind == git.Tree {
			trees[id] = true
		}
		return true, w.append(member{kind: kind, id: id})
	})
}

func (w *indexWriter) append(m member) (err error) {
	place, inside := int(m.number), int(m.number) < w.count
	if !m.id.IsZero() {
		place, inside, err = w.file.Place(m.id)
	} else if !inside {
		m.id, err = w.earlier.objects.ID(m.number)
	}
	switch {
	case err != nil:
		return err
	case inside && w.listed.Add(pack.Number(place)):
		w.credit += creditPerObject
	case w.credit == 0:
		return errNoCredit
	default:
		w.credit--
	}
	if inside {
		w.members = binary.AppendUvarint(w.members, uint64(place+1)<<kindBits|uint64(m.kind))
	} else {
		w.members = m.id.Append(append(w.members, byte(m.kind)))
	}
	return nil
}
