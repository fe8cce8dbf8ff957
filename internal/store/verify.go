package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

// Verify recomputes the digest from the references, and checks every object's hash, and that all
// is here that the references and the history reach. What it finds wraps git.ErrDamaged or ErrGap.
func (v *View) Verify(ctx context.Context) error { return v.VerifySince(ctx, time.Time{}) }

// VerifySince is Verify for one of many repositories. It leaves out the files that a relative's check has read since then, unless that is zero.
func (v *View) VerifySince(ctx context.Context, since time.Time) error {
	if err := cmp.Or(v.verifyRewinds(), v.verifyConsumed()); err != nil {
		return err
	}
	if err := v.verifyReachable(ctx, since); err != nil {
		return err
	}
	return v.verifyNoGaps()
}

// VerifyPacks checks the packs that are about to be copied to a reader, and their indexes. The
// checks that follow come too late for a reader whose pack is passed on as it is made.
func (v *View) VerifyPacks() error {
	return cmp.Or(v.state.published().VerifyIndexes(), v.state.published().VerifyPacks())
}

// verifyReachable is verifyObjects for what a repack keeps.
func (v *View) verifyReachable(ctx context.Context, since time.Time) error {
	roots, err := v.keptRoots()
	if err != nil {
		return err
	}
	return v.verifyObjectsSince(ctx, git.RawIDs(roots), since)
}

func (v *View) verifyRefs() error {
	state := v.state.row.State
	if !protocol.IsSealed(state) {
		return fmt.Errorf("%w: its state does not match its entry id", git.ErrDamaged)
	}
	var digest protocol.Digest
	err := v.Refs("", func(ref *pb.Ref) bool {
		digest.Change(ref.Name, nil, ref.Id)
		return true
	})
	if err == nil && digest != protocol.ParseDigest(state.GetDigest()) {
		return fmt.Errorf("%w: its references do not match its digest", git.ErrDamaged)
	}
	return err
}

// verifyObjects checks the files of every storage id, the hashes of the published objects, and that all that tips reach is here.
func (v *View) verifyObjects(ctx context.Context, tips [][]byte) error {
	return v.verifyObjectsSince(ctx, tips, time.Time{})
}

func (v *View) verifyObjectsSince(ctx context.Context, tips [][]byte, since time.Time) (err error) {
	published := v.state.published()
	check, err := v.s.findings.BeginCheck(ctx, v.state.objects, since)
	if err != nil {
		return err
	}
	defer func() { check.End(published, err) }()
	if err := check.VerifyFiles(); err != nil {
		return err
	}
	small := !published.Size().Exceeds(objects.Size{Objects: uint64(inProcess.Objects), Bytes: uint64(inProcess.Bytes)})
	verifyItself := func() error {
		return check.VerifyContents(ctx, published, v.state.format(), tips, pack.NewCache(cacheBytesFor(published.Size())))
	}
	shares := published.HasLinks() || slices.ContainsFunc(published.Packs, check.Spares) // Git would go through all of it again.
	if small && !slices.ContainsFunc(published.Packs, func(p objects.Pack) bool { return !p.Thin() }) || !v.state.fitsGit() || shares {
		return verifyItself()
	}
	dir, err := v.uncheckedGitDir()
	if errors.Is(err, ErrFull) {
		return verifyItself()
	} else if err != nil {
		return err
	}
	defer dir.Close()
	err = dir.Verify(ctx, tips)
	if !errors.Is(err, git.ErrDamaged) && !errors.Is(err, stock.ErrOverLimit) {
		return err
	}
	// Git also stops at some objects that are just as they were pushed. It then does so on every
	// replica, and to call that damage would set them all aside. Our own reader has the last word.
	if damage := verifyItself(); damage != nil {
		return damage
	}
	v.s.options.Log.Warn("Git cannot read a repository that is not damaged", "repo", v.r.name, "error", err)
	return nil
}
