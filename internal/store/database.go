package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"quorate/internal/store/wal"
)

const (
	// pebbleFormat is pinned, so that a newer Pebble never upgrades a folder by itself.
	pebbleFormat pebble.FormatMajorVersion = 24
	// maxReplayBytes bounds how much of the log a start reads.
	maxReplayBytes = 256 << 20
	closeTimeout   = 5 * time.Second
)

// errStop ends a scan early, without an error.
var errStop = errors.New("stop")

// record is a message that the database holds.
type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// database is Pebble without a log of its own. Only the committer writes to it.
type database struct {
	pebble *pebble.DB
	// reader is pebble, or an overlay if that is read-only.
	reader pebble.Reader
	// inUse is locked for good at close, as Pebble panics if it is used after.
	inUse sync.RWMutex
	// serving is set once Open has succeeded; before that, Open returns the damage.
	serving atomic.Bool
	report  func(error)
	// applying is the committer's. In Pebble's pool its large buffer would go to small batches.
	applying *pebble.Batch
	// flushedAt is the log address at which the committer last asked for a flush.
	flushedAt uint64
}

// overlay holds in memory what a read-only database has replayed. Opening a read
// of a batch fills in its cache of range deletions, so only one may do that at a time.
type overlay struct {
	mu sync.Mutex
	*pebble.Batch
}

func (o *overlay) Get(key []byte) ([]byte, io.Closer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.Batch.Get(key)
}

func (o *overlay) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.Batch.NewIter(options)
}

// lockFolder takes the database's lock, which stands for the whole data folder.
func lockFolder(o Options) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(filepath.Join(o.Dir, databaseDir), o.fs)
	switch {
	case err == nil:
		return lock, nil
	case errors.Is(err, syscall.EAGAIN), err.Error() == "lock held by current process":
		return nil, fmt.Errorf("a running node has it open: %w", err)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", ErrDiskDamaged, err)
	default:
		return nil, err
	}
}

func openDatabase(o Options, lock *pebble.Lock) (*database, error) {
	d := &database{report: o.Damaged}
	options := &pebble.Options{
		Lock: lock, ReadOnly: o.readOnly,
		FS: o.fs, FormatMajorVersion: pebbleFormat, DisableWAL: true, Merger: sumMerger, Logger: pebbleLog{o.Log},
		// Memtables count against the cache.
		CacheSize: 128 << 20, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 200, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = d.damaged(info.Details) },
			BackgroundError: func(err error) {
				o.Log.Warn("the database's background work failed", "error", err)
				time.Sleep(100 * time.Millisecond) // Pebble tries again at once. It holds its mutex, which reads seldom need.
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var err error
	d.pebble, err = pebble.Open(filepath.Join(o.Dir, databaseDir), options)
	// Pebble does not mark all the ways in which its files can be wrong. What the system did not refuse is damage.
	var refusal syscall.Errno
	switch {
	case err == nil && o.readOnly:
		d.applying = d.pebble.NewIndexedBatch()
		d.reader = &overlay{Batch: d.applying}
		return d, nil
	case err == nil:
		d.reader, d.applying = d.pebble, d.pebble.NewBatch()
		return d, nil
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return nil, fmt.Errorf("%w: there is no database yet, and no room for one", ErrFull)
	case errors.As(err, &refusal) && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	default:
		return nil, d.damaged(err)
	}
}

// damaged reports that the disk is unsound, and returns the error to pass on.
func (d *database) damaged(cause error) error {
	err := fmt.Errorf("%w: %w", ErrDiskDamaged, cause)
	if d.serving.Swap(false) {
		go d.report(err) // It may close the store.
	}
	return err
}

func (d *database) check(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return d.damaged(err)
	}
	return err
}

func (d *database) decode(value []byte, into record) error {
	if err := into.UnmarshalVT(value); err != nil {
		return d.damaged(err)
	}
	return nil
}

func (d *database) get(key []byte, into record) (found bool, err error) {
	if !d.inUse.TryRLock() {
		return false, wal.ErrClosed
	}
	defer d.inUse.RUnlock()
	value, closer, err := d.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, d.check(err)
	}
	defer closer.Close()
	return true, d.decode(value, into)
}

// scan calls each for every key with a prefix, without it.
func (d *database) scan(prefix []byte, each func(rest, value []byte) error) error {
	return d.between(prefix, prefixEnd(prefix), func(key, value []byte) error { return each(key[len(prefix):], value) })
}

// between calls each for the keys from lower to before upper, from one snapshot.
func (d *database) between(lower, upper []byte, each func(key, value []byte) error) error {
	if !d.inUse.TryRLock() {
		return wal.ErrClosed
	}
	defer d.inUse.RUnlock()
	it, err := d.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = each(it.Key(), value)
		}
	}
	if closing := it.Close(); err == nil || errors.Is(err, errStop) {
		err = closing
	}
	return d.check(err)
}

// point returns how much of the log the database has.
func (d *database) point() (p wal.Point, err error) {
	err = d.scan([]byte{pointKey}, func(_, value []byte) error {
		if _, err := binary.Decode(value, binary.BigEndian, &p); err != nil {
			return d.damaged(err)
		}
		return nil
	})
	d.flushedAt = p.Address
	return p, err
}

func (d *database) apply(batches [][]byte, to wal.Point) error {
	all := d.applying
	var one pebble.Batch
	for _, changes := range batches {
		if err := errors.Join(one.SetRepr(changes), all.Apply(&one, nil)); err != nil {
			return d.damaged(err)
		}
	}
	if all.Indexed() {
		return nil // It is the overlay.
	}
	defer all.Reset()
	point := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, to.Address), to.Writes)
	if err := errors.Join(all.Set([]byte{pointKey}, point, nil), all.Commit(pebble.NoSync)); err != nil {
		return d.damaged(err)
	}
	if to.Address-d.flushedAt > maxReplayBytes {
		d.flushedAt = to.Address
		_, _ = d.pebble.AsyncFlush() // It fails only on a read-only database.
	}
	return nil
}

// flush waits until the database's own files have all that is applied, so that a start will not replay it.
func (d *database) flush(ctx context.Context) error {
	flushed, err := d.pebble.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *database) close() error {
	d.inUse.Lock()
	if d.serving.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = d.flush(ctx) // It only shortens the next start.
	}
	return d.pebble.Close()
}

// batch is a set of changes on its way to the log. Pebble's methods for
// building one fail only for an indexed batch.
type batch struct{ pebble *pebble.Batch }

func (d *database) newBatch() batch { return batch{d.pebble.NewBatch()} }

func (b batch) set(key, value []byte)           { _ = b.pebble.Set(key, value, nil) }
func (b batch) delete(key []byte)               { _ = b.pebble.Delete(key, nil) }
func (b batch) deleteRange(lower, upper []byte) { _ = b.pebble.DeleteRange(lower, upper, nil) }
func (b batch) deletePrefix(prefix []byte)      { b.deleteRange(prefix, prefixEnd(prefix)) }
func (b batch) add(key []byte, n int64)         { _ = b.pebble.Merge(key, binary.AppendVarint(nil, n), nil) }
func (b batch) bytes() []byte                   { return b.pebble.Repr() }
func (b batch) close()                          { _ = b.pebble.Close() }

func (b batch) put(key []byte, value record) {
	op := b.pebble.SetDeferred(len(key), value.SizeVT())
	copy(op.Key, key)
	_, _ = value.MarshalToSizedBufferVT(op.Value) // Generated code fails only for foreign message types.
	_ = op.Finish()
}

// sumMerger adds up what batch.add wrote.
var sumMerger = &pebble.Merger{
	Name: "quorate.sum",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		total := sum(parseSum(value))
		return &total, nil
	},
}

type sum int64

func parseSum(value []byte) int64 {
	n, _ := binary.Varint(value)
	return n
}

func (s *sum) MergeNewer(value []byte) error { return s.MergeOlder(value) }

func (s *sum) MergeOlder(value []byte) error {
	*s += sum(parseSum(value))
	return nil
}

func (s *sum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendVarint(nil, int64(*s)), nil, nil
}

type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.Warn(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble would go on as if nothing had failed.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Error("the database cannot go on", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
