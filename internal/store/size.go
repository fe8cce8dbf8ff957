package store

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/refs"
)

// Size is what a replica holds. It includes an entry that is only recorded, as that may have been acknowledged.
type Size struct {
	Position uint64
	Exists   bool
	ForkOf   string
	Naming   *pb.Naming
	Stage    protocol.StageOrigin
	// Bytes is View.SizeBytes, and the packs of that entry.
	Bytes uint64
	// Lenders are the relatives to whose packs it has links, which Bytes leaves out.
	Lenders []string
	// Files is the published value of protocol.LFSFilesRef.
	Files []byte
}

// SizeOf measures a repository. It keeps nothing in memory, so measuring all evicts none.
func (s *Store) SizeOf(name string) (size Size, err error) {
	st := s.peek(name)
	if st == nil {
		if st, err = s.loadObjects(name); err != nil {
			return size, err
		}
	}
	size = Size{Position: st.row.State.Position, Bytes: st.unlinked().Size().Bytes}
	meta := st.meta()
	if recorded := st.row.Recorded.GetEntry(); recorded != nil {
		size.Position = recorded.Position
		for _, v := range recorded.Pushes {
			if v.Outcome.GetVerdict() == pb.Verdict_ACCEPTED {
				size.Bytes += v.Push.Pack.GetSize()
			}
			if v.Outcome.GetMeta() != nil {
				meta = v.Outcome.Meta
			}
		}
	}
	size.Exists, size.ForkOf, size.Naming = protocol.Exists(&pb.State{Meta: meta}), meta.GetForkOf(), meta.GetNaming()
	size.Stage = protocol.OriginOfStage(meta)
	for _, p := range st.published().Packs {
		if p.Linked() && !slices.Contains(size.Lenders, p.Origin) {
			size.Lenders = append(size.Lenders, p.Origin)
		}
	}
	if size.ForkOf != "" && meta.GetStorageId() != st.meta().GetStorageId() { // Its links are not published yet.
		size.Lenders = append(size.Lenders, protocol.DonorOf(meta))
	}
	size.Files, err = st.tables.Refs.ID(protocol.LFSFilesRef)
	return size, err
}

// loadObjects is loadState for only the row and the lists of objects. If a repository is not in memory, the database is up to date.
func (s *Store) loadObjects(name string) (*repoState, error) {
	stored, _, err := s.loadRow(name)
	if err != nil {
		return nil, err
	}
	keys, recents := s.contentsOf(name), objects.NewRecentsLoader()
	st := &repoState{row: stored.Row, tables: refs.Tables{Refs: refs.Stored(s.db, keys)}, objects: s.objects.NewFolder(s.folderOf(name)).NewSet()}
	defer recents.Fill(&st.objects)
	return st, s.db.Between(keys.Part(db.PacksPart), keys.Part(db.RefPart), func(key, value []byte) error {
		return st.load(s.db, keys, recents, key, value)
	})
}
