package db

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/store/wal"
)

// Seeker looks up keys in rising order, for a tenth of what DB.Value takes if they are close together. It must be closed.
type Seeker struct {
	db *DB
	// it is nil until the first lookup.
	it  *pebble.Iterator
	err error
}

// NewSeeker returns a seeker, which costs nothing unless it is used.
func (d *DB) NewSeeker() Seeker { return Seeker{db: d} }

// Value returns a key's value, which is valid until the next call. It is nil if there is none, or after an error.
func (s *Seeker) Value(key []byte) (value []byte) {
	if s.it == nil && s.err == nil {
		s.open()
	}
	if s.err != nil {
		return nil
	}
	if s.moveTo(key) && bytes.Equal(s.it.Key(), key) {
		value, s.err = s.it.ValueAndErr()
	} else {
		s.err = s.it.Error()
	}
	return value
}

// Scan calls each for every key with a prefix, without it. Prefixes may come in any order, and all are read from one snapshot.
func (s *Seeker) Scan(prefix []byte, each func(rest []byte)) error {
	if s.it == nil && s.err == nil {
		s.open()
	}
	if s.err != nil {
		return s.err
	}
	for valid := s.it.SeekGE(prefix); valid && bytes.HasPrefix(s.it.Key(), prefix); valid = s.it.Next() {
		each(s.it.Key()[len(prefix):])
	}
	s.err = s.it.Error()
	return s.err
}

// moveTo is SeekGE. One step is far cheaper, and often enough.
func (s *Seeker) moveTo(key []byte) bool {
	reached := func() bool { return bytes.Compare(s.it.Key(), key) >= 0 }
	return s.it.Valid() && (reached() || s.it.Next() && reached()) || s.it.Error() == nil && s.it.SeekGE(key)
}

func (s *Seeker) open() {
	if !s.db.inUse.TryRLock() {
		s.err = wal.ErrClosed
	} else if s.it, s.err = s.db.reader.NewIter(nil); s.err != nil {
		s.db.inUse.RUnlock()
	}
}

// Close returns the first error of the lookups.
func (s *Seeker) Close() error {
	if s.it == nil {
		return s.err
	}
	defer s.db.inUse.RUnlock()
	return s.db.check(cmp.Or(s.err, s.it.Close()))
}
