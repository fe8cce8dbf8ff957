// Package store is a node's disk: a log, a Pebble database and ordinary Git packs.
//
// Every write is one frame of the log (package wal), which reaches the
// database after it is synced. A repository in use also has a state in memory,
// which each write replaces and never changes. So a view is a pointer, and
// reads wait for no write.
//
// This package ties the parts together, one change of one repository at a time:
//
//	wal, db      the log, and the database that follows it
//	refs         references, read from the database as they are needed
//	objects      the way of an object from the log to a pack
//	staged       large packs that no repository has yet
//	ancestry     the commits that a push advertisement names
//	gitdir       stock Git, in throw-away repositories
//	maintenance  when background work runs
//	disk, space  the file system, and how full it is
//
// These are its clients. Each sees only the Core that it declares, which the file of its name here provides:
//
//	changelog    the list of the disk's changes, for the feed
//	forks        packs that a family of repositories shares
//	purge        destroying what a repository has lost
//	quarantine   what was set aside for an operator
//
// docs/storage.md has the layout.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"quorate/internal/base/cache"
	"quorate/internal/base/memory"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/changelog"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/forks"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/purge"
	"quorate/internal/store/quarantine"
	"quorate/internal/store/space"
	"quorate/internal/store/staged"
	"quorate/internal/store/wal"
)

var (
	// ErrDiskDamaged is wrapped by an error which shows that the disk as a whole cannot be trusted.
	ErrDiskDamaged = db.ErrDamaged
	// ErrFull is wrapped by a write that was refused for lack of space.
	ErrFull = space.ErrFull

	errReadOnly = fmt.Errorf("%w: the store is read-only until there is room", ErrFull)
)

// Store implements replica.Store.
type Store struct {
	options Options
	temp    string
	// format is the version in the folder's stamp. Stamping guards it once the store has started.
	format   uint32
	stamping sync.Mutex
	// oldStamp says that the stamp was of an earlier format, or had no checksum.
	oldStamp bool
	// horizon is set when the store opens: it had trimmed no entry of that time or later.
	horizon    time.Time
	disk       *disk.Disk
	lock       *pebble.Lock
	db         *db.DB
	log        *wal.Log
	space      space.Meter
	inodesLog  rate.Sometimes
	repos      *cache.Cache[string, *repo]
	staged     *staged.Area
	purges     *purge.Purger
	forks      *forks.Forks
	quarantine *quarantine.Area
	keeper     keeper
	tasks      *maintenance.Scheduler
	changes    *changelog.Log
	objects    *objects.Shared
	graph      *graph.Cache
	sharedDirs sharedDirs
	browsing   *browse.Cache
	findings   objects.Findings
	// shortReadBytes is what all shortReads have reserved.
	shortReadBytes atomic.Int64
	awake          awakeRepos
	// held maps a heldKey to a *heldPush.
	held sync.Map

	// ctx ends at Close.
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	close   func() error

	// boot holds the disk id and the start counter, and watermark what Watermark last returned.
	boot, watermark atomic.Pointer[pb.Watermark]
	digests         []atomic.Uint64
	// doubled is set if the groups had been doubled since the promises were stored.
	doubled bool
	// existing counts repositories, and byGroup those of each group.
	existing atomic.Int64
	byGroup  []atomic.Int32
	// names counts the repositories with the deleted and purged ones, all of which the scrub visits.
	names      atomic.Int64
	unfinished []string
	// eras counts removals of objects, in any repository.
	eras atomic.Uint64

	mu       sync.Mutex
	promises map[uint32]*pb.Epoch
	// newPromises has the groups whose promise the map was not yet seen to have reached.
	newPromises map[uint32]bool
}

var _ replica.Store = (*Store)(nil)

// Open opens or creates the store in a folder. On a full disk the store is
// read-only until it is closed, and every write fails with ErrFull.
func Open(options Options) (*Store, error) {
	s := &Store{
		options: options.withDefaults(), promises: map[uint32]*pb.Epoch{}, newPromises: map[uint32]bool{},
		inodesLog: rate.Sometimes{Interval: time.Minute},
		graph:     graph.NewCache(), browsing: browse.NewCache(memory.Browsing.Bytes()),
	}
	s.temp, s.disk = cmp.Or(s.options.exportTo, s.path(disk.TempDir)), disk.New(s.options.fs)
	s.objects = &objects.Shared{
		Disk: s.disk, Log: logReader{s}, ZoneBytes: s.options.zoneBytes, Cache: pack.NewCache(memory.Objects.Bytes()),
	}
	s.meterWrites()
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.close = sync.OnceValue(s.shutDown)
	s.repos = s.newRepoCache()
	s.keeper.init()
	s.tasks = maintenance.New(s.ctx, maintenance.Options{Log: s.options.Log, Overtaken: overtaken, Damaged: s.options.Unsound})
	if err := s.open(); err != nil {
		_ = s.Close() // The first error says more.
		if errors.Is(err, wal.ErrDamaged) {
			err = fmt.Errorf("%w: %w", ErrDiskDamaged, err)
		}
		return nil, fmt.Errorf("opening %s: %w", options.Dir, space.AsFull(err))
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if err := s.checkStamp(); err != nil {
		return err
	}
	if err := s.claimFolder(); err != nil {
		return err
	}
	if s.options.readOnly {
		s.space.Refusal = errReadOnly
	}
	s.db, err = db.Open(db.Options{
		FS: s.options.fs, Dir: s.path(disk.DatabaseDir), Lock: s.lock, Log: s.options.Log,
		ReadOnly: s.options.readOnly, Damaged: s.options.Damaged,
	})
	switch {
	case errors.Is(err, db.ErrAbsent) && s.options.exportTo == "" && s.room() != nil:
		return fmt.Errorf("%w: there is no database yet, and no room for one", ErrFull)
	case errors.Is(err, db.ErrAbsent): // It was asked to read only.
		return fmt.Errorf("%w: it has no database", ErrDiskDamaged)
	case err != nil:
		return err
	}
	from, err := s.db.Point()
	if err != nil {
		return err
	}
	s.log, err = wal.Open(wal.Options{
		Disk: s.disk, Dir: s.path(disk.LogDir), ZoneBytes: s.options.zoneBytes, Apply: s.db.Apply, Synced: s.synced,
		ZeroedBytes: s.options.zeroedBytes(), Refusal: s.space.Refusal,
	}, from)
	if err != nil {
		return err
	}
	if s.options.exportTo != "" { // It needs none of what follows, which tidies the folder.
		return nil
	}
	for _, step := range []func() error{s.loadNode, s.loadHorizon, s.loadRows, s.loadChangeLog, s.loadPurges, s.loadTasks, s.loadStaged} {
		if err := step(); err != nil {
			return err
		}
	}
	s.forks, s.quarantine = forks.New(forksCore{s}, s.purges), s.newQuarantine()
	s.db.Serve()
	return nil
}

// logReader reads recent objects.
type logReader struct{ store *Store }

func (l logReader) ReadAt(p []byte, address int64) (int, error) {
	switch err := l.store.log.ReadAt(p, uint64(address)); {
	case err == nil:
		return len(p), nil
	case errors.Is(err, wal.ErrGone):
		return 0, fmt.Errorf("%w: %w", git.ErrDamaged, err)
	default:
		return 0, err
	}
}

func (s *Store) loadNode() error {
	boot := &pb.Watermark{}
	if _, err := s.db.Get([]byte{db.BootKey}, boot); err != nil {
		return err
	}
	s.boot.Store(boot)
	return s.loadPromises()
}

func (s *Store) loadRows() error {
	s.digests, s.byGroup = make([]atomic.Uint64, s.groups()), make([]atomic.Int32, s.groups())
	return s.scanRows([]byte{db.RowKeys}, func(name string, row *pb.Row) {
		s.account(name, nil, row.State)
		s.tellNames(name, nil, row)
		if row.Recorded != nil || row.Diverged {
			s.unfinished = append(s.unfinished, name)
		}
	})
}

// account keeps up what depends on every repository's state.
func (s *Store) account(name string, from, to *pb.State) {
	s.digests[s.group(name)].Add(protocol.GroupTerm(name, to) - protocol.GroupTerm(name, from))
	s.names.Add(int64(min(to.GetPosition(), 1)) - int64(min(from.GetPosition(), 1)))
	if protocol.IsStage(name) {
		return
	}
	if protocol.Exists(to) && !protocol.Exists(from) {
		s.existing.Add(1)
		s.byGroup[s.group(name)].Add(1)
	} else if protocol.Exists(from) && !protocol.Exists(to) {
		s.existing.Add(-1)
		s.byGroup[s.group(name)].Add(-1)
	}
	if s.options.Expiring != nil && protocol.ExpiresAfter(from)+protocol.ExpiresAfter(to) > 0 {
		s.options.Expiring(name, to)
	}
	if s.options.Undelivered != nil && (protocol.HasUndelivered(from) || protocol.HasUndelivered(to)) {
		s.options.Undelivered(name, to)
	}
}

// Watermark says how far the disk has durably come. Disk is zero on an empty disk. Callers share the result.
func (s *Store) Watermark() *pb.Watermark {
	boot, writes, w := s.boot.Load(), s.log.Durable().Writes, s.watermark.Load()
	if w == nil || w.Disk != boot.Disk || w.Starts != boot.Starts || w.Writes != writes {
		w = &pb.Watermark{Disk: boot.Disk, Starts: boot.Starts, Writes: writes}
		s.watermark.Store(w)
	}
	return w
}

// SyncDelay returns how long the log's write in progress has taken, or zero. It does not block.
func (s *Store) SyncDelay() time.Duration { return s.log.SyncDelay() }

// Start durably sets the disk id and raises the start counter. Only then does
// maintenance begin: its writes raise the watermark, which must stand still while
// the disk is examined, or peers would hear of a later one and call the disk old.
//
// A read-only store can only keep its id. It writes nothing, so its watermark stays true.
func (s *Store) Start(disk uint64) error {
	if s.options.readOnly && disk == s.boot.Load().Disk {
		s.workers.Go(s.awaitRoom)
		return nil
	}
	boot := &pb.Watermark{Disk: disk, Starts: s.boot.Load().Starts + 1}
	if err := s.setDurably([]byte{db.BootKey}, boot); err != nil {
		return space.AsFull(err)
	}
	s.boot.Store(boot)
	if err := cmp.Or(s.saveDoubling(), s.saveHorizon(), s.upgrade()); err != nil {
		return space.AsFull(err)
	}
	if !s.options.still {
		s.startMaintenance()
	}
	return nil
}

// setDurably sets a key that is read only when the store opens.
func (s *Store) setDurably(key []byte, value db.Record) error {
	if err := s.space.Allows(space.Last, 0); err != nil {
		return err
	}
	return s.write(inLog, func(b db.Batch) error { b.Put(key, value); return nil })
}

// write changes keys that no state holds.
func (s *Store) write(how durability, fill func(db.Batch) error) error {
	b := s.db.NewBatch()
	defer b.Close()
	err := fill(b)
	if err == nil {
		_, err = s.submit(how, "", b)
	}
	return err
}

// submit gives the log a batch, and returns the address after it. Owner is the repository that it changes, if one.
func (s *Store) submit(how durability, owner string, b db.Batch) (end uint64, err error) {
	switch how {
	case durably:
		return s.log.Commit("", b.Bytes())
	case inLog:
		return s.log.AppendDurably("", b.Bytes())
	default:
		return s.log.Append(owner, b.Bytes())
	}
}

// Sync implements replica.Store.
func (s *Store) Sync() error {
	_, err := s.log.Commit("", nil)
	return err
}

// Unfinished lists the repositories that had a recorded entry or the diverged flag at Open.
func (s *Store) Unfinished() []string { return s.unfinished }

// Close stops maintenance and makes every write durable. Later calls of other methods fail.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() (err error) {
	s.stop()
	s.workers.Wait()
	s.tasks.Wait()
	if s.log != nil {
		err = s.log.Close()
		s.deleteRetired(func(objects.Retired) bool { return false })
	}
	if s.db != nil {
		err = errors.Join(err, s.db.Close())
	}
	s.disk.Close()
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}
