package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/space"
)

// A gap is a value that was forced away or deleted within the history, and that this replica lacks. A copy from a
// peer leaves one if that peer has it too. It is no damage: the replica votes and serves, as every replica may have
// the same gap. The task "history" asks all the other replicas for it, after each repair and whenever a check finds one.

// ErrGap is wrapped by the error of a check that found the replica sound, but for gaps in its history.
var ErrGap = errors.New("its history has a gap")

// Gaps returns the values that the history keeps and the replica lacks.
func (v *View) Gaps() ([][]byte, error) {
	gaps := git.IDSet{}
	err := v.eachFormerValue(func(entry *pb.Entry, id git.ID, held bool) {
		if !held && !v.s.leftHistory(entry) {
			gaps[id] = struct{}{}
		}
	})
	return gaps.List(), err
}

// verifyNoGaps has any gaps that it finds mended.
func (v *View) verifyNoGaps() error {
	gaps, err := v.Gaps()
	if err != nil || len(gaps) == 0 {
		return err
	}
	found := fmt.Errorf("%w: it lacks %d of the values that were forced away or deleted, such as %x, and asks the other replicas for them",
		ErrGap, len(gaps), gaps[0])
	return errors.Join(found, v.s.request(historyTask, v.r.name))
}

// MendGapsWith has ask called for each repository with gaps, until it succeeds. Ask gives ImportHistory what the
// other replicas have of them, and fails unless all of those have answered. Extend comes first, and does the same for ExtendHistory.
func (s *Store) MendGapsWith(extend func(repo string) error, ask func(repo string, meta *pb.Meta, gaps [][]byte) error) {
	const workers = 2
	if s.options.readOnly {
		return
	}
	mend := func(name string) error {
		meta, gaps, err := s.gapsOf(name)
		if err != nil || len(gaps) == 0 {
			return err
		}
		failure := ask(name, meta, gaps)
		if _, gaps, err = s.gapsOf(name); err != nil || len(gaps) == 0 {
			return err
		}
		if failure == nil {
			s.options.Log.Error("no replica has some values that were forced away or deleted", "repo", name, "count", len(gaps), "first", git.IDOf(gaps[0]))
		}
		return failure
	}
	s.serve(historyTask, workers, func(name string) error {
		s.noteIfShort(name)
		err := extend(name)
		if err == nil {
			s.keeper.short.Delete(name) // The others have no more to give.
		}
		return errors.Join(err, mend(name))
	})
}

// gapsOf finds none in a diverged replica, as the end of its repair plans the task again.
func (s *Store) gapsOf(name string) (meta *pb.Meta, gaps [][]byte, _ error) {
	v, err := s.Read(name)
	if err != nil {
		return nil, nil, err
	}
	defer v.Close()
	if !v.state.row.Diverged {
		gaps, err = v.Gaps()
	}
	return v.state.meta(), gaps, cmp.Or(err, s.ctx.Err())
}

// ImportHistory is Import for the gaps that a replica had with meta. After a purge it
// stores nothing, or a peer that has yet to purge could bring back what was destroyed.
func (s *Store) ImportHistory(ctx context.Context, repo string, meta *pb.Meta, data io.Reader) error {
	return s.importDownTo(ctx, space.Growth, repo, meta.StorageId, meta.Format, data, func(now *pb.Meta) error {
		if now.GetStorageId() != meta.StorageId || now.GetPurgedMs() != meta.PurgedMs {
			return maintenance.ErrOvertaken
		}
		return nil
	})
}
