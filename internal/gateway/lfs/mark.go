package lfs

// A folder whose share is not mounted looks like a new store, and so does a mistyped path in a bucket. A store therefore has a mark:
// an empty file with a random name. Before a cluster confirms its first upload, it records in control the mark that its gateways see.
// From then on a gateway confirms and deletes files only in a store that has that mark.
//
// Invariants:
//   - The record is written once, and regions share it.
//   - No gateway marks a store once there is a record. Only the operator can say that a store is lost for good.
//   - Release 0.8.0 kept no record. So an unused store is marked or recorded only if the cluster has no files, or the operator is restoring them.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/bucket"
)

const (
	// markRow is the record, in clustermap.LFSTable.
	markRow    = "store"
	markPrefix = "mark-"
	// operatorsMark is the one by which the operator says that an unused store is the right one, if there is no record.
	operatorsMark = markPrefix + "new"
	// rollCallTime is how long the first upload waits for gateways that are down.
	rollCallTime = 2 * time.Second
	// searchLasts is how long it is believed that the cluster has no files. A gateway of release 0.8.0 may take an upload meanwhile.
	searchLasts = time.Minute
)

var errUndecided = errors.New("this gateway has yet to find out whether its store of Git LFS is a new one, try again shortly")

func errNotOwn(mark string) error {
	return fmt.Errorf("lfs_store is not the store that has this cluster's files, as it lacks %s: mount it, or correct the setting. "+
		"If that store is lost for good, make an empty file of that name in the new one", path.Join(ownFolder, mark))
}

func (s *Store) recordedMark() (mark string, inUse bool) {
	if s.marks == nil {
		return "", false
	}
	return s.marks.Get(markRow)
}

// checkMark fails if the cluster has a store, and it is another.
func (s *Store) checkMark(ctx context.Context, store bucket.Files) error {
	mark, inUse := s.recordedMark()
	if !inUse {
		return nil
	}
	_, err := store.Stat(ctx, path.Join(ownFolder, mark))
	if errors.Is(err, fs.ErrNotExist) {
		return errNotOwn(mark)
	}
	return err
}

// requireOwn is checkMark, but makes this store the cluster's if that has none.
func (s *Store) requireOwn(ctx context.Context, store bucket.Files, restores bool) error {
	if _, inUse := s.recordedMark(); !inUse && s.Leads() {
		if err := s.adopt(ctx, store, restores); err != nil {
			return err
		}
	}
	return s.checkMark(ctx, store)
}

// adopt records the store's mark, if no gateway sees another.
func (s *Store) adopt(ctx context.Context, store bucket.Files, restores bool) error {
	select {
	case s.adopting <- struct{}{}:
		defer func() { <-s.adopting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if _, inUse := s.recordedMark(); inUse {
		return nil
	}
	marks, err := s.ensureMarks(ctx, store, restores)
	if err != nil || len(marks) == 0 { // It has just ceased to lead.
		return cmp.Or(err, errUndecided)
	}
	if !restores && !slices.Contains(marks, operatorsMark) {
		// The mark may date from when the cluster had no files, and a gateway of release 0.8.0 may have put some elsewhere since.
		s.searchAgain.Do(s.search.forget)
		if err := s.checkNotEmptied(ctx, store); err != nil {
			return err
		}
	}
	roll, err := s.Control.RollCall(ctx, rollCallTime)
	if err != nil {
		return fmt.Errorf("a cluster's first upload needs control: %w", err)
	}
	for name, p := range roll {
		if p.Up && name != s.Gateway && len(p.LFSMarks) > 0 && !p.SharesLFSMark(marks) && !p.SharesLFSMark([]string{noStore}) {
			return fmt.Errorf("no upload is taken while gateways have different stores: %s has another than %s", name, s.Gateway)
		}
	}
	err = s.marks.Add(ctx, map[string]string{markRow: marks[0]})
	if _, inUse := s.recordedMark(); inUse { // A gateway that has not heard of it does so as it tries the same.
		return nil
	}
	return errors.Join(errUndecided, err)
}

// checkNotAnother fails if the cluster's files must be in another store. It is for one who would take a missing file for an answer.
func (s *Store) checkNotAnother(ctx context.Context, store bucket.Files) (err error) {
	if _, inUse := s.recordedMark(); inUse {
		return s.checkMark(ctx, store)
	}
	_, err = s.ensureMarks(ctx, store, false)
	return err
}

// ensureMarks returns the store's marks. A primary that has no record gives it one, unless the cluster's files must be elsewhere.
// Gateways that start together may each add one. Each lists them after its own, so all see the one that came first.
func (s *Store) ensureMarks(ctx context.Context, store bucket.Files, restores bool) ([]string, error) {
	marks, err := marksIn(ctx, store)
	if len(marks) > 0 || err != nil || !s.Leads() {
		return marks, err
	}
	if !restores {
		failure := s.checkNotEmptied(ctx, store)
		if marks, err = marksIn(ctx, store); len(marks) > 0 || err != nil { // Another gateway may have been quicker.
			return marks, err
		} else if failure != nil {
			return nil, failure
		}
	}
	if err := store.Stream(ctx, path.Join(ownFolder, markPrefix+rand.Text()), strings.NewReader(""), 0); err != nil {
		return nil, err
	}
	return marksIn(ctx, store)
}

// checkNotEmptied fails if the cluster has files and nobody has used the store.
func (s *Store) checkNotEmptied(ctx context.Context, store bucket.Files) error {
	if used, err := store.List(ctx, ledgers); len(used) > 0 || err != nil {
		return err
	}
	if found, err := s.search.result(ctx, s.HasFiles); err != nil {
		return fmt.Errorf("%w: %w", errUndecided, err)
	} else if !found {
		return nil
	}
	if used, err := store.List(ctx, ledgers); len(used) > 0 || err != nil { // Another gateway may just have put the first here.
		return err
	}
	return errNotOwn(operatorsMark)
}

func marksIn(ctx context.Context, store bucket.Files) (marks []string, _ error) {
	listing, err := store.List(ctx, ownFolder)
	for _, entry := range listing {
		if strings.HasPrefix(entry.Name, markPrefix) {
			marks = append(marks, entry.Name)
		}
	}
	return marks, err
}

// search is the one look through all repositories that a gateway has running. In a large cluster it outlasts those who wait for it.
type search struct {
	mu   sync.Mutex
	last *searched
}

type searched struct {
	done  chan struct{}
	found bool
	err   error
	ended time.Time
}

func (s *search) result(ctx context.Context, look func(context.Context) (bool, error)) (bool, error) {
	s.mu.Lock()
	if s.last == nil || s.last.isOutdated() {
		next := &searched{done: make(chan struct{})}
		s.last = next
		go func() {
			next.found, next.err = look(context.Background())
			next.ended = time.Now()
			close(next.done)
		}()
	}
	last := s.last
	s.mu.Unlock()
	select {
	case <-last.done:
		return last.found, last.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (s *search) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = nil
}

func (s *searched) isOutdated() bool {
	select {
	case <-s.done:
		return s.err != nil || !s.found && time.Since(s.ended) > searchLasts
	default:
		return false
	}
}
