package store

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/jobs"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

// sizePerCore of a pack takes about half a second to hash.
var sizePerCore = objects.Size{Objects: 50_000, Bytes: 32 << 20}

// verifyCopied hashes every object of the source's one pack, which has come from a peer.
// Each core that works on it is a job of its own, so the scheduler runs as many of them as pushes leave room for.
func verifyCopied(ctx context.Context, scheduler *jobs.Scheduler, repo string, source *pack.Source, size objects.Size) error {
	spec := jobs.Spec{Class: jobs.Repair, Repo: repo, MemoryBytes: 2 * copyBytes(size)}
	helpers := min(uint64(runtime.GOMAXPROCS(0)-1), max(size.Objects/sizePerCore.Objects, size.Bytes/sizePerCore.Bytes))
	return scheduler.Run(ctx, spec, func(job context.Context) error {
		own := readingAll(job, source, size)
		verification, err := own.NewVerification()
		if err != nil {
			return err
		}
		var all errgroup.Group
		for range helpers {
			all.Go(func() error { return helpVerify(ctx, scheduler, repo, verification) })
		}
		err = verification.Work(own)
		if err = cmp.Or(err, all.Wait()); err != nil {
			return err
		}
		return verification.Finish(own)
	})
}

// helpVerify gives up if the work has run out before its job could start. That may have been waiting for the memory of the one that it helps.
func helpVerify(ctx context.Context, scheduler *jobs.Scheduler, repo string, verification *pack.Verification) error {
	unstarted, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var decided atomic.Bool
	go func() {
		if <-verification.Taken(); decided.CompareAndSwap(false, true) {
			giveUp()
		}
	}()
	var err error
	spec := jobs.Spec{Class: jobs.Repair, Repo: repo, MemoryBytes: 2 * pack.MaxWalkBytes}
	_ = scheduler.Run(unstarted, spec, func(job context.Context) error { // It fails only if it has not started.
		if decided.CompareAndSwap(false, true) {
			err = verification.Work(&pack.Source{Meter: jobs.Meter(job)})
		}
		return nil
	})
	return err
}
