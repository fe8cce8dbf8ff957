package intake

import (
	"context"
	"slices"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git/pack"
)

// scansAhead bounds the packs that wait inflated.
const scansAhead = 4

// Ahead scans the inline packs of a run on another processor. The checks must
// go one after another, but a scan needs nothing of the repository.
type Ahead struct {
	// left is what scans has yet to give, in order.
	left  []expected
	scans chan scanned
	stop  context.CancelFunc
}

type expected struct {
	push *pb.Push
	data []byte
}

type scanned struct {
	*job
	err error
}

// ScanAhead starts on packs, each of which belongs to the push at its index.
func ScanAhead(source *pack.Source, pushes []*pb.Push, packs [][]byte) *Ahead {
	ctx, stop := context.WithCancel(context.Background())
	a := &Ahead{scans: make(chan scanned, scansAhead), stop: stop}
	for i, push := range pushes {
		if len(packs[i]) > 0 {
			a.left = append(a.left, expected{push, packs[i]})
		}
	}
	go func(all []expected) {
		defer close(a.scans)
		for i := 0; i < len(all) && ctx.Err() == nil; i++ {
			a.scans <- scanNow(source, all[i].push, all[i].data)
		}
	}(a.left)
	return a
}

func scanNow(source *pack.Source, push *pb.Push, data []byte) scanned {
	j := &job{ctx: context.Background(), source: source}
	return scanned{j, j.start(push.GetRules(), data)}
}

// scan returns the scan of a pack, and drops those of the pushes before it. A nil Ahead has none ready.
func (a *Ahead) scan(source *pack.Source, push *pb.Push, data []byte) scanned {
	if a != nil {
		same := func(e expected) bool { return e.push == push && len(e.data) == len(data) && &e.data[0] == &data[0] }
		if at := slices.IndexFunc(a.left, same); at >= 0 {
			for range at {
				(<-a.scans).free()
			}
			a.left = a.left[at+1:]
			return <-a.scans
		}
	}
	return scanNow(source, push, data)
}

// Stop drops the scans that were not used. A nil Ahead has none.
func (a *Ahead) Stop() {
	if a == nil {
		return
	}
	a.stop()
	a.left = nil
	for unused := range a.scans {
		unused.free()
	}
}
