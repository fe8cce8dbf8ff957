package protocol

import "quorate/internal/consensus/protocol/pb"

// HashRewinds returns what stands for a branch's Rewinds in a digest. It is empty for none.
func HashRewinds(r *pb.Rewinds) []byte {
	if r == nil {
		return nil
	}
	return hasher(nil).message(r).sum()
}

// nextRewindsDigest returns the digest of the Rewinds after an outcome.
func nextRewindsDigest(digest []byte, o *pb.Outcome) []byte {
	if len(o.Rewound) == 0 {
		return digest
	}
	d := ParseDigest(digest)
	for _, change := range o.Rewound {
		d.Change(change.New.Ref, change.Old, HashRewinds(change.New))
	}
	return d.Bytes()
}

// RewindsSetBy returns the Rewinds that e sets, in order.
func RewindsSetBy(e *pb.Entry) (all []*pb.Rewinds) {
	for _, v := range e.Pushes {
		for _, change := range v.Outcome.Rewound {
			all = append(all, change.New)
		}
	}
	return all
}

// MatchesRewinds reports whether all are exactly the Rewinds of s.
func MatchesRewinds(s *pb.State, all []*pb.Rewinds) bool {
	var d Digest
	for _, r := range all {
		d.Change(r.Ref, nil, HashRewinds(r))
	}
	return d == ParseDigest(s.GetRewindsDigest())
}

// MatchesSnapshot reports whether a snapshot's state vouches for its references and its Rewinds.
func MatchesSnapshot(s *pb.Snapshot) bool {
	return MatchesDigest(s.State, s.Refs) && MatchesRewinds(s.State, s.Rewinds)
}
