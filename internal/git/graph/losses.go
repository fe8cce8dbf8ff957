package graph

// Replicas vote on what Losses returns, so a change to that needs a new protocol.RulesVersion.

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

const (
	// nearCommits is how much of its history the delete of a branch reads, unless it reads all.
	nearCommits = 256
	// maxSeparateReads is how many commits are read for one move after another. All the history of the other moves is then read, once.
	maxSeparateReads = 1 << 17
	// visitsPerRead is how many steps through commits in memory count as one read.
	visitsPerRead = 128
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
	// Sample is how many commits below From a delete reads in any case. Those that it does not read are taken to be no newer than any of these.
	Sample int
}

// Loss is what a move takes off its branch. Where dates are wrong it may have some commits that stay.
//
// It accounts for every commit that is taken off, as a pb.Rewinds does.
// For the commits that a delete does not read, that rests on their dates: see Move.Sample.
type Loss struct {
	Listed               []git.ID
	WholeFrom            int64
	Unnamed, Descendants protocol.Dates
	// Partial says that some commit is not listed.
	Partial bool
}

// Losses returns the loss of each move, which is nil for a fast-forward. Now is in seconds.
// It reads the history a few times at most, however many moves there are.
func Losses(source git.Source, moves []Move, now int64, rulesVersion uint32) ([]*Loss, error) {
	g := subgraph{source: source, now: now, places: map[git.ID]int32{}, unreadDates: map[Move]int64{}}
	var forced []int
	for i, m := range moves {
		if forward, err := g.readMove(m); err != nil {
			return nil, err
		} else if !forward {
			forced = append(forced, i)
		}
	}
	if err := g.readAncestors(slices.DeleteFunc(g.unread, git.ID.IsZero), math.MaxInt); err != nil {
		return nil, err
	}
	losses := make([]*Loss, len(moves))
	childrenFirst, newestFirst := g.childrenFirst(), g.newestFirst()
	for batch := range slices.Chunk(forced, passMoves) {
		p := pass{graph: &g}
		for _, i := range batch {
			p.moves = append(p.moves, moves[i])
		}
		p.mark(childrenFirst)
		if rulesVersion < protocol.DoubtsLevel {
			p.collectVersion9(newestFirst)
		} else {
			p.collect(newestFirst)
		}
		for bit, loss := range p.losses {
			losses[batch[bit]] = loss
		}
	}
	return losses, nil
}

func isParent(source git.Source, parent, child git.ID) (bool, error) {
	if child.IsZero() {
		return false, nil
	}
	header, err := git.ReadCommit(source, child)
	return err == nil && header.FirstParent() == parent, err
}

// subgraph is the commits that have been read, and their parents.
type subgraph struct {
	source   git.Source
	places   map[git.ID]int32
	vertices []vertex
	now      int64
	reads    int
	// unread has the commits whose whole history is still to be added.
	unread []git.ID
	// unreadDates has, for each delete, the date that stands for the commits that are not read.
	unreadDates map[Move]int64
	// searches counts the calls of readAncestors.
	searches int32
}

// vertex is a commit, of which only the id is known until it is read.
type vertex struct {
	id      git.ID
	read    bool
	search  int32
	time    int64
	parents []int32
	// from and to have a bit for each move of a pass whose old or new value reaches the commit.
	from, to uint64
}

func (v *vertex) lost() uint64 { return v.from &^ v.to }

func (g *subgraph) place(id git.ID) int32 {
	place, found := g.places[id]
	if !found {
		place = int32(len(g.vertices))
		g.places[id], g.vertices = place, append(g.vertices, vertex{id: id})
	}
	return place
}

func (g *subgraph) add(id git.ID, header git.CommitHeader) {
	place := g.place(id)
	if g.vertices[place].read {
		return
	}
	var parents []int32
	for parent := range header.Parents() {
		parents = append(parents, g.place(parent))
	}
	v := &g.vertices[place]
	v.read, v.time, v.parents = true, header.Time(), parents
}

// readMove adds the commits that a move takes off its branch, and enough others to tell them apart. It may find that there are none.
func (g *subgraph) readMove(m Move) (forward bool, _ error) {
	if forward, err := isParent(g.source, m.From, m.To); forward || err != nil {
		return forward, err
	}
	if g.reads > maxSeparateReads {
		g.unread = append(g.unread, m.From, m.To)
		return false, nil
	}
	if m.To.IsZero() {
		return false, g.readDelete(m)
	}
	s := search{source: g.source}
	forward, err := s.reaches(m.To, m.From)
	if g.reads += s.reads; forward || err != nil {
		return forward, err
	}
	lost, err := g.walk(m.From, m.To)
	future := 0
	for id, node := range lost.nodes {
		g.add(id, node.CommitHeader)
		if !node.Hidden && node.time > g.now {
			future++
		}
	}
	if future > m.Future { // The lowest must then stand for others, and a walk by dates may have gone on below it.
		g.unread = append(g.unread, m.To)
	}
	return false, err
}

// readDelete adds the nearest commits of a deleted branch. It must not ask where the branch left the default one:
// the push does not queue on that, so replicas may vote with different values of it.
func (g *subgraph) readDelete(m Move) error {
	from := []git.ID{m.From}
	sample, _, err := Difference(g.source, from, nil, m.Sample)
	if err != nil {
		return err
	}
	for _, node := range sample {
		g.add(node.ID, node.CommitHeader)
	}
	oldest := sample[len(sample)-1].time
	if m.Whole || oldest > g.now { // A date in the future cannot stand for the rest.
		g.unread = append(g.unread, m.From)
		return nil
	}
	g.unreadDates[m] = oldest
	return g.readAncestors(from, nearCommits)
}

func (g *subgraph) walk(shown, hidden git.ID) (*Walk, error) {
	w := NewWalk(g.source)
	err := cmp.Or(w.Add(hidden, true), w.Add(shown, false))
	for err == nil && !w.Done() {
		err = w.Step()
	}
	g.reads += w.Len()
	return w, err
}

// readAncestors adds up to limit of the commits that starts reach, the nearest first.
func (g *subgraph) readAncestors(starts []git.ID, limit int) error {
	g.searches++
	var queue []int32
	meet := func(place int32) {
		if v := &g.vertices[place]; v.search != g.searches {
			v.search, queue = g.searches, append(queue, place)
		}
	}
	for _, id := range starts {
		meet(g.place(id))
	}
	for i := 0; i < min(len(queue), limit); i++ {
		if i%longWalkNodes == longWalkNodes-1 {
			loop.Compute()
		}
		if v := &g.vertices[queue[i]]; !v.read {
			header, err := git.ReadBrief(g.source, v.id)
			if err != nil {
				return err
			}
			g.add(v.id, header)
		}
		for _, parent := range g.vertices[queue[i]].parents {
			meet(parent)
		}
	}
	g.reads += len(queue) / visitsPerRead
	return nil
}

func (g *subgraph) childrenFirst() (order []int32) {
	children := make([]int32, len(g.vertices))
	for i := range g.vertices {
		for _, parent := range g.vertices[i].parents {
			children[parent]++
		}
	}
	for place, count := range children {
		if count == 0 {
			order = append(order, int32(place))
		}
	}
	for i := 0; i < len(order); i++ {
		for _, parent := range g.vertices[order[i]].parents {
			if children[parent]--; children[parent] == 0 {
				order = append(order, parent)
			}
		}
	}
	return order
}

// newestFirst does not depend on the places, which differ between replicas.
func (g *subgraph) newestFirst() []int32 {
	order := make([]int32, len(g.vertices))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		a, b := &g.vertices[i], &g.vertices[j]
		return cmp.Or(cmp.Compare(b.time, a.time), a.id.Compare(b.id))
	})
	return order
}

// pass works out the losses of up to passMoves moves together.
type pass struct {
	graph  *subgraph
	moves  []Move
	losses []*Loss
}

func (p *pass) mark(childrenFirst []int32) {
	vertices := p.graph.vertices
	for i := range vertices {
		vertices[i].from, vertices[i].to = 0, 0
	}
	for bit, m := range p.moves {
		vertices[p.graph.places[m.From]].from |= 1 << bit
		if !m.To.IsZero() {
			vertices[p.graph.places[m.To]].to |= 1 << bit
		}
	}
	for _, place := range childrenFirst {
		v := &vertices[place]
		for _, parent := range v.parents {
			vertices[parent].from |= v.from
			vertices[parent].to |= v.to
		}
	}
	p.losses = make([]*Loss, len(p.moves))
	for bit, m := range p.moves {
		if vertices[p.graph.places[m.From]].lost()&(1<<bit) != 0 {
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
func (p *pass) list(v *vertex, moves uint64, q *quota) (unlisted uint64) {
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

// lowest returns the moves that lose v and none of its parents, and those that lose v and none of its parents from the future.
func (p *pass) lowest(v *vertex) (ofAll, ofFuture uint64) {
	ofAll, ofFuture = v.lost(), v.lost()
	for _, place := range v.parents {
		parent := &p.graph.vertices[place]
		ofAll &^= parent.lost()
		if parent.read && parent.time > p.graph.now {
			ofFuture &^= parent.lost()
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
	s.dates, s.moves = s.dates.Union(dates).Widen(dateRanges, p.graph.now), s.moves|moves
}

// collect lists the newest commits of each loss, and notes the dates of the rest. New commits will have the dates that are yet to come.
// So it also lists the lowest of each run of commits from the future, without which the others cannot come back.
func (p *pass) collect(newestFirst []int32) {
	past, future := newQuotas()
	lowest := future
	var unnamed, descendants sharedDates
	var dated, unread uint64
	for _, place := range newestFirst {
		switch v := &p.graph.vertices[place]; {
		case v.lost() == 0:
		case !v.read:
			unread |= v.lost()
		case v.time <= p.graph.now:
			unlisted := p.list(v, v.lost(), &past)
			p.doubt(unlisted&^dated, v.time)
			dated |= unlisted
		default:
			_, ofFuture := p.lowest(v)
			if unlisted := p.list(v, ofFuture, &lowest); unlisted != 0 {
				p.share(&unnamed, unlisted, protocol.Dates{v.time, v.time})
			}
			p.share(&descendants, p.list(v, v.lost()&^ofFuture, &future), protocol.Dates{v.time, v.time})
		}
	}
	p.each(unnamed.moves, func(_ int, loss *Loss) { loss.Unnamed, loss.Partial = unnamed.dates, true })
	p.each(descendants.moves, func(_ int, loss *Loss) { loss.Descendants, loss.Partial = descendants.dates, true })
	p.doubtUnread(unread)
}

// collectVersion9 must not change, as stored entries may name that version.
func (p *pass) collectVersion9(newestFirst []int32) {
	past, future := newQuotas()
	roots, runs := future, future
	var dated, unread, partial uint64
	for _, place := range newestFirst {
		var byDate uint64
		switch v := &p.graph.vertices[place]; {
		case !v.read:
			unread |= v.lost()
		case v.time <= p.graph.now:
			byDate = p.list(v, v.lost(), &past)
		default:
			ofAll, ofFuture := p.lowest(v)
			byDate = p.list(v, ofAll, &roots)
			partial |= p.list(v, ofFuture&^ofAll, &runs) | p.list(v, v.lost()&^ofFuture, &future)
		}
		p.doubt(byDate&^dated, p.graph.vertices[place].time)
		dated |= byDate
	}
	p.doubtUnread(unread)
	p.each(partial, func(_ int, loss *Loss) { loss.Partial = true })
}

func (p *pass) doubtUnread(moves uint64) {
	p.each(moves, func(bit int, _ *Loss) { p.doubt(1<<bit, p.graph.unreadDates[p.moves[bit]]) })
}

// doubt has the losses of some moves cover every date up to one.
func (p *pass) doubt(moves uint64, date int64) {
	p.each(moves, func(_ int, loss *Loss) {
		loss.WholeFrom, loss.Partial = max(loss.WholeFrom, min(date, math.MaxInt64-1)+1), true
	})
}
