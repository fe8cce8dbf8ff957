package types

import "quorate/internal/protocol/pb"

// These are about what an event and each of its updates take in memory, with the entry that they come from, apart from their names.
const eventBytes, updateBytes = 1 << 10, 400

// EventBytes is about the memory that it takes to send the events of an entry.
func EventBytes(entry *pb.Entry) int64 {
	bytes := 2 * entry.SizeVT()
	for _, voted := range entry.Pushes {
		bytes += eventBytes + updateBytes*len(voted.Push.GetUpdates())
	}
	return int64(bytes)
}

// BytesOfEvents is about the memory that it takes to send events.
func BytesOfEvents(events []FeedEvent) int64 {
	bytes := 0
	for _, e := range events {
		bytes += eventBytes
		for _, u := range e.Updates {
			bytes += updateBytes + len(u.Ref)
		}
	}
	return int64(bytes)
}
