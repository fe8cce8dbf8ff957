package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

// Verify recomputes the digest from the references, and checks every object's
// hash and connectivity. What it finds wraps git.ErrDamaged.
func (v *View) Verify(ctx context.Context) error {
	if err := v.verifyRefs(); err != nil {
		return err
	}
	if err := v.verifyRewinds(); err != nil {
		return err
	}
	return v.verifyReachable(ctx)
}

// VerifyPacks checks each Git pack's checksum, once while the repository is loaded. Stock Git copies
// packs to a reader unchecked, and damaged bytes that have been sent cannot be taken back.
func (v *View) VerifyPacks() error {
	source := v.h.source()
	for _, file := range source.Files {
		if err := file.Verify(); err != nil {
			return source.Explain(err)
		}
	}
	return nil
}

// verifyReachable is verifyObjects for what the references reach.
func (v *View) verifyReachable(ctx context.Context) error {
	tips, err := v.h.tips()
	if err != nil {
		return err
	}
	return v.verifyObjects(ctx, tips)
}

func (v *View) verifyRefs() error {
	state := v.h.row.State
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

// verifyObjects checks the hashes of the published objects, and that all that tips reach is here.
func (v *View) verifyObjects(ctx context.Context, tips [][]byte) error {
	published := v.h.published()
	small := !published.Size().Exceeds(objects.Size{Objects: uint64(inProcess.Objects), Bytes: uint64(inProcess.Bytes)})
	if small && !slices.ContainsFunc(published.Packs, func(p objects.Pack) bool { return !p.Thin() }) {
		if err := v.verifySingles(tips); !errors.Is(err, git.ErrLarge) {
			return err
		}
	}
	dir, err := v.uncheckedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Verify(ctx, v.h.format(), tips)
}

// verifySingles is verifyObjects for a repository without packs of Git's, with no process.
func (v *View) verifySingles(tips [][]byte) error {
	source := v.h.source()
	source.Cache = pack.NewCache(privateCacheBytes) // The store's cache could hide damage.
	ids, err := v.h.published().IDs()
	if err != nil {
		return err
	}
	for _, id := range ids {
		object, err := source.Read(id)
		if err != nil {
			return err
		}
		if sum, err := source.Format().Hash(object.Kind, object.Data); err != nil || sum != id {
			return fmt.Errorf("%w: object %s has other content", git.ErrDamaged, id)
		}
	}
	if len(tips) == 0 {
		return nil
	}
	tips = slices.CompactFunc(slices.SortedFunc(slices.Values(tips), bytes.Compare), bytes.Equal)
	fetched, err := fetch.Answer(source, &pb.Fetch{Wants: tips, Done: true}, nil, inProcess)
	if len(fetched.GetUnknown()) > 0 {
		return fmt.Errorf("%w: object %x is missing", git.ErrDamaged, fetched.Unknown)
	}
	return err
}
