package store

import (
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/loop"
)

// Verify implements replica.Store.
func (s *Store) Verify(repo string) error {
	loop.Detach()
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	return v.Verify(s.ctx)
}

// ClearDiverged implements replica.Store.
func (s *Store) ClearDiverged(repo string) error {
	return s.update(repo, durably, func(c *change) error {
		c.setRow(&pb.Row{State: c.row.State, Recorded: c.row.Recorded}, c.recordedPacks, c.recordedChecks)
		return nil
	})
}
