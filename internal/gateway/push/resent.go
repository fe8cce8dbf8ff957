package push

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"quorate/internal/base/cache"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Git over HTTP sends a push again if its connection breaks before any answer, and reports only what became of the copy.
// The copy of a push that applied loses, so before a loser is told that nothing applied, the history is searched for it.

const (
	// firstSearch is about how many of the newest entries are read first. Nearly always the winner is among them.
	firstSearch = 8
	// maxSearchReads bounds the search.
	maxSearchReads = 16
)

// errSearchCut ends a search that has used up its reads.
var errSearchCut = errors.New("the history is too long to search")

// searchBack shows the repository's entries to visit, in runs from the newest, until one run has an entry of which it says true.
//
// Hundreds may lose at once, and an entry may be of megabytes. So runs begin at round positions, and equal reads are shared.
func (w *write) searchBack(visit func(*pb.Entry) (enough bool)) (err error) {
	// The push has been admitted, and a refusal now would only leave the question open.
	ctx, cluster, place := w.ctx, w.Repos.Cluster.Cluster, w.place
	if !w.rejectedAtPlace {
		if place, err = cluster.Locate(ctx, w.repo, nil); err != nil {
			return err
		}
	}
	place.Repo = strings.Clone(w.repo) // A shared read may outlive the request.
	enough, reads := false, 0
	for end, count := place.Position, uint64(firstSearch); end > 0 && !enough; count *= 4 {
		start := (end - min(end, firstSearch/2)) / count * count
		for after := start; after < end; reads++ {
			if reads == maxSearchReads {
				return errSearchCut
			}
			entries, err := w.readRun(ctx, place, after, end)
			if errors.Is(err, router.ErrTrimmed) {
				after, err = router.LastTrimmed(ctx, cluster, place, after)
				start = 0 // Nothing earlier is kept.
			}
			if err != nil {
				return err
			}
			for _, entry := range entries {
				enough = visit(entry) || enough
			}
			after += uint64(len(entries))
		}
		end = start
	}
	return nil
}

// run names the entries after one position, up to another.
type run struct {
	repo                string
	lineage, after, end uint64
	// id, unless zero, is that of the entry at end, which stands for all before it.
	id uint64
}

// newRunCache serves the losers of a race, who all read the same run within milliseconds.
func newRunCache() *cache.Cache[run, []*pb.Entry] {
	const budgetBytes, decodedRatio = 1 << 20, 4
	return cache.New(cache.Options[run, []*pb.Entry]{Bytes: budgetBytes, Size: func(r run, entries []*pb.Entry) int64 {
		size := len(r.repo)
		for _, entry := range entries {
			size += decodedRatio * entry.SizeVT()
		}
		return int64(size)
	}})
}

func (svc *Service) readRun(ctx context.Context, place router.Place, after, end uint64) ([]*pb.Entry, error) {
	r := run{repo: place.Repo, lineage: place.Lineage, after: after, end: end}
	if end == place.Position {
		r.id = place.ID
	}
	if entries, found := svc.newestRuns.Get(r); found {
		return entries, nil
	}
	return svc.runs.Share(ctx, r, func(ctx context.Context) ([]*pb.Entry, error) {
		entries, err := router.StoredEntries(ctx, svc.Repos.Cluster.Cluster, place, after, end-after)
		if err == nil && r.id != 0 {
			svc.newestRuns.Add(r, entries)
		}
		return entries, err
	})
}

// mayHaveApplied reports whether an earlier send of a push that has lost may have applied. In doubt it says yes.
// For a likely copy it looks on past the winner while its reads last, as a reference can come back to a value.
func (w *write) mayHaveApplied(likelyCopy bool) bool {
	search, found := newSearch(w.push), false
	err := w.searchBack(func(entry *pb.Entry) bool {
		found = found || search.finds(entry)
		return found || search.metWinner && !likelyCopy
	})
	if likelyCopy && search.metWinner && errors.Is(err, errSearchCut) {
		return found
	}
	return found || err != nil
}

// isRejection reports whether a push was turned down without a look at what an earlier send may have done.
func isRejection(answer router.Answer) bool {
	return outcomeOf(answer) == request.Rejected && answer.Status == router.Decided
}

// leftNoTrace reports whether the repository shows that no send of a push has applied.
func (svc *Service) leftNoTrace(ctx context.Context, w *write) bool {
	if w.push.Op == pb.Op_OP_LAND {
		u := w.push.Updates[0]
		asked := &pb.ReadConsumed{Like: []*pb.Consumed{{Ref: u.Ref, Commit: u.New}}}
		_, rows, err := router.ReadConsumed(ctx, svc.Repos.Cluster.Cluster, w.repo, asked)
		return len(rows) == 0 && err == nil
	}
	_, view, err := svc.Repos.Refs.Current(ctx, w.repo, w.names())
	if err != nil || !protocol.Exists(view.State) {
		return false
	}
	asked := w.advertised(view)
	// The pusher was not shown such a reference's value, and the answer must not depend on it.
	if slices.ContainsFunc(w.push.Updates, func(u *pb.Update) bool {
		return !asked.Has(u.Ref) || w.writable.Check(u.Ref) != nil ||
			w.push.Op != pb.Op_OP_UPDATE && protocol.Hides(view.State.Meta.GetSettings(), u.Ref)
	}) {
		search, found := newSearch(w.push), false
		err := w.searchBack(func(entry *pb.Entry) bool {
			found = found || search.finds(entry)
			return found
		})
		return !found && (err == nil || errors.Is(err, errSearchCut))
	}
	return slices.ContainsFunc(w.push.Updates, func(u *pb.Update) bool {
		return !bytes.Equal(u.Old, u.New) && bytes.Equal(view.Lookup(u.Ref), u.Old)
	})
}

// refusedCopy is the unknown outcome of a push whose second send may be the one that was refused, for this reason.
type refusedCopy string

func (r refusedCopy) Error() string {
	return "outcome unknown: your client may have sent this push twice, and only the last send is known to be refused; push again once the reason is gone, which settles it: " + string(r)
}

func (refusedCopy) Unwrap() error { return gateway.ErrUnknown }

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
