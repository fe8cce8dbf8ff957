package store

import (
	"quorate/internal/base/tenant"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// latestMeta includes an entry that is only recorded, as that may have been acknowledged.
func latestMeta(row *pb.Row) *pb.Meta {
	meta := row.GetState().GetMeta()
	for _, v := range row.GetRecorded().GetEntry().GetPushes() {
		if v.Outcome.GetMeta() != nil {
			meta = v.Outcome.Meta
		}
	}
	return meta
}

// tellNames has the process charge a repository's work and bytes to whoever it is named for now.
func (s *Store) tellNames(repo string, from, to *pb.Row) {
	before, meta := latestMeta(from).GetNaming(), latestMeta(to)
	if before == meta.GetNaming() || before.EqualVT(meta.GetNaming()) {
		return
	}
	if tenant.Rename(repo, protocol.NameIn(meta)); s.options.Named != nil {
		s.options.Named(repo, meta)
	}
}

// storedAs returns the stored name of the replica that has a present or former name, or else the name itself. It may read every row.
func (s *Store) storedAs(name string) (string, error) {
	row, err := s.Row(name)
	if err != nil || row.State.GetMeta().GetStorageId() != 0 {
		return name, err
	}
	stored := name
	err = s.LatestRepos("", "", func(repo string, row *pb.Row) bool {
		if protocol.HoldsName(row.State.GetMeta(), name) {
			stored = repo
		}
		return stored == name
	})
	return stored, err
}
