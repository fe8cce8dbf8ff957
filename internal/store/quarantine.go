package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/quarantine"
)

// Quarantine returns what the store has set aside.
func (s *Store) Quarantine() *quarantine.Area { return s.quarantine }

func (s *Store) newQuarantine() *quarantine.Area {
	o := &s.options
	return &quarantine.Area{Core: quarantine.Core{
		Dir: o.Dir, ReadOnly: o.readOnly, Groups: s.groups(), Cutoff: s.cutoff, Date: s.date, Jobs: o.Jobs, Log: o.Log, Reopened: o.Reopened,
		Disk: s.disk, Space: &s.space, Row: s.Row, OrderPurge: s.purgeOrphan,
	}}
}

func (s *Store) purgeOrphan(name string) error {
	return s.update(name, durably, func(c *change) error {
		if c.listed { // It has just come, and its bytes in the log are in use.
			return maintenance.ErrOvertaken
		}
		c.purgeNow(&db.StoredPurge{})
		return nil
	})
}

// setAside keeps what can be read of a state for the operator, as a bare repository.
func (s *Store) setAside(r *repo, st *repoState) error {
	v := &View{s: s, r: r, state: st}
	var origins []string
	for _, p := range st.published().Packs {
		if p.Linked() && !slices.Contains(origins, p.Origin) {
			origins = append(origins, p.Origin)
		}
	}
	return s.quarantine.Keep(r.name, origins, func(dir string) error { return v.layOut(dir, v.writeRefs, s.linkOrCopy) })
}

// QuarantineDamaged checks the published storage id's objects and, unless they are
// sound, sets them all aside so that a fresh copy can replace them. The
// replica is then diverged.
func (s *Store) QuarantineDamaged(ctx context.Context, repo string) error {
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	tips, err := v.state.tips()
	if err != nil {
		return err
	}
	tips, err = sift(v.state.source(), tips, true)
	if err == nil {
		err = v.eachReplaced(func(id git.ID) { tips = append(tips, id.Append(nil)) })
	}
	if err == nil {
		err = v.verifyObjects(ctx, tips)
	}
	for _, p := range v.state.objects.Packs {
		err = errors.Join(err, v.state.source().Explain(p.Probe()))
	}
	if !errors.Is(err, git.ErrDamaged) {
		return err
	}
	s.options.Log.Warn("setting a damaged repository aside", "repo", repo, "error", err)
	if err := s.forks.SuspectRelatives(relative{v}); err != nil { // A relative's fault must not hold up this repair.
		s.options.Log.Warn("could not check the relatives of a damaged repository", "repo", repo, "error", err)
	}
	err = s.update(repo, durably, func(c *change) error {
		c.dropObjects(0)
		c.markDiverged()
		return s.setAside(c.r, c.was)
	})
	if err != nil {
		return err
	}
	if err := s.forks.TakeBack(relative{v}); err != nil {
		s.options.Log.Warn("could not take back the packs that a fork shares", "repo", repo, "error", err)
	}
	// The staged packs of recent pushes are links to the same files, and would keep their room.
	return s.staged.Purge(repo, time.Now().UnixMilli(), s.guardStaged)
}

// SetAside implements replica.Store.
func (s *Store) SetAside(repo string) error {
	loop.Detach()
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.state.storageID() == 0 { // A fork that was being created has only its parent's objects.
		return nil
	}
	return s.quarantine.KeepDiscarded(s.ctx, v.asReplica())
}

func (v *View) asReplica() quarantine.Replica {
	entry := v.Row().Recorded.GetEntry()
	return quarantine.Replica{
		Name: v.r.name, Entry: entry,
		LayOut:   func(dir string, refs func(io.Writer) error) error { return v.layOut(dir, refs, v.s.linkOrCopy) },
		OpenPack: func(push *pb.Push) (io.ReadCloser, error) { return v.openPack(entry.Position, push) },
	}
}

func (v *View) openPack(position uint64, push *pb.Push) (io.ReadCloser, error) {
	if push.Pack.Staged {
		return v.s.Staged(v.s.ctx, v.r.name, push.Pack)
	}
	data, err := v.Pack(position, push)
	return io.NopCloser(bytes.NewReader(data)), err
}
