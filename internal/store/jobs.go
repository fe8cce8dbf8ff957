package store

import (
	"context"

	"quorate/internal/base/jobs"
	"quorate/internal/base/memory"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

// walkBytes is about the most memory that stock Git takes to walk and copy so much: a table of the objects, and its caches.
func walkBytes(size objects.Size) int64 { return int64(256*size.Objects + min(size.Bytes, 96<<20)) }

// searchBytes is walkBytes for a search for deltas too.
func searchBytes(size objects.Size) int64 { return 2 * walkBytes(size) }

// repackBytes is searchBytes, unless that is so much that the node does without Git. What is left of the budget is then for further cores.
func repackBytes(size objects.Size) int64 {
	if !gitFits(size) {
		return 2 * copyBytes(size)
	}
	return searchBytes(size)
}

func gitFits(size objects.Size) bool { return searchBytes(size) <= memory.Budget()/2 }

// copyBytes is walkBytes for the node itself: its tables of numbers and offsets, the reachability indexes, and a cache.
func copyBytes(size objects.Size) int64 { return int64(40*size.Objects) + cacheBytesFor(size)/2 }

// cacheBytesFor sizes the cache for a walk of so much. Trees get half of it.
func cacheBytesFor(size objects.Size) int64 {
	return max(privateCacheBytes, min(int64(2*size.Bytes), memory.Budget()/16))
}

// ObjectCount counts the stored objects, each copy of one apart.
func (v *View) ObjectCount() uint64 { return v.state.published().Size().Objects }

// CopyBytes is about the most memory that it takes to send the view's whole history.
func (v *View) CopyBytes(byGit bool) int64 {
	if byGit {
		return walkBytes(v.state.published().Size())
	}
	return copyBytes(v.state.published().Size())
}

// WalkJob describes a job that may walk a repository's whole history.
func (s *Store) WalkJob(class jobs.Class, name string) jobs.Spec {
	return jobs.Spec{Class: class, Repo: name, MemoryBytes: walkBytes(s.sizeOf(name, (*repoState).published))}
}

// rewriteJob describes a job that may write those packs twice.
func (s *Store) rewriteJob(class jobs.Class, name, task string, memoryBytes func(objects.Size) int64, packs func(*repoState) objects.Set) jobs.Spec {
	size := s.sizeOf(name, packs)
	diskPart := min(2*float64(size.Bytes)/float64(s.space.FreeBytes()+1), 1)
	return jobs.Spec{Class: class, Repo: name, Subject: task, MemoryBytes: memoryBytes(size), DiskPart: diskPart}
}

// sizeOf returns zero for a repository that cannot be read. The job meets that error again.
func (s *Store) sizeOf(name string, packs func(*repoState) objects.Set) objects.Size {
	v, err := s.Read(name)
	if err != nil {
		return objects.Size{}
	}
	defer v.Close()
	return packs(v.state).Size()
}

// inJob runs work as a job that ends when the store closes.
func (s *Store) inJob(spec jobs.Spec, work func(context.Context) error) error {
	return s.options.Jobs.Run(s.ctx, spec, work)
}

// paced is inJob for work that only needs a function to call between its steps.
func (s *Store) paced(class jobs.Class, task string, work func(pace func() error) error) error {
	return s.inJob(jobs.Spec{Class: class, Subject: task}, func(ctx context.Context) error {
		return work(func() error { return jobs.Yield(ctx) })
	})
}

// sourceFor returns the view's objects for a job, whose reads of them wait while it is paused.
func (v *View) sourceFor(ctx context.Context) *pack.Source {
	source := v.state.source()
	source.Meter = jobs.Meter(ctx)
	return source
}

// sourceForAll is sourceFor with a cache of its own, for a job that may read the whole history.
func (v *View) sourceForAll(ctx context.Context) *pack.Source {
	return readingAll(ctx, v.state.source(), v.state.published().Size())
}

// readingAll prepares a source of that size for a job that may read all of it.
func readingAll(ctx context.Context, source *pack.Source, size objects.Size) *pack.Source {
	source.Cache, source.KeepBases = pack.NewCache(cacheBytesFor(size)), true
	source.Meter = func(uint64) error {
		if jobs.Yield(ctx) != nil {
			return context.Cause(ctx)
		}
		return nil
	}
	return source
}

// forLongWork closes the view, and returns one that keeps only its own packs until release is called. Otherwise the packs
// that a busy repository makes and replaces meanwhile would all stay on the disk. The caller must have pinned the repository.
func (v *View) forLongWork() (_ *View, release func()) {
	defer v.Close()
	return v.of(v.state), v.r.folder.HoldPacks(v.state.objects.Packs)
}
