package push

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

// Git over HTTP sends a push again if its connection breaks before any answer, and reports only what became of the copy.
// The copy of a push that applied loses, so before a loser is told that nothing applied, the history is searched for it.

const (
	// firstSearch is how many of the newest entries are read first. Nearly always the winner is among them.
	firstSearch = 8
	// maxSearchReads bounds the search.
	maxSearchReads = 16
)

// mayHaveApplied reports whether an earlier send of a push that has lost may have applied. In doubt it says yes.
func (svc *Service) mayHaveApplied(ctx context.Context, w *write) bool {
	// The push has been admitted, and a refusal now would only leave the question open.
	cluster := svc.Repos.Cluster.Cluster
	place, err := cluster.Locate(ctx, w.repo, nil)
	if err != nil {
		return true
	}
	search, reads := newSearch(w.push), 0
	for end, count := place.Position, uint64(firstSearch); end > 0 && !search.metWinner; count *= 4 {
		start := end - min(end, count)
		for after := start; after < end; reads++ {
			if reads == maxSearchReads {
				return true
			}
			entries, err := router.StoredEntries(ctx, cluster, place, after, end-after)
			if errors.Is(err, router.ErrTrimmed) {
				after, err = router.LastTrimmed(ctx, cluster, place, after)
				start = 0 // Nothing earlier is kept.
			}
			if err != nil || slices.ContainsFunc(entries, search.finds) {
				return true
			}
			after += uint64(len(entries))
		}
		end = start
	}
	return false
}

// search looks for a push among entries.
type search struct {
	push *pb.Push
	// changes has the push's updates by reference, apart from those that change nothing.
	changes map[string]*pb.Update
	// metWinner says that another push has moved one of those references from the value that this one expects.
	metWinner bool
}

func newSearch(push *pb.Push) *search {
	s := &search{push: push, changes: map[string]*pb.Update{}}
	for _, u := range push.Updates {
		if !bytes.Equal(u.Old, u.New) {
			s.changes[u.Ref] = u
		}
	}
	return s
}

// finds reports whether an entry has applied the same updates for the same pusher.
func (s *search) finds(entry *pb.Entry) bool {
	for _, voted := range entry.Pushes {
		same := 0
		for _, theirs := range protocol.AppliedUpdates(voted) {
			if ours := s.changes[theirs.Ref]; ours != nil && bytes.Equal(ours.Old, theirs.Old) && !bytes.Equal(theirs.Old, theirs.New) {
				s.metWinner = true
				if bytes.Equal(ours.New, theirs.New) {
					same++
				}
			}
		}
		if same > 0 && same == len(s.changes) && voted.Push.Pusher == s.push.Pusher {
			return true
		}
	}
	return false
}
