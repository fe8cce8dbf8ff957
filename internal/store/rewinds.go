package store

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func decodeRewinds(stored *pb.Ref) (*pb.Rewinds, error) {
	rewinds := &pb.Rewinds{}
	// A set takes a value of some lengths for an id and a peeled id.
	if err := rewinds.UnmarshalVT(slices.Concat(stored.Id, stored.Peeled)); err != nil || !protocol.AreValidRewinds(rewinds) {
		return nil, fmt.Errorf("%w: what was forced off %s cannot be read", git.ErrDamaged, stored.Name)
	}
	return rewinds, nil
}

// Rewinds implements replica.View.
func (v *View) Rewinds(branch string) (*pb.Rewinds, error) {
	stored, err := v.state.tables.Rewinds.Get(branch)
	if stored == nil || err != nil {
		return nil, err
	}
	return decodeRewinds(stored)
}

// RewindsAfter implements replica.View.
func (v *View) RewindsAfter(branch string, each func(*pb.Rewinds) bool) (damage error) {
	err := v.state.tables.Rewinds.Each("", branch+"\x00", func(stored *pb.Ref) bool {
		var rewinds *pb.Rewinds
		rewinds, damage = decodeRewinds(stored)
		return damage == nil && each(rewinds)
	})
	return cmp.Or(err, damage)
}

// EachRewinds visits those of every branch in order, and then fails unless they match the state's digest.
// It holds few at a time, as each branch that was ever deleted may have some.
func (v *View) EachRewinds(visit func(*pb.Rewinds) error) error {
	var reading, visiting error
	matches := protocol.MatchesRewinds(v.state.row.State, func(sum func(*pb.Rewinds) bool) {
		reading = v.RewindsAfter("", func(rewinds *pb.Rewinds) bool {
			visiting = visit(rewinds)
			return visiting == nil && sum(rewinds)
		})
	})
	if err := cmp.Or(reading, visiting); err != nil || matches {
		return err
	}
	return fmt.Errorf("%w: what was forced off its branches does not match its digest", git.ErrDamaged)
}

func (v *View) verifyRewinds() error { return v.EachRewinds(func(*pb.Rewinds) error { return nil }) }

func (c *change) setRewinds(all []*pb.Rewinds) error {
	branches := make([]*pb.Ref, len(all))
	for i, rewinds := range all {
		value, err := rewinds.MarshalVT()
		if err != nil {
			return err
		}
		branches[i] = &pb.Ref{Name: rewinds.Ref, Id: value}
	}
	return c.tableChange.SetRewinds(branches)
}
