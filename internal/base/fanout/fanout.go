// Package fanout has several readers work on one stream at once, each on a core of its own.
// The stream then takes as long as the slowest of them, and not as long as all together.
package fanout

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
)

const (
	// chunkBytes is a few hundred microseconds of hashing: enough to be worth waking a thread, and little enough to stay in its cache.
	chunkBytes = 256 << 10
	// maxChunks is how far the source may be ahead of the slowest reader.
	maxChunks = 16
)

type chunk struct {
	data []byte
	// readers counts those that have yet to finish with it.
	readers atomic.Int32
}

var chunks = sync.Pool{New: func() any { return &chunk{data: make([]byte, chunkBytes)} }}

// Copy gives each reader all of source, and returns once they have all returned. They are a part of the job of ctx, and pause with it.
//
// A reader may return early, and the others go on unless it has failed. However the copying ends, readers see only io.EOF,
// after all that was read. Copy returns the first failure of a reader, or else that of the source or of ctx.
func Copy(ctx context.Context, source io.Reader, readers ...func(io.Reader) error) error {
	loop.Detach()
	var failure atomic.Pointer[error]
	var running sync.WaitGroup
	tails := make([]*tail, len(readers))
	for i, read := range readers {
		t := &tail{queue: make(chan *chunk, maxChunks)}
		tails[i] = t
		running.Go(func() {
			defer jobs.Join(ctx)()
			if err := read(t); err != nil {
				failure.CompareAndSwap(nil, &err)
			}
			_, _ = t.WriteTo(io.Discard) // Neither end can fail.
		})
	}
	var err error
	for err == nil && failure.Load() == nil {
		c := chunks.Get().(*chunk)
		c.data, err = fill(c.data[:chunkBytes], source)
		c.readers.Store(int32(len(tails)))
		for _, t := range tails {
			t.queue <- c
		}
		err = cmp.Or(err, jobs.Yield(ctx))
	}
	for _, t := range tails {
		close(t.queue)
	}
	running.Wait()
	if failed := failure.Load(); failed != nil {
		return *failed
	} else if err == io.EOF { //nolint:errorlint // Only the bare error is the stream's end.
		return nil
	}
	return err
}

// fill is io.ReadFull, but keeps the source's own error.
func fill(room []byte, source io.Reader) (_ []byte, err error) {
	filled := 0
	for n := 0; filled < len(room) && err == nil; filled += n {
		n, err = source.Read(room[filled:])
	}
	return room[:filled], err
}

// To returns a reader for Copy that writes everything to w, straight from the shared memory.
func To(w io.Writer) func(io.Reader) error {
	return func(r io.Reader) error {
		_, err := io.Copy(w, r)
		return err
	}
}

// tail is one reader's place in the stream.
type tail struct {
	queue chan *chunk
	// rest is what is left of held.
	held *chunk
	rest []byte
}

// advance reports whether there is more, which is then in rest.
func (t *tail) advance() bool {
	for len(t.rest) == 0 {
		if t.held != nil && t.held.readers.Add(-1) == 0 {
			chunks.Put(t.held)
		}
		if t.held = <-t.queue; t.held == nil {
			return false
		}
		t.rest = t.held.data
	}
	return true
}

func (t *tail) Read(p []byte) (int, error) {
	if !t.advance() {
		return 0, io.EOF
	}
	n := copy(p, t.rest)
	t.rest = t.rest[n:]
	return n, nil
}

func (t *tail) WriteTo(w io.Writer) (written int64, _ error) {
	for t.advance() {
		n, err := w.Write(t.rest)
		t.rest, written = t.rest[n:], written+int64(n)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
