package git

import (
	"crypto/sha256"
	"hash"
	"strconv"
	"sync"

	"github.com/pjbgf/sha1cd"
)

// Hasher computes the id of one object from its content, as that is written.
type Hasher struct {
	hash.Hash
	format Format
	buf    [sha256.Size]byte
}

var hashers = [...]sync.Pool{
	SHA1:   {New: func() any { return &Hasher{Hash: sha1cd.New(), format: SHA1} }},
	SHA256: {New: func() any { return &Hasher{Hash: sha256.New(), format: SHA256} }},
}

// NewHasher returns a hasher for an object of that kind and size.
func (f Format) NewHasher(kind Kind, size uint64) *Hasher {
	h := hashers[f].Get().(*Hasher)
	h.begin(kind, size)
	return h
}

func (h *Hasher) begin(kind Kind, size uint64) {
	h.Reset()
	header := append(append(h.buf[:0], kind.String()...), ' ')
	h.Write(append(strconv.AppendUint(header, size, 10), 0))
}

// Finish returns the id, and ends the use of h. It rejects content that bears
// the watermarks of an attack on SHA-1.
func (h *Hasher) Finish() (ID, error) {
	defer hashers[h.format].Put(h)
	detector, detects := h.Hash.(sha1cd.CollisionResistantHash)
	if !detects {
		return IDOf(h.Sum(h.buf[:0])), nil
	}
	sum, collides := detector.CollisionResistantSum(h.buf[:0])
	if collides {
		return ID{}, Invalid("an object is part of a SHA-1 collision attack")
	}
	return IDOf(sum), nil
}

// Hash returns an object's id. The error is that of Hasher.Finish.
func (f Format) Hash(kind Kind, data []byte) (ID, error) {
	h := f.NewHasher(kind, uint64(len(data)))
	h.Write(data)
	return h.Finish()
}

// Rehasher computes the ids of objects whose very bytes Hash has accepted before, on any node. It does not look for an attack again.
type Rehasher struct{ h Hasher }

// NewRehasher returns a Rehasher for one goroutine.
func (f Format) NewRehasher() *Rehasher { return &Rehasher{Hasher{Hash: f.Checksum()}} }

// Hash returns an object's id.
func (r *Rehasher) Hash(kind Kind, data []byte) ID {
	r.h.begin(kind, uint64(len(data)))
	r.h.Write(data)
	return IDOf(r.h.Sum(r.h.buf[:0]))
}
