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
