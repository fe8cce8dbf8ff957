package protocol

import "quorate/internal/protocol/pb"

// LaterWatermark returns heard, unless the same run of its node sent known after it. Messages on two connections overtake each other.
func LaterWatermark(known, heard *pb.Watermark) *pb.Watermark {
	if known.GetDisk() == heard.GetDisk() && known.GetStarts() == heard.GetStarts() && known.GetWrites() > heard.GetWrites() {
		return known
	}
	return heard
}
