package clustermap

import (
	"encoding/json"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// These name the record of who the primary region is, which gateways keep.
const (
	RegionTable = "region"
	RegionRow   = "record"
)

// IsAtFollower reports whether a state that a node has is a follower's. A cluster that has seen no switch may have stored no record.
func (v *View) IsAtFollower(state *pb.State) bool {
	var own struct{ Self, Primary string }
	if json.Unmarshal(v.TableRow(RegionTable, RegionRow).GetValue(), &own) != nil {
		return protocol.Follows(state)
	}
	return own.Primary != own.Self
}

// RegionTerm returns the number of the primary region's term, or zero if the cluster has stored no record.
func (v *View) RegionTerm() uint64 {
	var own struct{ Term uint64 }
	_ = json.Unmarshal(v.TableRow(RegionTable, RegionRow).GetValue(), &own) // It stays zero.
	return own.Term
}
