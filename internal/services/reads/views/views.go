// Package views opens a node's repositories for the services on its streams.
//
// No view is given of a replica that is known to have diverged, and damage that
// comes to light is reported to the replica, which has it repaired.
package views

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

const (
	// AwaitFor is how long a read waits for the replica to reach its position.
	AwaitFor = 3 * time.Second
	// A repository that Git stumbles on is verified at most once in suspectEvery.
	suspectEvery = time.Minute
)

var errDiverged = errors.New("the replica has diverged, and awaits repair")

// Replica is the node's replica.
type Replica interface {
	// Await waits until the replica is current for repo, at position least or later.
	Await(ctx context.Context, repo string, least uint64) error
	// Damaged has the replica check repo, and repair it.
	Damaged(repo string)
}

// Opener gives views of a node's store. It is safe for concurrent use.
type Opener struct {
	Store   *store.Store
	Replica Replica
	Log     *slog.Logger

	// ctx and background are for verifications that outlive a stream.
	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	mu sync.Mutex
	// suspects holds when each was verified, and verifying allows one at a time.
	suspects  map[string]time.Time
	verifying bool
}

// New returns an opener, which must be closed.
func New(s *store.Store, r Replica, log *slog.Logger) *Opener {
	o := &Opener{Store: s, Replica: r, Log: log, suspects: map[string]time.Time{}}
	o.ctx, o.stop = context.WithCancel(context.Background())
	return o
}

// Close returns once the store is no longer in use. The services must have stopped.
func (o *Opener) Close() {
	o.stop()
	o.background.Wait()
}

// Await waits a while for the replica to be current at the least position.
func (o *Opener) Await(ctx context.Context, at *streamspb.At, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return o.Replica.Await(ctx, at.GetRepo(), at.GetMin())
}

// With calls use with a view that is at the least position.
func (o *Opener) With(at *streamspb.At, use func(*store.View) error) error {
	return o.open(at.GetRepo(), func(view *store.View) error {
		if err := trusted(view.Row()); err != nil {
			return err
		}
		if position := view.Row().GetState().GetPosition(); position < at.GetMin() {
			return fmt.Errorf("the replica is at position %d, not yet at %d", position, at.GetMin())
		}
		return use(view)
	})
}

// Verify checks all of one repository.
func (o *Opener) Verify(ctx context.Context, repo string) (*pb.State, error) {
	return o.VerifySince(ctx, repo, time.Time{})
}

// VerifySince is store.View.VerifySince for one repository.
func (o *Opener) VerifySince(ctx context.Context, repo string, since time.Time) (state *pb.State, err error) {
	err = store.UnlessOvertaken(func() error {
		return o.open(repo, func(view *store.View) error {
			state = view.Row().GetState()
			if err := trusted(view.Row()); err != nil {
				return err
			}
			return view.VerifySince(ctx, since)
		})
	})
	return state, err
}

// IsFinding reports whether an error of Verify says something of the replica's data. Any other is a failure of the check.
func IsFinding(err error) bool {
	return errors.Is(err, git.ErrDamaged) || errors.Is(err, store.ErrGap) || errors.Is(err, errDiverged)
}

func (o *Opener) open(repo string, use func(*store.View) error) (err error) {
	if err := protocol.ValidStoredName(repo); err != nil {
		return err
	}
	defer func() { o.Report(repo, err) }()
	view, err := o.Store.Read(repo)
	if err != nil {
		return err
	}
	defer view.Close()
	return use(view)
}

// trusted returns an error if a row shows that its repository cannot be served.
func trusted(row *pb.Row) error {
	if row.GetDiverged() {
		return errDiverged
	}
	if !protocol.IsSealed(row.GetState()) {
		return fmt.Errorf("%w: its state does not match its id", git.ErrDamaged)
	}
	return nil
}

// Snapshot returns a view's state and references, which it has checked against each other.
func Snapshot(view *store.View) (*pb.Snapshot, error) {
	snapshot, err := view.Snapshot()
	if err != nil {
		return nil, err
	}
	if !protocol.MatchesDigest(snapshot.State, snapshot.Refs) {
		return nil, fmt.Errorf("%w: its references do not match their digest", git.ErrDamaged)
	}
	return snapshot, nil
}

// Report tells the replica if err shows that repo is damaged.
func (o *Opener) Report(repo string, err error) {
	if errors.Is(err, git.ErrDamaged) {
		o.Log.Error("found damage", "repo", repo, "error", err)
		o.Replica.Damaged(repo)
	}
}

// Suspect verifies repo in the background. Git's failure alone may be for lack
// of memory or space, and is no reason to set a replica aside.
func (o *Opener) Suspect(repo string, why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.suspects, func(_ string, at time.Time) bool { return time.Since(at) >= suspectEvery })
	if _, recent := o.suspects[repo]; recent || o.verifying {
		return
	}
	o.Log.Warn("verifying a repository that Git could not read", "repo", repo, "error", why)
	o.suspects[repo], o.verifying = time.Now(), true
	o.background.Go(func() {
		_, _ = o.Verify(o.ctx, repo) // It reports what it finds.
		o.mu.Lock()
		defer o.mu.Unlock()
		o.verifying = false
	})
}

// HoldsTips tells a want that is no object from a reference whose object is lost.
func (o *Opener) HoldsTips(repo string, view *store.View, wants [][]byte) error {
	meta := view.Row().GetState().GetMeta()
	lacking, err := o.Store.Lacks(repo, meta.GetStorageId(), meta.GetFormat(), wants)
	if err != nil || len(lacking) == 0 {
		return err
	}
	var lost error
	missing := git.SetOf(lacking)
	err = view.Refs("", func(ref *pb.Ref) bool {
		if missing.Has(ref.Id) {
			lost = fmt.Errorf("git cannot find %q", ref.Name)
		}
		return lost == nil
	})
	if lost != nil {
		o.Suspect(repo, lost)
	}
	return errors.Join(err, lost)
}
