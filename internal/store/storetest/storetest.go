// Package storetest damages a stopped node's data folder, for tests. The binary does not import it.
package storetest

import (
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// SetRef changes a reference behind the replica's back, or deletes it if id is
// empty. The position and the digest stay, and id must be an object that the replica has.
func SetRef(dataDir, repo, ref string, id []byte) error {
	s, err := store.Open(store.Options{Dir: dataDir})
	if err != nil {
		return err
	}
	defer s.Close()
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	snapshot, err := v.Snapshot()
	if err == nil {
		err = v.RewindsAfter("", func(r *pb.Rewinds) bool { snapshot.Rewinds = append(snapshot.Rewinds, r); return true })
	}
	if err != nil {
		return err
	}
	snapshot.Refs = append(snapshot.Refs, &pb.Ref{Name: ref, Id: id})
	if err := s.Install(repo, snapshot); err != nil {
		return err
	}
	return s.Close()
}
