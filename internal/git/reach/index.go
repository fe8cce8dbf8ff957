// Package reach finds all the objects that some others reach, in a history of any size.
//
// What a commit reaches is what its parents reach, and the trees and blobs in which it differs from them. Finding those takes reading
// its trees, so a pack may have a reachability index that lists them for each of its commits. A list follows from the commit alone.
// So, unlike Git's bitmaps, an index costs only its own pack, and stays true whatever happens to the references and the other packs.
package reach

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// A reachability index is the signature, its pack's checksum, a record for any of the pack's commits, and a checksum of all that.
//
//	record: the commit's place in the pack's index, the length of its members, its members
//	member: four times (one more than its place in the pack's index) plus its kind; or its kind, and then its id
//
// Numbers are varints. The members are the commit's parents, and then its trees and blobs.
const (
	signature = "RCH\x01"
	kindBits  = 2
)

var errMalformed = fmt.Errorf("%w: a reachability index is malformed", git.ErrDamaged)

// Indexes returns a file's reachability index, whose checksum it has checked, or nothing.
type Indexes func(*pack.File) ([]byte, error)

// NoIndexes has a walk read every commit and tree.
func NoIndexes(*pack.File) ([]byte, error) { return nil, nil }

// index is one file's.
type index struct {
	data    []byte
	numbers pack.Numbers
}

// records finds a commit's record in any of the indexes.
type records struct {
	objects *pack.MultiIndex
	indexes []index
	// commits has those with a record, and byRank their records in that order. A map would take most of the time of a walk.
	commits pack.Marks
	byRank  []record
	// ranks counts, for each word of commits, those before it.
	ranks []uint32
}

type record struct {
	commit pack.Number
	index  uint32
	// at is where the length of its members is.
	at int
}

func loadRecords(objects *pack.MultiIndex, indexes Indexes) (*records, error) {
	r := &records{objects: objects}
	for _, file := range objects.Source.Files {
		data, err := indexes(file)
		if data != nil {
			err = r.add(file, data)
		}
		if err != nil {
			return nil, objects.Source.Explain(err)
		}
	}
	count := 0
	for _, word := range r.commits {
		r.ranks, count = append(r.ranks, uint32(count)), count+bits.OnesCount64(word)
	}
	unordered := r.byRank
	r.byRank = make([]record, count)
	for _, one := range unordered {
		r.byRank[r.rank(one.commit)] = one
	}
	return r, nil
}

func (r *records) rank(commit pack.Number) int {
	return int(r.ranks[commit/64]) + bits.OnesCount64(r.commits[commit/64]&(1<<(commit%64)-1))
}

func (r *records) add(file *pack.File, data []byte) error {
	checksum, err := file.Checksum()
	if err != nil {
		return err
	}
	data, matches := bytes.CutPrefix(data, append([]byte(signature), checksum...))
	if !matches || len(data) < len(checksum) {
		return errMalformed
	}
	x := index{data[:len(data)-len(checksum)], r.objects.NumbersIn(file)}
	for at := 0; at < len(x.data); {
		place, placeBytes := binary.Uvarint(x.data[at:])
		at += max(placeBytes, 0)
		length, lengthBytes := binary.Uvarint(x.data[at:])
		if min(placeBytes, lengthBytes) <= 0 || place >= uint64(x.numbers.Len()) || length > uint64(len(x.data)-at-lengthBytes) {
			return errMalformed
		}
		commit := x.numbers.At(pack.Number(place))
		r.commits.Add(commit)
		r.byRank = append(r.byRank, record{commit, uint32(len(r.indexes)), at})
		at += lengthBytes + int(length)
	}
	r.indexes = append(r.indexes, x)
	return nil
}

func (r *records) find(commit pack.Number) (record, bool) {
	if !r.commits.Has(commit) {
		return record{}, false
	}
	return r.byRank[r.rank(commit)], true
}

// member is an object that a record names: by its id or, if that is zero, by its number.
type member struct {
	kind   git.Kind
	number pack.Number
	id     git.ID
}

// each visits a record's members whose kinds are from first to last.
func (r *records) each(of record, first, last git.Kind, visit func(member) error) error {
	x, idSize := &r.indexes[of.index], r.objects.Source.Format().Size()
	length, width := binary.Uvarint(x.data[of.at:])
	for rest := x.data[of.at+width:][:length]; len(rest) > 0; {
		word, width := binary.Uvarint(rest)
		m, place := member{kind: git.Kind(word % (1 << kindBits))}, word>>kindBits
		switch {
		case width <= 0 || place > uint64(x.numbers.Len()) || place == 0 && len(rest) < width+idSize:
			return errMalformed
		case last == git.Commit && m.kind != git.Commit: // The parents come first.
			return nil
		case place == 0:
			m.id, rest = git.IDOf(rest[width:width+idSize]), rest[width+idSize:]
		default:
			m.number, rest = x.numbers.At(pack.Number(place-1)), rest[width:]
		}
		if m.kind >= first && m.kind <= last {
			if err := visit(m); err != nil {
				return err
			}
		}
	}
	return nil
}
