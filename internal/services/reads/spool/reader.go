package spool

import (
	"cmp"
	"context"
	"errors"
	"io"
)

// Reader follows an answer from its first byte. It is for one goroutine, but any may close it.
type Reader struct {
	answer *answer
	offset int64
	// closed is guarded by the spool's lock.
	closed bool
}

// ErrClosed ends the reading of an answer that another goroutine has closed.
var ErrClosed = errors.New("the answer was withdrawn, as its objects have been pruned or purged")

// ErrTaken has a reader ask for an answer of its own. One that has overflowed would go at the speed of another's client.
var ErrTaken = errors.New("the answer does not fit in the spool, and goes to another reader")

// Since returns the position with which the answer was begun, or zero.
func (r *Reader) Since() uint64 { return r.answer.since }

// AwaitStart waits until the answer has its first bytes or has ended, and returns its writer's error.
func (r *Reader) AwaitStart(ctx context.Context) error {
	a := r.answer
	a.spool.mu.Lock()
	defer a.spool.mu.Unlock()
	if err := a.wait(ctx, func() bool { return a.ended || a.size > 0 }); err != nil {
		return err
	}
	return a.err
}

// Await waits until the answer is whole or has overflowed, and returns its writer's error or ErrTaken.
func (r *Reader) Await(ctx context.Context) error {
	a := r.answer
	a.spool.mu.Lock()
	defer a.spool.mu.Unlock()
	if err := a.wait(ctx, func() bool { return a.ended || a.overflowed }); err != nil {
		return err
	}
	if a.overflowed && a.err == nil {
		if a.owner = cmp.Or(a.owner, r); a.owner != r {
			return ErrTaken
		}
	}
	return a.err
}

// AwaitWhole is Await for a reader that never takes over an answer which has overflowed, as another is reading it already.
func (r *Reader) AwaitWhole(ctx context.Context) error {
	if err := r.Await(ctx); err != nil {
		return err
	}
	a := r.answer
	a.spool.mu.Lock()
	defer a.spool.mu.Unlock()
	if a.overflowed {
		return ErrTaken
	}
	return nil
}

// Each calls send with the pieces of the answer, in buffer, following it as it grows.
func (r *Reader) Each(ctx context.Context, buffer []byte, send func([]byte) error) error {
	for {
		n, err := r.read(ctx, buffer)
		if n == 0 || err != nil {
			return err
		}
		if err := send(buffer[:n]); err != nil {
			return err
		}
	}
}

// read returns no bytes at the end.
func (r *Reader) read(ctx context.Context, p []byte) (n int, err error) {
	a := r.answer
	a.spool.mu.Lock()
	defer a.spool.mu.Unlock()
	if err := a.wait(ctx, func() bool { return r.closed || a.ended || r.offset < a.size }); err != nil {
		return 0, err
	}
	switch inFile := r.offset - headBytes; {
	case r.closed:
		return 0, ErrClosed
	case a.err != nil || r.offset == a.size:
		return 0, a.err
	case inFile < 0:
		n = copy(p, a.head[r.offset:])
	case inFile < a.fileBytes:
		file, left := a.file, a.fileBytes-inFile
		a.spool.mu.Unlock()
		n, err = file.ReadAt(p[:min(int64(len(p)), left)], inFile)
		a.spool.mu.Lock()
		if r.closed { // The file may have been let go meanwhile.
			return 0, ErrClosed
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	default:
		n = copy(p, a.tail[int64(len(a.tail))-(a.size-r.offset):])
	}
	r.offset += int64(n)
	if a.overflowed && r.offset == a.size {
		a.changed.Broadcast()
	}
	return n, err
}

// Close stops the writer if this was its last reader.
func (r *Reader) Close() {
	a, s := r.answer, r.answer.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.closed {
		return
	}
	r.closed = true
	delete(a.readers, r)
	s.uses++
	a.lastUse = s.uses
	a.changed.Broadcast()
	switch {
	case len(a.readers) > 0:
	case !a.ended || s.shared[a.key] != a:
		a.cancel()
		a.unshare()
	case s.IdleFor > 0:
		a.idle = a.unshareAfter(s.IdleFor)
	}
}

// Stream returns r as a reader that fails once ctx has ended. Closing it closes r.
func (r *Reader) Stream(ctx context.Context) io.ReadCloser { return stream{r, ctx} }

type stream struct {
	r   *Reader
	ctx context.Context
}

func (s stream) Read(p []byte) (int, error) {
	n, err := s.r.read(s.ctx, p)
	if n == 0 && len(p) > 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s stream) Close() error {
	s.r.Close()
	return nil
}
