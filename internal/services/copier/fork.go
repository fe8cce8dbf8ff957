package copier

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier/copierpb"
	"quorate/internal/services/streams"
)

// A node gets a family's objects once. A fork's copy starts from links to a
// relative's packs, so it waits for its parent's, or for that of the first of its siblings.

const (
	// A fork waits for its parent for parentWait at most, and for idleParentWait while that gets no further. The parent is
	// known only by name: a reopening may have cut it short for good, or it may be a later fork that waits for this one.
	parentWait, idleParentWait = 10 * time.Minute, 10 * time.Second
	// installWait bounds the wait for a fork that has been copied whole to be published, which may never happen.
	installWait = time.Minute
	// workingGap is well within the time for which a sign of progress lasts.
	workingGap = 200 * time.Millisecond
)

// errRelativeFirst fails a copy, which the replica tries again after a pause.
var errRelativeFirst = errors.New("a relative whose objects it can share is still being copied")

// families holds what the copies of forks wait for.
type families struct {
	mu sync.Mutex
	// awaited holds the parents that are behind, and working counts each family's copies and checks in progress.
	awaited map[string]*awaitedParent
	working map[string]int
	// copying holds, by family, the fork that is being copied whole or has just been.
	copying map[string]*wholeCopy
}

func newFamilies() *families {
	return &families{awaited: map[string]*awaitedParent{}, working: map[string]int{}, copying: map[string]*wholeCopy{}}
}

type awaitedParent struct {
	// movedAt is when it was last seen at a new position, or with work in its family.
	since, movedAt time.Time
	position       uint64
}

type wholeCopy struct {
	repo      string
	storageID uint64
	// ended is zero while the copy runs.
	ended time.Time
}

// work notes that a repository is being copied or checked, until done is called.
func (f *families) work(repo string) (done func()) {
	add := func(n int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		family := protocol.FamilyOf(repo)
		if f.working[family] += n; f.working[family] == 0 {
			delete(f.working, family)
		}
	}
	add(1)
	return func() { add(-1) }
}

// awaits reports whether to go on waiting for a parent, which is at a position.
func (f *families) awaits(parent string, position uint64, behind bool, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.awaited, func(name string, a *awaitedParent) bool {
		return name == parent && !behind || now.Sub(a.since) > 2*parentWait
	})
	if !behind {
		return false
	}
	a := f.awaited[parent]
	if a == nil {
		a = &awaitedParent{since: now, movedAt: now}
		f.awaited[parent] = a
	}
	if position != a.position || f.working[protocol.FamilyOf(parent)] > 0 {
		a.position, a.movedAt = position, now
	}
	return now.Sub(a.since) < parentWait && now.Sub(a.movedAt) < idleParentWait
}

// claim makes a fork the one of its family that is copied whole, until end is called and, if it was copied, until it is published.
func (f *families) claim(own *wholeCopy, published func(*wholeCopy) bool) (end func(copied bool), ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.copying, func(_ string, c *wholeCopy) bool { return !c.ended.IsZero() && time.Since(c.ended) > installWait })
	family := protocol.FamilyOf(own.repo)
	if other := f.copying[family]; other != nil && (other.ended.IsZero() || other.repo != own.repo && !published(other)) {
		return nil, false
	}
	f.copying[family] = own
	return func(copied bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if own.ended = time.Now(); !copied {
			delete(f.copying, family)
		}
	}, true
}

func (p *peers) published(c *wholeCopy) bool {
	row, err := p.store.Row(c.repo)
	return err != nil || !row.Diverged && row.State.GetMeta().GetStorageId() == c.storageID
}

// afterLinking gives a fork what a relative here has, and has rest copy the rest. Rest is told of commits that the fork has.
func (p *peers) afterLinking(repo string, meta *pb.Meta, damaged bool, rest func(known [][]byte) error) error {
	donor := protocol.DonorOf(meta)
	parent, err := p.store.Row(donor)
	if err != nil {
		return err
	}
	if p.families.awaits(donor, parent.State.Position, parent.Diverged || parent.State.Position < meta.ForkPosition, time.Now()) {
		return errRelativeFirst
	}
	linked, known, err := p.store.Link(repo, meta, damaged)
	if err != nil {
		return err
	}
	if linked {
		return rest(known)
	}
	end, ok := p.families.claim(&wholeCopy{repo: repo, storageID: meta.StorageId}, p.published)
	if !ok {
		return errRelativeFirst
	}
	// The sibling that had the claim may have been published since the first try.
	if _, known, err = p.store.Link(repo, meta, damaged); err == nil {
		err = rest(known)
	}
	end(err == nil)
	return err
}

func (p *peers) Inherit(nodes []string, repo string, meta *pb.Meta, ids [][]byte) error {
	loop.Detach()
	return p.afterLinking(repo, meta, false, func(known [][]byte) error { return p.copyLacking(nodes, repo, meta, ids, known) })
}

func (p *peers) Adopt(nodes []string, repo string, meta *pb.Meta, stage *pb.Staging, ids [][]byte, working *atomic.Bool) error {
	loop.Detach()
	linking, linked := context.WithCancel(p.ctx)
	go func() { // The stage's last packs may have to be completed first, which takes as long as to copy them.
		for wake.After(linking, workingGap) == nil {
			working.Store(true)
		}
	}()
	err := p.store.Adopt(repo, meta, stage.Generation)
	if linked(); err != nil && len(nodes) == 0 {
		return err
	}
	lacking, err := p.store.Lacks(repo, meta.StorageId, meta.Format, ids)
	if err != nil || len(lacking) == 0 {
		return err
	}
	// A replica that lags often finds the stage purged. If it copied each new fork whole, a restore would fill its disk.
	if row, err := p.store.Row(repo); err == nil && protocol.IsFork(meta) && row.State.GetMeta().GetStorageId() != meta.StorageId {
		return p.Inherit(nodes, repo, meta, ids)
	}
	return p.copyLacking(nodes, repo, meta, ids, nil)
}

// copyLacking copies what a repository still lacks of ids from the first node that has it. Known are commits that it has from a relative.
func (p *peers) copyLacking(nodes []string, repo string, meta *pb.Meta, ids, known [][]byte) error {
	lacking, err := p.store.Lacks(repo, meta.StorageId, meta.Format, ids)
	if err != nil || len(lacking) == 0 {
		return err
	}
	err = errors.New("no relative has the objects")
	for i := 0; i < len(nodes) && err != nil; i++ {
		err = streams.Call(p.ctx, p.streams, nodes[i], streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
			c := p.copying(stub, repo, meta.StorageId, meta.Format)
			c.linked = known
			if _, err := c.copyWhole(ctx, meta, false); err != nil {
				return err
			}
			return c.copyObjects(ctx, ids)
		})
	}
	return err
}
