package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/store/forks"
	"quorate/internal/store/gitdir"
	"quorate/internal/store/objects"
)

// This file makes the packs of a repack. Repack.go decides when, and lists them.

const (
	// maxSearchedBytes bounds a merged pack whose deltas a repack finds anew, which takes about 15 s of CPU for 100 MB.
	maxSearchedBytes = 1 << 30
	// purgeGitTime is how long a purge waits for Git to repack the smallest repository.
	purgeGitTime = 10 * time.Second
	// maxOwnRemainder is how many objects of its own a fork may have for them to be found without a look at all that it shares.
	maxOwnRemainder = 2000
)

var (
	errGitFailed = errors.New("git could not repack")
	errBigDelta  = errors.New("it might store each version of a large file whole")
)

// repacked returns the packs that replace the view's, durable but not yet listed. The donor may be nil.
// It returns those that it has made after an error too.
func (v *View) repacked(ctx context.Context, from *forks.Donor, purge bool) (packs []objects.Pack, err error) {
	if err := context.Cause(ctx); err != nil || len(v.state.published().Packs) == 0 {
		return nil, err
	}
	if from != nil {
		packs, err = from.LinkInto(&v.state.objects, v.state.storageID(), nil)
		if err != nil {
			return packs, err
		}
	}
	if len(packs) > 0 { // A purge may reach thousands of forks, most of which have little of their own.
		if packs, err := v.extendToHistory(ctx, packs, maxOwnRemainder); !errors.Is(err, git.ErrLarge) {
			return packs, err
		}
	} else if v.state.fitsGit() && v.state.rootsAhead == nil { // Git would go by the stored references.
		packs, err := v.repackedByGit(ctx, purge)
		// For lack of space a purge does without Git, which first needs a copy of the thin packs, with their garbage.
		if full := errors.Is(err, ErrFull); full && !purge || !full && !errors.Is(err, errGitFailed) || ctx.Err() != nil {
			return packs, err
		}
		v.s.options.Log.Warn("repacking without Git", "repo", v.r.name, "error", err)
	}
	return v.extendByWalk(ctx, packs)
}

// repackedByGit returns a pack of what the references and the history reach, with deltas found anew, or none if that is nothing.
func (v *View) repackedByGit(ctx context.Context, purge bool) ([]objects.Pack, error) {
	timed := ctx
	if purge {
		var cancel func()
		timed, cancel = v.withGitTime(ctx)
		defer cancel()
	}
	p, err := v.newIndexedPack(ctx, v.state.published(), func(base string) error { return v.writeReachable(timed, base) })
	if err != nil {
		return nil, err
	}
	if p.Objects == 0 {
		v.discard([]objects.Pack{p})
		return nil, nil
	}
	if p.HasGraph() {
		p.GraphedObjects = p.Objects
	}
	return []objects.Pack{p}, nil
}

// withGitTime bounds Git's part in a purge, which must end whatever Git does.
func (v *View) withGitTime(ctx context.Context) (_ context.Context, cancel func()) {
	size := v.state.published().Size()
	return jobs.WithTimeout(ctx, purgeGitTime+time.Duration(size.Bytes>>20)*time.Second+time.Duration(size.Objects)*time.Millisecond/2)
}

// renewGraph writes to path a commit-graph of what the references reach, for a repository that is too large for Git to repack.
// The present graph must go, as it may name destroyed commits. But while it is here Git copies its filters, which take minutes to compute.
func (v *View) renewGraph(ctx context.Context, path string) {
	if v.state.fitsGit() || v.state.rootsAhead != nil || v.state.published().GraphFile() == "" {
		return
	}
	ctx, cancel := v.withGitTime(ctx)
	defer cancel()
	dir, err := v.checkedGitDir()
	if err == nil {
		defer dir.Close()
		err = cmp.Or(dir.WriteCommitGraph(ctx, path), dir.VerifyIndexes(ctx))
	}
	if err != nil { // A task writes one later.
		v.s.options.Log.Warn("some reads are slower, as Git wrote no commit-graph", "repo", v.r.name, "error", errors.Join(err, v.s.disk.Remove(path)))
	}
}

// discard deletes packs that were never listed.
func (v *View) discard(packs []objects.Pack) {
	for _, p := range packs {
		v.s.objects.Remove(v.r.folder.Base(p))
	}
}

// writeReachable writes a pack of what the references and the history reach.
func (v *View) writeReachable(ctx context.Context, base string) error {
	size := v.state.published().Size()
	dir, err := v.checkedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := v.expectRepack(ctx, dir, size.Bytes); err != nil {
		return err
	}
	if big, err := dir.HasBigDelta(ctx); big || err != nil {
		return fmt.Errorf("%w: %w", errGitFailed, cmp.Or(err, errBigDelta))
	}
	var name string
	err = v.searchMerged(ctx, dir)
	if err == nil {
		name, err = v.packReachable(ctx, dir, filepath.Join(dir.Path, "new"), nil)
	}
	if err != nil {
		return err
	}
	made := filepath.Join(dir.Path, "new-"+name)
	if size.Objects >= largeObjects {
		if err := dir.WriteCommitGraph(ctx, made+objects.GraphExt); err != nil {
			v.s.options.Log.Warn("some reads are slower, as Git wrote no commit-graph", "repo", v.r.name, "error", err)
		}
	}
	return objects.Link(made, base, v.s.disk.FS.Link)
}

// searchMerged replaces the packs in dir that were made of pushes by one with deltas found anew.
// They hold many whole copies of the files that change often, and Git tries no
// delta between whole objects of one pack: it takes that for done.
func (v *View) searchMerged(ctx context.Context, dir *gitdir.Dir) error {
	packs, flags := filepath.Join(dir.Path, "objects", "pack"), []string{"--no-reuse-delta"}
	var merged []string
	for _, p := range v.state.published().Packs {
		if (p.Merged || p.Thin()) && p.Bytes <= maxSearchedBytes {
			merged = append(merged, filepath.Join(packs, p.Name))
		} else {
			flags = append(flags, "--keep-pack="+p.Name+objects.PackExt)
		}
	}
	roomy := v.s.space.Admit(2*v.state.published().Size().Bytes) == nil // The search takes a second copy, and only saves some bytes.
	if merged == nil || !roomy {
		return nil
	}
	_, err := v.packReachable(ctx, dir, filepath.Join(packs, "pack"), flags)
	for _, base := range merged {
		v.s.objects.Remove(base)
	}
	return err
}

// packReachable has Git pack what the references and the history reach, and returns what it adds to the name base.
func (v *View) packReachable(ctx context.Context, dir *gitdir.Dir, base string, flags []string) (string, error) {
	args := []string{"pack-objects", "--quiet", "--all", "--revs", "--delta-base-offset", "--threads=2", "--window-memory=64m"}
	name, err := dir.RunOn(ctx, v.writeNamed, slices.Concat(args, flags, []string{base})...)
	if err == nil {
		err = dir.VerifyIndexes(ctx) // Git checks the entries that it copies to a file.
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", errGitFailed, err)
	}
	return name, nil
}
