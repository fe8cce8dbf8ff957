package idle

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/memory"
	"quorate/internal/base/minheap"
)

const (
	// forgetGap spaces the passes over one shelf, which may have thousands of records.
	forgetGap = 10 * time.Second
	// A record begins with the time of the last use and the length of the name.
	headerBytes = 8 + 4
	// slotBytes is a record's place in its shelf.
	slotBytes = 24
)

// Shelf has the resting repositories of one group, in order of name. The zero Shelf is empty.
type Shelf struct {
	records []record
	place   minheap.Place
}

// record is a header, a name and what the role keeps. It has no pointer for the collector to follow.
type record []byte

func (r record) usedAfter() time.Duration { return time.Duration(binary.LittleEndian.Uint64(r)) }
func (r record) name() []byte             { return r[headerBytes:][:binary.LittleEndian.Uint32(r[8:])] }
func (r record) bytes() int               { return cap(r) + slotBytes }

// Resting is a repository as it was put on a shelf.
type Resting struct {
	UsedAt time.Time
	// Kept is the role's own.
	Kept []byte
}

func (l *List) open(r record) Resting {
	return Resting{l.began.Add(r.usedAfter()), r[headerBytes+len(r.name()):]}
}

func (s *Shelf) find(name string) (i int, found bool) {
	return slices.BinarySearchFunc(s.records, name, func(r record, name string) int { return strings.Compare(string(r.name()), name) })
}

// Len returns the number of repositories.
func (s *Shelf) Len() int { return len(s.records) }

// Put copies a repository that is not on the shelf to it. If the share of memory is used up, it is forgotten instead.
func (l *List) Put(s *Shelf, name string, repo Resting) {
	size := headerBytes + len(name) + len(repo.Kept)
	if l.restingBytes+size+slotBytes > int(memory.Resting.Bytes()) {
		return
	}
	r := binary.LittleEndian.AppendUint64(make(record, 0, size), uint64(repo.UsedAt.Sub(l.began)))
	r = append(append(binary.LittleEndian.AppendUint32(r, uint32(len(name))), name...), repo.Kept...)
	i, _ := s.find(name)
	s.records = slices.Insert(s.records, i, r)
	l.restingBytes += record(r).bytes()
	if !s.place.InHeap() {
		l.shelves.Set(&s.place, s, record(r).usedAfter()+ForgetAfter)
	}
}

// Peek returns a repository if it is on the shelf.
func (l *List) Peek(s *Shelf, name string) (repo Resting, found bool) {
	i, found := s.find(name)
	if found {
		repo = l.open(s.records[i])
	}
	return repo, found
}

// Take is Peek that also takes the repository off the shelf.
func (l *List) Take(s *Shelf, name string) (repo Resting, found bool) {
	i, found := s.find(name)
	if found {
		repo = l.open(s.records[i])
		l.restingBytes -= s.records[i].bytes()
		s.records = slices.Delete(s.records, i, i+1)
	}
	return repo, found
}

// All yields the repositories of a shelf, which must not change meanwhile.
func (l *List) All(s *Shelf) iter.Seq2[string, Resting] {
	return func(yield func(string, Resting) bool) {
		for _, r := range s.records {
			if !yield(string(r.name()), l.open(r)) {
				return
			}
		}
	}
}

// Clear forgets the repositories of a shelf.
func (l *List) Clear(s *Shelf) {
	for _, r := range s.records {
		l.restingBytes -= r.bytes()
	}
	s.records = nil
	l.shelves.Remove(&s.place)
}

func (l *List) forgetResting() {
	now := l.env.Now().Sub(l.began)
	for l.shelves.Len() > 0 {
		s, due := l.shelves.Min()
		if due > now && l.restingBytes > 0 {
			return
		}
		s.records = slices.DeleteFunc(s.records, func(r record) bool {
			old := now-r.usedAfter() >= ForgetAfter
			if old {
				l.restingBytes -= r.bytes()
			}
			return old
		})
		if len(s.records) == 0 {
			l.Clear(s)
		} else {
			l.shelves.Set(&s.place, s, now+forgetGap)
		}
	}
}
