package lfs

// A file stops being hidden once a visible reference leads to it. So a writer who has only heard of its id could push a pointer, and
// then download it. Such a write is refused, until someone who is no admin has shown that they have the file, by uploading it.
// Git LFS does that by itself before it pushes, as it is told that the repository lacks the file.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// HasTable reports whether a repository has a table of files.
func (s *Service) HasTable(ctx context.Context, repo string, generation uint64) (bool, error) {
	return s.Tables.Exists(ctx, tables.Table{Repo: repo, Generation: generation, Ref: protocol.LFSFilesRef})
}

// CheckPushed returns a *git.Rejection if the push that is held under an id would publish a hidden file. State is the repository's.
func (s *Service) CheckPushed(ctx context.Context, repo string, state *pb.State, held string) error {
	c := &Call{Ctx: ctx, Repo: repo, meta: state.Meta, digest: state.Digest}
	err := s.pointers(repo, &pb.Browse{Push: held}, &pb.Browse_Pointers{}).each(ctx, func(ids []string) error {
		rows, err := s.Tables.Get(ctx, c.table(protocol.LFSFilesRef), ids)
		if err != nil {
			return err
		}
		ids = slices.DeleteFunc(ids, func(id string) bool {
			f, found, err := fileIn(rows, id, repo)
			return err == nil && (!found || f.Proven)
		})
		if len(ids) == 0 {
			return nil
		} else if err := s.removeHidden(c, rows); err != nil {
			return err
		} else if i := slices.IndexFunc(ids, func(id string) bool { return rows[id] == nil }); i >= 0 {
			return &git.Rejection{Verdict: pb.Verdict_DENIED, Reason: fmt.Sprintf("upload the file %s of Git LFS before you push its pointer", ids[i])}
		}
		return nil
	})
	// A push that cannot be read must not go on to its vote: an object that it lacks may have arrived by then.
	if unread, is := errors.AsType[*Refusal](err); is {
		return &git.Rejection{Verdict: pb.Verdict_INVALID, Reason: unread.Message}
	}
	return err
}
