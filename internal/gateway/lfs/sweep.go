package lfs

// Once a day a gateway of each cluster sweeps the store. It deletes a file only if all of these hold:
//   - This sweep, and the 14 before it, have found that the file's family does not need it.
//   - So have the last 15 sweeps of every other cluster that uses the store.
//   - This cluster is the primary, and has a record of the family. One that it never had may be waiting for its restore.
//
// The wait is for an upload that has yet to get its row, a push that has yet to name its files, and a row that has moved
// between two relatives while a census read them. It is counted in sweeps, so a clock that jumps ahead takes only a day off it.
// One that goes back by half a day starts it again.

import (
	"context"
	"errors"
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

// KeepSweeping runs until ctx ends. Leads reports whether the cluster is the primary.
func (s *Service) KeepSweeping(ctx context.Context, leads func() bool) {
	for gap := firstLook; s.Store.Location != "" && wake.After(ctx, gap/2+rand.N(gap/2)) == nil; gap = lookGap {
		if err := s.sweepIfDue(ctx, leads); err != nil && ctx.Err() == nil {
			sweepFailures.Inc()
			slog.Warn("the store of Git LFS is not swept", "error", err)
		}
	}
}

func (s *Service) sweepIfDue(ctx context.Context, leads func() bool) error {
	store, err := s.Store.Open()
	if err != nil {
		return err
	}
	began, err := readTally(ctx, store, s.Store.Cluster, beganName)
	if err != nil || time.Since(began.At).Abs() < sweepGap {
		return err
	}
	families, err := familiesIn(ctx, store)
	if err != nil || len(families) == 0 {
		return err
	}
	if err := (tally{At: time.Now().UTC()}).write(ctx, store, s.Store.Cluster, beganName); err != nil {
		return err
	}
	// A gateway that stops leaves the rest to the next sweep, so the same families must not always come last.
	rand.Shuffle(len(families), func(i, j int) { families[i], families[j] = families[j], families[i] })
	for _, family := range families {
		if err := s.sweep(ctx, store, family, leads); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			sweepFailures.Inc()
			slog.Warn("a sweep keeps all of a family's files of Git LFS", "family", family, "error", err)
		}
	}
	slog.Info("swept the store of Git LFS", "families", len(families), "ledger", store.Location(path.Join(ledgers, s.Store.Cluster)))
	return nil
}

func familiesIn(ctx context.Context, store bucket.Bucket) (families []string, _ error) {
	listing, err := store.List(ctx, ".")
	for _, entry := range listing {
		if family, ok := protocol.FamilyOfLFSFolder(entry.Name); ok && entry.Type.IsDir() {
			families = append(families, family)
		}
	}
	return families, err
}

// sweep brings a family's tally up to date, and deletes the files whose time has come.
func (s *Service) sweep(ctx context.Context, store bucket.Bucket, family string, leads func() bool) error {
	own, folder := s.Store.Cluster, protocol.LFSFolder(family)
	found, err := s.takeCensus(ctx, store, family)
	if err != nil {
		return err
	}
	last, err := readTally(ctx, store, own, folder)
	if err != nil || len(found.spare)+len(last.Sweeps) == 0 {
		return err
	} else if len(found.spare) == 0 {
		return store.Remove(ctx, path.Join(ledgers, own, folder))
	}
	next := last.next(found.spare, time.Now().UTC())
	if err := next.write(ctx, store, own, folder); err != nil || !found.known {
		return err
	}
	due, err := s.agreed(ctx, store, folder, next.due())
	for i := 0; i < len(due) && err == nil && leads(); i++ {
		err = remove(ctx, store, due[i], found.spare[due[i]])
	}
	return err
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
func (s *Service) agreed(ctx context.Context, store bucket.Bucket, folder string, due []string) ([]string, error) {
	if len(due) == 0 {
		return nil, nil
	}
	others, err := s.Store.others(ctx, store)
	for _, cluster := range others {
		theirs, failure := readTally(ctx, store, cluster, folder)
		began, failed := readTally(ctx, store, cluster, beganName)
		if err = errors.Join(err, failure, failed); err == nil && time.Since(began.At) > spareSweeps*sweepGap {
			err = errors.New("another cluster has stopped sweeping: if it is gone for good, delete " + store.Location(path.Join(ledgers, cluster)))
		}
		due = slices.DeleteFunc(due, func(key string) bool { return theirs.Sweeps[key] < spareSweeps })
	}
	return due, err
}

func remove(ctx context.Context, store bucket.Bucket, key string, size int64) error {
	err := store.Remove(ctx, key)
	if err == nil {
		deletedBytes.Add(float64(size))
		slog.Info("deleted a file of Git LFS", "file", store.Location(key), "bytes", size)
	}
	return err
}
