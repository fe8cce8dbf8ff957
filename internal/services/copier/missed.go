package copier

import (
	"bytes"
	"errors"

	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// fullDiskBytes of the latest entries are stored with a purge, even under the reserve.
const fullDiskBytes = 256 << 10

// missed stores the entries that a snapshot brings. A purge makes room, which on a full disk is worth a gap in the history.
type missed struct {
	store *store.Store
	repo  string
	from  *pb.State
	// successor is the entry after from. It shows that the snapshot includes what the replica has.
	successor *pb.Entry
}

// add takes a chain that is too early to stay in the snapshot.
func (m *missed) add(to *pb.State, chain []*pb.Entry) error {
	if err := m.follow(chain[0]); err != nil {
		return err
	}
	if err := m.store.AddHistory(m.repo, chain); !m.maySkip(to, err) {
		return err
	}
	return nil
}

// fitLatest deals with the entries that have stayed.
func (m *missed) fitLatest(snapshot *pb.Snapshot) error {
	if latest := snapshot.Entries; len(latest) > 0 && m.maySkip(snapshot.State, m.store.AdmitHistory(latest)) {
		if err := m.follow(latest[0]); err != nil {
			return err
		}
		first := len(latest) - 1
		for size := latest[first].SizeVT(); first > 0; first-- {
			if size += latest[first-1].SizeVT(); size > fullDiskBytes {
				break
			}
		}
		snapshot.Entries = latest[first:]
	}
	snapshot.Successor = m.successor
	return nil
}

func (m *missed) maySkip(to *pb.State, refusal error) bool {
	return errors.Is(refusal, store.ErrFull) && bringsPurge(m.from.GetMeta(), to.GetMeta())
}

// follow looks at an entry that the replica may not see.
func (m *missed) follow(entry *pb.Entry) error {
	if entry.Position != m.from.GetPosition()+1 {
		return nil
	}
	if !bytes.Equal(entry.Parent, m.from.GetId()) {
		return errAnotherHistory
	}
	m.successor = entry
	return nil
}
