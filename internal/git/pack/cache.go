package pack

import (
	"hash/maphash"
	"sync"

	"quorate/internal/git"
)

const (
	cacheShards = 8
	// cachedOverheadBytes is roughly what an entry costs besides its content.
	cachedOverheadBytes = 160
)

// Cache keeps inflated objects, for all repositories of a process. It never
// shows that a repository has an object: a Source finds that out first. A nil
// Cache keeps nothing.
type Cache struct {
	seed            maphash.Seed
	generationBytes int
	shards          [cacheShards]cacheShard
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
	young, old map[cacheKey]git.Object
	youngBytes int
}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int) *Cache {
	return &Cache{seed: maphash.MakeSeed(), generationBytes: bytes / cacheShards / 2}
}

// Takes reports whether the cache keeps objects of that size.
func (c *Cache) Takes(size int) bool {
	return c != nil && size+cachedOverheadBytes <= c.generationBytes/2 && size <= MaxHeapBytes
}

// Add keeps an object whose id has been verified.
func (c *Cache) Add(id git.ID, object git.Object) { c.add(cacheKey{id: id}, object) }

func (c *Cache) add(key cacheKey, object git.Object) {
	if c.Takes(len(object.Data)) {
		shard := c.lock(key)
		defer shard.Unlock()
		shard.add(key, object, c.generationBytes)
	}
}

func (c *Cache) get(key cacheKey) (git.Object, bool) {
	if c == nil {
		return git.Object{}, false
	}
	shard := c.lock(key)
	defer shard.Unlock()
	object, found := shard.young[key]
	if !found {
		if object, found = shard.old[key]; found {
			shard.add(key, object, c.generationBytes)
		}
	}
	return object, found
}

func (c *Cache) lock(key cacheKey) *cacheShard {
	shard := &c.shards[maphash.Comparable(c.seed, key)%cacheShards]
	shard.Lock()
	return shard
}

func (s *cacheShard) add(key cacheKey, object git.Object, limit int) {
	size := cap(object.Data) + cachedOverheadBytes
	if s.young == nil || s.youngBytes+size > limit {
		s.old, s.young, s.youngBytes = s.young, make(map[cacheKey]git.Object, len(s.young)), 0
	}
	s.young[key] = object
	s.youngBytes += size
}
