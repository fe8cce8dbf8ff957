package reach

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"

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

// commitsPerPart follow each other in a pack, so one reader finds most of their trees' bases in its cache.
const commitsPerPart = 4096

// Crew calls work at once on up to so many goroutines, each with its own source, and returns when all have.
type Crew func(most int, work func(*pack.Source) error) error

// Alone is the crew of one, which reads source.
func Alone(source *pack.Source) Crew {
	return func(_ int, work func(*pack.Source) error) error { return work(source) }
}

// WriteIndex writes the reachability index of a file. Source has all that the file refers to, as do the crew's.
// Records are copied from the indexes of the files that it was made of, so only its other commits are read.
func WriteIndex(out io.Writer, file *pack.File, madeOf []*pack.File, source *pack.Source, indexes Indexes, crew Crew) error {
	files := pack.Source{ObjectFormat: source.ObjectFormat, Files: append([]*pack.File{file}, madeOf...), Meter: source.Meter}
	objects, err := pack.NewMultiIndex(&files, file)
	if err != nil {
		return source.Explain(err)
	}
	earlier, err := loadRecords(objects, indexes)
	if err != nil {
		return source.Explain(err)
	}
	var commits []pack.Number
	if err := objects.EachCommit(func(commit pack.Number) error { commits = append(commits, commit); return nil }); err != nil {
		return source.Explain(err)
	}
	parts, err := writeRecords(commits, crew, indexWriter{file: file, earlier: earlier, count: objects.NumbersIn(file).Len(), credit: creditAtFirst})
	if err != nil {
		return source.Explain(err)
	}
	if err := objects.Verify(); err != nil {
		return source.Explain(err)
	}
	checksum, _ := file.Checksum() // Its index has been read.
	sum := source.Format().Checksum()
	for _, part := range slices.Insert(parts, 0, append([]byte(signature), checksum...)) {
		if _, err := io.MultiWriter(out, sum).Write(part); err != nil {
			return err
		}
	}
	_, err = out.Write(sum.Sum(nil))
	return err
}

// writeRecords returns the records of commits, in parts. Each of the crew starts from a copy of fresh, and so has its own credit.
func writeRecords(commits []pack.Number, crew Crew, fresh indexWriter) ([][]byte, error) {
	shares := slices.Collect(slices.Chunk(commits, commitsPerPart))
	parts := make([][]byte, len(shares))
	var taken atomic.Int64
	return parts, crew(len(shares), func(source *pack.Source) error {
		w := fresh
		w.source = source
		for i := int(taken.Add(1)) - 1; i < len(shares); i = int(taken.Add(1)) - 1 {
			for _, commit := range shares[i] {
				if err := w.add(commit); err != nil {
					taken.Store(int64(len(shares)))
					return err
				}
			}
			parts[i], w.out = w.out, nil
		}
		return nil
	})
}

type indexWriter struct {
	out     []byte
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
	w.out = append(binary.AppendUvarint(binary.AppendUvarint(w.out, uint64(commit)), uint64(len(w.members))), w.members...)
	return nil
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
