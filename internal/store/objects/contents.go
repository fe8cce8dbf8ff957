package objects

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
)

const (
	// To walk one object without an index costs about as much as to number so many. A smaller pack is walked by each fork that has it.
	numberedPerWalked = 256
	// maxBeyondComplete bounds the objects whose ids a check keeps in a map.
	maxBeyondComplete = 200_000
)

// hashedPerCore of a pack takes about half a second.
var hashedPerCore = Size{Objects: 50_000, Bytes: 32 << 20}

// StopsGit reports whether the pack has an entry that stock Git cannot read, as older releases stored.
func (p Pack) StopsGit() bool {
	if p.Thin() {
		return false // Completing it mends the entry.
	}
	found, _ := p.file.HasEmptyDelta() // Whoever reads the pack meets any error again.
	return found
}

// VerifyContents checks, without stock Git, every object's hash and that all that tips reach is here. S is a part of the check's set,
// whose files have passed. The cache must be the caller's own, as the store's could hide damage.
func (c *Check) VerifyContents(ctx context.Context, s Set, format git.Format, tips [][]byte, cache *pack.Cache) error {
	sourceOf := func(part Set) *pack.Source {
		source := part.Source(format)
		source.Cache, source.KeepBases, source.Meter = cache, true, jobs.Meter(ctx)
		return source
	}
	for _, p := range s.Packs {
		if !p.Thin() && !c.Spares(p) { // An object may be in several packs, and Git may read any of its copies.
			if err := HashPack(ctx, sourceOf(s.Only(p)), p.Size()); err != nil {
				return s.explain(err)
			}
		}
	}
	if err := s.Where(Pack.Thin).verifyHashes(sourceOf(s)); err != nil {
		return err
	}
	complete, err := c.completePart(ctx, s.Where(func(p Pack) bool { return p.OriginName != "" || c.Spares(p) }), sourceOf)
	if err != nil {
		return err
	}
	if len(complete.Packs) == 0 || s.Size().Objects-complete.Size().Objects > maxBeyondComplete {
		return verifyReached(sourceOf(s), s.FreshIndexes(ctx, sourceOf(s)), tips)
	}
	return reach.CheckBeyond(sourceOf(s), complete.Source(format).Files, git.IDsOf(tips))
}

// HashPack hashes every object of the source's one pack, on as many cores as the job of ctx is given.
func HashPack(ctx context.Context, source *pack.Source, size Size) error {
	verification, err := source.NewVerification()
	if err != nil {
		return err
	}
	helpers := int(max(size.Objects/hashedPerCore.Objects, size.Bytes/hashedPerCore.Bytes))
	err = jobs.Share(ctx, helpers, 2*pack.MaxWalkBytes, func(job context.Context, _ bool) error {
		return verification.Work(&pack.Source{Meter: jobs.Meter(job)})
	})
	if err != nil {
		return err
	}
	return verification.Finish(source)
}

// completePart returns the first few of some shared packs, which together have all that their commits reach. That follows from
// their content alone. So it is found once for a family, and kept by their checksums for as long as there is room.
func (c *Check) completePart(ctx context.Context, s Set, sourceOf func(Set) *pack.Source) (Set, error) {
	complete, checksums := s.Only(), sha256.New()
	for i, p := range s.Packs {
		checksum, err := p.file.Checksum()
		if err != nil {
			return complete, s.explain(err)
		}
		checksums.Write(checksum)
		all, added := s.Only(s.Packs[:i+1]...), s.Only(s.Packs[len(complete.Packs):i+1]...)
		if added.Size().Objects*numberedPerWalked < all.Size().Objects {
			continue
		}
		key := string(checksums.Sum(nil))
		found, end, err := c.findings.claim(ctx, []string{key}, time.Time{})
		if err != nil {
			return complete, err
		}
		if len(found) == 0 {
			// Garbage need not be complete, and a later pack may have what this one refers to. The caller's walk finds any true damage.
			if err = reach.CheckCommits(sourceOf(all), sourceOf(added).Files, all.ReachIndex); err == nil || errors.Is(err, git.ErrDamaged) {
				found[key], err = err == nil, nil
			}
		}
		if end(found); err != nil {
			return complete, err
		}
		if found[key] {
			complete = all
		}
	}
	return complete, nil
}

func (s Set) verifyHashes(source *pack.Source) error {
	ids, err := s.IDs()
	if err != nil {
		return err
	}
	for _, id := range ids {
		object, err := source.Load(id)
		if err != nil {
			return err
		}
		sum, err := source.Format().Hash(object.Kind, object.Data)
		object.Free()
		if err != nil || sum != id {
			return fmt.Errorf("%w: object %s has other content", git.ErrDamaged, id)
		}
	}
	return nil
}

func verifyReached(source *pack.Source, indexes reach.Indexes, tips [][]byte) error {
	walk, err := reach.NewWalk(source, indexes)
	for i := 0; err == nil && i < len(tips); i++ {
		err = walk.Add(git.IDOf(tips[i]))
	}
	return err
}
