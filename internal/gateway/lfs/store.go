package lfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
)

const (
	// ownFolder has what gateways keep in a store besides the files and the ledgers.
	ownFolder = "@store"
	// A gateway looks at its store each watchGap, and reports one that has not answered in watchTime.
	watchGap, watchTime = 3 * time.Second, 10 * time.Second
	// noStore is the mark that a gateway reports if it has no store.
	noStore = "none"
)

// Store is where the files are. It is opened for each use, as a gateway must take pushes even while it is out of reach.
// It is safe for concurrent use.
type Store struct {
	Membership
	// files is nil if the gateway has no store.
	files    *bucket.Shared
	location string

	marks    *clustermap.Table[string]
	adopting chan struct{}
	search   search
	// searchAgain is for the first upload, which believes no earlier search.
	searchAgain sync.Once
	enrolled    atomic.Bool

	runs      *clustermap.Table[[]string]
	questions *clustermap.Table[question]
	runMu     sync.Mutex
	run       run
	seat      seat

	lists listCache
	seen  atomic.Pointer[sighting]
}

// Membership is what a Store needs of the cluster.
type Membership struct {
	Control *clustermap.Client
	// Cluster tells this cluster from any other that uses the store, other than a copy of its disks.
	Cluster string
	// Gateway is this one's name, and State its state folder.
	Gateway, State string
	// SendsElsewhere says that the gateway has an lfs_url, and so needs no store.
	SendsElsewhere bool
	// Leads reports whether the cluster is the primary.
	Leads func() bool
	// HasFiles reports whether any repository has a table of files.
	HasFiles func(context.Context) (bool, error)
}

// NewStore takes a folder or an S3 URL, or nothing if the gateway has no store.
func NewStore(location string) *Store {
	s := &Store{location: location, adopting: make(chan struct{}, 1)}
	if location != "" {
		s.files = bucket.Share(location)
	}
	return s
}

// Join comes before any use but Check.
func (s *Store) Join(m Membership) {
	s.Membership = m
	s.marks, s.runs = clustermap.NewTable[string](m.Control, clustermap.LFSTable), clustermap.NewTable[[]string](m.Control, runTable)
	s.questions = clustermap.NewTable[question](m.Control, witnessTable)
}

// Check says why the store cannot be opened, if the gateway has one.
func (s *Store) Check(ctx context.Context) error {
	store, err := s.open(ctx)
	if err == nil {
		store.Close()
	} else if errors.Is(err, gateway.ErrNoLFS) {
		return nil
	}
	return err
}

// open returns whatever is at the store's location now. That is enough for reading a file, whose key has a random part.
func (s *Store) open(ctx context.Context) (bucket.Files, error) {
	if s.files == nil {
		return nil, gateway.ErrNoLFS
	}
	store, err := s.files.Open(ctx)
	if err != nil {
		return nil, fmt.Errorf("lfs_store: %w", err)
	}
	return store, nil
}

// openOwn is open for one who is about to confirm a file or to delete one. Restores says that the operator is bringing the files.
func (s *Store) openOwn(ctx context.Context, restores bool) (bucket.Files, error) {
	store, err := s.open(ctx)
	if err != nil {
		return nil, err
	}
	if err = s.requireOwn(ctx, store, restores); err == nil {
		err = s.enrol(ctx, store)
	}
	if err != nil {
		store.Close()
		return nil, err
	}
	return store, nil
}

// sighting is what a look at the store has found.
type sighting struct {
	marks []string
	fault string
}

// Describe returns what is wrong with the store that this gateway sees, if anything, in words that follow the gateway's name.
// Until the cluster has recorded a mark it returns that store's too, for comparing with the other gateways'.
func (s *Store) Describe() (marks []string, fault string) {
	_, inUse := s.recordedMark()
	switch seen, lacks := s.seen.Load(), s.files == nil && !s.SendsElsewhere; {
	case lacks && inUse:
		return nil, "has no lfs_store, though the cluster keeps files of Git LFS"
	case lacks:
		return []string{noStore}, ""
	case seen == nil:
		return nil, ""
	case inUse:
		return nil, seen.fault
	default:
		return seen.marks, seen.fault
	}
}

// KeepWatching runs until ctx ends.
func (s *Store) KeepWatching(ctx context.Context) {
	for ended := s.files == nil; !ended; ended = wake.After(ctx, wake.OnBeat(watchGap)) != nil {
		var seen sighting
		var err error
		if seen.marks, err = s.look(ctx); err != nil && !errors.Is(err, errUndecided) && ctx.Err() == nil {
			seen.fault = fmt.Sprintf("cannot use its store of Git LFS, %s: %.500v", s.location, err)
		}
		if last := s.seen.Swap(&seen); seen.fault != "" && (last == nil || last.fault == "") {
			slog.Error("this gateway " + seen.fault)
		}
	}
}

func (s *Store) look(ctx context.Context) (marks []string, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, watchTime, errors.New("it does not answer"))
	defer cancel()
	store, err := s.open(ctx)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	if _, inUse := s.recordedMark(); !inUse {
		if err := s.takeSeatIfUnused(ctx, store); err != nil {
			slog.Debug("this gateway is not yet confirmed in the store of Git LFS", "error", err)
		}
		return s.ensureMarks(ctx, store, false)
	} else if err := s.checkMark(ctx, store); err != nil {
		return nil, err
	}
	// None keeps this gateway from serving, and whoever depends on one makes it again. A follower may have no right to write.
	if err := errors.Join(s.enrol(ctx, store), s.showRun(ctx, store), s.confirmOthers(ctx)); err != nil {
		slog.Debug("this gateway is not yet registered in the store of Git LFS", "error", err)
	}
	return nil, nil
}
