package auth

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
)

// watched is a value read from files, and read again when they change.
type watched[T any] struct {
	paths []string
	read  func() (*T, error)
	value atomic.Pointer[T]

	mu    sync.Mutex
	stamp string
	// failure is the last read's, so that it is logged once.
	failure string
}

func watch[T any](read func() (*T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, read: read}
	return w, w.refresh()
}

// get returns the newest good value: files that are half copied do no harm.
func (w *watched[T]) get() *T {
	// If the disk stalls, only one handshake waits for it.
	if w.mu.TryLock() {
		defer w.mu.Unlock()
		err := w.refresh()
		if err != nil && err.Error() != w.failure {
			slog.Warn("keeping the previous certificates", "error", err)
		}
		w.failure = fmt.Sprint(err)
	}
	return w.value.Load()
}

func (w *watched[T]) refresh() error {
	stamp := "seen"
	for _, path := range w.paths {
		if info, err := os.Stat(path); err == nil {
			stamp += fmt.Sprintln(info.ModTime().UnixNano(), info.Size())
		}
	}
	if stamp == w.stamp {
		return nil
	}
	loop.Detach()
	value, err := w.read()
	if err != nil {
		// The stamp stays, as a read can succeed later with no change that it shows: after a chown, or once descriptors are free.
		return fmt.Errorf("%s: %w", strings.Join(w.paths, " and "), err)
	}
	w.stamp = stamp
	w.value.Store(value)
	return nil
}
