package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/intake"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/space"
	"quorate/internal/store/staged"
)

// Stage takes in the pack that push.Pack describes, verifies its hash, checks
// it by push.Rules and makes it durable. If the same pack is staged or being
// staged, it waits for that and may leave data unread. A *git.Rejection is
// the push's fault. After a *git.Missing the pack is kept, though not
// durably, and View.Check tries again. The check ends when ctx does.
func (s *Store) Stage(ctx context.Context, repo string, push *pb.Push, data io.Reader) error {
	scan := s.newScan(repo, push.Rules)
	defer scan.Free()
	return s.stage(ctx, repo, push, true, func(p *staged.Pack) (*intake.Scan, error) {
		defer p.DropPartial()
		return scan, p.Receive(ctx, push.Pack, 0, data, scan)
	})
}

// Upload is Stage for a pack that its pusher is still sending, which will probably be checked by those rules.
// Once data has ended, describe returns the push. Nothing is kept of a pack that is cut off.
func (s *Store) Upload(ctx context.Context, repo string, rules *pb.Rules, data io.Reader, describe func() *pb.Push) error {
	scan := s.newScan(repo, rules)
	defer scan.Free()
	upload, err := s.staged.Upload(ctx, data, scan)
	if err != nil {
		return err
	}
	defer upload.Discard()
	push := describe()
	return s.stage(ctx, repo, push, true, func(p *staged.Pack) (*intake.Scan, error) { return scan, p.Adopt(push.Pack, upload) })
}

// newScan returns nil if this replica does not know the repository's object format yet.
func (s *Store) newScan(repo string, rules *pb.Rules) *intake.Scan {
	row, err := s.Row(repo)
	if err != nil || row.GetState().GetMeta().GetStorageId() == 0 { // The check meets the error again.
		return nil
	}
	return intake.NewScan(git.Format(row.State.Meta.Format), s.objects.Scratch[space.Growth], rules)
}

// Resume is Stage for a copy whose data starts at an offset, which is at most
// what Received says. If the copy is cut off, what arrived stays for the next.
// The check goes on if the sender leaves, as a run will want the result.
func (s *Store) Resume(ctx context.Context, repo string, push *pb.Push, offset uint64, data io.Reader) error {
	return s.stage(ctx, repo, push, false, func(p *staged.Pack) (*intake.Scan, error) {
		return nil, p.Receive(ctx, push.Pack, offset, data, nil)
	})
}

// Received returns how many bytes of a pack Resume can do without. That is never all.
func (s *Store) Received(ctx context.Context, repo string, pack *pb.Pack) (uint64, error) {
	p, err := s.staged.Take(ctx, repo, pack)
	if err != nil {
		return 0, err
	}
	defer p.Release()
	return min(p.PartialBytes(), pack.Size-1), nil
}

// stage takes in a pack, which a pusher has offered or else a peer has accepted. Receive returns the scan that has read it, if any.
func (s *Store) stage(ctx context.Context, repo string, push *pb.Push, offered bool, receive func(*staged.Pack) (*intake.Scan, error)) error {
	if len(push.GetPack().GetHash()) != sha256.Size {
		return errors.New("the push describes no pack")
	}
	p, err := s.staged.Take(ctx, repo, push.Pack)
	if err != nil {
		return err
	}
	defer p.Release()
	defer p.Touch()
	if storageID, ready := p.Ready(); ready {
		if row, err := s.Row(repo); err != nil || row.State.Meta.GetStorageId() == storageID {
			return err
		}
		p.Discard()
	}
	var scan *intake.Scan
	if !p.Raw() {
		if scan, err = receive(p); err != nil {
			return err
		}
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.state.storageID() == 0 { // This replica is behind, and does not know the object format.
		return &git.Missing{IDs: [][]byte{push.Pack.Hash}}
	}
	checker := v.intakeFor(push)
	checker.Offered = offered
	if !offered { // A run is waiting for it, so it is no part of the copy's job.
		return v.finishStaging(s.ctx, checker, push, p, scan)
	}
	checking, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(s.ctx, stop)()
	return v.finishStaging(checking, checker, push, p, scan)
}

// finishStaging checks a raw pack.
func (v *View) finishStaging(ctx context.Context, repo intake.Repo, push *pb.Push, p *staged.Pack, scan *intake.Scan) error {
	return p.Finish(v.state.storageID(), v.state.format(), func(path string) error { return repo.StageScanned(ctx, push.Rules, path, scan) })
}

func (v *View) checkStaged(repo intake.Repo, push *pb.Push, earlier *intake.Checked, result *checked) error {
	loop.Detach()
	p, err := v.s.staged.Take(v.s.ctx, v.r.name, push.Pack)
	if err != nil {
		return err
	}
	defer p.Release()
	if p.Raw() {
		if err := v.finishStaging(v.s.ctx, repo, push, p, nil); err != nil {
			return err
		}
	}
	if storageID, ready := p.Ready(); !ready || storageID != v.state.storageID() {
		return replica.ErrNoPack
	}
	result.staged, result.file = p, p.File()
	if _, err := result.file.Len(); errors.Is(err, git.ErrDamaged) || errors.Is(err, replica.ErrNoPack) {
		p.Discard()
		return replica.ErrNoPack
	}
	result.Checked, err = repo.CheckStaged(push, result.file, earlier)
	if errors.Is(err, git.ErrDamaged) {
		p.Discard()
	}
	return err
}

// StagedBytes returns what a staged pack will add to the repository's size, or zero if it has not been checked.
func (s *Store) StagedBytes(ctx context.Context, repo string, described *pb.Pack) (uint64, error) {
	p, err := s.staged.Take(ctx, repo, described)
	if err != nil {
		return 0, err
	}
	defer p.Release()
	if _, ready := p.Ready(); !ready {
		return 0, nil
	}
	bytes, err := p.StoredBytes()
	if errors.Is(err, fs.ErrNotExist) { // Its check will copy it from a peer.
		return 0, nil
	}
	return bytes, err
}

// Staged returns a staged pack as the client sent it, or replica.ErrNoPack. It waits for a Stage in progress.
func (s *Store) Staged(ctx context.Context, repo string, described *pb.Pack) (io.ReadCloser, error) {
	p, err := s.staged.Take(ctx, repo, described)
	if err != nil {
		return nil, err
	}
	defer p.Release()
	if _, ready := p.Ready(); !ready {
		return nil, replica.ErrNoPack
	}
	reader, err := p.Original()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", replica.ErrNoPack, err.Error())
	}
	return reader, nil
}

func (s *Store) loadStaged() (err error) {
	s.staged, err = staged.Open(staged.Options{Dir: s.path(disk.StagedDir), Temp: s.temp, Files: s.objects, Space: &s.space}, s.unfinished)
	return err
}

// expireStaged deletes the packs that were last used before a time.
func (s *Store) expireStaged(before time.Time) error { return s.staged.Expire(before, s.guardStaged) }

// guardStaged is a staged.Guard.
func (s *Store) guardStaged(repo string, p *staged.Pack, forget func()) error {
	r, err := s.pin(repo)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.writing.Lock()
	defer r.writing.Unlock()
	// Until its publication is durable, a crash could make an entry need its pack again.
	if r.written.Load() > s.log.Applied().Address {
		if err := s.Sync(); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(r.state.Load().row.Recorded.GetEntry().GetPushes(), func(v *pb.Voted) bool { return p.Is(repo, v.Push.Pack) }) {
		forget()
	}
	return nil
}
