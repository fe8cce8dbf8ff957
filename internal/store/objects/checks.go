package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// The forks of a family have hard links to the same files. A scrub or a verification of many repositories reads each such file once.
//
// Invariants:
//   - A finding names the file itself, and not a path or its content. A fork that has a copy of its own, or has lost its link, gains nothing by it.
//   - A file may rot at any time. So a finding serves only callers for which a check that began then is recent enough.
//   - Only sound files are remembered. Each repository that has a damaged one finds that for itself.

// maxFindings take about 3 MB. A family's members are checked one after another, so few are needed at a time.
const maxFindings = 1 << 14

// Findings holds what checks have found of shared files. Its zero value is empty.
type Findings struct {
	mu    sync.Mutex
	known map[string]finding
	// running has the keys that are being checked, each with a channel that is closed at the end.
	running map[string]chan struct{}
}

type finding struct {
	began time.Time
	holds bool
}

// claim returns the findings for keys that are from since or later. The caller checks the other keys, and gives end what it has found.
// It first waits until nobody else is checking any of them.
func (f *Findings) claim(ctx context.Context, keys []string, since time.Time) (found map[string]bool, end func(map[string]bool), _ error) {
	f.mu.Lock()
	for i := 0; i < len(keys); i++ {
		if ended := f.running[keys[i]]; ended != nil {
			f.mu.Unlock()
			select {
			case <-ended:
			case <-ctx.Done():
				return nil, nil, context.Cause(ctx)
			}
			f.mu.Lock()
			i = -1
		}
	}
	defer f.mu.Unlock()
	if f.running == nil {
		f.running, f.known = map[string]chan struct{}{}, map[string]finding{}
	}
	found, began, ended := map[string]bool{}, time.Now(), make(chan struct{})
	var claimed []string
	for _, key := range keys {
		if old, ok := f.known[key]; ok && !old.began.Before(since) {
			found[key] = old.holds
		} else {
			f.running[key], claimed = ended, append(claimed, key)
		}
	}
	return found, func(results map[string]bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.known) >= maxFindings {
			clear(f.known)
		}
		for _, key := range claimed {
			delete(f.running, key)
			delete(f.known, key)
			if holds, ok := results[key]; ok {
				f.known[key] = finding{began, holds}
			}
		}
		close(ended)
	}, nil
}

func (f *Findings) forget(keys []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		delete(f.known, key)
	}
}

// Check is one check of a repository's objects. It must be ended.
type Check struct {
	set      Set
	findings *Findings
	// keys has the key of each shared file by its path, and passed says which of those another check has found sound.
	keys   map[string]string
	passed map[string]bool
	end    func(map[string]bool)
}

// BeginCheck begins a check of a set, which leaves out the shared files that have passed one that began at since or later.
// If since is zero it reads them all, and does not wait for another check to do so. That may be paused, and a repair must not be.
func (f *Findings) BeginCheck(ctx context.Context, s Set, since time.Time) (_ *Check, err error) {
	c := &Check{set: s, findings: f, keys: map[string]string{}, end: func(map[string]bool) {}}
	var keys []string
	for _, p := range s.Packs {
		for i := 0; i < len(gitExts) && !p.Thin(); i++ {
			path := s.folder.Base(p) + gitExts[i]
			if key := s.folder.shared.keyOf(p, path); key != "" {
				c.keys[path], keys = key, append(keys, key)
			}
		}
	}
	if !since.IsZero() {
		c.passed, c.end, err = f.claim(ctx, keys, since)
	}
	return c, err
}

// keyOf returns nothing for a file that has no other name. The pack's first name tells it from a later file with the same inode.
func (s *Shared) keyOf(p Pack, path string) string {
	info, err := s.Disk.FS.Stat(path)
	if err != nil { // The check meets that again.
		return ""
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok || stat.Nlink < 2 {
		return ""
	}
	name := p.Name
	if p.OriginName != "" {
		name = p.OriginName
	}
	return fmt.Sprint(name, " ", stat.Dev, stat.Ino, info.Size(), info.ModTime().UnixNano())
}

// End takes the result of the check, which has covered the objects of some of the set's packs.
func (c *Check) End(covered Set, err error) {
	sound := map[string]bool{}
	for i := 0; i < len(covered.Packs) && err == nil; i++ {
		for _, ext := range gitExts {
			sound[c.keys[c.set.folder.Base(covered.Packs[i])+ext]] = true
		}
	}
	c.end(sound)
	if errors.Is(err, git.ErrDamaged) { // It may be newer than a finding.
		c.findings.forget(slices.Collect(maps.Values(c.keys)))
	}
}

func (c *Check) hasPassed(p Pack, ext string) bool { return c.passed[c.keys[c.set.folder.Base(p)+ext]] }

// Spares reports whether another check has hashed the objects of a pack.
func (c *Check) Spares(p Pack) bool { return c.hasPassed(p, PackExt) && c.hasPassed(p, IndexExt) }

// VerifyFiles is Set.VerifyFiles for the files that have not passed. A fork may have other indexes of a pack than its relatives do.
func (c *Check) VerifyFiles() error {
	s := c.set
	if err := s.Where(func(p Pack) bool { return !c.Spares(p) }).VerifyFiles(); err != nil {
		return err
	}
	return s.Where(c.Spares).eachGitPack(func(p Pack) error {
		for _, ext := range indexExts {
			if path := s.folder.Base(p) + ext; !c.hasPassed(p, ext) {
				if _, err := s.folder.shared.verifyFile(path, git.Format(p.Format)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("%s: %w", path, pack.AsDamage(err))
				}
			}
		}
		return p.Probe()
	})
}
