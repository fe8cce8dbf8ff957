package lfs

// A forge brings a pull request's commits from a fork to its parent, and no client of Git LFS has a part in that.
// So the files that those commits name go with them. The fork's other files do not.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"

	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Bring gives the target of a transfer the files that its commits name and its source has. Known are commits that the target has.
// The caller has checked that its client may read the one and write the other.
func (s *Service) Bring(ctx context.Context, t gateway.Transfer, known [][]byte, memory *admission.Reservation) error {
	source := tables.Table{Repo: t.From, Generation: t.Generation, Ref: protocol.LFSFilesRef}
	if exists, err := s.Tables.Exists(ctx, source); !exists || err != nil {
		return err
	}
	q := &pb.Browse{SeeHidden: t.SeeHidden}
	for _, want := range t.Wants {
		q.Revs = append(q.Revs, hex.AppendEncode(nil, want))
	}
	target := &Call{Ctx: ctx, Repo: t.To, Route: t.ToRoute, Memory: memory}
	return s.pointers(t.From, q, &pb.Browse_Pointers{Known: known}).each(ctx, func(ids []string) error {
		if target.meta == nil {
			if err := s.open(target); err != nil {
				return err
			}
		}
		return s.bringFiles(source, target, ids, target.hides() && !t.UseHidden)
	})
}

// bringFiles takes a file that the source has for as good as an upload, if proves is set.
func (s *Service) bringFiles(source tables.Table, target *Call, ids []string, proves bool) error {
	theirs, err := s.Tables.Get(target.Ctx, source, ids)
	if err != nil {
		return err
	}
	ours, err := s.Tables.Get(target.Ctx, target.table(protocol.LFSFilesRef), append(slices.Clip(ids), protocol.LFSUsageKey(target.Repo)))
	if err != nil {
		return err
	}
	room, err := s.room(target, ours)
	if err != nil {
		return err
	}
	var lacked []file
	for _, id := range ids {
		f, found, err := fileIn(theirs, id, source.Repo)
		had, has, bad := target.keptIn(ours, id)
		f.proves = proves && ours[id] != nil
		if err = cmp.Or(err, bad); err == nil && found && has && f.proves && !had.Proven {
			had.hasRow, had.proves = true, true
			lacked = append(lacked, had)
		} else if err == nil && found && !has {
			if protocol.FamilyOf(source.Repo) != protocol.FamilyOf(target.Repo) {
				f, err = s.copyFile(source.Repo, target, f, room)
			}
			lacked, room = append(lacked, f), room-f.Size
		}
		if err != nil {
			return err
		}
	}
	_, err = s.add(target, lacked...)
	return err
}

// copyFile stores a file of another family's anew, as each family's files are deleted with it.
func (s *Service) copyFile(source string, target *Call, f file, room int64) (file, error) {
	store, err := s.Store.openOwn(target.Ctx, false)
	if err != nil {
		return f, err
	}
	defer store.Close()
	contents, err := store.Open(target.Ctx, f.key(source))
	if err != nil {
		return f, err
	}
	defer contents.Close()
	defer target.Memory.ShrinkTo(target.Memory.Bytes())
	if err := target.Memory.Take(store.StreamBytes(f.Size)); err != nil {
		return f, err
	}
	f.Suffix, f.isNew = rand.Text(), true
	_, err = s.store(target, store, f, contents, f.Size, room)
	return f, err
}
