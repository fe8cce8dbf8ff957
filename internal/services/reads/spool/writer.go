package spool

import (
	"cmp"
	"context"
	"os"
	"time"
)

// Writer produces an answer. It is for one goroutine.
type Writer struct {
	answer *answer
	// OnOverflow, if set, is called before the writer first has to wait for its readers.
	OnOverflow func()
	// KeepFor, unless zero, replaces the spool's time for this answer. Set it before End.
	KeepFor time.Duration
}

// Context ends when the last reader leaves.
func (w *Writer) Context() context.Context { return w.answer.ctx }

func (w *Writer) Write(p []byte) (int, error) {
	a := w.answer
	a.spool.mu.Lock()
	defer a.spool.mu.Unlock()
	defer a.changed.Broadcast()
	n := min(len(p), headBytes-len(a.head))
	a.head = append(a.head, p[:n]...)
	a.size += int64(n)
	if rest := p[n:]; len(rest) > 0 && (a.overflowed || !a.store(rest)) {
		if !a.overflowed && w.OnOverflow != nil {
			w.OnOverflow()
		}
		a.passThrough(rest)
	}
	return len(p), a.ctx.Err()
}

// End completes the answer. One that failed is not kept, and its readers get err in place of its end.
func (w *Writer) End(err error) {
	a, s := w.answer, w.answer.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	a.ended, a.err = true, err
	a.cancel()
	a.changed.Broadcast()
	if err != nil || s.shared[a.key] != a {
		a.unshare()
		return
	}
	a.expiry = a.unshareAfter(cmp.Or(w.KeepFor, s.keepFor))
	s.evictWhile(func(idle int) bool { return idle > maxIdle })
}

// store adds p to the file if there is room. It needs mu, and releases it meanwhile.
func (a *answer) store(p []byte) bool {
	s, n := a.spool, int64(len(p))
	room, admitted := a.awaitDisk()
	if !admitted {
		return false
	}
	defer func() { <-s.storing }()
	full := func(int) bool { return s.bytes+n > room }
	s.evictWhile(full)
	if full(0) {
		return false
	}
	s.bytes += n
	file := a.file
	s.mu.Unlock()
	var err error
	if s.Take != nil {
		err = s.Take(uint64(n))
	}
	if err == nil && file == nil {
		file, err = os.CreateTemp(s.dir, "answer-")
		if err == nil {
			err = os.Remove(file.Name())
		}
		if err == nil && s.Created != nil {
			s.Created(file)
		}
	}
	if err == nil {
		_, err = file.Write(p)
	}
	s.mu.Lock()
	a.file = file
	if err != nil {
		s.bytes -= n
		return false
	}
	a.fileBytes += n
	a.size += n
	return true
}

// awaitDisk takes a place in storing, and measures the room. It needs mu, and releases it meanwhile.
func (a *answer) awaitDisk() (room int64, admitted bool) {
	s := a.spool
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case s.storing <- struct{}{}:
		return s.room(), true
	case <-a.ctx.Done():
	case <-time.After(storeWait):
	}
	return 0, false
}

// passThrough hands p to every reader, without keeping it. It needs mu.
func (a *answer) passThrough(p []byte) {
	a.unshare()
	a.overflowed, a.tail = true, p
	a.size += int64(len(p))
	a.changed.Broadcast()
	_ = a.wait(a.ctx, func() bool { // It fails only when no reader is left.
		for r := range a.readers {
			if r.offset < a.size {
				return false
			}
		}
		return true
	})
	a.tail = nil
}
