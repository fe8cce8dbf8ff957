package pack

import (
	"quorate/internal/cache"
	"quorate/internal/git"
)

const (
	cacheShards = 8
	// cachedOverheadBytes is roughly what an entry costs besides its content and the cache's own records.
	cachedOverheadBytes = 128
	// Blobs are most of what pushes bring and are seldom read again. They have
	// one part in blobShare to themselves, so that they cannot drive out trees.
	blobShare = 2
	// A larger blob is kept only if it is a delta: it is costly to make again,
	// and the next push is likely to bring a delta to it.
	maxWholeBlobBytes = 32 << 10
)

// Cache keeps inflated objects, for all repositories of a process. It never
// shows that a repository has an object: a Source finds that out first. A nil
// Cache keeps nothing.
type Cache struct {
	blobs, others *cache.Cache[cacheKey, cached]
	// maxBytes keeps one object from driving out most of a shard.
	maxBytes int
}

// cacheKey is an object's id, or its offset in the file with that serial.
type cacheKey struct {
	id             git.ID
	serial, offset uint64
}

type cached struct {
	git.Object
	// depth is as in git.Packed.
	depth uint32
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int64) *Cache {
	part := func(bytes int64) *cache.Cache[cacheKey, cached] {
		return cache.New(cache.Options[cacheKey, cached]{
			Bytes: bytes, Shards: cacheShards,
			Size: func(_ cacheKey, c cached) int64 { return int64(cap(c.Data)) + cachedOverheadBytes },
		})
	}
	blobs := bytes / blobShare
	return &Cache{blobs: part(blobs), others: part(bytes - blobs), maxBytes: int(min(MaxHeapBytes, blobs/cacheShards/2))}
}

// Age forgets the objects that were not used since the last call.
func (c *Cache) Age() {
	c.blobs.Age()
	c.others.Age()
}

// Add keeps an object whose id has been verified. Depth is as in git.Packed.
func (c *Cache) Add(id git.ID, object git.Object, depth uint32) {
	c.add(cacheKey{id: id}, cached{object, depth})
}

// Get returns an object that was added by its id, whichever repository has it.
func (c *Cache) Get(id git.ID) (git.Object, bool) {
	object, found := c.get(cacheKey{id: id}, git.None)
	return object.Object, found
}

func (c *Cache) add(key cacheKey, object cached) {
	switch size := len(object.Data); {
	case c == nil || size > c.maxBytes:
	case object.Kind != git.Blob:
		c.others.Add(key, object)
	case size <= maxWholeBlobBytes || object.depth > 0:
		c.blobs.Add(key, object)
	}
}

// get looks for an object of that kind, which is None if not known.
func (c *Cache) get(key cacheKey, kind git.Kind) (object cached, found bool) {
	if c != nil && kind != git.Blob {
		object, found = c.others.Get(key)
	}
	if c != nil && !found && (kind == git.Blob || kind == git.None) {
		object, found = c.blobs.Get(key)
	}
	return object, found
}
