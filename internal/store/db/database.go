// Package db is a node's Pebble database: its keys, its records and the way to read them.
//
// Invariants:
//   - Only the log writes, through Apply, and only what is synced.
//     So the database may lag behind the writes that have returned.
//   - It holds no object's content, so a purge need not rewrite it.
package db

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/git/pack"
	"quorate/internal/process/telemetry"
	"quorate/internal/store/wal"
)

const (
	// pebbleFormat is pinned, so that a newer Pebble never upgrades a folder by itself.
	pebbleFormat pebble.FormatMajorVersion = 24
	// maxReplayBytes bounds how much of the log a start reads.
	maxReplayBytes = 256 << 20
	closeTimeout   = 5 * time.Second
)

var (
	// ErrDamaged is wrapped by an error which shows that the disk as a whole cannot be trusted.
	ErrDamaged = errors.New("the data folder is damaged")
	// ErrAbsent says that a folder which is opened read-only has no database.
	ErrAbsent = pebble.ErrDBDoesNotExist
	// ErrStop ends a scan early, without an error.
	ErrStop = errors.New("stop")
)

// Options configures a DB.
type Options struct {
	FS  vfs.FS
	Dir string
	// Lock is from the function Lock.
	Lock *pebble.Lock
	Log  *slog.Logger
	// ReadOnly keeps what Apply is given in memory.
	ReadOnly bool
	// Damaged is told, once, of damage that is found after Serve.
	Damaged func(error)
}

// Record is a message that the database holds.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// DB is Pebble without a log of its own. Only Apply writes to it.
type DB struct {
	pebble *pebble.DB
	files  vfs.FS
	dir    string
	pacer  *pacer
	// reader is pebble, or an overlay if that is read-only.
	reader pebble.Reader
	// inUse is locked for good at close, as Pebble panics if it is used after.
	inUse sync.RWMutex
	// serving is set once Open has succeeded; before that, Open returns the damage.
	serving atomic.Bool
	report  func(error)
	// applying is Apply's. In Pebble's pool its large buffer would go to small batches.
	applying *pebble.Batch
	merger   merger
	// flushedAt is the log address at which Apply last asked for a flush.
	flushedAt uint64
	// The database has the log up to applied, and its own files have it up to flushed at least.
	applied, flushed atomic.Uint64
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

// Lock takes the lock of the database in dir, which stands for the whole data folder.
func Lock(disk vfs.FS, dir string) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(dir, disk)
	switch {
	case err == nil:
		return lock, nil
	case errors.Is(err, syscall.EAGAIN), err.Error() == "lock held by current process":
		return nil, fmt.Errorf("a running node has it open: %w", err)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	default:
		return nil, err
	}
}

// Open opens or creates a database.
func Open(o Options) (*DB, error) {
	// Writes stop when this many memtables are full. The last one is seldom needed, so the share pays for the others.
	const memtables = 4
	// Pebble keeps a spare one too, however little is written. Larger ones save few writes to tables, and take longer to flush.
	const maxMemtableBytes = 32 << 20
	d := &DB{report: o.Damaged, dir: o.Dir, pacer: newPacer(min(memory.Memtables.Bytes()/(memtables-1), maxMemtableBytes))}
	d.files = watchedFS{o.FS, d}
	options := &pebble.Options{
		Lock: o.Lock, ReadOnly: o.ReadOnly,
		FS: d.files, FormatMajorVersion: pebbleFormat, DisableWAL: true, Merger: SumMerger, Logger: pebbleLog{o.Log},
		// Memtables count against the cache.
		CacheSize:    memory.Database.Bytes() + memory.Memtables.Bytes(),
		MemTableSize: uint64(d.pacer.memtableBytes), MemTableStopWritesThreshold: memtables,
		// Each flush has keys of most repositories, so a compaction out of level 0 rewrites all of the next
		// level. That level is kept small, and four flushes, which this threshold stands for, go in at once.
		L0CompactionThreshold: 8, L0StopWritesThreshold: 200, LBaseMaxBytes: 64 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = d.Damaged(info.Details) },
			FlushBegin:     d.pacer.flushBegan, FlushEnd: d.pacer.flushEnded,
			// Pebble calls this on the goroutine that is about to wait.
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { loop.Detach() },
			BackgroundError: func(err error) {
				o.Log.Warn("the database's background work failed", "error", err)
				time.Sleep(100 * time.Millisecond) // Pebble tries again at once. It holds its mutex, which reads seldom need.
			},
		},
	}
	options.Experimental.CompactionScheduler = d.pacer.compactions
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].IndexBlockSize = 256 << 10 // One index for a table, not two levels of them.
	var err error
	if !o.ReadOnly {
		err = rewriteManifests(d.files, o.Dir)
	}
	if err == nil {
		d.pebble, err = pebble.Open(o.Dir, options)
	}
	// Pebble does not mark all the ways in which its files can be wrong. What the system did not refuse is damage.
	var refusal syscall.Errno
	switch {
	case err == nil && o.ReadOnly:
		d.applying = d.pebble.NewIndexedBatch()
		d.reader = &overlay{Batch: d.applying}
		return d, nil
	case err == nil:
		d.reader, d.applying = d.pebble, d.pebble.NewBatch()
		return d, nil
	case errors.Is(err, ErrAbsent), errors.As(err, &refusal) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged):
		return nil, err
	default:
		return nil, d.Damaged(err)
	}
}

// Serve says that the store has opened. From now on damage is also reported to Options.Damaged.
func (d *DB) Serve() { d.serving.Store(true) }

// Damaged reports that the disk is unsound, and returns the error to pass on.
func (d *DB) Damaged(cause error) error {
	err := fmt.Errorf("%w: %w", ErrDamaged, cause)
	if d.serving.Swap(false) {
		go d.report(err) // It may close the store.
	}
	return err
}

func (d *DB) check(err error) error {
	if err != nil && !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || pack.Unreadable(err)) {
		return d.Damaged(err)
	}
	return err
}

// Decode takes a value that is malformed for damage.
func (d *DB) Decode(value []byte, into Record) error {
	if err := into.UnmarshalVT(value); err != nil {
		return d.Damaged(err)
	}
	return nil
}

// Get reads one record.
func (d *DB) Get(key []byte, into Record) (found bool, err error) {
	return d.Value(key, func(value []byte) error { return d.Decode(value, into) })
}

// Value calls use with a key's value, if it has one. The bytes are valid only during the call.
func (d *DB) Value(key []byte, use func(value []byte) error) (found bool, err error) {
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
	return true, use(value)
}

// Scan calls each for every key with a prefix, without it.
func (d *DB) Scan(prefix []byte, each func(rest, value []byte) error) error {
	return d.Between(prefix, PrefixEnd(prefix), func(key, value []byte) error { return each(key[len(prefix):], value) })
}

// LastKey returns the last key from lower to before upper, or nil.
func (d *DB) LastKey(lower, upper []byte) (key []byte, err error) {
	if !d.inUse.TryRLock() {
		return nil, wal.ErrClosed
	}
	defer d.inUse.RUnlock()
	it, err := d.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	if it.Last() {
		key = slices.Clone(it.Key())
	}
	return key, d.check(it.Close())
}

// Between calls each for the keys from lower to before upper, from one snapshot.
func (d *DB) Between(lower, upper []byte, each func(key, value []byte) error) error {
	if !d.inUse.TryRLock() {
		return wal.ErrClosed
	}
	defer d.inUse.RUnlock()
	it, err := d.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	var steps loop.Steps
	for it.First(); it.Valid() && err == nil; it.Next() {
		steps.Take()
		var value []byte
		value, err = it.ValueAndErr()
		if err == nil {
			err = each(it.Key(), value)
		}
	}
	if closing := it.Close(); err == nil || errors.Is(err, ErrStop) {
		err = closing
	}
	return d.check(err)
}

// Sequence calls each for the keys that are a prefix and then a number, from one number to before another. It takes no snapshot.
func (d *DB) Sequence(prefix []byte, from, to uint64, each func(value []byte) error) error {
	// An iterator seeks in every level of the database. A lookup ends at the first that has the key, which for a recent one is memory.
	const maxLookups = 4
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clip(prefix), n) }
	if to-from > maxLookups {
		return d.Between(key(from), key(to), func(_, value []byte) error { return each(value) })
	}
	for n := from; n < to; n++ {
		if _, err := d.Value(key(n), each); errors.Is(err, ErrStop) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Point returns how much of the log the database has.
func (d *DB) Point() (p wal.Point, err error) {
	err = d.Scan([]byte{PointKey}, func(_, value []byte) error {
		if _, err := binary.Decode(value, binary.BigEndian, &p); err != nil {
			return d.Damaged(err)
		}
		return nil
	})
	d.flushedAt = p.Address
	d.applied.Store(p.Address)
	return p, err
}

// Apply is wal.Options.Apply.
func (d *DB) Apply(batches [][]byte, to wal.Point) error {
	all := d.applying
	if err := d.merger.merge(batches, Batch{all}); err != nil {
		return d.Damaged(err)
	}
	if all.Indexed() {
		return nil // It is the overlay.
	}
	defer all.Reset()
	d.pacer.unflushedBytes.Add(int64(all.Len()))
	point := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), to.Address), to.Writes)
	if err := errors.Join(all.Set([]byte{PointKey}, point, nil), all.Commit(pebble.NoSync)); err != nil {
		return d.Damaged(err)
	}
	d.applied.Store(to.Address)
	if to.Address-d.flushedAt > maxReplayBytes {
		loop.Detach()
		d.flushedAt = to.Address
		_, _ = d.pebble.AsyncFlush() // It fails only on a read-only database.
	}
	return nil
}

// Flush waits until the database's own files have all that is applied, so that a start will not replay it.
func (d *DB) Flush(ctx context.Context) error {
	loop.Detach()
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

// FlushThrough is Flush, unless an earlier call has covered the log up to an address.
// Each flush makes a table that compaction must write again, so there should be few.
func (d *DB) FlushThrough(ctx context.Context, address uint64) error {
	if d.flushed.Load() >= address {
		return nil
	}
	applied := d.applied.Load()
	err := d.Flush(ctx)
	if err == nil {
		d.flushed.Store(applied)
	}
	return err
}

// Close waits for the reads in progress. Later ones fail.
func (d *DB) Close() error {
	d.inUse.Lock()
	if d.serving.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = d.Flush(ctx) // It only shortens the next start.
	}
	return d.pebble.Close()
}

type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.Warn(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble would go on as if nothing had failed.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Error("the database cannot go on", "error", fmt.Sprintf(format, args...))
	telemetry.Exit()
}
