package bucket

// A server that runs for months cannot trust a folder as a command does. The folder may be mounted after the server has started,
// be mounted again, or stop answering, as a hard NFS mount does. A call into such a folder cannot be interrupted, and holds a thread.
//
// Invariants:
//   - Each use opens the folder anew, and keeps to that one. So what it has read there holds for what it then writes.
//   - At most maxCalls calls are in the folder at once, and a caller that gives up leaves nothing but its call behind.
//   - A call that was given up touches none of its caller's memory.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxCalls = 128
	// Once all of those are taken and none has ended for stallTime, further calls fail at once.
	stallTime = 5 * time.Second
	// callTime is how long a caller waits for one call, other than a sync, whose time goes with the size of its file.
	callTime = time.Minute
	// pieceBytes is how much one call reads or writes.
	pieceBytes = 64 << 10
)

var errHung = fmt.Errorf("%w: its folder does not answer", ErrUnreachable)

// Shared is a location that a server's requests use side by side. It is safe for concurrent use.
type Shared struct {
	location string
	// calls has an item for each call that is in the folder.
	calls chan struct{}
	// moved is when a call last began or ended.
	moved atomic.Pointer[time.Time]

	mu sync.Mutex
	s3 Bucket
}

// Share does not look at the location yet.
func Share(location string) *Shared {
	s := &Shared{location: location, calls: make(chan struct{}, maxCalls)}
	s.moved.Store(new(time.Now()))
	return s
}

// Open returns the files that are at the location now. It makes no folder, as a missing one may be a volume that is not mounted.
func (s *Shared) Open(ctx context.Context) (_ Files, err error) {
	if IsURL(s.location) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.s3 == nil {
			s.s3, err = openS3(s.location)
		}
		return s.s3, err // Nobody locks it, so closing it does nothing.
	}
	root, err := within(ctx, s, callTime, func() (*os.Root, error) { return os.OpenRoot(s.location) })
	if err != nil {
		return nil, err
	}
	return &mounted{s, &folder{root: root}}, nil
}

// within makes a call into the folder, and waits for it up to a limit. If the caller gives up, a result that can be closed is.
func within[T any](ctx context.Context, s *Shared, limit time.Duration, call func() (T, error)) (none T, _ error) {
	if err := s.enter(ctx); err != nil {
		return none, err
	}
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errHung)
	defer cancel()
	done := make(chan result)
	go func() {
		defer s.leave()
		value, err := call()
		select {
		case done <- result{value, err}:
		case <-ctx.Done():
			if open, ok := any(value).(io.Closer); ok && err == nil {
				_ = open.Close() // Nothing was written to it.
			}
		}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// do is within for a call that has no result.
func (s *Shared) do(ctx context.Context, limit time.Duration, call func() error) error {
	_, err := within(ctx, s, limit, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// enter waits for room in the folder, for as long as other calls keep ending.
func (s *Shared) enter(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case s.calls <- struct{}{}:
		default:
			left := stallTime - time.Since(*s.moved.Load())
			if left <= 0 {
				return errHung
			}
			select {
			case s.calls <- struct{}{}:
			case <-time.After(left):
				continue
			case <-ctx.Done():
				continue
			}
		}
		s.moved.Store(new(time.Now()))
		return nil
	}
	return context.Cause(ctx)
}

func (s *Shared) leave() {
	s.moved.Store(new(time.Now()))
	<-s.calls
}

// release frees a descriptor once the folder has room for that call. Only calls that succeeded make descriptors, so few wait here.
func (s *Shared) release(free func()) {
	go func() {
		s.calls <- struct{}{}
		defer s.leave()
		free()
	}()
}

// mounted is one use of a Shared folder.
type mounted struct {
	shared *Shared
	folder *folder
}

func (m *mounted) Location(key string) string { return m.folder.Location(key) }

func (m *mounted) Stat(ctx context.Context, key string) (Info, error) {
	return within(ctx, m.shared, callTime, func() (Info, error) { return m.folder.Stat(ctx, key) })
}

func (m *mounted) List(ctx context.Context, dir string) ([]Info, error) {
	return within(ctx, m.shared, callTime, func() ([]Info, error) { return m.folder.List(ctx, dir) })
}

func (m *mounted) Remove(ctx context.Context, key string) error {
	return m.shared.do(ctx, callTime, func() error { return m.folder.Remove(ctx, key) })
}

func (m *mounted) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	return m.OpenFrom(ctx, key, 0)
}

func (m *mounted) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	file, err := within(ctx, m.shared, callTime, func() (io.ReadCloser, error) { return m.folder.OpenFrom(ctx, key, offset) })
	if err != nil {
		return nil, err
	}
	return &mountedFile{ctx: ctx, shared: m.shared, file: file, piece: make([]byte, pieceBytes)}, nil
}

// mountedFile reads through a buffer of its own.
type mountedFile struct {
	ctx           context.Context
	shared        *Shared
	file          io.ReadCloser
	piece, unread []byte
	failure       error
}

func (f *mountedFile) Read(p []byte) (int, error) {
	if len(f.unread) == 0 && f.failure == nil {
		var n int
		n, f.failure = within(f.ctx, f.shared, callTime, func() (int, error) { return f.file.Read(f.piece) })
		f.unread = f.piece[:n]
	}
	if len(f.unread) == 0 {
		return 0, f.failure
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}

func (f *mountedFile) Close() error {
	f.shared.release(func() { _ = f.file.Close() }) // It only reads.
	return nil
}

// Stream reads the contents between its calls, so a client that sends slowly takes no room in the folder.
func (m *mounted) Stream(ctx context.Context, key string, contents io.Reader, _ int64) error {
	dir := path.Dir(key)
	partial := m.folder.partial(dir)
	file, err := within(ctx, m.shared, callTime, func() (*os.File, error) { return m.folder.begin(dir, partial) })
	if err != nil {
		return err
	}
	piece := make([]byte, pieceBytes)
	for ended := false; !ended && err == nil; {
		var n int
		if n, ended, err = fill(piece, contents); n > 0 && err == nil {
			_, err = within(ctx, m.shared, callTime, func() (int, error) { return file.Write(piece[:n]) })
		}
	}
	if err == nil {
		err = m.shared.do(ctx, time.Hour, func() error { return m.folder.finish(file, partial, key) })
	}
	if err != nil {
		m.shared.release(func() { _ = file.Close() })
		// What this leaves is found by its name, as after a crash.
		_ = m.shared.do(context.WithoutCancel(ctx), stallTime, func() error { return m.folder.root.RemoveAll(partial) })
	}
	return err
}

// fill is io.ReadFull, but tells the end of the contents from a reader's own io.ErrUnexpectedEOF.
func fill(piece []byte, contents io.Reader) (n int, ended bool, err error) {
	for n < len(piece) && err == nil {
		var more int
		more, err = contents.Read(piece[n:])
		n += more
	}
	if errors.Is(err, io.EOF) {
		return n, true, nil
	}
	return n, false, err
}

func (*mounted) StreamBytes(int64) int64 { return pieceBytes }

func (*mounted) OldVersions(context.Context, string) ([]Remnant, error) { return nil, nil }

func (*mounted) Uploads(context.Context, string) ([]Remnant, error) { return nil, nil }

func (m *mounted) Close() { m.shared.release(func() { _ = m.folder.root.Close() }) }
