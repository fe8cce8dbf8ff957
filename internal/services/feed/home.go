package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/protocol/feedpb"
)

const (
	// idleTime is how long a session waits for its reader's next request. Starting another costs a stream to every node.
	idleTime = 90 * time.Second
	// A node keeps up to maxIdle sessions between their pages, or two and as many more as have maxIdleStreams together.
	maxIdle        = 32
	maxIdleStreams = 16_000
	// parallelEnds is about as many handshakes as a node can make before the first of them times out.
	parallelEnds = 1024
)

var (
	errNoDisk   = errors.New("no node is answering")
	errFewDisks = errors.New("a majority of some group is not answering")
)

// Read implements feedpb.FeedServer. Any cursor but a session's latest starts a new session, so a session's pages never fork.
func (s *Service) Read(ctx context.Context, request *feedpb.ReadRequest) (*feedpb.Page, error) {
	limit := int(min(max(request.Limit, 1), MaxPage))
	deadline := time.Now().Add(time.Duration(request.WaitMs) * time.Millisecond)
	session := s.idle.take(request.Cursor, request.Shard)
	if session == nil {
		var err error
		if session, err = s.startSession(ctx, request.Cursor, request.Shard, limit); err != nil {
			return nil, err
		}
	}
	session.chain = request.Chain
	if request.ToEnd && session.ends == nil {
		session.ends = s.logEnds(ctx, true)
	}
	var unsettled []string
	for _, end := range session.ends {
		unsettled = append(unsettled, end.Unsettled...)
	}
	page, err := session.read(ctx, limit, deadline, request.EveryEntry)
	if err == nil && request.ToEnd && !page.Reopened {
		page.Unsettled = slices.DeleteFunc(unsettled, func(repo string) bool { return !InShard(request.Shard, repo) })
		page.More, err = session.isShortOfEnds()
	}
	if err != nil {
		session.close()
		return nil, err
	}
	s.idle.put(page.Cursor, session)
	return page, nil
}

// Close ends the sessions. No Read may be in progress.
func (s *Service) Close() { s.idle.keep(func(int, *idleSession) bool { return false }) }

func (s *Service) startSession(ctx context.Context, text string, shard *feedpb.Shard, limit int) (*session, error) {
	from, err := parseCursor(text)
	switch {
	case err != nil:
		return nil, err
	case text == Now:
		from.places = s.logEnds(ctx, false)
		if len(from.places) == 0 {
			return nil, errNoDisk
		}
	case !s.issued(from):
		return nil, errForeign
	}
	from.Shard = shard
	return newSession(&s.Options, from, limit), nil
}

// issued reports whether a cursor is of this cluster. One of version 1 has the cluster's id as a disk's, if it has that at all.
func (s *Service) issued(c cursor) bool {
	if len(c.Links) > 0 {
		return c.Cluster == s.ClusterID
	}
	return len(c.places) == 0 || c.places[s.ClusterID] != nil ||
		slices.ContainsFunc(s.EveryDisk(), func(disk uint64) bool { return c.places[disk] != nil })
}

// ends returns the end of each log that answers. Any other is read from its start, and its peers keep that from the reader.
func (o *Options) logEnds(ctx context.Context, withUnsettled bool) map[uint64]*feedpb.Place {
	var mu sync.Mutex
	ends := map[uint64]*feedpb.Place{}
	var calls errgroup.Group
	calls.SetLimit(parallelEnds)
	for _, peer := range o.Disks() {
		calls.Go(func() error {
			request := &feedpb.Place{Disk: peer.Disk, WantsUnsettled: withUnsettled}
			if end, err := ask(ctx, o.Nodes, peer.Node, nodeTimeout, feedpb.FeedClient.End, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				ends[peer.Disk] = end
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return ends
}

// idleSessions has the sessions that are between two pages, oldest first.
type idleSessions struct {
	mu   sync.Mutex
	list []*idleSession
}

type idleSession struct {
	*session
	cursor string
	expiry *time.Timer
}

// take returns a shard's session whose last page had a cursor, or nil.
func (all *idleSessions) take(cursor string, shard *feedpb.Shard) *session {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.list, func(s *idleSession) bool { return s.cursor == cursor && s.shard.EqualVT(shard) })
	if i < 0 {
		return nil
	}
	found := all.list[i]
	found.expiry.Stop()
	all.list = slices.Delete(all.list, i, i+1)
	return found.session
}

func (all *idleSessions) put(cursor string, s *session) {
	added, most := &idleSession{session: s, cursor: cursor}, min(maxIdle, 2+maxIdleStreams/max(len(s.followed), 1))
	all.mu.Lock()
	added.expiry = time.AfterFunc(idleTime, func() { all.keep(func(_ int, s *idleSession) bool { return s != added }) })
	all.list = append(all.list, added)
	all.mu.Unlock()
	all.keep(func(newer int, _ *idleSession) bool { return newer < most })
}

// keep closes the sessions that are not wanted. Wanted is told how many are newer.
func (all *idleSessions) keep(wanted func(newer int, s *idleSession) bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	newer := len(all.list)
	all.list = slices.DeleteFunc(all.list, func(s *idleSession) bool {
		if newer--; wanted(newer, s) {
			return false
		}
		s.expiry.Stop()
		s.close()
		return true
	})
}
