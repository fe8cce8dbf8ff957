package lfs

// Once a day a gateway of each cluster sweeps the store. It deletes a file only if all of these hold:
//   - This sweep, and the 14 before it, have found that the file's family does not need it.
//   - So have the last 15 sweeps of every other cluster that uses the store.
//   - This cluster is the primary, and has a record of the family. One that it never had may be waiting for its restore.
//   - No copy of this cluster uses the store (copies.go), and all this still holds once the file is condemned (condemned.go).
//
// The wait is for an upload that has yet to get its row, a push that has yet to name its files, and a row that has moved
// between two relatives while a census read them. It is counted in sweeps, so a clock that jumps ahead takes only a day off it.
// One that goes back by half a day starts it again.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/bucket"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
)

const (
	sweepGap    = 24 * time.Hour
	spareSweeps = 15
	// A gateway looks whether a sweep is due within firstLook of its start, and then about every lookGap.
	firstLook, lookGap = 3 * time.Second, time.Hour
	// A sweep counts for a family only if the last was tallyGap ago, since two gateways may sweep at once.
	tallyGap = sweepGap / 2
	// maxTally keeps a tally under 16 MB. A family's other spare files are counted once these have gone.
	maxTally = 100_000
)

var (
	deletedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_lfs_deleted_bytes_total", Help: "The size of the files of Git LFS that sweeps and erasures have deleted.",
	})
	sweepFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "quorate_lfs_sweep_failures_total", Help: "Times that a sweep of Git LFS could not read the store, or passed over a family.",
	})
)

// KeepSweeping runs until ctx ends.
func (s *Service) KeepSweeping(ctx context.Context) {
	for gap := firstLook; s.Store.files != nil && wake.After(ctx, gap/2+rand.N(gap/2)) == nil; gap = lookGap {
		if err := s.sweepIfDue(ctx); err != nil && ctx.Err() == nil {
			sweepFailures.Inc()
			slog.Warn("the store of Git LFS is not swept", "error", err)
		}
	}
}

func (s *Service) sweepIfDue(ctx context.Context) error {
	store, err := s.Store.open(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	began, err := readTally(ctx, store, ledgerKey(s.Store.Cluster, beganName))
	if err != nil || time.Since(began.At).Abs() < sweepGap {
		return err
	}
	families, err := familiesIn(ctx, store)
	if err != nil || len(families) == 0 {
		return err
	}
	if err := s.Store.requireOwn(ctx, store, false); err != nil {
		return err
	}
	if err := s.Store.checkNoCopy(ctx, store); err != nil { // It would count in this cluster's tallies.
		return err
	}
	if err := (tally{At: time.Now().UTC()}).write(ctx, store, ledgerKey(s.Store.Cluster, beganName)); err != nil {
		return err
	}
	// A gateway that stops leaves the rest to the next sweep, so the same families must not always come last.
	rand.Shuffle(len(families), func(i, j int) { families[i], families[j] = families[j], families[i] })
	for _, family := range families {
		if err := s.sweep(ctx, store, family); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			sweepFailures.Inc()
			slog.Warn("a sweep keeps all of a family's files of Git LFS", "family", family, "error", err)
		}
	}
	slog.Info("swept the store of Git LFS", "families", len(families), "ledger", store.Location(path.Join(ledgers, s.Store.Cluster)))
	return nil
}

func familiesIn(ctx context.Context, store bucket.Files) (families []string, _ error) {
	listing, err := store.List(ctx, ".")
	for _, entry := range listing {
		if family, ok := protocol.FamilyOfLFSFolder(entry.Name); ok && entry.Type.IsDir() {
			families = append(families, family)
		}
	}
	return families, err
}

// sweep brings a family's tally up to date, and deletes the files whose time has come.
func (s *Service) sweep(ctx context.Context, store bucket.Files, family string) error {
	folder := protocol.LFSFolder(family)
	key := ledgerKey(s.Store.Cluster, folder)
	found, err := s.takeFullCensus(ctx, store, family)
	if err != nil {
		return err
	}
	// A gateway of release 0.8.0 heeds no list, and such a node does not look through history.
	decides := s.Store.Leads() && s.Level() >= protocol.Level14
	if decides {
		s.takeBack(ctx, found)
	}
	last, err := readTally(ctx, store, key)
	if err != nil || len(found.spare)+len(last.Sweeps) == 0 {
		return err
	} else if len(found.spare) == 0 {
		return store.Remove(ctx, key)
	}
	next := last.next(found.spare, time.Now().UTC())
	if err := next.write(ctx, store, key); err != nil || !found.known || !decides {
		return err
	}
	due, err := s.agreed(ctx, store, folder, next.due())
	if err != nil {
		return err
	}
	_, err = s.Store.deleteProven(ctx, store, family, due, func(due []string) (map[string]int64, error) {
		found, err := s.takeFullCensus(ctx, store, family)
		if err != nil || !found.known {
			return nil, err
		}
		due, err = s.agreed(ctx, store, folder, slices.Clone(due))
		return found.sizesOf(due), err
	})
	return err
}

// takeFullCensus fails if the family may yet get rows.
func (s *Service) takeFullCensus(ctx context.Context, store bucket.Files, family string) (*census, error) {
	found, err := s.takeCensus(ctx, store, family)
	if err == nil && found.unfinished != "" && len(found.spare) > 0 {
		err = fmt.Errorf("the restore of %s has not finished", found.unfinished)
	}
	return found, err
}

// takeBack has the dropped files that a pointer names count again. They are kept whether or not that succeeds.
func (s *Service) takeBack(ctx context.Context, found *census) {
	for t, files := range found.wanted {
		named := map[string]bool{}
		for _, f := range files {
			named[f.ID] = true
		}
		if err := s.markDropped(ctx, t, files, named); err != nil {
			slog.Warn("files of Git LFS that were pushed after a prune do not count yet", "repo", t.Repo, "error", err)
		}
	}
}

// next returns the tally after a sweep that has found some files spare.
func (t tally) next(spare map[string]int64, now time.Time) tally {
	next, step := tally{At: now, Sweeps: map[string]int{}}, 1
	if since := now.Sub(t.At); since <= -tallyGap { // Otherwise two gateways whose clocks are days apart would count a sweep each hour.
		t.Sweeps, step = nil, 0
	} else if since < tallyGap {
		next.At, step = t.At, 0
	}
	keys := slices.Sorted(maps.Keys(spare)) // So that every cluster counts the same ones.
	for _, key := range keys[:min(len(keys), maxTally)] {
		next.Sweeps[key] = min(t.Sweeps[key]+step, spareSweeps)
	}
	return next
}

func (t tally) due() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.Sweeps)), func(key string) bool { return t.Sweeps[key] < spareSweeps })
}

// agreed returns those of some files whose time has come in every other cluster too.
func (s *Service) agreed(ctx context.Context, store bucket.Files, folder string, due []string) ([]string, error) {
	if len(due) == 0 {
		return nil, nil
	}
	others, err := s.Store.others(ctx, store)
	for _, cluster := range others {
		theirs, failure := readTally(ctx, store, ledgerKey(cluster, folder))
		began, failed := readTally(ctx, store, ledgerKey(cluster, beganName))
		if err = errors.Join(err, failure, failed); err == nil && time.Since(began.At) > spareSweeps*sweepGap {
			err = errors.New("another cluster has stopped sweeping: if it is gone for good, delete " + store.Location(path.Join(ledgers, cluster)))
		}
		due = slices.DeleteFunc(due, func(key string) bool { return theirs.Sweeps[key] < spareSweeps })
	}
	return due, err
}
