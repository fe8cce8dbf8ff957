package store

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/store/objects"
)

// stagedLifetime is how long a staged pack that is not recorded stays after its last use.
const stagedLifetime = 10 * time.Minute

var stagedExts = []string{objects.IndexExt, objects.EdgeExt, objects.PackExt}

// stagedPack is a large pack, from when it starts to arrive until it expires.
type stagedPack struct {
	// key is the repository's file name and the pack's hash.
	key     string
	arrived time.Time
	files   *objects.Shared
	// turn is held by whoever works on it, and guards the next five fields.
	turn chan struct{}
	// raw is the name of a pack in the scratch folder that arrived whole, but
	// lacks a delta's base. Ready is that of one that is checked and durable.
	raw, ready string
	// partial is the name of what a copy brought to the scratch folder before it was cut off.
	partial string
	// A thin pack was completed from one storage id, and is good only for that.
	storageID uint64
	format    git.Format

	// The lock of staging guards these. Repo is empty for a pack from before the start that is not recorded.
	repo string
	used time.Time
}

func (p *stagedPack) release() { <-p.turn }

func (p *stagedPack) discard() {
	for _, base := range []string{p.partial, p.raw, p.ready} {
		if base != "" {
			p.files.Remove(base)
		}
	}
	p.partial, p.raw, p.ready = "", "", ""
}

func (p *stagedPack) dropPartial() {
	if p.partial != "" {
		p.files.Remove(p.partial)
	}
	p.partial = ""
}

type staging struct {
	files *objects.Shared

	mu    sync.Mutex
	byKey map[string]*stagedPack
}

func stagedKey(repo string, pack *pb.Pack) string {
	return fileName(repo) + "-" + hex.EncodeToString(pack.GetHash())
}

// take waits for its turn at a pack, of which nothing may have arrived. The caller releases it.
func (g *staging) take(ctx context.Context, repo string, pack *pb.Pack) (*stagedPack, error) {
	for key := stagedKey(repo, pack); ; {
		g.mu.Lock()
		p := g.byKey[key]
		if p == nil {
			p = &stagedPack{key: key, files: g.files, arrived: time.Now(), turn: make(chan struct{}, 1)}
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

// loadStaged finds the packs that were staged before the start, and deletes any that is not whole.
func (s *Store) loadStaged() error {
	s.staging.files, s.staging.byKey = s.objects, map[string]*stagedPack{}
	recorded := map[string]string{}
	for _, name := range s.unfinished {
		recorded[fileName(name)] = name
	}
	return s.disk.RemoveIn(s.path(stagedDir), func(file string) bool {
		name, _, _ := strings.Cut(file, ".")
		p := &stagedPack{files: s.objects, turn: make(chan struct{}, 1), ready: s.path(stagedDir, name), used: time.Now()}
		var repo, hash string
		if _, err := fmt.Sscanf(strings.ReplaceAll(name, "-", " "), "%s %s %x %d", &repo, &hash, &p.storageID, &p.format); err != nil {
			return true
		}
		for _, ext := range stagedExts {
			if info, err := os.Stat(p.ready + ext); err == nil {
				p.arrived = info.ModTime()
			} else if errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
		p.key, p.repo = repo+"-"+hash, recorded[repo]
		s.staging.byKey[p.key] = p
		return false
	})
}

// expireStaged deletes the packs that were last used before a time.
func (s *Store) expireStaged(before time.Time) error {
	return s.dropStaged(func(p *stagedPack) bool { return p.used.Before(before) })
}

// dropStaged deletes the packs for which doomed holds, unless they are recorded or being worked on.
func (s *Store) dropStaged(doomed func(*stagedPack) bool) error {
	g := &s.staging
	owners := map[*stagedPack]string{}
	g.mu.Lock()
	for _, p := range g.byKey {
		if doomed(p) {
			owners[p] = p.repo
		}
	}
	g.mu.Unlock()
	for p, owner := range owners {
		if err := s.dropOneStaged(p, owner, doomed); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) dropOneStaged(p *stagedPack, owner string, doomed func(*stagedPack) bool) error {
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
	// Until its publication is durable, a crash could make an entry need its pack again.
	if r.written.Load() > s.log.Applied().Address {
		err = s.Sync()
	}
	needed := err != nil || slices.ContainsFunc(r.head.Load().row.Recorded.GetEntry().GetPushes(), func(v *pb.Voted) bool {
		return stagedKey(owner, v.Push.Pack) == p.key
	})
	s.staging.mu.Lock()
	expired := !needed && s.staging.byKey[p.key] == p && doomed(p)
	if expired {
		delete(s.staging.byKey, p.key)
	}
	s.staging.mu.Unlock()
	r.writing.Unlock()
	if expired {
		p.discard()
	}
	return err
}
