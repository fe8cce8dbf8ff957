package node

import (
	"context"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// probeGap is how long a node may be offered entries and write nothing before it probes its disk.
// A probe competes with all other writes, so one that takes less than this shows nothing.
const probeGap = time.Second

// stallWatch finds a disk that hangs outside the log, as in staging a pack. The log then has no write to time.
type stallWatch struct {
	offered      atomic.Bool
	probingSince atomic.Pointer[time.Time]
}

func (s *stallWatch) note(m *pb.Message) {
	if m.GetPublish() != nil && !s.offered.Load() {
		s.offered.Store(true)
	}
}

// watch runs until ctx ends. Writes counts the disk's durable writes.
func (s *stallWatch) watch(ctx context.Context, writes func() uint64, probe func()) {
	for last := writes(); wake.After(ctx, probeGap) == nil; last = writes() {
		if s.offered.Swap(false) && writes() == last && s.probingSince.Load() == nil {
			s.probingSince.Store(new(time.Now()))
			go func() { // A stop must not wait for it.
				probe()
				s.probingSince.Store(nil)
			}()
		}
	}
}

// delay returns how long the disk has hung, or zero.
func (s *stallWatch) delay() time.Duration {
	if since := s.probingSince.Load(); since != nil && time.Since(*since) > probeGap {
		return time.Since(*since)
	}
	return 0
}

// serves reports whether a node is up and its disk has not hung, so that a copy from it can get further.
func (n *node) serves(node string) bool {
	_, syncDelay := n.network.DiskOf(node)
	return n.network.UpFor(node) > 0 && syncDelay < health.HungAfter
}
