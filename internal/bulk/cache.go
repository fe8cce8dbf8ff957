package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	defaultCacheBytes = 2 << 30
	maxAnswers        = 512
	// keepFor is how long an answer is kept.
	keepFor = 5 * time.Minute
	// headBytes of each answer stay in memory, so that a small one needs no file.
	headBytes = chunkBytes
	// stallFor is how long a reader may hold up an answer that is too large to keep.
	stallFor = time.Minute
)

var errStalled = errors.New("the client stopped reading")

// cache keeps Git's answers. Git writes each at its own speed, so a slow client
// holds no process, and any number of readers follow it at theirs.
type cache struct {
	dir       string
	maxBytes  int64
	freeBytes func() int64

	// mu guards every answer too.
	mu sync.Mutex
	// bytes is the size of all files, including those that only readers still hold.
	bytes   int64
	answers *simplelru.LRU[cacheKey, *answer]
}

type cacheKey [sha256.Size]byte

// answer is the output of one run: head, then the file, then whatever passes through tail.
type answer struct {
	cache *cache
	key   cacheKey
	repo  string
	// ctx ends when nobody needs more.
	ctx    context.Context
	cancel context.CancelFunc
	// changed is broadcast when the answer grows or ends, and when a reader moves.
	changed sync.Cond

	head []byte
	// file has no name, so nothing is left behind.
	file      *os.File
	fileBytes int64
	// Once there is no room, the last bytes written wait in tail until every reader has them.
	tail       []byte
	overflowed bool
	size       int64

	// released says that readers may begin. Until then a failure shows nothing, and they can ask another node.
	released bool
	ended    bool
	err      error
	listed   bool
	expiry   *time.Timer
	readers  map[*reader]struct{}
}

type reader struct {
	*answer
	offset  int64
	stalled bool
}

func newCache(dir string, maxBytes int64, freeBytes func() int64) *cache {
	c := &cache{dir: dir, maxBytes: maxBytes, freeBytes: freeBytes}
	c.answers, _ = simplelru.NewLRU(maxAnswers, func(_ cacheKey, a *answer) { // Fails only for a size of zero.
		a.listed = false
		a.tidy()
	})
	return c
}

func (c *cache) has(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answers.Contains(key)
}

// open returns a reader, which must be closed. If the answer is fresh, the caller must write and end it.
func (c *cache) open(repo string, key cacheKey) (r *reader, fresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, found := c.answers.Get(key)
	if !found {
		a = &answer{cache: c, key: key, repo: repo, listed: true, readers: map[*reader]struct{}{}}
		a.changed.L = &c.mu
		a.ctx, a.cancel = context.WithCancel(context.Background())
		c.answers.Add(key, a)
	}
	r = &reader{answer: a}
	a.readers[r] = struct{}{}
	return r, !found
}

// forget drops the answers of some repositories. Their readers go on.
func (c *cache) forget(repo func(string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.answers.Values() {
		if repo(a.repo) {
			a.unlist()
		}
	}
}

// reserve makes room for n more bytes if it can. It needs mu.
func (c *cache) reserve(n int64) bool {
	limit := min(c.maxBytes, c.freeBytes()/2)
	if c.bytes+n > limit {
		for _, a := range c.answers.Values() {
			if c.bytes+n > limit && len(a.readers) == 0 && a.fileBytes > 0 {
				a.unlist()
			}
		}
	}
	if c.bytes+n > limit {
		return false
	}
	c.bytes += n
	return true
}

// unlist keeps new readers away. It needs mu.
func (a *answer) unlist() {
	if a.listed {
		a.cache.answers.Remove(a.key)
	}
}

// tidy frees an answer that nobody can use any more. It needs mu.
func (a *answer) tidy() {
	if a.listed || !a.ended || len(a.readers) > 0 {
		return
	}
	if a.expiry != nil {
		a.expiry.Stop()
	}
	if a.file != nil {
		go a.file.Close() // Freeing a large file takes a while.
	}
	a.cache.bytes -= a.fileBytes
	a.head, a.file, a.fileBytes = nil, nil, 0
}

// release lets readers begin.
func (a *answer) release() {
	a.cache.mu.Lock()
	defer a.cache.mu.Unlock()
	a.released = true
	a.changed.Broadcast()
}

// end completes the answer.
func (a *answer) end(err error, keep bool) {
	a.cache.mu.Lock()
	defer a.cache.mu.Unlock()
	a.ended, a.err, a.released = true, err, a.released || err == nil
	a.cancel()
	a.changed.Broadcast()
	if err != nil || !keep {
		a.unlist()
	} else {
		a.expiry = time.AfterFunc(keepFor, func() {
			a.cache.mu.Lock()
			defer a.cache.mu.Unlock()
			a.unlist()
		})
	}
	a.tidy()
}

func (a *answer) Write(p []byte) (int, error) {
	a.cache.mu.Lock()
	defer a.cache.mu.Unlock()
	defer a.changed.Broadcast()
	n := min(len(p), headBytes-len(a.head))
	a.head = append(a.head, p[:n]...)
	a.size += int64(n)
	if rest := p[n:]; len(rest) > 0 {
		a.released = true
		if a.overflowed || !a.spill(rest) {
			a.passThrough(rest)
		}
	}
	return len(p), a.ctx.Err()
}

// spill adds p to the file if there is room. It needs mu, and releases it meanwhile.
func (a *answer) spill(p []byte) bool {
	c, n := a.cache, int64(len(p))
	if !c.reserve(n) {
		return false
	}
	file := a.file
	c.mu.Unlock()
	var err error
	if file == nil {
		if file, err = os.CreateTemp(c.dir, "upload-"); err == nil {
			err = os.Remove(file.Name())
		}
	}
	if err == nil {
		_, err = file.Write(p)
	}
	c.mu.Lock()
	if a.file = file; err != nil {
		c.bytes -= n
		return false
	}
	a.fileBytes += n
	a.size += n
	return true
}

// passThrough hands p to every reader, without keeping it. It needs mu.
func (a *answer) passThrough(p []byte) {
	a.unlist()
	a.overflowed, a.tail = true, p
	a.size += int64(len(p))
	a.changed.Broadcast()
	size := a.size
	defer time.AfterFunc(stallFor, func() {
		a.cache.mu.Lock()
		defer a.cache.mu.Unlock()
		for r := range a.readers {
			r.stalled = r.stalled || r.offset < size
		}
		a.changed.Broadcast()
	}).Stop()
	for a.awaited() {
		a.changed.Wait()
	}
	a.tail = nil
}

// awaited reports whether a reader has yet to reach the end. It needs mu.
func (a *answer) awaited() bool {
	for r := range a.readers {
		if r.offset < a.size && !r.stalled {
			return true
		}
	}
	return false
}
