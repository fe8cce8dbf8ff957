package sim

import "quorate/internal/consensus/protocol/pb"

// RewindsAfter lists nothing: only backups and forks ask for it, through the API, which is not simulated.
func (view) RewindsAfter(string, func(*pb.Rewinds) bool) error { return nil }
