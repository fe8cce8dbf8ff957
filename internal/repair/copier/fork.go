package copier

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/loop"
	"quorate/internal/repair/copier/copierpb"
	"quorate/internal/transport/streams"
)

// A node gets a family's objects once. A fork's copy starts from links to a
// relative's packs, so it waits for its parent's, or for that of the first of its siblings.

const (
	// parentWait bounds the wait for a parent, which a reopening may have cut short for good.
	parentWait = 10 * time.Minute
	// installWait bounds the wait for a fork that has been copied whole to be published, which may never happen.
	installWait = time.Minute
)

// errRelativeFirst fails a copy, which the replica tries again after a pause.
var errRelativeFirst = errors.New("a relative whose objects it can share is still being copied")

// families holds what the copies of forks wait for.
type families struct {
	mu sync.Mutex
	// awaited holds since when each parent that is behind has been waited for.
	awaited map[string]time.Time
	// copying holds, by family, the fork that is being copied whole or has just been.
	copying map[string]*wholeCopy
}

type wholeCopy struct {
	repo      string
	storageID uint64
	// ended is zero while the copy runs.
	ended time.Time
}

// awaits reports whether to go on waiting for a parent.
func (f *families) awaits(parent string, behind bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.awaited, func(name string, since time.Time) bool {
		return name == parent && !behind || time.Since(since) > 2*parentWait
	})
	if _, known := f.awaited[parent]; behind && !known {
		f.awaited[parent] = time.Now()
	}
	return behind && time.Since(f.awaited[parent]) < parentWait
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
func (p *peers) afterLinking(repo string, meta *pb.Meta, rest func(known [][]byte) error) error {
	parent, err := p.store.Row(meta.ForkOf)
	if err != nil {
		return err
	}
	if p.families.awaits(meta.ForkOf, parent.Diverged || parent.State.Position < meta.ForkPosition) {
		return errRelativeFirst
	}
	linked, known, err := p.store.Link(repo, meta)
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
	if _, known, err = p.store.Link(repo, meta); err == nil {
		err = rest(known)
	}
	end(err == nil)
	return err
}

func (p *peers) Inherit(nodes []string, repo string, meta *pb.Meta, ids [][]byte) error {
	loop.Detach()
	return p.afterLinking(repo, meta, func(known [][]byte) error {
		lacking, err := p.store.Lacks(repo, meta.StorageId, meta.Format, ids)
		if err != nil || len(lacking) == 0 {
			return err
		}
		err = errors.New("no relative has the objects")
		for i := 0; i < len(nodes) && err != nil; i++ {
			err = streams.Call(p.ctx, p.streams, nodes[i], streams.Wide, copierpb.NewSourceClient, func(ctx context.Context, stub copierpb.SourceClient) error {
				c := copying{peers: p, stub: stub, repo: repo, storageID: meta.StorageId, format: meta.Format, linked: known}
				return c.copyObjects(ctx, ids)
			})
		}
		return err
	})
}
