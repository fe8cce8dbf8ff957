package feed

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/services/streams"
)

const (
	// parallelReads bounds the repositories whose entries a node reads at one time for one page.
	parallelReads = 16
	// readTimeout is how long it reads. One entry may have 250,000 updates.
	readTimeout = 4 * time.Second
)

var errOtherRun = errors.New("the node has restarted, or runs on another disk")

// Log is one disk's change log. It is a *changelog.Log.
type Log interface {
	Settled(ctx context.Context) (uint64, error)
	Await(ctx context.Context, after uint64) error
	Last(ctx context.Context) (uint64, error)
	Changes(after, through uint64, each func(*feedpb.Change) bool) error
	PositionAt(repo string, sequence uint64) (uint64, error)
	LowestSince(repo string, sequence uint64) (uint64, error)
	Trimmed() (*feedpb.Trimmed, error)
	Mark(link *feedpb.Link, at *feedpb.Place, durably bool) error
	Find(links []*feedpb.Link) (*feedpb.Place, error)
}

// Options describe one run of a node.
type Options struct {
	// Unsettled, unless nil, names the repositories whose replicas are stale, or have an entry that is only recorded.
	Unsettled func() []string
	Self      protocol.Peer
	Log       Log
	Cluster   router.Cluster
	Map       *protocol.Map
	Nodes     Nodes
	// ClusterID tells this cluster's cursors from any other's.
	ClusterID uint64
	// Disks returns every node's present disk.
	Disks func() []protocol.Peer
	// EveryDisk returns the id of each disk that the cluster has or has had.
	EveryDisk func() []uint64
	// Reopenings returns a number that rises with each reopening or handover of a group, and doubles with each doubling of the groups.
	Reopenings func() (sum uint64, doublings uint32)
}

// Service is a node's part in the feed. It does nothing until it is asked.
type Service struct {
	feedpb.UnimplementedFeedServer
	Options
	run  uint64
	idle idleSessions
	end  awaitedEnd
}

// NewService returns a service that must be closed.
func NewService(options Options) *Service { return &Service{Options: options, run: rand.Uint64() | 1} }

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { feedpb.RegisterFeedServer(r, s) }

// OnlyReads implements streams.Reader.
func (*Service) OnlyReads() {}

// End implements feedpb.FeedServer.
func (s *Service) End(ctx context.Context, request *feedpb.Place) (*feedpb.Place, error) {
	if request.Disk != s.Self.Disk {
		return nil, errOtherRun
	}
	var unsettled []string
	if request.WantsUnsettled && s.Unsettled != nil { // First, as an entry that is published meanwhile is then in the log.
		unsettled = s.Unsettled()
	}
	last, err := s.Log.Last(ctx)
	if request.WantsUnsettled {
		s.end.raise(last)
	}
	return &feedpb.Place{Sequence: last, Run: s.run, Unsettled: unsettled}, err
}

// Follow implements feedpb.FeedServer. A stream lasts no longer than the run, so its marks are about the log that it has shown.
func (s *Service) Follow(stream feedpb.Feed_FollowServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	first, err := s.resume(request.Open)
	if err != nil {
		return err
	} else if first.InDoubt {
		return stream.Send(first)
	}
	ctx, stop := context.WithCancel(stream.Context())
	defer stop()
	f := &follower{end: &s.end, log: s.Log, send: stream.Send, shard: request.Open.Shard, granted: make(chan struct{}, 1), gap: time.Duration(request.Open.GapMs) * time.Millisecond}
	f.credit.Store(int64(request.Credit))
	go func() {
		defer stop()
		_ = streams.Each(stream.Recv, func(next *feedpb.FollowRequest) error { // The session opens another stream if it needs one.
			link := request.Open.Links[0]
			if ack := next.Ack; ack.GetAt() != nil {
				_ = s.Log.Mark(&feedpb.Link{BeganMs: link.BeganMs, Id: link.Id, Page: ack.Page}, ack.At, false) // The mark before it stays true.
			}
			f.credit.Add(int64(next.Credit))
			wake.Signal(f.granted)
			return nil
		})
	}()
	return f.run(ctx, first)
}

// resume finds the place of a cursor on this disk, and marks it for the session that has taken the cursor over.
func (s *Service) resume(open *feedpb.Open) (*feedpb.Batch, error) {
	if open.GetDisk() != s.Self.Disk || len(open.Links) == 0 {
		return nil, errOtherRun
	}
	at, findErr := s.Log.Find(open.Links)
	trimmed, err := s.Log.Trimmed() // Read last, so that it covers a trim during the search.
	if err := cmp.Or(findErr, err); err != nil {
		return nil, err
	}
	first := &feedpb.Batch{At: &feedpb.Place{Sequence: trimmed.Sequence, Run: s.run}}
	switch start := open.Start; {
	case at != nil:
		first.At.Sequence, first.At.Partial = at.Sequence, at.Partial
	case start.GetSequence() > 0 && (start.Run == 0 || start.Run == s.run):
		first.At.Sequence, first.At.Partial = start.Sequence, start.Partial
	case start == nil && slices.ContainsFunc(open.Links, func(l *feedpb.Link) bool { return l.BeganMs <= trimmed.TimeMs }):
		if open.Covered == nil {
			return nil, errTrimmed // The disk may have had a mark.
		} else if first.InDoubt = !open.Covered.EqualVT(first.At); first.InDoubt {
			return first, nil
		}
	default:
		first.Unmarked = true
	}
	if first.At.Sequence < trimmed.Sequence {
		return nil, errTrimmed
	}
	// A cursor's first mark has none to fall back on, so its loss would repeat all of history. A full disk is read without it.
	_ = s.Log.Mark(open.Links[0], first.At, at == nil)
	return first, nil
}

// Positions implements feedpb.FeedServer.
func (s *Service) Positions(_ context.Context, request *feedpb.PositionsRequest) (*feedpb.PositionList, error) {
	if request.At.GetRun() != s.run {
		return nil, errOtherRun
	}
	list := &feedpb.PositionList{}
	for _, repo := range request.Repos {
		at := s.Log.PositionAt
		// A disk gives up what it had of an earlier lineage before it joins a reopened group, and is then at zero.
		if protocol.ReopeningID(s.Map.Config(s.Map.Group(repo))) != 0 {
			at = s.Log.LowestSince
		}
		position, err := at(repo, request.At.Sequence)
		if err != nil {
			return nil, err
		}
		list.Positions = append(list.Positions, position)
	}
	// After a trim past the place, the answer would be about a later one.
	if trimmed, err := s.Log.Trimmed(); err != nil || request.At.Sequence < trimmed.Sequence {
		return nil, cmp.Or(err, errTrimmed)
	}
	return list, nil
}

// Entries implements feedpb.FeedServer.
func (s *Service) Entries(ctx context.Context, request *feedpb.EntriesRequest) (*feedpb.HistoryList, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	histories := make([]*feedpb.History, len(request.Spans))
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	var read atomic.Uint64
	kept := newPageMemory()
	defer kept.release()
	for i, span := range request.Spans {
		if i > 0 && (read.Load() >= request.MaxBytes || ctx.Err() != nil) {
			break
		}
		reads.Go(func() error {
			histories[i] = kept.keep(s.readSpan(ctx, span, request.Chain))
			read.Add(uint64(histories[i].SizeVT()))
			return nil
		})
	}
	_ = reads.Wait() // A repository that cannot be read holds up only the disks that logged it.
	return &feedpb.HistoryList{Histories: within(histories, request.MaxBytes)}, nil
}

// within cuts histories off at the first that was not read, or after the entry that reaches a size.
func within(histories []*feedpb.History, maxBytes uint64) []*feedpb.History {
	var size uint64
	for i, h := range histories {
		if h == nil {
			return histories[:i]
		}
		for j, entry := range h.Entries {
			if size += uint64(entry.SizeVT()); size >= maxBytes {
				h.Entries = h.Entries[:j+1]
				return histories[:i+1]
			}
		}
	}
	return histories
}
