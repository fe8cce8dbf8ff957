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
	// installWait is how long a fork that has been copied whole may take to be published.
	installWait = time.Second
)

// errRelativeFirst fails a copy, which the replica tries again after a pause.
var errRelativeFirst = errors.New("a relative whose objects it can share is still being copied")

// families holds what the copies of forks wait for.
type families struct {
	mu sync.Mutex
	// awaited holds since when each parent that is behind has been waited for.
	awaited map[string]time.Time
	// copying holds the families with a fork that is being copied whole.
	copying map[string]bool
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

// claim makes a fork the one of its family that is copied whole, until release is called.
func (f *families) claim(repo string) (release func(), ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	family := protocol.FamilyOf(repo)
	if f.copying[family] {
		return nil, false
	}
	f.copying[family] = true
	return func() {
		time.AfterFunc(installWait, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.copying, family)
		})
	}, true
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
	if !linked {
		release, ok := p.families.claim(repo)
		if !ok {
			return errRelativeFirst
		}
		defer release()
	}
	return rest(known)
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
