package store

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/store/db"
)

const (
	// bitmapObjects is the size from which a repository has a bitmap and a commit-graph.
	bitmapObjects = 20_000
	// maxSearchedBytes bounds a merged pack whose deltas a repack finds anew, which takes about 15 s of CPU for 100 MB.
	maxSearchedBytes = 1 << 30
	// borrowedLifetime is how long a peer's objects are safe from a prune before a reference names them.
	borrowedLifetime = 30 * time.Minute
	// turnLength is how long one replica may start repacks before the next does.
	turnLength = time.Minute
	// repackRest is how many times its length the node rests after a repack.
	repackRest = 9
)

// wantsBitmap reports whether a quarter of a large repository's packed objects are outside its bitmap.
func (h *head) wantsBitmap() bool {
	var covered, loose uint64
	for _, p := range h.packs {
		if p.Bitmap {
			covered += p.Objects
		} else {
			loose += p.Objects
		}
	}
	return loose >= max(bitmapObjects, covered/3)
}

// pruning collects which of the objects that a prune began with are relied on by later pushes.
type pruning struct {
	began   *head
	relied  map[git.ID]bool
	spoiled bool
}

func (p *pruning) rely(one *checked) {
	if p == nil || one == nil {
		return
	}
	for _, id := range one.Edge() {
		p.relyOn(id)
	}
}

func (p *pruning) relyOn(id git.ID) {
	if p != nil && p.began.holds(p.began.storageId(), id) {
		p.relied[id] = true
	}
}

// spoil stops a prune, as objects or references have come whose needs are unknown.
func (p *pruning) spoil() {
	if p != nil {
		p.spoiled = true
	}
}

func (s *Store) repackLoop() {
	for passed := 0; ; {
		name, behind, ok := s.keeper.repacks.next(s.ctx)
		if !ok {
			return
		}
		wanted, allowed := s.considerRepack(name)
		switch {
		case wanted && !allowed:
			s.keeper.repacks.add(name)
			if passed++; passed > behind {
				passed, _ = 0, s.sleep(turnLength/4)
			}
		case wanted && s.yield(turnLength/2) == nil:
			s.keeper.garbage.Delete(name)
			_ = s.sleep(repackRest * s.run("repack", name, func() error { return s.repack(name, nil) }))
		}
	}
}

func (s *Store) considerRepack(name string) (wanted, allowed bool) {
	v, err := s.Read(name)
	if err != nil {
		return false, false
	}
	defer v.Close()
	_, garbage := s.keeper.garbage.Load(name)
	index, replicas := s.options.Turn(name)
	turn := replicas <= 1 || int(time.Now().UnixNano()/int64(turnLength))%replicas == index
	return garbage || v.h.wantsBitmap(), turn && !v.h.borrowing()
}

func (h *head) borrowing() bool {
	since := time.Now().Add(-borrowedLifetime).UnixMilli()
	return slices.ContainsFunc(h.packs, func(p packFile) bool { return p.BorrowedMs > since })
}

// repack has stock Git rewrite a repository as one pack, which leaves out what
// neither a reference nor a kept entry reaches. Entries from before the last purge keep nothing.
//
// Pushes go on meanwhile. The result is used only if it has all that they rely on.
func (s *Store) repack(name string, purge *db.StoredPurge) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.repacking.Lock()
	defer r.repacking.Unlock()
	defer s.endPrune(r)
	v, folded, err := s.beginPrune(r, purge != nil)
	if err != nil {
		return err
	}
	return s.completePrune(v, purge, folded)
}

// completePrune replaces the packs of the view that beginPrune gave.
func (s *Store) completePrune(v *View, purge *db.StoredPurge, folded uint64) error {
	r, name := v.r, v.r.name
	var result []packFile
	if len(v.h.packsOn(v.h.storageId())) > 0 {
		p, err := s.newPack(r, v.h.storageId(), v.h.format(), v.writeReachable)
		if err != nil {
			return err
		}
		if p.Objects > 0 {
			result = append(result, p)
		} else {
			removePack(s.baseOf(r, p))
		}
	}
	return s.update(name, lazily, func(c *change) error {
		c.replacePacks(among(v.h.packs), result...) // Those of other storage ids were never installed.
		c.era = s.eras.Add(1)
		// A later pack may have a copy of such an object, as a delta's base, without what it refers to.
		kept := head{row: v.h.row, packs: result, recents: newRecents(0)}
		for id := range r.pruning.relied {
			if !kept.holds(kept.storageId(), id) {
				return errOvertaken
			}
		}
		if r.pruning.spoiled || purge != nil && s.purgeOf(name) != purge {
			return errOvertaken
		}
		if purge != nil {
			c.setPurge(&db.StoredPurge{Before: folded, TimeMs: purge.TimeMs})
		}
		return c.follows(v.h)
	})
}

// beginPrune starts to watch pushes, and folds what came before. It returns a
// view of that moment with packs alone, and the log address before which the repository needs nothing.
func (s *Store) beginPrune(r *repo, purge bool) (*View, uint64, error) {
	r.merging.Lock()
	defer r.merging.Unlock()
	r.folding.Lock()
	defer r.folding.Unlock()
	r.writing.Lock()
	h, folded := *r.head.Load(), s.log.End()
	r.pruning = &pruning{began: r.head.Load(), relied: map[git.ID]bool{}}
	for i, one := range h.recordedChecks {
		r.pruning.rely(one)
		if address := h.recordedPacks[i]; address != 0 {
			folded = min(folded, address)
		}
	}
	r.writing.Unlock()
	if h.row.Diverged || h.row.Recorded != nil && h.recordedChecks == nil || !purge && h.borrowing() {
		return nil, 0, errOvertaken
	}
	made, err := s.fold(r, &h)
	h.packs, h.recents = append(slices.Clip(h.packs), made...), newRecents(0)
	r.claimed = h.packs
	return &View{s: s, r: r, h: &h}, folded, err
}

func (s *Store) endPrune(r *repo) {
	r.writing.Lock()
	r.pruning = nil
	r.writing.Unlock()
	r.merging.Lock()
	r.claimed = nil
	r.merging.Unlock()
	s.keeper.merges.add(r.name)
}

// writeReachable writes a pack of what the references and the history reach.
func (v *View) writeReachable(base string) error {
	objects, size := v.h.size()
	if err := v.s.space.above(v.s.space.reserve.Load()/2 + int64(size)); err != nil {
		return err
	}
	dir, err := v.GitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	ctx, large := v.s.ctx, objects >= bitmapObjects
	var flags []string
	if large {
		flags = []string{"--write-bitmap-index"}
	}
	var name string
	if err = v.searchMerged(dir); err == nil {
		name, err = v.packReachable(dir, filepath.Join(dir.Path, "new"), flags)
	}
	if err != nil {
		return errors.Join(err, v.verifyReachable(ctx)) // Which tells whether damage is the cause.
	}
	made := filepath.Join(dir.Path, "new-"+name)
	if large {
		// Version 2 counts in dates, and never ends after a commit dated 2^64-1.
		graph := stock.Git{Dir: dir.Path, Config: []string{"commitGraph.generationVersion=1"}}
		if err := stock.RunNice(graph.Command(ctx, "commit-graph", "write", "--reachable", "--no-progress")); err != nil {
			return err
		}
		_ = os.Rename(filepath.Join(dir.Path, "objects", "info", "commit-graph"), made+graphExt) // There is none without commits.
	}
	return linkPack(made, base, os.Link)
}

// searchMerged replaces the merged packs in dir by one with deltas found anew.
// Each fold holds a whole copy of the files that it changes, and Git tries no
// delta between whole objects of one pack: it takes that for done.
func (v *View) searchMerged(dir *GitDir) error {
	packs, flags := filepath.Join(dir.Path, "objects", "pack"), []string{"--no-reuse-delta"}
	var merged []string
	for _, p := range v.h.packsOn(v.h.storageId()) {
		if p.Merged && p.Bytes <= maxSearchedBytes {
			merged = append(merged, filepath.Join(packs, p.Name))
		} else {
			flags = append(flags, "--keep-pack="+p.Name+packExt)
		}
	}
	if merged == nil {
		return nil
	}
	_, err := v.packReachable(dir, filepath.Join(packs, "pack"), flags)
	for _, base := range merged {
		removePack(base)
	}
	return err
}

// packReachable has Git pack what the references and the history reach, and returns what it adds to the name base.
func (v *View) packReachable(dir *GitDir, base string, flags []string) (string, error) {
	args := []string{"pack-objects", "--quiet", "--all", "--revs", "--delta-base-offset", "--threads=2", "--window-memory=64m"}
	return v.walk(v.s.ctx, dir, slices.Concat(args, flags, []string{base})...)
}

// walk runs a Git command whose input is the objects that the history names, and returns its output.
func (v *View) walk(ctx context.Context, dir *GitDir, args ...string) (string, error) {
	path := filepath.Join(dir.Path, uniqueName())
	if err := writeFile(path, v.writeNamed); err != nil {
		return "", err
	}
	roots, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer roots.Close()
	var output strings.Builder
	cmd := dir.git().Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = roots, &output
	err = stock.RunNice(cmd)
	return strings.TrimSpace(output.String()), err
}

// writeNamed lists the stored objects that references held in the kept entries
// since the last purge. Each new value is a later old one, or a reference's still.
func (v *View) writeNamed(file io.Writer) error {
	purged, err := v.lastPurge()
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	err = v.kept(purged, func(stored *db.StoredEntry) bool {
		for _, voted := range stored.Entry.Pushes {
			for _, u := range protocol.AppliedUpdates(voted) {
				if id := git.IDOf(u.Old); !id.IsZero() && v.h.holds(v.h.storageId(), id) {
					_, _ = w.Write(append(id.AppendHex(w.AvailableBuffer()), '\n')) // Flush returns the first error.
				}
			}
		}
		return v.s.ctx.Err() == nil
	})
	return errors.Join(err, w.Flush(), v.s.ctx.Err())
}

// lastPurge returns the position of the last kept entry that purged unreachable objects, or zero.
func (v *View) lastPurge() (position uint64, err error) {
	if v.h.meta().GetPurgedMs() == 0 {
		return 0, nil
	}
	err = v.kept(0, func(stored *db.StoredEntry) bool {
		for _, voted := range stored.Entry.Pushes {
			if voted.Push.Op == pb.Op_OP_PRUNE && voted.Outcome.Verdict == pb.Verdict_ACCEPTED {
				position = stored.Entry.Position
			}
		}
		return v.s.ctx.Err() == nil
	})
	return position, err
}
