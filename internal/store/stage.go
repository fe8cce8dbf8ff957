package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/protocol"
	"quorate/internal/replica"
)

// stagedLifetime is how long a staged pack that is not recorded stays after its last use.
const stagedLifetime = 10 * time.Minute

var stagedExts = []string{indexExt, edgeExt, packExt}

// stagedPack is a large pack, from when it starts to arrive until it expires.
type stagedPack struct {
	// key is the repository's file name and the pack's hash.
	key string
	// turn is held by whoever works on it, and guards the next four fields.
	turn chan struct{}
	// raw is the name of a pack in the scratch folder that arrived whole, but
	// lacks a delta's base. Ready is that of one that is checked and durable.
	raw, ready string
	// A thin pack was completed from one shelf, and is good only for that.
	shelf  uint64
	format git.Format

	// The lock of staging guards these. Repo is empty for a pack from before the start that is not recorded.
	repo string
	used time.Time
}

func (p *stagedPack) release() { <-p.turn }

func (p *stagedPack) discard() {
	for _, base := range []string{p.raw, p.ready} {
		if base != "" {
			removePack(base)
		}
	}
	p.raw, p.ready = "", ""
}

type staging struct {
	mu    sync.Mutex
	byKey map[string]*stagedPack
}

func stagedKey(repo string, pack *protocol.Pack) string {
	return fileName(repo) + "-" + hex.EncodeToString(pack.GetHash())
}

// take waits for its turn at a pack, of which nothing may have arrived. The caller releases it.
func (g *staging) take(ctx context.Context, repo string, pack *protocol.Pack) (*stagedPack, error) {
	for key := stagedKey(repo, pack); ; {
		g.mu.Lock()
		p := g.byKey[key]
		if p == nil {
			p = &stagedPack{key: key, turn: make(chan struct{}, 1)}
			g.byKey[key] = p
		}
		p.repo, p.used = repo, time.Now()
		g.mu.Unlock()
		select {
		case p.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if g.touch(p) {
			return p, nil
		}
		p.release()
	}
}

// touch puts off a pack's expiry, or reports that it has expired.
func (g *staging) touch(p *stagedPack) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	p.used = time.Now()
	return g.byKey[p.key] == p
}

// Stage takes in the pack that push.Pack describes, verifies its hash, checks
// it by push.Rules and makes it durable. If the same pack is staged or being
// staged, it waits for that and may leave data unread. A *replica.Rejection is
// the push's fault. After a *replica.Missing the pack is kept, though not
// durably, and View.Check tries again.
func (s *Store) Stage(ctx context.Context, repo string, push *protocol.Push, data io.Reader) error {
	if len(push.Pack.GetHash()) != sha256.Size {
		return errors.New("the push describes no pack")
	}
	p, err := s.staging.take(ctx, repo, push.Pack)
	if err != nil {
		return err
	}
	defer p.release()
	defer s.staging.touch(p)
	if p.ready != "" {
		if row, err := s.Row(repo); err != nil || row.State.Meta.GetShelf() == p.shelf {
			return err
		}
		p.discard()
	}
	if p.raw == "" {
		if p.raw, err = s.receive(push.Pack, data); err != nil {
			return err
		}
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.h.shelf() == 0 { // This replica is behind, and does not know the object format.
		return &replica.Missing{IDs: [][]byte{push.Pack.Hash}}
	}
	source, err := v.source()
	if err != nil {
		return err
	}
	return v.finishStaging(s.intake(repo, source), push, p)
}

// receive writes a pack to the scratch folder, and returns its name.
func (s *Store) receive(pack *protocol.Pack, data io.Reader) (string, error) {
	if err := s.space.admit(pack.Size); err != nil {
		return "", err
	}
	hash := sha256.New()
	base, size, err := s.spool(io.TeeReader(io.LimitReader(data, int64(pack.Size)+1), hash))
	if err == nil && (size != pack.Size || !bytes.Equal(hash.Sum(nil), pack.Hash)) {
		removePack(base)
		return "", errors.New("the pack that arrived is not the one that the push describes")
	}
	return base, err
}

// spool copies a pack to the scratch folder for as long as there is space.
func (s *Store) spool(data io.Reader) (base string, size uint64, err error) {
	base = s.path(tempDir, uniqueName())
	err = writeFile(base+packExt, func(file io.Writer) error {
		for {
			n, err := io.CopyN(file, data, 1<<20)
			size += uint64(n)
			s.space.free.Add(-n)
			if err == io.EOF { //nolint:errorlint // Only the bare error is the stream's end.
				return nil
			} else if err := errors.Join(err, s.space.admit(0)); err != nil {
				return err
			}
		}
	})
	if err != nil {
		removePack(base)
		return "", 0, err
	}
	return base, size, nil
}

// finishStaging checks a raw pack. It goes on if the sender leaves, as the run will want the result.
func (v *View) finishStaging(repo intake.Repo, push *protocol.Push, p *stagedPack) error {
	err := repo.Stage(v.s.ctx, push.Rules, p.raw+packExt)
	if missing := (*replica.Missing)(nil); errors.As(err, &missing) {
		_, _ = os.Remove(p.raw+indexExt), os.Remove(p.raw+edgeExt)
		return err
	}
	p.shelf, p.format = v.h.shelf(), v.h.format()
	p.ready = v.s.path(stagedDir, fmt.Sprintf("%s-%x-%d", p.key, p.shelf, p.format))
	for _, ext := range stagedExts {
		if err == nil {
			err = os.Rename(p.raw+ext, p.ready+ext)
		}
	}
	if err == nil {
		err = syncPath(v.s.path(stagedDir))
	}
	if err != nil {
		p.discard()
	}
	p.raw = ""
	return err
}

func (v *View) checkStaged(repo intake.Repo, push *protocol.Push, earlier *intake.Checked, result *checked) error {
	p, err := v.s.staging.take(v.s.ctx, v.r.name, push.Pack)
	if err != nil {
		return err
	}
	defer p.release()
	if p.raw != "" {
		if err := v.finishStaging(repo, push, p); err != nil {
			return err
		}
	}
	if p.ready == "" || p.shelf != v.h.shelf() {
		return replica.ErrNoPack
	}
	file, err := mapPack(p.ready, p.format)
	if err == nil {
		result.staged, result.file = p, file
		result.Checked, err = repo.CheckStaged(push, file, earlier)
	}
	if errors.Is(err, git.ErrDamaged) {
		p.discard()
		if file == nil {
			return replica.ErrNoPack
		}
	}
	return err
}

// Staged returns a staged pack as the client sent it, or replica.ErrNoPack. It waits for a Stage in progress.
func (s *Store) Staged(ctx context.Context, repo string, pack *protocol.Pack) (io.ReadCloser, error) {
	p, err := s.staging.take(ctx, repo, pack)
	if err != nil {
		return nil, err
	}
	defer p.release()
	if p.ready == "" {
		return nil, replica.ErrNoPack
	}
	file, err := mapPack(p.ready, p.format)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", replica.ErrNoPack, err.Error())
	}
	reader, writer := io.Pipe()
	go func() {
		defer file.Close()
		writer.CloseWithError(intake.Original(writer, file))
	}()
	return reader, nil
}

// loadStaged finds the packs that were staged before the start, and deletes any that is not whole.
func (s *Store) loadStaged() error {
	s.staging.byKey = map[string]*stagedPack{}
	recorded := map[string]string{}
	for _, name := range s.unfinished {
		recorded[fileName(name)] = name
	}
	return removeIn(s.path(stagedDir), func(file fs.DirEntry) bool {
		name, _, _ := strings.Cut(file.Name(), ".")
		p := &stagedPack{turn: make(chan struct{}, 1), ready: s.path(stagedDir, name), used: time.Now()}
		var repo, hash string
		if _, err := fmt.Sscanf(strings.ReplaceAll(name, "-", " "), "%s %s %x %d", &repo, &hash, &p.shelf, &p.format); err != nil {
			return true
		}
		for _, ext := range stagedExts {
			if _, err := os.Stat(p.ready + ext); errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
		p.key, p.repo = repo+"-"+hash, recorded[repo]
		s.staging.byKey[p.key] = p
		return false
	})
}

// expireStaged deletes the packs whose keys start with prefix and that were
// last used before a time, unless they are recorded or being worked on.
func (s *Store) expireStaged(prefix string, before time.Time) error {
	g := &s.staging
	owners := map[*stagedPack]string{}
	g.mu.Lock()
	for key, p := range g.byKey {
		if strings.HasPrefix(key, prefix) && p.used.Before(before) {
			owners[p] = p.repo
		}
	}
	g.mu.Unlock()
	// Until its publication is durable, a crash could make an entry need its pack again.
	if len(owners) > 0 && s.log.End() > s.log.Applied().Address {
		if err := s.Sync(); err != nil {
			return err
		}
	}
	for p, owner := range owners {
		if err := s.expireOne(p, owner, before); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) expireOne(p *stagedPack, owner string, before time.Time) error {
	r, err := s.pin(owner)
	if err != nil {
		return err
	}
	defer r.unpin()
	select {
	case p.turn <- struct{}{}:
		defer p.release()
	default:
		return nil
	}
	r.writing.Lock()
	needed := slices.ContainsFunc(r.head.Load().row.Recorded.GetEntry().GetPushes(), func(v *protocol.Voted) bool {
		return stagedKey(owner, v.Push.Pack) == p.key
	})
	s.staging.mu.Lock()
	expired := !needed && p.used.Before(before)
	if expired {
		delete(s.staging.byKey, p.key)
	}
	s.staging.mu.Unlock()
	r.writing.Unlock()
	if expired {
		p.discard()
	}
	return nil
}
