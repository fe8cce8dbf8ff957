package tenants

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"quorate/internal/base/tenant"
	"quorate/internal/process/telemetry"
)

// book is a process's totals over all its runs, by their tenants' ids. It is safe for concurrent use.
//
// The file may be older than the last post, as after a power cut, or newer. So what a run counts is kept apart until it has read
// that post, and is then added to whichever is further.
type book struct {
	path string

	// saving is held while the file is written, which may hang, and guards the next two.
	saving sync.Mutex
	saved  pages
	warned bool

	mu sync.Mutex
	// earlier is from before this run. Complete says that it has the last post.
	earlier  pages
	complete bool
	// savedApart says that the file may have something apart.
	savedApart bool
	// used is the process's processor time at the last reading.
	used time.Duration
}

// pages is the file.
type pages struct {
	Totals map[string]Totals `json:"totals,omitempty"`
	// Apart is in no post yet.
	Apart map[string]Totals `json:"apart,omitempty"`
}

func openBook(path string) *book {
	b := &book{path: path}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &b.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.saved = pages{}
		slog.Warn("cannot read what tenants have used, so this goes on from what control was last told", "error", err)
	}
	b.earlier, b.savedApart = b.saved, len(b.saved.Apart) > 0
	return b
}

func (b *book) hasLastPost() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.complete
}

func (b *book) takeLastPost(post map[string]Totals) {
	b.mu.Lock()
	defer b.mu.Unlock()
	totals := map[string]Totals{}
	for _, some := range []map[string]Totals{post, b.earlier.Totals, b.earlier.Apart} {
		for id := range some {
			totals[id] = post[id].furthest(b.earlier.Totals[id]).plus(b.earlier.Apart[id])
		}
	}
	b.earlier, b.complete = pages{Totals: totals}, true
}

// read adds the meters to what was there before. It needs mu.
func (b *book) read(all []*Tenant) pages {
	used := telemetry.ProcessorTime()
	tenant.Settle(used - b.used)
	b.used = used
	before, sums := b.earlier.Totals, map[string]Totals{}
	now := pages{Totals: sums}
	if !b.complete {
		before, now = b.earlier.Apart, pages{b.earlier.Totals, sums}
		maps.Copy(sums, before) // Its list of tenants may be old.
	}
	for _, t := range all {
		m := t.meter
		if sum := before[t.ID].plus(Totals{m.Pushes.Load(), m.BytesIn.Load(), m.BytesOut.Load(), m.Nanoseconds.Load()}); sum != (Totals{}) {
			sums[t.ID] = sum
		}
	}
	return now
}

// toPost follows takeLastPost. What was apart must leave the file before it is posted, or the next run would add it again.
func (b *book) toPost(all []*Tenant) map[string]Totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.savedApart {
		b.mu.Unlock()
		b.save(all)
		if b.mu.Lock(); b.savedApart {
			return nil
		}
	}
	return b.read(all).Totals
}

func (b *book) save(all []*Tenant) {
	if len(all) == 0 { // It may not have heard of them yet.
		return
	}
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	now, endsApart := b.read(all), b.savedApart && b.complete
	b.savedApart = b.savedApart || len(now.Apart) > 0
	b.mu.Unlock()
	if err := b.write(now); err != nil {
		if !b.warned {
			slog.Warn("cannot save what tenants have used, so a restart while control is away would lose it", "error", err)
		}
		if b.warned = true; endsApart && os.RemoveAll(b.path) != nil {
			return
		}
	}
	if endsApart && syncFolder(filepath.Dir(b.path)) == nil {
		b.mu.Lock()
		b.savedApart = false
		b.mu.Unlock()
	}
}

// write does not sync, which would hold up the pushes on the same disk each second.
func (b *book) write(now pages) error {
	if maps.Equal(now.Totals, b.saved.Totals) && maps.Equal(now.Apart, b.saved.Apart) {
		return nil
	}
	text, _ := json.Marshal(now) // Numbers always encode.
	err := os.WriteFile(b.path+".new", text, 0o600)
	if err == nil {
		err = os.Rename(b.path+".new", b.path)
	}
	if err == nil {
		b.saved = now
	}
	return err
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}
