package feed

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol/feedpb"
)

// passGap is how long a shard's place may stay before other shards' changes. Left there for good, it would be trimmed.
const passGap = time.Minute

// follower sends one session the disk's changes, as far as its credit goes.
type follower struct {
	log     Log
	send    func(*feedpb.Batch) error
	gap     time.Duration
	credit  atomic.Int64
	granted chan struct{}
	shard   *feedpb.Shard
	// passed, unless it is zero, is the last change of another shard, and follows all that was sent. The session is told at passAt.
	passed uint64
	passAt time.Time
	// told is the last change that the session knows of. It is told at once if it may be waiting for the log's end.
	told uint64
	end  *awaitedEnd
}

// awaitedEnd is the last end of the log that a reader has asked to reach.
type awaitedEnd struct {
	sequence atomic.Uint64
	moved    wake.Broadcast
}

func (e *awaitedEnd) raise(to uint64) {
	for at := e.sequence.Load(); at < to && !e.sequence.CompareAndSwap(at, to); {
		at = e.sequence.Load()
	}
	e.moved.Fire()
}

func (f *follower) mustPass() bool {
	return f.passed != 0 && (!time.Now().Before(f.passAt) || f.told < f.end.sequence.Load())
}

func (f *follower) run(ctx context.Context, first *feedpb.Batch) (err error) {
	err = f.log.Changes(first.At.Sequence, math.MaxUint64, func(next *feedpb.Change) bool {
		if !InShard(f.shard, next.Repo) { // The cursor has been split.
			first.At.Partial = 0
		}
		return false
	})
	if err != nil {
		return err
	}
	for batch, after, awaited := first, first.At.Sequence, true; ; batch = new(feedpb.Batch) {
		began := time.Now()
		if after, err = f.fill(ctx, batch, after); err != nil {
			return err
		}
		if len(batch.Changes) == 0 {
			if err := f.checkDisk(ctx); err != nil {
				return err
			}
		}
		if awaited || len(batch.Changes) > 0 {
			if err := f.send(batch); err != nil {
				return err
			}
		}
		if awaited = batch.Full; awaited {
			err = f.awaitCredit(ctx)
		} else if err = wake.After(ctx, f.gap-time.Since(began)); err == nil {
			err = f.awaitChange(ctx, after)
		}
		if err != nil {
			return err
		}
	}
}

// checkDisk fails if changes do not become durable. The stream must then end, as a session takes its silence to mean that there are none.
func (f *follower) checkDisk(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, err := f.log.Last(ctx)
	return err
}

// fill adds the changes that follow a number, and returns the number that they reach.
func (f *follower) fill(ctx context.Context, batch *feedpb.Batch, after uint64) (through uint64, _ error) {
	through, err := f.log.Settled(ctx)
	if err != nil {
		return 0, err
	}
	credit := f.credit.Load()
	scanErr := f.log.Changes(after, through, func(change *feedpb.Change) bool {
		if !InShard(f.shard, change.Repo) {
			f.passed = change.Sequence
			return true
		}
		batch.Changes, f.passed = append(batch.Changes, change), 0
		if batch.Full = int64(len(batch.Changes)) >= credit; batch.Full {
			through = change.Sequence
		}
		return !batch.Full
	})
	if f.mustPass() {
		batch.Changes, f.passed = append(batch.Changes, &feedpb.Change{Sequence: f.passed}), 0
		batch.Full = int64(len(batch.Changes)) >= credit
	}
	if len(batch.Changes) > 0 || batch.At != nil {
		f.passAt = time.Now().Add(passGap)
	}
	if n := len(batch.Changes); n > 0 {
		f.told = batch.Changes[n-1].Sequence
	}
	f.credit.Add(-int64(len(batch.Changes)))
	trimmed, err := f.log.Trimmed() // Read last, so that it covers a trim during the scan.
	if after < trimmed.GetSequence() {
		return 0, errTrimmed
	}
	return max(after, through), cmp.Or(scanErr, err)
}

func (f *follower) awaitChange(ctx context.Context, after uint64) error {
	if f.passed == 0 {
		return f.log.Await(ctx, after)
	}
	untilDue, cancel := context.WithDeadline(ctx, f.passAt)
	defer cancel()
	moved := f.end.moved.Next()
	go func() {
		defer cancel()
		select {
		case <-moved:
		case <-untilDue.Done():
		}
	}()
	if !f.mustPass() {
		_ = f.log.Await(untilDue, after) // It fails only with its context.
	}
	return ctx.Err()
}

func (f *follower) awaitCredit(ctx context.Context) error {
	for f.credit.Load() <= 0 && ctx.Err() == nil {
		select {
		case <-f.granted:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
