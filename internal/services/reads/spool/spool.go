// Package spool holds long answers on disk. One writer produces each at its own
// speed, and any number of readers follow it at theirs, so a slow client holds
// neither a process nor memory, and equal requests share one answer.
//
// Invariants:
//   - An answer's bytes are its head, in memory, then its file, then whatever passes through its tail.
//   - Nobody waits for room. An answer that finds none overflows: it takes no new
//     readers, and its writer goes at the speed of the slowest that it has.
//     Of those that await it, and so have yet to read, it keeps only one.
//   - A hung disk holds at most maxStoring writers. The other answers overflow.
//   - A reader is never cut off for being slow.
//   - Files have no names, so nothing is left behind.
package spool

import (
	"context"
	"crypto/sha256"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// headBytes of each answer stay in memory, so that a tiny one needs no file.
	headBytes = 16 << 10
	// maxIdle bounds the answers that are kept without a reader, each of which holds a file open.
	maxIdle = 512
	// maxStoring bounds the writers that are in calls to the disk. Nothing interrupts such a call, which holds a thread and the writer's bytes.
	maxStoring = 32
	// storeWait is how long a writer waits to be one of them.
	storeWait = 5 * time.Second
)

// Key names an answer's content. The zero Key is never shared.
type Key [sha256.Size]byte

// Spool is a set of answers. It is safe for concurrent use.
type Spool struct {
	// IdleFor, unless zero, ends an answer that has had no reader for so long. Set it before the first Open.
	IdleFor time.Duration
	// Take, unless nil, is asked before bytes go to a file, and its error counts as a lack of room. Set it before the first Open.
	Take func(bytes uint64) error
	// Created, unless nil, is shown each new file. Set it before the first Open.
	Created func(*os.File)

	dir     string
	keepFor time.Duration
	room    func() int64
	storing chan struct{}

	// mu guards every answer too.
	mu sync.Mutex
	// bytes is the size of all files, including those that only readers still hold.
	bytes  int64
	shared map[Key]*answer
	// uses counts the readers that have come and gone, and so orders the idle answers.
	uses uint64
}

type answer struct {
	spool *Spool
	key   Key
	repo  string
	since uint64
	// ctx ends when nobody needs more.
	ctx    context.Context
	cancel context.CancelFunc
	// changed is broadcast when the answer grows or ends, and when a reader moves or leaves.
	changed sync.Cond

	head      []byte
	file      *os.File
	fileBytes int64
	tail      []byte
	size      int64

	// owner is the reader whose Await first met the overflow.
	owner *Reader

	overflowed, ended bool
	err               error
	readers           map[*Reader]struct{}
	lastUse           uint64
	expiry, idle      *time.Timer
}

// New returns a spool in dir. It keeps a whole answer for keepFor, and room says how many bytes its files may have now.
func New(dir string, keepFor time.Duration, room func() int64) *Spool {
	return &Spool{dir: dir, keepFor: keepFor, room: room, storing: make(chan struct{}, maxStoring), shared: map[Key]*answer{}}
}

// Open returns a reader, which must be closed. If nobody has begun the answer it returns a writer too, which must be ended.
func (s *Spool) Open(repo string, key Key) (*Reader, *Writer) { return s.OpenSince(repo, key, 0) }

// OpenSince is Open for an answer that, if it is new, is made from the repository at a position or later.
func (s *Spool) OpenSince(repo string, key Key, position uint64) (*Reader, *Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var w *Writer
	a := s.shared[key]
	if a == nil {
		a = &answer{spool: s, key: key, repo: repo, since: position, readers: map[*Reader]struct{}{}}
		a.changed.L = &s.mu
		a.ctx, a.cancel = context.WithCancel(context.Background())
		w = &Writer{answer: a}
		if key != (Key{}) {
			s.shared[key] = a
		}
	}
	r := &Reader{answer: a}
	a.readers[r] = struct{}{}
	stop(a.idle)
	return r, w
}

// Since returns the position with which a shared answer was begun, or zero.
func (s *Spool) Since(key Key) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.shared[key]; a != nil {
		return a.since
	}
	return 0
}

// Forget stops sharing the answers of some repositories. Their readers go on.
func (s *Spool) Forget(match func(repo string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.shared {
		if match(a.repo) {
			a.unshare()
		}
	}
}

// Bytes returns the size of the spool's files.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// evictWhile drops idle answers, the least recently used first. It needs mu.
func (s *Spool) evictWhile(crowded func(idle int) bool) {
	if !crowded(len(s.shared)) {
		return
	}
	idle := slices.DeleteFunc(slices.Collect(maps.Values(s.shared)), func(a *answer) bool { return len(a.readers) > 0 })
	slices.SortFunc(idle, func(a, b *answer) int { return int(a.lastUse - b.lastUse) })
	for ; len(idle) > 0 && crowded(len(idle)); idle = idle[1:] {
		idle[0].unshare()
	}
}

// unshare keeps new readers away, and frees the answer if nobody can use it any more. It needs mu.
func (a *answer) unshare() {
	if a.spool.shared[a.key] == a {
		delete(a.spool.shared, a.key)
	}
	if !a.ended || len(a.readers) > 0 {
		return
	}
	stop(a.expiry)
	stop(a.idle)
	if a.file != nil {
		go a.file.Close() // Freeing a large file takes a while.
	}
	a.spool.bytes -= a.fileBytes
	a.head, a.file, a.fileBytes = nil, nil, 0
}

// unshareAfter returns a timer that calls unshare.
func (a *answer) unshareAfter(wait time.Duration) *time.Timer {
	return time.AfterFunc(wait, func() {
		a.spool.mu.Lock()
		defer a.spool.mu.Unlock()
		a.unshare()
	})
}

func stop(timer *time.Timer) {
	if timer != nil {
		timer.Stop()
	}
}

// wait waits until ready, which is called with mu held, or until ctx ends. It needs mu.
func (a *answer) wait(ctx context.Context, ready func() bool) error {
	if ready() {
		return nil
	}
	defer context.AfterFunc(ctx, func() {
		a.spool.mu.Lock()
		defer a.spool.mu.Unlock()
		a.changed.Broadcast()
	})()
	for !ready() {
		if err := ctx.Err(); err != nil {
			return err
		}
		a.changed.Wait()
	}
	return nil
}
