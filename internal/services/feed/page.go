package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/memory"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

const (
	// changesPerEvent bounds the changes that a page looks at. Each replica logs each event.
	changesPerEvent = 5
)

// maxPageBytes of entries end a page early, so that a run of huge pushes cannot fill memory. They take several times as much once decoded.
func maxPageBytes() int { return int(min(memory.Budget()/128, 16<<20)) }

// page turns the changes that a session has received into entries, and finds how far that takes each disk.
type page struct {
	session *session
	limit   int
	memory  *pageMemory

	changes []logged
	repos   map[string]*repoProgress

	histories     []*feedpb.History
	events, bytes int
	steps         map[*source]*step
	// cut says that the page has left changes for the next, only because it is full.
	cut bool
	// heard has the disks that hide no change from this page, unless it says that more follow.
	heard map[protocol.Peer]bool
}

// logged is a change in one disk's log. Its time never goes back within that log, whatever the disk's clock did.
type logged struct {
	*feedpb.Change
	by     *source
	timeMs int64
	// index keeps the order of equal times.
	index int
	// repo is nil if the change only passes those of other shards.
	repo *repoProgress
}

// step is how far a page takes one disk.
type step struct {
	at      *feedpb.Place
	taken   int
	stopped bool
	// full says that the disk may have more changes than it has sent.
	full bool
}

// repoProgress is what a page knows of one repository.
type repoProgress struct {
	name   string
	config *pb.Config
	// delivered is the position up to which the reader has every event, and wanted is where this page would take it.
	delivered, wanted uint64
	// known says that the session has delivered from it lately, so its other replicas have nothing to add.
	known bool
	// loggedBy has the disks that have a change of it in this page, and replicas its members that have a stream open.
	loggedBy, replicas []*source
	// read is what follows delivered, or nil if the page had no room for it.
	read *feedpb.History
}

// newPage takes the oldest changes that the session has.
func newPage(s *session, limit int) *page {
	p := &page{session: s, limit: limit, repos: map[string]*repoProgress{}, steps: map[*source]*step{}}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	p.heard = make(map[protocol.Peer]bool, len(s.sources))
	for peer, src := range s.sources {
		p.heard[peer] = !now.Before(src.restUntil) && (!src.full || len(src.changes) > 0)
	}
	for src := range s.ready {
		if now.Before(src.restUntil) {
			continue
		}
		var latest int64
		for _, change := range src.changes {
			latest = max(latest, change.TimeMs)
			p.changes = append(p.changes, logged{Change: change, by: src, timeMs: latest, index: len(p.changes)})
		}
	}
	slices.SortFunc(p.changes, func(a, b logged) int { return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), a.index-b.index) })
	if p.cut = len(p.changes) > changesPerEvent*limit; p.cut {
		p.changes = p.changes[:changesPerEvent*limit]
	}
	for i := range p.changes {
		p.note(&p.changes[i])
	}
	return p
}

// note learns from a change how far its repository is delivered. It needs the session's mu.
func (p *page) note(change *logged) {
	first := p.steps[change.by] == nil
	if first {
		p.steps[change.by] = &step{at: change.by.at.CloneVT(), full: change.by.full}
	}
	if change.Repo == "" {
		return
	}
	r := p.repos[change.Repo]
	if r == nil {
		r = p.addRepo(change.Repo)
	}
	change.repo = r
	if slices.Contains(r.loggedBy, change.by) {
		return
	}
	r.loggedBy = append(r.loggedBy, change.by)
	if !r.reopened() { // A disk's first change of a repository starts from where that stood at the reader's place.
		r.delivered = max(r.delivered, change.From)
	}
	if first {
		r.delivered = max(r.delivered, protocol.Position(change.by.at.Partial).IndexIn(r.position().Lineage()))
	}
}

// reopened reports whether a disk may have logged positions of entries that are lost, and whose numbers are used again.
// Only the present members then say how far the repository is delivered, and only when asked: see Service.Positions.
func (r *repoProgress) reopened() bool { return protocol.ReopeningID(r.config) != 0 }

// position returns delivered as it must be wherever it outlasts the page. The low bits of the reopening's id stand for
// the lineage, which a handover may take back to an earlier one.
func (r *repoProgress) position() protocol.Position {
	return protocol.PositionIn(protocol.ReopeningID(r.config), r.delivered)
}

func (p *page) addRepo(name string) *repoProgress {
	s := p.session
	r := &repoProgress{name: name, config: s.Map.Config(s.Map.Group(name))}
	if position, found := s.delivered.get(name); found && position.Lineage() == r.position().Lineage() {
		r.delivered, r.known = position.Index(), true
	}
	for _, m := range slices.Concat(r.config.GetMembers(), protocol.Target(r.config)) {
		if src := s.sources[protocol.Peer{Node: m.Node, Disk: m.Disk}]; src != nil && !slices.Contains(r.replicas, src) {
			r.replicas = append(r.replicas, src)
		}
	}
	p.repos[name] = r
	return r
}

func (p *page) fill(ctx context.Context) {
	p.memory = newPageMemory()
	defer p.memory.release()
	silent := p.askReplicas(ctx)
	p.readEntries(ctx, p.plan(silent))
	for _, change := range p.changes {
		p.deliver(change)
	}
	for name, r := range p.repos {
		if !r.read.GetFailed() { // Otherwise no replica may have said how far it is delivered.
			p.session.delivered.set(name, r.position())
		}
	}
}

// askReplicas learns what earlier pages have delivered from the logs of the replicas that show no change in this one.
// Without a replica's answer, events that only its log has delivered are repeated.
func (p *page) askReplicas(ctx context.Context) (silent map[*source]bool) {
	asked := map[*source][]string{}
	for name, r := range p.repos {
		for _, src := range r.replicas {
			if !r.known && (r.reopened() || !slices.Contains(r.loggedBy, src)) {
				asked[src] = append(asked[src], name)
			}
		}
	}
	silent = map[*source]bool{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for src, names := range asked {
		calls.Go(func() {
			request := &feedpb.PositionsRequest{At: src.at, Repos: names}
			list, err := ask(ctx, p.session.Nodes, src.Node, nodeTimeout, feedpb.FeedClient.Positions, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent[src] = true
				src.drop()
			}
			for i, position := range list.GetPositions() {
				r := p.repos[names[i]]
				r.delivered = max(r.delivered, position)
			}
		})
	}
	calls.Wait()
	return silent
}

// plan shares the page between the repositories, oldest change first, and returns those that each node is to read.
func (p *page) plan(silent map[*source]bool) map[*source][]*repoProgress {
	reading := map[*source][]*repoProgress{}
	room := uint64(p.limit)
	for _, change := range p.changes {
		r := change.repo
		if r == nil {
			continue
		}
		from := max(r.delivered, r.wanted)
		if change.To <= from || room == 0 {
			continue
		}
		if r.wanted == 0 {
			if src := r.reader(silent, reading); src != nil {
				reading[src] = append(reading[src], r)
			} else {
				r.read = &feedpb.History{Failed: true}
			}
		}
		r.wanted = min(change.To, from+room)
		room -= r.wanted - from
	}
	return reading
}

// reader chooses the replica that is to read the entries: one that has logged some, and if possible one that is asked already.
func (r *repoProgress) reader(silent map[*source]bool, reading map[*source][]*repoProgress) (best *source) {
	bestScore := -1
	for _, src := range r.replicas {
		score := min(len(reading[src]), 1)
		if slices.Contains(r.loggedBy, src) {
			score += 2
		}
		if !silent[src] && score > bestScore {
			best, bestScore = src, score
		}
	}
	return best
}

func (p *page) readEntries(ctx context.Context, reading map[*source][]*repoProgress) {
	var calls sync.WaitGroup
	for src, repos := range reading {
		request := &feedpb.EntriesRequest{Chain: p.session.chain}
		for _, r := range repos {
			request.Spans = append(request.Spans, &feedpb.Span{Repo: r.name, After: r.delivered, Through: r.wanted})
			request.MaxBytes += (r.wanted - r.delivered) * uint64(maxPageBytes()) / uint64(p.limit)
		}
		calls.Go(func() {
			list, err := ask(ctx, p.session.Nodes, src.Node, readTimeout+nodeTimeout, feedpb.FeedClient.Entries, request)
			if err != nil {
				src.drop() // Another replica reads them for a later page.
				list = &feedpb.HistoryList{Histories: slices.Repeat([]*feedpb.History{{Failed: true}}, len(repos))}
			}
			for i, h := range list.GetHistories() {
				repos[i].read = p.memory.keep(h)
			}
		})
	}
	calls.Wait()
}

// deliver adds a change's entries to the page, and moves its disk past it if the reader then has them all.
func (p *page) deliver(change logged) {
	r, step := change.repo, p.steps[change.by]
	if step.stopped {
		return
	}
	if r != nil && r.read != nil {
		h := r.read
		if h.LostThrough > r.delivered && p.hasRoom() {
			p.add(&feedpb.History{Repo: r.name, Name: h.Name, LostThrough: h.LostThrough, LostShown: h.LostShown})
			r.delivered = h.LostThrough
		}
		for ; len(h.Entries) > 0 && h.Entries[0].Position <= change.To && p.hasRoom(); h.Entries = h.Entries[1:] {
			linked := min(len(h.Parents), 1)
			p.add(&feedpb.History{Repo: r.name, Name: h.Name, Entries: h.Entries[:1], Parents: h.Parents[:linked]})
			r.delivered, h.Parents = h.Entries[0].Position, h.Parents[linked:]
		}
	}
	if r == nil || r.delivered >= change.To || r.read != nil && r.read.End != nil && r.delivered >= *r.read.End {
		step.at.Sequence, step.at.Partial, step.taken = change.Sequence, 0, step.taken+1
		return
	}
	// Partial is about the log's very next change, so the place passes those of other shards.
	step.stopped, step.at.Sequence, step.at.Partial = true, change.Sequence-1, uint64(r.position())
	if r.read.GetFailed() {
		change.by.restUntil, p.heard[change.by.Peer] = time.Now().Add(stalledPause), false
	} else {
		p.cut = true
	}
}

func (p *page) add(h *feedpb.History) {
	p.histories, p.events, p.bytes = append(p.histories, h), p.events+len(eventsOf(h)), p.bytes+h.SizeVT()
}

func (p *page) hasRoom() bool { return p.events < p.limit && p.bytes < maxPageBytes() }
