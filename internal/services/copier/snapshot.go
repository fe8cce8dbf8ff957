package copier

import (
	"bytes"
	"cmp"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
	"quorate/internal/store"
)

const (
	refsPerPart    = 2048
	rewindsPerPart = 32
	// windowBytes of a snapshot's entries are held in memory. Earlier ones go to the store as they come.
	windowBytes = 32 << 20
	// rewindsWindowBytes is the same for its Rewinds, of which each branch that was ever deleted may have some.
	rewindsWindowBytes = 4 << 20
)

func sendRewinds(view *store.View, send func(*pb.Snapshot) error) error {
	var part []*pb.Rewinds
	err := view.EachRewinds(func(rewinds *pb.Rewinds) (err error) {
		if part = append(part, rewinds); len(part) == rewindsPerPart {
			part, err = nil, send(&pb.Snapshot{Rewinds: part})
		}
		return err
	})
	if err != nil || len(part) == 0 {
		return err
	}
	return send(&pb.Snapshot{Rewinds: part})
}

// sendSnapshot sends the references and then the state, which ends a snapshot.
func sendSnapshot(snapshot *pb.Snapshot, send func(*pb.Snapshot) error) error {
	refs := snapshot.Refs
	for ; len(refs) > refsPerPart; refs = refs[refsPerPart:] {
		if err := send(&pb.Snapshot{Refs: refs[:refsPerPart]}); err != nil {
			return err
		}
	}
	return send(&pb.Snapshot{Refs: refs, State: snapshot.State, KeysFrom: snapshot.KeysFrom})
}

// history gathers a snapshot's entries: the chain since the last gap.
type history struct {
	// overflow takes a chain that has reached limit bytes and goes on.
	overflow func(to *pb.State, chain []*pb.Entry) error
	limit    int

	chain []*pb.Entry
	bytes int
}

func (h *history) add(to *pb.State, entry *pb.Entry) (err error) {
	if n := len(h.chain); n > 0 && !bytes.Equal(entry.Parent, h.chain[n-1].Id) {
		h.chain, h.bytes = nil, 0
	} else if h.bytes >= h.limit {
		err = h.overflow(to, h.chain)
		h.chain, h.bytes = nil, 0
	}
	h.chain, h.bytes = append(h.chain, entry), h.bytes+entry.SizeVT()
	return err
}

// receiveSnapshot adds up the parts. It gives the snapshot to storeRewinds after each window of those.
func receiveSnapshot(next func() (*pb.Snapshot, error), h *history, storeRewinds func(*pb.Snapshot) error) (*pb.Snapshot, error) {
	whole, rewindsBytes := &pb.Snapshot{}, 0
	if err := streams.Each(next, func(part *pb.Snapshot) (err error) {
		whole.State, whole.Refs = cmp.Or(part.State, whole.State), append(whole.Refs, part.Refs...)
		whole.Rewinds, whole.KeysFrom = append(whole.Rewinds, part.Rewinds...), part.KeysFrom
		for _, rewinds := range part.Rewinds {
			rewindsBytes += rewinds.SizeVT()
		}
		if rewindsBytes >= rewindsWindowBytes {
			rewindsBytes, err = 0, storeRewinds(whole)
		}
		for i := 0; err == nil && i < len(part.Entries); i++ {
			err = h.add(whole.State, part.Entries[i])
			whole.Entries = h.chain
		}
		return err
	}); err != nil {
		return nil, err
	}
	return whole, nil
}

// whole reports whether a snapshot's state vouches for its references, and its chain of entries leads to it.
func whole(s *pb.Snapshot) bool {
	n := len(s.Entries)
	return (n == 0 || bytes.Equal(s.Entries[n-1].Id, s.State.GetId())) && protocol.IsSealed(s.State) && protocol.MatchesSnapshot(s)
}
