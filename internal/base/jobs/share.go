package jobs

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/panics"
)

// Share lets the job of ctx use the cores that are idle. It calls work in that job, and in up to so many others like it, which each
// need memoryBytes. The scheduler runs as many of those as pushes leave room for. Outside a job it calls work once.
//
// Every call of work must take parts of one task until none is left. So when the job's own call returns, the helpers that have
// not started are given up. They may be waiting for the very memory that the job holds.
func Share(ctx context.Context, helpers int, memoryBytes int64, work func(job context.Context, helps bool) error) error {
	j := jobOf(ctx)
	if j == nil {
		return work(ctx, false)
	}
	spec := j.Spec
	spec.MemoryBytes, spec.DiskPart, spec.MayRefuse = memoryBytes, 0, false
	var all errgroup.Group
	var giveUps []func()
	for range min(helpers, j.scheduler.options.Cores-1) {
		helping, stop := context.WithCancel(ctx)
		defer stop()
		var decided atomic.Bool
		giveUps = append(giveUps, func() {
			if decided.CompareAndSwap(false, true) {
				stop()
			}
		})
		all.Go(func() (err error) {
			if j.MayRefuse { // The job is a client's read.
				defer panics.Recover(&err)
			}
			_ = j.scheduler.Run(helping, spec, func(job context.Context) error { // It fails only if it has not started.
				if decided.CompareAndSwap(false, true) {
					err = work(job, true)
				}
				return nil
			})
			return err
		})
	}
	err := work(ctx, false)
	for _, giveUp := range giveUps {
		giveUp()
	}
	return cmp.Or(err, all.Wait())
}
