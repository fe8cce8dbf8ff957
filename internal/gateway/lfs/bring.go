package lfs

// A forge brings a pull request's commits from a fork to its parent, and no client of Git LFS has a part in that.
// So the files that those commits name go with them. The fork's other files do not.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"maps"
	"net/http"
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
	q := &pb.Browse{SeeHidden: t.SeeHidden, What: &pb.Browse_Pointers_{Pointers: &pb.Browse_Pointers{Known: known}}}
	for _, want := range t.Wants {
		q.Revs = append(q.Revs, hex.AppendEncode(nil, want))
	}
	named, err := s.named(ctx, t.From, q)
	if err != nil || len(named) == 0 {
		return err
	}
	target := &Call{Ctx: ctx, Repo: t.To, Route: t.ToRoute, Memory: memory}
	if err := s.open(target); err != nil {
		return err
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(named)), maxBatch) {
		if err := s.bringFiles(source, target, ids); err != nil {
			return err
		}
	}
	return nil
}

// pointers has the sizes that pointers give, by the ids of their files.
type pointers map[string]int64

func (p pointers) has(id string) bool {
	_, found := p[id]
	return found
}

// named returns what a question about pointers finds.
func (s *Service) named(ctx context.Context, repo string, q *pb.Browse) (pointers, error) {
	reading, err := s.Tables.Repos.BrowseBriefly(ctx, repo, q)
	if err != nil {
		return nil, err
	} else if reading.Browsed.Failure != pb.Browsed_NONE {
		return nil, refuse(http.StatusUnprocessableEntity, "%s", reading.Browsed.Reason)
	}
	named := pointers{}
	for i, id := range reading.Browsed.LfsIds {
		named[hex.EncodeToString(id)] = reading.Browsed.LfsSizes[i]
	}
	return named, nil
}

// namedByRefs returns the pointers that any of a repository's references leads to.
func (s *Service) namedByRefs(ctx context.Context, t tables.Table) (pointers, error) {
	return s.named(ctx, t.Repo, &pb.Browse{SeeHidden: true, Deleted: t.Deleted, What: &pb.Browse_Pointers_{Pointers: &pb.Browse_Pointers{}}})
}

func (s *Service) bringFiles(source tables.Table, target *Call, ids []string) error {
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
		f, found, err := fileIn(theirs, id)
		_, has, bad := keptIn(ours, id)
		if err = cmp.Or(err, bad); err == nil && found && !has {
			if protocol.FamilyOf(source.Repo) != protocol.FamilyOf(target.Repo) {
				f, err = s.copyFile(source.Repo, target, f, room)
			}
			lacked, room = append(lacked, f), room-f.Size
		}
		if err != nil {
			return err
		}
	}
	return s.add(target, lacked...)
}

// copyFile stores a file of another family's anew, as each family's files are deleted with it.
func (s *Service) copyFile(source string, target *Call, f file, room int64) (file, error) {
	store, err := s.Store.Open()
	if err != nil {
		return f, err
	}
	contents, err := store.Open(target.Ctx, f.key(source))
	if err != nil {
		return f, err
	}
	defer contents.Close()
	defer target.Memory.ShrinkTo(target.Memory.Bytes())
	f.Suffix, f.isNew = rand.Text(), true
	_, err = s.store(target, f, contents, f.Size, room)
	return f, err
}
