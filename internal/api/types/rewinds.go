package types

import (
	"fmt"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// EncodeRewinds returns a page of Rewinds. They are in their stored format, which backups thus share.
func EncodeRewinds(all []*pb.Rewinds) RewindsPage {
	page := RewindsPage{Rewinds: [][]byte{}}
	for _, rewinds := range all {
		data, _ := rewinds.MarshalVT() // Numbers and strings always encode.
		page.Rewinds = append(page.Rewinds, data)
	}
	return page
}

// DecodeRewinds undoes EncodeRewinds, for any number of pages.
func DecodeRewinds(pages ...RewindsPage) (all []*pb.Rewinds, _ error) {
	for _, page := range pages {
		for i, data := range page.Rewinds {
			rewinds := &pb.Rewinds{}
			if err := rewinds.UnmarshalVT(data); err != nil || !protocol.AreValidRewinds(rewinds) {
				return nil, fmt.Errorf("rewinds[%d] is not one that was listed", i)
			}
			all = append(all, rewinds)
		}
	}
	return all, nil
}

// DecodeLandings returns the rows of a LandingsPage, which are in their stored format too.
func DecodeLandings(encoded [][]byte) ([]*pb.Consumed, error) {
	rows := make([]*pb.Consumed, len(encoded))
	for i, data := range encoded {
		if rows[i] = (&pb.Consumed{}); rows[i].UnmarshalVT(data) != nil {
			return nil, fmt.Errorf("rows[%d] is not one that was listed", i)
		}
	}
	return rows, nil
}
