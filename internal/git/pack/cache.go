package pack

import (
	"hash/maphash"
	"sync"

	"quorate/internal/git"
)

const (
	cacheShards = 8
	// cachedOverheadBytes is roughly what an entry costs besides its content.
	cachedOverheadBytes = 256
	// Blobs are most of what pushes bring and are seldom read again. They have
	// one part in blobShare to themselves, so that they cannot drive out trees.
	blobShare          = 2
	maxCachedBlobBytes = 32 << 10
)

// Cache keeps inflated objects, for all repositories of a process. It never
// shows that a repository has an object: a Source finds that out first. A nil
// Cache keeps nothing.
type Cache struct {
	seed          maphash.Seed
	blobs, others [cacheShards]cacheShard
}

// cacheKey is an object's id, or its offset in the file with that serial.
type cacheKey struct {
	id             git.ID
	serial, offset uint64
}

// cacheShard forgets its old generation whenever the young one is full, which
// is close to least-recently-used without a list to keep up.
type cacheShard struct {
	sync.Mutex
	young, old             map[cacheKey]git.Object
	youngBytes, limitBytes int
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int) *Cache {
	c, generationBytes := &Cache{seed: maphash.MakeSeed()}, bytes/cacheShards/2
	for i := range cacheShards {
		c.blobs[i].limitBytes = generationBytes / blobShare
		c.others[i].limitBytes = generationBytes - c.blobs[i].limitBytes
	}
	return c
}

// Age forgets the objects that were not used since the last call.
func (c *Cache) Age() {
	for i := range cacheShards {
		for _, shard := range []*cacheShard{&c.blobs[i], &c.others[i]} {
			shard.Lock()
			shard.young, shard.old = nil, shard.young
			shard.Unlock()
		}
	}
}

func (c *Cache) takes(object git.Object) bool {
	if c == nil || object.Kind == git.Blob && len(object.Data) > maxCachedBlobBytes {
		return false
	}
	return len(object.Data) <= min(MaxHeapBytes, c.shards(object.Kind)[0].limitBytes/2)
}

// Add keeps an object whose id has been verified.
func (c *Cache) Add(id git.ID, object git.Object) { c.add(cacheKey{id: id}, object) }

func (c *Cache) add(key cacheKey, object git.Object) {
	if c.takes(object) {
		shard := c.lock(key, object.Kind)
		defer shard.Unlock()
		shard.add(key, object)
	}
}

// get looks for an object of that kind, which is None if not known.
func (c *Cache) get(key cacheKey, kind git.Kind) (git.Object, bool) {
	if c == nil {
		return git.Object{}, false
	}
	if kind == git.None {
		if blob, found := c.get(key, git.Blob); found {
			return blob, true
		}
	}
	shard := c.lock(key, kind)
	defer shard.Unlock()
	object, found := shard.young[key]
	if !found {
		if object, found = shard.old[key]; found {
			shard.add(key, object)
		}
	}
	return object, found
}

func (c *Cache) shards(kind git.Kind) *[cacheShards]cacheShard {
	if kind == git.Blob {
		return &c.blobs
	}
	return &c.others
}

func (c *Cache) lock(key cacheKey, kind git.Kind) *cacheShard {
	shard := &c.shards(kind)[maphash.Comparable(c.seed, key)%cacheShards]
	shard.Lock()
	return shard
}

func (s *cacheShard) add(key cacheKey, object git.Object) {
	size := cap(object.Data) + cachedOverheadBytes
	if s.young == nil {
		s.young, s.youngBytes = map[cacheKey]git.Object{}, 0
	} else if s.youngBytes+size > s.limitBytes {
		if clear(s.old); s.old == nil {
			s.old = map[cacheKey]git.Object{}
		}
		s.old, s.young, s.youngBytes = s.young, s.old, 0
	}
	s.young[key] = object
	s.youngBytes += size
}
