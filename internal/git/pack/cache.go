package pack

import (
	"encoding/binary"

	"quorate/internal/base/cache"
	"quorate/internal/git"
)

const (
	cacheShards = 8
	// Blobs are most of what pushes bring and are seldom read again. They have
	// one part in blobShare to themselves, so that they cannot drive out trees.
	blobShare = 2
	// A larger blob is kept only if it is a delta: it is costly to make again,
	// and the next push is likely to bring a delta to it.
	maxWholeBlobBytes = 32 << 10
	// The kinds have one part in kindShare, which is taken from the blobs.
	kindShare = 16
)

// Cache keeps inflated objects, for all repositories of a process. It never
// shows that a repository has an object: a Source finds that out first. A nil
// Cache keeps nothing.
type Cache struct {
	blobs, others *cache.Ring
	// kinds has the kind of each id that was found in a file. That takes three system calls or more to learn, and a fetch
	// asks it of each want at every step: may the reader have it, is it stored, how is it sent.
	// It has the offset too for those that LoadOften has read, which alone reads content by way of it.
	kinds *cache.Ring
}

// cacheKey is an object's id, or its offset in the file with that serial.
type cacheKey struct {
	id             git.ID
	serial, offset uint64
}

// append appends a key's bytes, of which no id has as few as an offset.
func (k cacheKey) append(b []byte) []byte {
	if !k.id.IsZero() {
		return k.id.Append(b)
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, k.serial), k.offset)
}

type cached struct {
	git.Object
	// depth is as in git.Packed.
	depth uint32
	// verified is a mark, of 24 bits, of the id against which an entry of a file was checked, or zero.
	verified uint32
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int64) *Cache {
	blobs, kinds := bytes/blobShare, bytes/kindShare
	return &Cache{
		blobs: cache.NewRing(blobs-kinds, cacheShards), others: cache.NewRing(bytes-blobs, cacheShards), kinds: cache.NewRing(kinds, cacheShards),
	}
}

// Age forgets the objects that were not used since the last call.
func (c *Cache) Age() {
	c.blobs.Age()
	c.others.Age()
	c.kinds.Age()
}

// Add keeps a copy of an object whose id has been verified. Depth is as in git.Packed.
func (c *Cache) Add(id git.ID, object git.Object, depth uint32) {
	c.add(cacheKey{id: id}, cached{Object: object, depth: depth})
}

// Get returns an object that was added by its id, whichever repository has it.
func (c *Cache) Get(id git.ID) (git.Object, bool) {
	object, found := c.get(cacheKey{id: id}, git.None)
	return object.Object, found
}

func (c *Cache) add(key cacheKey, object cached) {
	name, label := key.append(make([]byte, 0, 32)), uint64(object.verified)<<40|uint64(object.depth)<<8|uint64(object.Kind)
	switch size := len(object.Data); {
	case c == nil || size > MaxHeapBytes:
	case object.Kind != git.Blob:
		c.others.Add(name, label, object.Data)
	case size <= maxWholeBlobBytes || object.depth > 0:
		c.blobs.Add(name, label, object.Data)
	}
}

// get looks for an object of that kind, which is None if not known.
func (c *Cache) get(key cacheKey, kind git.Kind) (object cached, found bool) {
	name, label := key.append(make([]byte, 0, 32)), uint64(0)
	if c != nil && kind != git.Blob {
		label, object.Data, found = c.others.Get(name)
	}
	if c != nil && !found && (kind == git.Blob || kind == git.None) {
		label, object.Data, found = c.blobs.Get(name)
	}
	object.Kind, object.depth, object.verified = git.Kind(label&0xff), uint32(label>>8), uint32(label>>40)
	return object, found
}

func appendKindKey(b []byte, f *File, id git.ID) []byte {
	return id.Append(binary.LittleEndian.AppendUint64(b, f.serial))
}

// kindIn returns None unless addKind has been told that the file has the object.
// The offset is zero unless it was told that too.
func (c *Cache) kindIn(f *File, id git.ID) (_ git.Kind, offset int) {
	if filter := f.filter.Load(); c == nil || filter != nil && !filter.MayHave(id.Bytes()) {
		return git.None, 0
	}
	label, _, _ := c.kinds.Get(appendKindKey(make([]byte, 0, 40), f, id))
	return git.Kind(label & 0xff), int(label >> 8)
}

func (c *Cache) addKind(f *File, id git.ID, kind git.Kind, offset uint64) {
	if c != nil {
		c.kinds.Add(appendKindKey(make([]byte, 0, 40), f, id), offset<<8|uint64(kind), nil)
	}
}
