// Package staged keeps large packs from when they start to arrive until a repository has them, or they expire.
//
// A pack is partial while it arrives, raw once it is whole, and ready once it is checked.
//
// Invariants:
//   - Only a ready pack is durable, and only its files are outside the scratch folder.
//   - One caller at a time has a pack, from Take to Release.
//   - A pack's files are never changed once it is ready, so a repository may link them.
//   - A pack stays while a push in flight holds it. A purge waits for that.
package staged

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// Lifetime is how long a pack that is not recorded stays after its last use.
const Lifetime = 10 * time.Minute

// Options configures an Area.
type Options struct {
	// Dir has the ready packs, and Temp the others.
	Dir, Temp string
	Files     *objects.Shared
	Space     *space.Meter
}

// Area is a store's staged packs. It is safe for concurrent use.
type Area struct {
	Options

	mu    sync.Mutex
	byKey map[string]*Pack
	// held counts, by key, the pushes in flight that need a pack.
	held map[string]int
}

// Open finds the packs that were ready before the start, and deletes any that
// is not whole. It syncs the folder, which the last process may have died before doing.
// Recorded names the repositories that may still need one.
func Open(options Options, recorded []string) (*Area, error) {
	a, owners := &Area{Options: options, byKey: map[string]*Pack{}, held: map[string]int{}}, map[string]string{}
	for _, repo := range recorded {
		owners[disk.NameOf(repo)] = repo
	}
	return a, a.Files.Disk.RemoveIn(a.Dir, func(file string) bool {
		name, _, _ := strings.Cut(file, ".")
		p := &Pack{area: a, turn: make(chan struct{}, 1), ready: filepath.Join(a.Dir, name), used: time.Now()}
		if owner, _, _ := strings.Cut(name, "-"); file == name+copyExt {
			p.key, p.repo, p.ready, p.folder = name, owners[owner], "", filepath.Join(a.Dir, file)
			a.byKey[p.key] = p
			return false
		}
		var owner, hash string
		if _, err := fmt.Sscanf(strings.ReplaceAll(name, "-", " "), "%s %s %x %d", &owner, &hash, &p.storageID, &p.format); err != nil {
			return true
		}
		for _, ext := range checkedExts {
			if info, err := os.Stat(p.ready + ext); err == nil {
				p.arrived = info.ModTime()
			} else if errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
		p.key, p.repo = owner+"-"+hash, owners[owner]
		a.byKey[p.key] = p
		return false
	})
}

func keyOf(repo string, described *pb.Pack) string {
	return disk.NameOf(repo) + "-" + hex.EncodeToString(described.GetHash())
}

// Take waits for its turn at a pack, of which nothing may have arrived. The caller releases it.
func (a *Area) Take(ctx context.Context, repo string, described *pb.Pack) (*Pack, error) {
	for key := keyOf(repo, described); ; {
		a.mu.Lock()
		p := a.byKey[key]
		if p == nil {
			p = &Pack{key: key, area: a, arrived: time.Now(), turn: make(chan struct{}, 1)}
			a.byKey[key] = p
		}
		p.repo, p.used = repo, time.Now()
		a.mu.Unlock()
		select {
		case p.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if p.Touch() {
			return p, nil
		}
		p.Release()
	}
}

// Touch puts off a pack's expiry, or reports that it has expired. It needs no turn.
func (p *Pack) Touch() bool {
	p.area.mu.Lock()
	defer p.area.mu.Unlock()
	p.used = time.Now()
	return p.area.byKey[p.key] == p
}

// Guard calls forget unless the repository's recorded entry needs the pack. No entry may be recorded meanwhile.
type Guard func(repo string, p *Pack, forget func()) error

// Expire deletes the packs that were last used before a time.
func (a *Area) Expire(before time.Time, guard Guard) error {
	return a.drop(func(p *Pack) bool { return p.used.Before(before) }, guard)
}

// Hold keeps a pack, of which nothing may have arrived, until release is called.
func (a *Area) Hold(repo string, described *pb.Pack) (release func()) {
	key := keyOf(repo, described)
	add := func(n int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.held[key] += n; a.held[key] == 0 {
			delete(a.held, key)
		}
	}
	add(1)
	return func() { add(-1) }
}

func arrivedBy(repo string, timeMs int64) func(*Pack) bool {
	owner := disk.NameOf(repo)
	return func(p *Pack) bool { return strings.HasPrefix(p.key, owner) && p.arrived.UnixMilli() <= timeMs }
}

// InFlight reports whether a pack is held that Purge would delete.
func (a *Area) InFlight(repo string, timeMs int64) bool {
	doomed := arrivedBy(repo, timeMs)
	a.mu.Lock()
	defer a.mu.Unlock()
	for key := range a.held {
		if p := a.byKey[key]; p != nil && doomed(p) {
			return true
		}
	}
	return false
}

// Purge deletes a repository's packs that had begun to arrive by a time. It returns maintenance.ErrOvertaken while one is held.
func (a *Area) Purge(repo string, timeMs int64, guard Guard) error {
	doomed, spared := arrivedBy(repo, timeMs), false
	err := a.drop(func(p *Pack) bool {
		spared = spared || doomed(p) && a.held[p.key] > 0
		return doomed(p)
	}, guard)
	if err == nil && spared {
		return maintenance.ErrOvertaken
	}
	return err
}

// drop deletes the packs for which doomed holds, unless they are recorded, held or being worked on.
func (a *Area) drop(doomed func(*Pack) bool, guard Guard) error {
	owners := map[*Pack]string{}
	a.mu.Lock()
	for _, p := range a.byKey {
		if doomed(p) {
			owners[p] = p.repo
		}
	}
	a.mu.Unlock()
	for p, owner := range owners {
		if err := a.dropOne(p, owner, doomed, guard); err != nil {
			return err
		}
	}
	return nil
}

func (a *Area) dropOne(p *Pack, owner string, doomed func(*Pack) bool, guard Guard) error {
	select {
	case p.turn <- struct{}{}:
		defer p.Release()
	default:
		return nil
	}
	expired := false
	err := guard(owner, p, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		expired = a.byKey[p.key] == p && doomed(p) && a.held[p.key] == 0
		if expired {
			delete(a.byKey, p.key)
		}
	})
	if expired {
		p.Discard()
	}
	return err
}
