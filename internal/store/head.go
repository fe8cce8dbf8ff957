package store

import (
	"errors"
	"slices"

	"github.com/google/btree"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// head is a repository after one write. Nothing in it changes.
type head struct {
	row *pb.Row
	// listed says that the database has a row.
	listed bool
	// recordedPacks is StoredRow.Packs.
	recordedPacks []uint64
	// recordedChecks is what Record was given; nil if that was before the head was loaded.
	recordedChecks []*checked

	refs *btree.BTreeG[*pb.Ref]
	// newest holds the last published entries: those that the database lacks,
	// and those that readers are likely to ask for. Updates counts theirs.
	newest  []loggedEntry
	updates int

	// packs holds the published storage id's, and any brought for a later one.
	packs   []packFile
	recents recents
	// era changes whenever objects are removed, which voids earlier checks.
	era uint64
}

type loggedEntry struct {
	*StoredEntry
	// end is the log address after the write that published it.
	end     uint64
	updates int
}

// A head keeps entries for this long before its last one, with this many updates in all.
const (
	newestLifetimeMs = 1000
	newestUpdates    = 4096
)

// remember adds an entry to the newest, and forgets old ones that the log has applied.
func (h *head) remember(stored *StoredEntry, end, applied uint64) {
	logged := loggedEntry{stored, end, 1}
	for _, v := range stored.Entry.Pushes {
		logged.updates += len(v.Push.GetUpdates())
	}
	h.updates += logged.updates
	h.forget(func(old loggedEntry) bool {
		return old.end <= applied && (h.updates > newestUpdates || stored.Entry.TimeMs-old.Entry.TimeMs > newestLifetimeMs)
	})
	h.newest = append(h.newest, logged)
}

// forget drops entries from the start of the newest while old holds.
func (h *head) forget(old func(loggedEntry) bool) {
	for len(h.newest) > 0 && old(h.newest[0]) {
		h.newest, h.updates = h.newest[1:], h.updates-h.newest[0].updates
	}
	if len(h.newest) == 0 {
		h.newest = nil
	}
}

// noFreeList keeps the trees from sharing nodes, or each holding a list of its own.
var noFreeList = btree.NewFreeListG[*pb.Ref](0)

func newRefs() *btree.BTreeG[*pb.Ref] {
	return btree.NewWithFreeListG(8, func(a, b *pb.Ref) bool { return a.Name < b.Name }, noFreeList)
}

func emptyRow() *pb.Row { return &pb.Row{State: &pb.State{}} }

func (h *head) meta() *pb.Meta     { return h.row.State.GetMeta() }
func (h *head) storageId() uint64  { return h.meta().GetStorageId() }
func (h *head) format() git.Format { return git.Format(h.meta().GetFormat()) }

// weight estimates the memory held. A pack's stands for its mappings, of which a process has only so many.
func (h *head) weight() int {
	weight := 2<<10 + 220*h.refs.Len() + 170*len(h.recents.objects) + 600*h.updates
	for _, p := range h.packs {
		weight += 16<<10 + pack.FilterBytes(p.Objects)
	}
	return weight
}

func (h *head) allRefs() []*pb.Ref {
	refs := make([]*pb.Ref, 0, h.refs.Len())
	h.refs.Ascend(func(ref *pb.Ref) bool {
		refs = append(refs, ref)
		return true
	})
	return refs
}

// tips returns the references' values.
func (h *head) tips() (ids [][]byte) {
	for _, ref := range h.allRefs() {
		ids = append(ids, ref.Id)
	}
	return ids
}

func (s *Store) loadRow(name string) (stored *StoredRow, found bool, err error) {
	stored = &StoredRow{Row: emptyRow()}
	found, err = s.db.get(s.rowKey(name), stored)
	return stored, found, err
}

// loadHead reads every reference, as the advertisement before a push does anyway.
func (s *Store) loadHead(r *repo) (*head, error) {
	headLoads.Inc()
	stored, found, err := s.loadRow(r.name)
	h := &head{
		row: stored.Row, listed: found, recordedPacks: stored.Packs,
		refs: newRefs(), recents: newRecents(0), era: s.eras.Load(),
	}
	if err != nil {
		return nil, err
	}
	return h, s.db.between(r.keys, r.keys.part(entryPart, 0), func(key, value []byte) error {
		switch rest := key[len(r.keys)+1:]; key[len(r.keys)] {
		case packsPart:
			return s.loadPacks(r, h, value)
		case recentPart:
			objects, ok := parseRecents(value)
			if !ok {
				return s.db.damaged(errors.New("a list of recent objects is malformed"))
			}
			h.recents.add(numberOfKey(key), objects)
		default:
			ref := &pb.Ref{Name: string(rest), Id: slices.Clone(value)}
			if size := h.format().Size(); len(value) > size {
				ref.Id, ref.Peeled = ref.Id[:size:size], ref.Id[size:]
			}
			h.refs.ReplaceOrInsert(ref)
		}
		return nil
	})
}
