package content

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"

	"quorate/internal/git"
)

// Unpacker checks packs that have most of their entries in common, such as the checkouts of one commit after another.
// It remembers what each entry's bytes inflated and hashed to, so it does that only for bytes that it has not seen.
// The zero value is ready, and it is safe for concurrent use.
type Unpacker struct {
	// streams maps the hash of a deflated stream's first bytes to a stream, and ids an entry's recipe to its ID.
	streams, ids sync.Map
}

// stream identifies deflated bytes.
type stream struct {
	bytes     int
	size, sum uint64
}

// recipe is all that decides which object an entry stands for. Only a delta has a base.
type recipe struct {
	kind git.Kind
	base ID
	stream
}

// lazyEntry is an entry that is inflated only if its bytes are new, or those of a delta on it are.
type lazyEntry struct {
	packEntry
	stream
	deflated []byte
	// id is set once it is known, and then so is base if this is a delta.
	id   ID
	base *lazyEntry
}

// Check returns an error unless the pack is sound and has every needed object.
// The bases of its deltas may be among what the thinAgainst changes replaced. Any other that it lacks gives ErrThin.
func (u *Unpacker) Check(pack []byte, needed []ID, thinAgainst []*Change) error {
	inflater := inflaters.Get().(io.ReadCloser)
	defer inflaters.Put(inflater)
	entries, err := u.split(pack, inflater)
	if err != nil {
		return err
	}
	byID, err := u.identifyAll(entries, thinAgainst, inflater)
	if err != nil {
		return err
	}
	for _, id := range needed {
		if byID[id] == nil {
			return fmt.Errorf("the pack lacks object %s", id)
		}
	}
	return nil
}

// split finds the entries of a pack.
func (u *Unpacker) split(pack []byte, inflater io.Reader) (entries []*lazyEntry, err error) {
	const keyBytes = 32
	end, err := packEnd(pack)
	if err != nil {
		return nil, err
	}
	r := bytes.NewReader(pack[packHeaderBytes:end])
	for range binary.BigEndian.Uint32(pack[8:]) {
		e := &lazyEntry{packEntry: packEntry{offset: end - r.Len()}}
		if e.size, err = e.readHeader(r); err != nil {
			return nil, fmt.Errorf("object at %d: %w", e.offset, err)
		}
		rest := pack[end-r.Len() : end]
		key := xxhash.Sum64(rest[:min(len(rest), keyBytes)]) + e.size
		found, _ := u.streams.Load(key)
		if seen, ok := found.(stream); ok && seen.size == e.size && seen.bytes <= len(rest) && seen.sum == xxhash.Sum64(rest[:seen.bytes]) {
			e.stream = seen
			_, _ = r.Seek(int64(seen.bytes), io.SeekCurrent)
		} else {
			if err := e.inflate(r, inflater, e.size); err != nil {
				return nil, fmt.Errorf("object at %d: %w", e.offset, err)
			}
			e.bytes = len(rest) - r.Len()
			e.sum = xxhash.Sum64(rest[:e.bytes])
			u.streams.Store(key, e.stream)
		}
		e.deflated, entries = rest[:e.bytes], append(entries, e)
	}
	if r.Len() > 0 {
		return nil, errTrailingBytes
	}
	return entries, nil
}

// identifyAll goes round again for the deltas that come before their bases.
func (u *Unpacker) identifyAll(entries []*lazyEntry, thinAgainst []*Change, inflater io.Reader) (map[ID]*lazyEntry, error) {
	byID, byOffset := make(map[ID]*lazyEntry, len(entries)), make(map[int]*lazyEntry, len(entries))
	for len(entries) > 0 {
		waiting := entries[:0]
		for _, e := range entries {
			switch {
			case e.Kind == offsetDelta:
				e.base = byOffset[e.baseOffset]
			case e.Kind == idDelta && byID[e.baseID] != nil:
				e.base = byID[e.baseID]
			case e.Kind == idDelta:
				if held, found := replaced(thinAgainst, e.baseID); found {
					e.base = &lazyEntry{packEntry: packEntry{Object: held}, id: e.baseID}
				}
			}
			if e.Kind >= offsetDelta && e.base == nil {
				waiting = append(waiting, e)
				continue
			}
			if err := u.identify(e, inflater); err != nil {
				return nil, fmt.Errorf("object at %d: %w", e.offset, err)
			}
			byID[e.id], byOffset[e.offset] = e, e
		}
		if len(waiting) == len(entries) {
			return nil, ErrThin
		}
		entries = waiting
	}
	return byID, nil
}

func (u *Unpacker) identify(e *lazyEntry, inflater io.Reader) error {
	key := recipe{kind: e.Kind, stream: e.stream}
	if e.base != nil {
		key.kind, key.base = idDelta, e.base.id
	}
	if id, found := u.ids.Load(key); found {
		e.id = id.(ID)
		return nil
	}
	if err := e.expand(inflater); err != nil {
		return err
	}
	e.id = hash(e.Kind, text{plain: e.Data})
	u.ids.Store(key, e.id)
	return nil
}

// expand makes e.Object the whole object.
func (e *lazyEntry) expand(inflater io.Reader) (err error) {
	if e.Data == nil {
		err = e.inflate(bytes.NewReader(e.deflated), inflater, e.size)
	}
	if err != nil || e.Kind < offsetDelta {
		return err
	}
	if err := e.base.expand(inflater); err != nil {
		return err
	}
	e.Kind = e.base.Kind
	e.Data, err = packfile.PatchDelta(e.base.Data, e.Data)
	return err
}
