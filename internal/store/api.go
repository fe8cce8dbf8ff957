// Package store is a node's disk.
package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/replica"
)

var errUnwritten = errors.New("store: not written yet")

var (
	// ErrDiskDamaged is wrapped by an error which shows that the disk as a whole cannot be trusted.
	ErrDiskDamaged = errors.New("the data folder is damaged")
	// ErrFull is wrapped by a write that was refused for lack of space.
	ErrFull = errors.New("the disk is full")
)

// Options configures a Store. Only Dir and Groups are required.
type Options struct {
	Dir string
	// Groups is the number of groups in the cluster.
	Groups uint32
	Log    *slog.Logger
	// Damaged is told that the disk as a whole is unsound.
	Damaged func(error)
	// Unsound is told that housekeeping or the scrub found one repository damaged.
	Unsound func(repo string)
	// Busy reports that live latency is high, so that housekeeping yields.
	Busy func() bool
	// Turn returns this node's index among a repository's replicas, and their
	// number. Replicas start heavy housekeeping in turns.
	Turn func(repo string) (index, replicas int)
	// History is how long entries, and the objects that they name, are kept. The default is 14 days.
	History time.Duration
	// ScrubEvery is how long the scrub takes to visit every repository. The default is 7 days.
	ScrubEvery time.Duration
	// ReserveBytes is the free space below which writes are refused.
	ReserveBytes uint64
}

// Usage says how full the disk is.
type Usage struct {
	Repositories          uint64
	FreeBytes, TotalBytes uint64
	Writable              bool
}

// Store implements replica.Store.
type Store struct{ replica.Store }

// Open opens or creates the store in a folder.
func Open(Options) (*Store, error) { return nil, errUnwritten }

// SetAside moves the contents of a closed store to a subfolder, which leaves an empty disk.
func SetAside(string) error { return errUnwritten }

// Mark says how far the disk has durably come. Disk is zero on an empty disk.
func (s *Store) Mark() *protocol.Mark { return nil }

// Start durably sets the disk id and raises the start counter.
func (s *Store) Start(uint64) error { return errUnwritten }

// Promises returns every group's promise.
func (s *Store) Promises() map[uint32]*protocol.Epoch { return nil }

// GroupDigest sums protocol.GroupTerm over a group's published positions.
func (s *Store) GroupDigest(uint32) uint64 { return 0 }

// Unfinished lists the repositories that had a recorded entry or the wrong flag at Open.
func (s *Store) Unfinished() []string { return nil }

// Tombstones lists the repositories that were deleted before a time and still have contents.
func (s *Store) Tombstones(before time.Time) ([]string, error) { return nil, errUnwritten }

// Usage never blocks.
func (s *Store) Usage() Usage { return Usage{} }

// Close stops housekeeping and makes every write durable.
func (s *Store) Close() error { return nil }

// Stage takes in the pack that push.Pack describes, verifies its hash, makes it
// durable and checks it by push.Rules. If the same pack is staged or being
// staged, it waits for that and may leave pack unread. After a
// *replica.Missing the pack is staged all the same, and Check tries again; a
// *replica.Rejection is the push's fault.
func (s *Store) Stage(ctx context.Context, repo string, push *protocol.Push, pack io.Reader) error {
	return errUnwritten
}

// Staged returns a staged pack as the client sent it, or replica.ErrNoPack. It waits for a Stage in progress.
func (s *Store) Staged(ctx context.Context, repo string, pack *protocol.Pack) (io.ReadSeekCloser, error) {
	return nil, errUnwritten
}

// Import durably adds a peer's pack, which may be thin, to a shelf, which need
// not be the published one. It fails unless all that the pack refers to is in it or on that shelf.
func (s *Store) Import(ctx context.Context, repo string, shelf uint64, format protocol.ObjectFormat, pack io.Reader) error {
	return errUnwritten
}

// Lacks returns those of ids that a shelf does not hold. What it holds, it holds with all that it refers to.
func (s *Store) Lacks(repo string, shelf uint64, format protocol.ObjectFormat, ids [][]byte) ([][]byte, error) {
	return nil, errUnwritten
}

// SetAsideDamaged checks the published shelf's objects and, unless they are
// sound, sets them all aside so that a fresh copy can replace them.
func (s *Store) SetAsideDamaged(ctx context.Context, repo string) error { return errUnwritten }

// Read is View, with the methods that bulk streams need.
func (s *Store) Read(repo string) (*View, error) { return nil, errUnwritten }

// View implements replica.View.
type View struct{ replica.View }

// Snapshot returns the state, the references and those entries past after that are still kept.
func (v *View) Snapshot(after uint64) (*protocol.Snapshot, error) { return nil, errUnwritten }

// Verify recomputes the digest from the references, and checks every object's
// hash and connectivity. What it finds wraps replica.ErrDamaged.
func (v *View) Verify(ctx context.Context) error { return errUnwritten }

// WritePack writes a thin pack of what wants reach and haves do not. Haves that are not here are ignored.
func (v *View) WritePack(ctx context.Context, w io.Writer, wants, haves [][]byte) error {
	return errUnwritten
}

// GitDir lays the view out for stock Git. It outlives the view, which should be closed early.
func (v *View) GitDir() (*GitDir, error) { return nil, errUnwritten }

// GitDir is a throw-away bare repository with one view's references, HEAD and objects.
type GitDir struct{ Path string }

// Close removes it.
func (d *GitDir) Close() error { return nil }

// TempDir is a scratch folder that Open empties.
func (s *Store) TempDir() string { return "" }

// Repos calls each, in order of name, for the repositories past after that have the prefix.
func (s *Store) Repos(prefix, after string, each func(name string, row *protocol.Row) bool) error {
	return errUnwritten
}
