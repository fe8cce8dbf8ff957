package store

import (
	"context"

	"quorate/internal/base/jobs"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

// verifyCopied hashes every object of the source's one pack, which has come from a peer.
func verifyCopied(ctx context.Context, scheduler *jobs.Scheduler, repo string, source *pack.Source, size objects.Size) error {
	return scheduler.Run(ctx, jobs.Spec{Class: jobs.Repair, Repo: repo, MemoryBytes: 2 * copyBytes(size)}, func(job context.Context) error {
		return objects.HashPack(job, readingAll(job, source, size), size)
	})
}
