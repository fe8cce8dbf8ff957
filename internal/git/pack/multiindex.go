package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// MultiIndex gives each object of a source one number, however many packs hold it. It does the job of Git's
// multi-pack index, and is not stored: making it reads the packs' ids once. It is for one goroutine.
//
// Each file in turn numbers its objects in the order of its index. An object's number is that of its first copy.
// Single objects follow, as they are met.
type MultiIndex struct {
	Source *Source
	files  []*numberedFile
	// firstCopy has the number of the object of which each entry of a file is a copy.
	firstCopy []Number
	singles   []git.ID
	numbers   map[git.ID]Number
}

type numberedFile struct {
	*File
	table   *index
	first   Number
	numbers Numbers
	// entries is read on first need.
	entries *entries
	// searches counts the calls of findBase.
	searches int
}

// NewMultiIndex numbers a source's objects. The larger files come first, as they are mostly the older ones and have the
// objects in the form in which they came. Lead, unless nil, is one of the source's files, and comes before them all.
func NewMultiIndex(source *Source, lead *File) (*MultiIndex, error) {
	m := &MultiIndex{Source: source, numbers: map[git.ID]Number{}}
	for _, file := range source.Files {
		table, err := file.tables()
		if err != nil {
			return nil, source.Explain(err)
		}
		m.files = append(m.files, &numberedFile{File: file, table: table})
	}
	rank := func(f *numberedFile) int {
		if f.File == lead {
			return math.MinInt
		}
		return -f.table.count
	}
	slices.SortStableFunc(m.files, func(a, b *numberedFile) int { return cmp.Compare(rank(a), rank(b)) })
	total := 0
	for _, f := range m.files {
		f.first, total = Number(total), total+f.table.count
	}
	if total > math.MaxInt32 {
		return nil, git.ErrLarge
	}
	m.firstCopy = make([]Number, total)
	var last git.ID
	var first Number
	firstRepeat := Number(total) // A pack may hold an object twice.
	err := m.eachCopy(func(id git.ID, n Number) bool {
		if id != last {
			last, first = id, n
		} else {
			firstRepeat = min(firstRepeat, n)
		}
		m.firstCopy[n] = first
		return true
	})
	for _, f := range m.files {
		end := f.first + Number(f.table.count)
		f.numbers = Numbers{at: m.firstCopy[f.first:end], leads: f.first == 0 && end <= firstRepeat}
	}
	return m, source.Explain(err)
}

// idCursor reads the ids of one index. Number is that of the first in ids, and prefix its first bytes.
type idCursor struct {
	file        *numberedFile
	buffer, ids []byte
	prefix      uint64
	number, end Number
}

func (c *idCursor) id() []byte { return c.ids[:c.file.table.idSize] }

func (c *idCursor) compare(other *idCursor) int {
	if c.prefix != other.prefix {
		return cmp.Compare(c.prefix, other.prefix)
	}
	return cmp.Or(bytes.Compare(c.id(), other.id()), cmp.Compare(c.number, other.number))
}

// fill reads more ids, from number on.
func (c *idCursor) fill(source *Source) error {
	size := c.file.table.idSize
	c.ids = c.buffer[:min(len(c.buffer), int(c.end-c.number)*size)]
	if n, err := c.file.indexData.ReadAt(c.ids, int64(tablesAt+int(c.number-c.file.first)*size)); n < len(c.ids) {
		return c.file.inIndex(AsDamage(err))
	}
	c.prefix = binary.BigEndian.Uint64(c.ids)
	return source.spend(uint64(len(c.ids)))
}

// eachCopy visits the entries of all files in the order of their ids, and then of their numbers.
func (m *MultiIndex) eachCopy(visit func(git.ID, Number) bool) error {
	const idsPerRead = 1 << 12
	var cursors []*idCursor
	for _, f := range m.files {
		if count := f.table.count; count > 0 {
			c := &idCursor{file: f, buffer: make([]byte, min(count, idsPerRead)*f.table.idSize), number: f.first, end: f.first + Number(count)}
			if err := c.fill(m.Source); err != nil {
				return err
			}
			cursors = append(cursors, c)
		}
	}
	slices.SortFunc(cursors, (*idCursor).compare)
	var steps loop.Steps
	for len(cursors) > 0 && visit(git.IDOf(cursors[0].id()), cursors[0].number) {
		steps.Take()
		c := cursors[0]
		if c.number++; c.number == c.end {
			cursors = cursors[1:]
			continue
		}
		if c.ids = c.ids[c.file.table.idSize:]; len(c.ids) > 0 {
			c.prefix = binary.BigEndian.Uint64(c.ids)
		} else if err := c.fill(m.Source); err != nil {
			return err
		}
		for i := 1; i < len(cursors) && c.prefix >= cursors[i].prefix && c.compare(cursors[i]) > 0; i++ {
			cursors[i-1], cursors[i] = cursors[i], c
		}
	}
	return nil
}

// Number returns the number of an object, which must be stored.
func (m *MultiIndex) Number(id git.ID) (Number, error) {
	if n, found := m.numbers[id]; found {
		return n, nil
	}
	for _, f := range m.files {
		if at, found, err := f.find(id); found || err != nil {
			return f.first + Number(at.number), m.Source.Explain(err)
		}
	}
	if held, err := m.Source.Has(id); !held {
		return 0, m.Source.Explain(cmp.Or(err, git.Absent(id)))
	}
	n := Number(len(m.firstCopy) + len(m.singles))
	m.numbers[id], m.singles = n, append(m.singles, id)
	return n, nil
}

// EachNumber calls each with stored objects and their numbers, in any order. It reorders ids.
func (m *MultiIndex) EachNumber(ids []git.ID, each func(git.ID, Number)) error {
	const scannedPerLookup = 64 // To read all ids in order costs as much as to look up one in so many.
	if len(ids) > len(m.firstCopy)/scannedPerLookup {
		loop.Sort(ids, git.ID.Compare)
		ahead := slices.Compact(ids)
		ids = ids[:0]
		err := m.eachCopy(func(id git.ID, n Number) bool {
			for ; len(ahead) > 0 && ahead[0].Compare(id) <= 0; ahead = ahead[1:] {
				if ahead[0] == id {
					each(id, n) // The first copy comes first.
				} else {
					ids = append(ids, ahead[0])
				}
			}
			return len(ahead) > 0
		})
		if ids = append(ids, ahead...); err != nil {
			return m.Source.Explain(err)
		}
	}
	for _, id := range ids {
		n, err := m.Number(id)
		if err != nil {
			return err
		}
		each(id, n)
	}
	return nil
}

// EachID visits the ids of marked objects, until visit returns false. It reads each index once, in order.
func (m *MultiIndex) EachID(marks Marks, visit func(git.ID) bool) error {
	for i, id := range m.singles {
		if marks.Has(Number(len(m.firstCopy)+i)) && !visit(id) {
			return nil
		}
	}
	return m.Source.Explain(m.eachCopy(func(id git.ID, n Number) bool { return !marks.Has(n) || visit(id) }))
}

// Packed counts the numbers that objects in files may have.
func (m *MultiIndex) Packed() int { return len(m.firstCopy) }

// EachPacked visits each object that is in a file, with its number. It reads each index once, in order.
func (m *MultiIndex) EachPacked(visit func(git.ID, Number)) error {
	return m.Source.Explain(m.eachCopy(func(id git.ID, n Number) bool {
		if m.firstCopy[n] == n {
			visit(id, n)
		}
		return true
	}))
}

// Numbers has the number of the object at each place in a file's index.
type Numbers struct {
	at []Number
	// leads says that each number is its place, as in the first file. That saves a cache miss for most of a repository's objects.
	leads bool
}

// Len counts the places.
func (n Numbers) Len() int { return len(n.at) }

// At returns the number of the object at a place.
func (n Numbers) At(place Number) Number {
	if n.leads {
		return place
	}
	return n.at[place]
}

// NumbersIn returns the numbers of one of the source's files.
func (m *MultiIndex) NumbersIn(file *File) Numbers {
	return m.files[slices.IndexFunc(m.files, func(f *numberedFile) bool { return f.File == file })].numbers
}

// Within returns the objects that some of the source's files have.
func (m *MultiIndex) Within(files []*File) (all Marks) {
	for _, file := range files {
		for _, n := range m.NumbersIn(file).at {
			all.Add(n)
		}
	}
	return all
}

// ID undoes Number.
func (m *MultiIndex) ID(n Number) (git.ID, error) {
	f := m.fileOf(n)
	if f == nil {
		return m.singles[int(n)-len(m.firstCopy)], nil
	}
	id, err := f.table.id(int(n - f.first))
	return id, m.Source.Explain(err)
}

// fileOf returns nil for a single object.
func (m *MultiIndex) fileOf(n Number) *numberedFile {
	if int(n) >= len(m.firstCopy) {
		return nil
	}
	return m.files[sort.Search(len(m.files), func(i int) bool { return m.files[i].first > n })-1]
}

// Verify checks the indexes, which the other methods believe. So it comes after them, and before their result is used.
func (m *MultiIndex) Verify() error {
	for _, f := range m.files {
		if err := f.VerifyIndex(); err != nil {
			return m.Source.Explain(err)
		}
	}
	return nil
}

// EachCommit calls each for the commits of the first file, in the order of the pack.
func (m *MultiIndex) EachCommit(each func(Number) error) error {
	var met, commits Marks
	return m.Source.Explain(m.eachEntry(m.files[0], nil, func(e *rawEntry) (err error) {
		kind := e.Kind
		if !e.BaseID.IsZero() && !met.Has(e.base) { // Its base is further on.
			kind, err = m.Source.Kind(e.BaseID)
		}
		met.Add(e.number)
		if err != nil || kind != git.Commit && (kind != git.None || !commits.Has(e.base)) {
			return err
		}
		commits.Add(e.number)
		return each(e.number)
	}))
}
