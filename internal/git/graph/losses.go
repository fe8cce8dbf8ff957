package graph

// Replicas vote on what Losses returns, so a change to that needs a new protocol.RulesVersion.

import (
	"errors"
	"iter"
	"math"
	"math/bits"
	"runtime/debug"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
)

const (
	// nearCommits is how far down a delete looks for commits to name, unless it reads all of its history.
	nearCommits = 256
	// maxSeparateReads is how many commits are read for one move after another. All the history of the other moves is then read, once.
	maxSeparateReads = 1 << 17
	// passMoves is how many moves one pass over the commits serves. Each has a bit.
	passMoves = 64
	// dateRanges bounds each set of dates in a Loss.
	dateRanges = 8
)

// Move takes a branch from one stored commit to another, or deletes it if To is zero.
type Move struct {
	From, To git.ID
	// Past and Future limit how many commits its Loss lists that are dated up to now, and later.
	Past, Future int
	// Whole has a delete read all of its history.
	Whole bool
}

// Loss is what a move takes off its branch. Where dates are wrong it may have some commits that stay.
//
// It accounts for every commit that is taken off, as a pb.Rewinds does.
type Loss struct {
	Listed               []git.ID
	WholeFrom            int64
	Unnamed, Descendants protocol.Dates
	// Partial says that some commit is not listed.
	Partial bool
}

// Repo is a repository whose whole history may have to be read.
type Repo struct {
	Source  git.Source
	Scratch pack.Scratch
	// Ceiling returns a commit's stored ceiling, or nil. It may be nil itself.
	Ceiling func(git.ID) (*Ceiling, error)
	// Lagging, unless nil, is told of a move that has to read much for want of ceilings. Its error ends the work on that move, and is the result.
	Lagging func(move int) error
	// Only, unless nil, returns exactly the commits that tip reaches and other does not, without reading those
	// between the two. It may fail with git.ErrLarge. It changes what is read, and never what is learned.
	Only func(tip, other git.ID) ([]git.ID, error)
}

// Losses returns the loss of each move, which is nil for a fast-forward. Now is in seconds.
// It reads the history a few times at most, however many moves there are.
func (r Repo) Losses(moves []Move, now int64) (_ []*Loss, err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	var deletes, others []int
	for i, m := range moves {
		switch forward, err := isParent(r.Source, m.From, m.To); {
		case err != nil:
			return nil, err
		case m.To.IsZero() && !m.Whole:
			deletes = append(deletes, i)
		case !forward:
			others = append(others, i)
		}
	}
	losses := make([]*Loss, len(moves))
	if len(deletes) > 0 {
		err = r.lossesOfDeletes(moves, deletes, now, losses)
	}
	if len(others) > 0 && err == nil {
		g := movesGraph{subgraph: newSubgraph(r), now: now, only: r.Only}
		defer g.free()
		err = g.losses(moves, others, losses)
	}
	return losses, err
}

func isParent(source git.Source, parent, child git.ID) (bool, error) {
	if child.IsZero() {
		return false, nil
	}
	header, err := git.ReadCommit(source, child)
	return err == nil && header.FirstParent() == parent, err
}

// movesGraph has the commits that some moves take off their branches.
type movesGraph struct {
	*subgraph
	now   int64
	reads int
	// unread has the commits whose whole history is still to be added.
	unread []git.ID
	// only is Repo.Only.
	only func(tip, other git.ID) ([]git.ID, error)
}

// losses sets the losses of some of the moves.
func (g *movesGraph) losses(moves []Move, which []int, losses []*Loss) error {
	forced, err := readEach(moves, which, g.readMove)
	if errors.Is(err, ErrFar) {
		forced, err = readEach(moves, which, g.exactReader(len(which)))
	}
	if err != nil {
		return err
	}
	if err := g.readAncestors(slices.DeleteFunc(g.unread, git.ID.IsZero)); err != nil {
		return err
	}
	order := newTable[int32]()
	defer order.Reset()
	if err := g.childrenFirst(&order); err != nil {
		return err
	}
	return g.inPasses(&order, g.now, moves, forced, losses, func(p *pass) {
		p.collectFuture()
		p.collectPast()
	})
}

// readEach returns those of the moves that may take a commit off.
func readEach(moves []Move, which []int, read func(Move) (forward bool, _ error)) (forced []int, _ error) {
	for _, i := range which {
		if forward, err := read(moves[i]); err != nil {
			return nil, err
		} else if !forward {
			forced = append(forced, i)
		}
	}
	return forced, nil
}

// readMove adds the commits that a move takes off its branch, and enough others to tell them apart. It may find that there are none.
func (g *movesGraph) readMove(m Move) (forward bool, _ error) {
	if g.reads > maxSeparateReads || m.To.IsZero() {
		g.unread = append(g.unread, m.From, m.To)
		return false, nil
	}
	s := search{source: g.source, maxReads: nearReads}
	forward, err := s.reaches(m.To, m.From)
	if g.reads += s.reads; forward || err != nil {
		return forward, err
	}
	w := tableWalk{subgraph: g.subgraph, now: g.now, maxMet: nearReads}
	err = w.run(m.From, m.To)
	g.reads += w.met
	if w.future > m.Future { // The lowest must then stand for others, and a walk by dates may have gone on below it.
		g.unread = append(g.unread, m.To)
	}
	return false, err
}

// readAncestors adds all the commits that starts reach.
func (g *movesGraph) readAncestors(starts []git.ID) error {
	return g.breadthFirst(starts, func(place int32) (bool, error) { return true, g.read(place) })
}

// pass works out the losses of up to passMoves moves together.
type pass struct {
	graph       *subgraph
	now         int64
	newestFirst iter.Seq[dated]
	marks       pack.Array[mark]
	moves       []Move
	losses      []*Loss
}

// mark has a bit for each move of a pass whose old or new value reaches a commit.
type mark struct{ from, to uint64 }

// inPasses sets the losses of some of the moves to what collect makes of them.
func (g *subgraph) inPasses(childrenFirst *pack.Array[int32], now int64, moves []Move, which []int, losses []*Loss, collect func(*pass)) (err error) {
	p, byDate := pass{graph: g, now: now, marks: newTable[mark]()}, newTable[dated]()
	defer p.marks.Reset()
	defer byDate.Reset()
	if p.newestFirst, err = g.newestFirst(&byDate); err != nil {
		return err
	}
	for batch := range slices.Chunk(which, passMoves) {
		p.moves = nil
		for _, i := range batch {
			p.moves = append(p.moves, moves[i])
		}
		if err := p.marks.Zeroed(g.scratch, g.vertices.Len); err != nil {
			return err
		}
		p.mark(childrenFirst)
		collect(&p)
		for bit, loss := range p.losses {
			losses[batch[bit]] = loss
		}
	}
	return nil
}

// lost returns the moves that lose a commit.
func (p *pass) lost(place int32) uint64 {
	m := p.marks.At(int(place))
	return m.from &^ m.to
}

func (p *pass) mark(childrenFirst *pack.Array[int32]) {
	add := func(place int32, more mark) {
		m := p.marks.At(int(place))
		p.marks.Set(int(place), mark{m.from | more.from, m.to | more.to})
	}
	for bit, m := range p.moves {
		add(p.graph.find(m.From), mark{from: 1 << bit})
		for _, place := range p.graph.kept[m] {
			add(place, mark{to: 1 << bit})
		}
		if !m.To.IsZero() {
			add(p.graph.find(m.To), mark{to: 1 << bit})
		}
	}
	for i := range childrenFirst.Len {
		place := *childrenFirst.At(i)
		for parent := range p.graph.parents(p.graph.at(place)) {
			add(parent, *p.marks.At(int(place)))
		}
	}
	p.losses = make([]*Loss, len(p.moves))
	for bit, m := range p.moves {
		if p.lost(p.graph.find(m.From))&(1<<bit) != 0 {
			p.losses[bit] = &Loss{}
		}
	}
}

// quota counts the listed commits of one kind, for each move.
type quota struct {
	limit  func(Move) int
	counts [passMoves]int
	full   uint64
}

// list adds v to the losses of some moves, and returns those of them that have no room.
func (p *pass) list(v vertex, moves uint64, q *quota) (unlisted uint64) {
	unlisted = moves & q.full
	p.each(moves&^q.full, func(bit int, loss *Loss) {
		loss.Listed = append(loss.Listed, v.id)
		if q.counts[bit]++; q.counts[bit] >= q.limit(p.moves[bit]) {
			q.full |= 1 << bit
		}
	})
	return unlisted
}

func (p *pass) each(moves uint64, visit func(bit int, loss *Loss)) {
	for ; moves != 0; moves &= moves - 1 {
		bit := bits.TrailingZeros64(moves)
		visit(bit, p.losses[bit])
	}
}

// lowest returns the moves that lose a commit and none of its parents, and those that lose it and none of its parents from the future.
func (p *pass) lowest(place int32) (ofAll, ofFuture uint64) {
	ofAll, ofFuture = p.lost(place), p.lost(place)
	for parent := range p.graph.parents(p.graph.at(place)) {
		ofAll &^= p.lost(parent)
		if v := p.graph.at(parent); v.read && v.time > p.now {
			ofFuture &^= p.lost(parent)
		}
	}
	return ofAll, ofFuture
}

func newQuotas() (past, future quota) {
	return quota{limit: func(m Move) int { return m.Past }}, quota{limit: func(m Move) int { return m.Future }}
}

// sharedDates is one set for all the moves of a pass that need it, so that a commit costs the same however many lose it.
type sharedDates struct {
	dates protocol.Dates
	moves uint64
}

func (p *pass) share(s *sharedDates, moves uint64, dates protocol.Dates) {
	s.dates, s.moves = s.dates.Union(dates).Widen(dateRanges, p.now), s.moves|moves
}

// collectFuture lists the newest commits from the future of each loss, and notes the dates of the rest. New commits will have those dates too.
// So it also lists the lowest of each run of them, without which the others cannot come back.
func (p *pass) collectFuture() {
	_, future := newQuotas()
	lowest := future
	var unnamed, descendants sharedDates
	for d := range p.newestFirst {
		if d.time <= p.now {
			break
		}
		v, lost := p.graph.at(d.place), p.lost(d.place)
		if lost == 0 || !v.read {
			continue
		}
		_, ofFuture := p.lowest(d.place)
		if unlisted := p.list(v, ofFuture, &lowest); unlisted != 0 {
			p.share(&unnamed, unlisted, protocol.Dates{v.time, v.time})
		}
		p.share(&descendants, p.list(v, lost&^ofFuture, &future), protocol.Dates{v.time, v.time})
	}
	p.each(unnamed.moves, func(_ int, loss *Loss) { loss.Unnamed, loss.Partial = unnamed.dates, true })
	p.each(descendants.moves, func(_ int, loss *Loss) { loss.Descendants, loss.Partial = descendants.dates, true })
}

// collectPast lists the newest of the other commits, and has one date cover the rest.
func (p *pass) collectPast() {
	past, _ := newQuotas()
	var covered uint64
	for d := range p.newestFirst {
		if v := p.graph.at(d.place); v.read && v.time <= p.now {
			unlisted := p.list(v, p.lost(d.place), &past)
			p.doubt(unlisted&^covered, v.time)
			covered |= unlisted
		}
	}
}

func (p *pass) doubt(moves uint64, date int64) {
	p.each(moves, func(_ int, loss *Loss) { loss.doubt(date) })
}

// doubt has the loss cover every date up to one.
func (l *Loss) doubt(date int64) {
	l.WholeFrom, l.Partial = max(l.WholeFrom, min(date, math.MaxInt64-1)+1), true
}
