package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
)

// A disk with no mark for a cursor may have trimmed one, or never had one, and only clocks say which. Its place would tell a page that the reader
// has had all that it trimmed. So it is left out until that is true: until a majority of every group has delivered all that was committed before.

// covering lets the disks in doubt share one wait.
type covering struct {
	mu sync.Mutex
	// through is a time before which every committed event has been delivered.
	through time.Time
}

// isBeyondCover reports whether too few disks are left to speak for those in doubt. It needs mu.
func (s *session) isBeyondCover() bool {
	if len(s.inDoubt) == 0 {
		return false
	}
	others := map[protocol.Peer]bool{}
	for peer := range s.followed {
		src := s.sources[peer]
		others[peer] = !s.inDoubt[peer] && (src == nil || !src.skipped)
	}
	return !s.coversEveryGroup(others)
}

// awaitCover returns once the reader has had every event that was committed before the call.
func (s *session) awaitCover(ctx context.Context) error {
	called := time.Now()
	s.covering.mu.Lock()
	defer s.covering.mu.Unlock()
	began, ends := time.Now(), map[uint64]*feedpb.Place{}
	for covered := called.Before(s.covering.through); !covered; {
		if err := wake.After(ctx, disksGap); err != nil {
			return err
		}
		// A disk's end counts once each entry that it had only recorded has been published. Later entries do not matter.
		for disk, end := range s.logEnds(ctx, true) {
			if last := ends[disk]; last == nil || last.Run != end.Run {
				ends[disk] = end
			} else if len(last.Unsettled) > 0 {
				slices.Sort(last.Unsettled)
				end.Unsettled = slices.DeleteFunc(end.Unsettled, func(repo string) bool {
					_, still := slices.BinarySearch(last.Unsettled, repo)
					return !still
				})
				ends[disk] = end
			}
		}
		if covered = s.hasReached(ends); covered {
			s.covering.through = began
		}
	}
	return nil
}

func (s *session) hasReached(ends map[uint64]*feedpb.Place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	reached := map[protocol.Peer]bool{}
	for peer, src := range s.sources {
		end := ends[peer.Disk]
		reached[peer] = end != nil && len(end.Unsettled) == 0 && !src.skipped && src.at.Run == end.Run && src.at.Sequence >= end.Sequence
	}
	return s.coversEveryGroup(reached)
}
