package feed

import (
	"sync"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/services/streams"
)

// eventMemory pays for the entries that this process holds for pages of the feed, and for calls of webhooks. One entry may have
// 250,000 updates, and its size is known only once it is here. What finds no room is dropped at once, and read again later.
var eventMemory = sync.OnceValue(func() *admission.Budget { return streams.NewBudget("events", memory.Events.Bytes()) })

// pageMemory is what one page holds. It is safe for concurrent use.
type pageMemory struct {
	mu   sync.Mutex
	held admission.Reservation
}

func newPageMemory() *pageMemory { return &pageMemory{held: eventMemory().ForConnection("feed")} }

// keep returns h, or a history that has failed if there is no room for it.
func (m *pageMemory) keep(h *feedpb.History) *feedpb.History {
	var bytes int64
	for _, entry := range h.GetEntries() {
		bytes += types.EventBytes(entry)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes > 0 && m.held.TakeUpTo(bytes) != nil {
		return &feedpb.History{Failed: true}
	}
	return h
}

func (m *pageMemory) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held.Release()
}
