package types

import "quorate/internal/consensus/protocol/pb"

// EncodeRewinds returns a page of Rewinds. They are in their stored format, which backups thus share.
func EncodeRewinds(all []*pb.Rewinds) RewindsPage {
	page := RewindsPage{Rewinds: [][]byte{}}
	for _, rewinds := range all {
		data, _ := rewinds.MarshalVT() // Numbers and strings always encode.
		page.Rewinds = append(page.Rewinds, data)
	}
	return page
}
