package bucket

// S3 has no locks, so the lock is a file that its holder keeps rewriting, each time on the condition that nobody else has.
// Whoever sees the file stay the same for a whole term may take it over. No two clocks are compared.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/wake"
)

const (
	lockKey, unlocked = "@lock", "free\n"
	leaseTerm         = 10 * time.Second
	renewalGap        = leaseTerm / 4
)

// lease is a lock that this process holds. Its methods do nothing if it is nil.
type lease struct {
	bucket *s3
	owner  string
	stop   context.CancelFunc

	// renewing is held during a request, and guards all but renewed.
	renewing sync.Mutex
	view     *s3
	failure  error
	failed   time.Time

	mu sync.Mutex
	// renewed is when the last write that succeeded was begun.
	renewed time.Time
}

func (s *s3) Lock(ctx context.Context) error {
	s.KeepNoVersions(lockKey)
	l := &lease{bucket: s, owner: rand.Text(), view: s.view()}
	if err := l.take(ctx); err != nil {
		return fmt.Errorf("cannot lock %s: %w", s.Location("."), err)
	}
	s.lease = l
	ctx, l.stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for wake.After(ctx, renewalGap) == nil {
			_ = l.renewAfter(ctx, 0) // The next change meets the failure.
		}
	}()
	return nil
}

func (l *lease) take(ctx context.Context) error {
	first, err := ReadFile(ctx, l.view, lockKey)
	for since := time.Now(); err == nil && string(first) != unlocked && time.Since(since) < leaseTerm; {
		if err := wake.After(ctx, renewalGap/5); err != nil {
			return err
		}
		l.view = l.bucket.view()
		var now []byte
		if now, err = ReadFile(ctx, l.view, lockKey); string(now) == unlocked {
			break
		} else if err == nil && string(now) != string(first) {
			return ErrLocked
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := l.bucket.probe(ctx); err != nil {
		return err
	}
	l.view.bareETags = l.bucket.bareETags
	return l.write(ctx)
}

func (s *s3) putLock(ctx context.Context, text string) error {
	_, err := s.putText(ctx, lockKey, text)
	return err
}

// write gives the file new contents, and so a new ETag.
func (l *lease) write(ctx context.Context) error {
	began := time.Now()
	put := func() error { return l.view.putLock(ctx, l.owner+" "+rand.Text()+"\n") }
	err := put()
	if errors.Is(err, ErrOvertaken) { // It may be by a write of our own, whose answer was lost.
		view := l.bucket.view()
		text, failure := ReadFile(ctx, view, lockKey)
		if failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			return failure
		} else if !strings.HasPrefix(string(text), l.owner) {
			return ErrLocked
		}
		l.view = view
		err = put()
	}
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.renewed = began
	}
	return err
}

// age goes by both clocks, as the monotonic one stands still while the machine is suspended.
func (l *lease) age() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(time.Since(l.renewed), time.Since(l.renewed.Round(0)))
}

// confirm succeeds if nobody can have taken the lock over yet.
func (l *lease) confirm(ctx context.Context) error {
	if l == nil || l.age() < leaseTerm/2 {
		return nil
	}
	return l.renewAfter(ctx, leaseTerm/2)
}

// renewAfter renews the lease if it is of some age. Those who waited for an attempt share its failure.
func (l *lease) renewAfter(ctx context.Context, age time.Duration) error {
	asked := time.Now()
	l.renewing.Lock()
	defer l.renewing.Unlock()
	if errors.Is(l.failure, ErrLocked) || l.failed.After(asked) {
		return l.failure
	} else if l.age() < age {
		return nil
	}
	err := l.write(ctx)
	if err == nil {
		return nil
	}
	l.failure, l.failed = fmt.Errorf("%w, as its lock cannot be renewed: %w", ErrUnreachable, err), time.Now()
	return l.failure
}

func (l *lease) release() {
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaseTerm)
	defer cancel()
	context.AfterFunc(ctx, l.stop) // A renewal that is cut short would leave the ETag unknown.
	l.renewing.Lock()
	defer l.renewing.Unlock()
	l.stop()
	_ = l.view.putLock(ctx, unlocked) // If this fails, the next holder waits for a term.
}
