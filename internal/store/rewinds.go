package store

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
)

// A repository's Rewinds are a second refs.Set, by branch, whose values are the encoded messages.

func (s *Store) newRewinds(r *repo) refs.Set { return refs.New(s.db, r.keys.Part(db.RewindsPart, 0)) }

func (s *Store) loadRewinds(r *repo, h *head) error {
	h.rewinds = s.newRewinds(r)
	if len(h.row.State.GetRewindsDigest()) == 0 {
		return nil
	}
	prefix := r.keys.Part(db.RewindsPart, 0)
	return s.db.Between(prefix, db.PrefixEnd(prefix), h.rewinds.Load)
}

func decodeRewinds(stored *pb.Ref) (*pb.Rewinds, error) {
	rewinds := &pb.Rewinds{}
	// A set takes a value of some lengths for an id and a peeled id.
	if err := rewinds.UnmarshalVT(slices.Concat(stored.Id, stored.Peeled)); err != nil || len(rewinds.Commits) != len(rewinds.Dates) {
		return nil, fmt.Errorf("%w: what was forced off %s cannot be read", git.ErrDamaged, stored.Name)
	}
	return rewinds, nil
}

// Rewinds implements replica.View.
func (v *View) Rewinds(branch string) (*pb.Rewinds, error) {
	stored, err := v.h.rewinds.Get(branch)
	if stored == nil || err != nil {
		return nil, err
	}
	return decodeRewinds(stored)
}

func (v *View) allRewinds() (all []*pb.Rewinds, err error) {
	stored, err := v.h.rewinds.All()
	for i := 0; err == nil && i < len(stored); i++ {
		var rewinds *pb.Rewinds
		rewinds, err = decodeRewinds(stored[i])
		all = append(all, rewinds)
	}
	return all, err
}

func (v *View) verifyRewinds() error {
	all, err := v.allRewinds()
	if err == nil && !protocol.MatchesRewinds(v.h.row.State, all) {
		return fmt.Errorf("%w: what was forced off its branches does not match its digest", git.ErrDamaged)
	}
	return err
}

func (c *change) setRewinds(all []*pb.Rewinds) error {
	for _, rewinds := range all {
		value, err := rewinds.MarshalVT()
		if err == nil {
			err = c.rewindChange.Set(&pb.Ref{Name: rewinds.Ref, Id: value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
