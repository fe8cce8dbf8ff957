package content

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
	gitbinary "github.com/go-git/go-git/v5/utils/binary"
	"github.com/klauspost/compress/flate"

	"quorate/internal/git"
)

// ErrThin says that a pack has a delta whose base the reader does not keep.
var ErrThin = errors.New("a delta's base is not at hand")

// Objects is the content of a pack, by the ids that its bytes hash to.
type Objects map[ID]git.Object

const (
	packHeaderBytes          = 12
	offsetDelta     git.Kind = 6
	idDelta         git.Kind = 7
	maxObjectBytes           = 8 * maxPackBytes
)

// packEntry is an object, or a delta until that is resolved.
type packEntry struct {
	git.Object
	offset, baseOffset int
	baseID             ID
}

var inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// ReadPack unpacks a fetched pack. It shares nothing with the server's reader.
//
// If the pack should hold a known change, its bases may be among what that
// replaced. And an entry that is byte for byte what was pushed is not inflated
// again: its object has no Data.
func ReadPack(data []byte, known *Change) (Objects, error) {
	objects := Objects{}
	entries, err := readEntries(data, known, objects)
	if err != nil {
		return nil, err
	}
	unresolved, err := objects.resolve(entries, known.base)
	if err == nil && unresolved > 0 {
		err = ErrThin
	}
	return objects, err
}

// resolve adds the entries to o, and counts the deltas whose bases are neither there nor held by the reader.
func (o Objects) resolve(entries []packEntry, held func(ID) (git.Object, bool)) (unresolved int, err error) {
	byOffset := make(map[int]git.Object, len(entries))
	for len(entries) > 0 {
		waiting := entries[:0]
		for _, e := range entries {
			if e.Kind >= offsetDelta {
				base, found := byOffset[e.baseOffset]
				if e.Kind == idDelta {
					base, found = o.base(e.baseID, held)
				}
				if !found {
					waiting = append(waiting, e)
					continue
				}
				e.Data, err = packfile.PatchDelta(base.Data, e.Data)
				if err != nil {
					return 0, fmt.Errorf("delta at %d: %w", e.offset, err)
				}
				e.Kind = base.Kind
			}
			o[hash(e.Kind, text{plain: e.Data})], byOffset[e.offset] = e.Object, e.Object
		}
		if len(waiting) == len(entries) {
			break
		}
		entries = waiting
	}
	return len(entries), nil
}

func (o Objects) base(id ID, held func(ID) (git.Object, bool)) (git.Object, bool) {
	if object := o[id]; object.Data != nil {
		return object, true
	}
	return held(id)
}

// base returns an object that c replaced. A nil change replaced nothing.
func (c *Change) base(id ID) (git.Object, bool) {
	if c == nil {
		return git.Object{}, false
	}
	if id == c.Parent.ID {
		return git.Object{Kind: git.Commit, Data: c.Parent.data}, true
	}
	for _, n := range c.Parent.root.path(c.File) {
		if n.id == id && n.hasContent() {
			return n.object(), true
		}
	}
	return git.Object{}, false
}

// readEntries puts those that it recognizes into objects, and returns the rest.
func readEntries(data []byte, known *Change, objects Objects) ([]packEntry, error) {
	end, err := packEnd(data)
	if err != nil {
		return nil, err
	}
	inflater := inflaters.Get().(io.ReadCloser)
	defer inflaters.Put(inflater)
	r := bytes.NewReader(data[packHeaderBytes:end])
	var entries []packEntry
	for range binary.BigEndian.Uint32(data[8:]) {
		e := packEntry{offset: end - r.Len()}
		if sent := known.recognize(data[e.offset:end]); sent != nil {
			objects[sent.id] = git.Object{}
			_, _ = r.Seek(int64(sent.bytes), io.SeekCurrent)
			continue
		}
		size, err := e.readHeader(r)
		if err == nil {
			err = e.inflate(r, inflater, size)
		}
		if err != nil {
			return nil, fmt.Errorf("object at %d: %w", e.offset, err)
		}
		entries = append(entries, e)
	}
	if r.Len() > 0 {
		return nil, errTrailingBytes
	}
	return entries, nil
}

var errTrailingBytes = errors.New("the pack goes on after its last object")

// packEnd checks a pack's header and checksum, and returns where its entries end.
func packEnd(data []byte) (int, error) {
	end := len(data) - sha1.Size
	if end < packHeaderBytes || !bytes.HasPrefix(data, []byte("PACK\x00\x00\x00\x02")) || sha1.Sum(data[:end]) != [sha1.Size]byte(data[end:]) {
		return 0, errors.New("the pack's header or checksum is wrong")
	}
	return end, nil
}

// readHeader returns the size of what follows, once inflated.
func (e *packEntry) readHeader(r *bytes.Reader) (size uint64, err error) {
	// The first byte of this number has the kind in bits 4 to 6.
	header, err := binary.ReadUvarint(r)
	size = header>>7<<4 | header&15
	e.Kind = git.Kind(header >> 4 & 7)
	switch {
	case err != nil:
	case size > maxObjectBytes:
		err = errors.New("larger than anything that was pushed")
	case e.Kind == idDelta:
		_, err = io.ReadFull(r, e.baseID[:])
	case e.Kind == offsetDelta:
		var distance int64
		distance, err = gitbinary.ReadVariableWidthInt(r)
		e.baseOffset = e.offset - int(distance)
	}
	return size, err
}

func (e *packEntry) inflate(r *bytes.Reader, inflater io.Reader, size uint64) error {
	// The object's id vouches for its content, so zlib's header and sum are passed over.
	const zlibHeaderBytes, zlibSumBytes = 2, 4
	_, _ = r.Seek(zlibHeaderBytes, io.SeekCurrent)
	if err := inflater.(flate.Resetter).Reset(r, nil); err != nil {
		return err
	}
	e.Data = make([]byte, size, size+1)
	if _, err := io.ReadFull(inflater, e.Data); err != nil {
		return err
	}
	if n, err := inflater.Read(e.Data[size : size+1]); n > 0 || !errors.Is(err, io.EOF) {
		return errors.New("longer than its header says")
	}
	_, err := r.Seek(zlibSumBytes, io.SeekCurrent)
	return err
}

// Hold checks that o has every object that change made.
func (o Objects) Hold(change *Change) error {
	if _, found := o[change.Commit.ID]; !found {
		return fmt.Errorf("the pack lacks commit %s", change.Commit.ID)
	}
	for _, n := range change.Commit.root.path(change.File) {
		if _, found := o[n.id]; !found {
			return fmt.Errorf("the pack lacks object %s of commit %s", n.id, change.Commit.ID)
		}
	}
	return nil
}

// recognize returns the entry of c's own pack with which data begins, if any.
func (c *Change) recognize(data []byte) *sentEntry {
	for i := 0; c != nil && i < len(c.sent); i++ {
		if e := &c.sent[i]; e.bytes <= len(data) && e.sum == xxhash.Sum64(data[:e.bytes]) {
			return e
		}
	}
	return nil
}
