package graph

import (
	"cmp"
	"container/heap"
	"iter"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// tableHeapBytes is the most that each table of a subgraph takes of the heap.
const tableHeapBytes = 512 << 10

func newTable[T any]() pack.Array[T] { return pack.Array[T]{HeapBytes: tableHeapBytes} }

// subgraph is the commits that have been read, and their parents. That may be a whole history, so its tables
// move to lent memory or to scratch files. Its use belongs under a pack.Guard, and it must be freed.
type subgraph struct {
	source  git.Source
	scratch pack.Scratch
	// vertices has nothing at place zero.
	vertices pack.Array[vertex]
	places   pack.Buckets
	edges    pack.Array[int32]
	// searches counts the walks.
	searches int32
	// kept has, for some moves, commits that the new value reaches by a way that has not been read.
	kept map[Move][]int32
}

// vertex is a commit, of which only the id is known until it is read.
type vertex struct {
	id   git.ID
	read bool
	// search is the last walk that has met it. Hidden, queued and order are that walk's, as in a Node.
	hidden, queued bool
	search, order  int32
	// Its parents are the edges from firstEdge to before endEdge.
	firstEdge, endEdge int32
	time               int64
}

func newSubgraph(r Repo) *subgraph {
	return &subgraph{
		source: r.Source, scratch: r.Scratch,
		vertices: newTable[vertex](), places: pack.Buckets{Array: newTable[int32]()}, edges: newTable[int32](),
	}
}

func (g *subgraph) free() {
	g.vertices.Reset()
	g.places.Reset()
	g.edges.Reset()
}

// at returns a copy, as the vertices move when they grow.
func (g *subgraph) at(place int32) vertex     { return *g.vertices.At(int(place)) }
func (g *subgraph) set(place int32, v vertex) { g.vertices.Set(int(place), v) }
func (g *subgraph) idAt(place int32) git.ID   { return g.vertices.At(int(place)).id }

// find returns the place of a commit that has one.
func (g *subgraph) find(id git.ID) int32 {
	_, place := g.places.Find(id, g.idAt)
	return place
}

// place is find, but adds a vertex if need be.
func (g *subgraph) place(id git.ID) (int32, error) {
	if err := cmp.Or(g.places.Spread(g.scratch, g.vertices.Len+2, g.vertices.Len, g.idAt), g.vertices.Reserve(g.scratch, 2)); err != nil {
		return 0, err
	}
	bucket, place := g.places.Find(id, g.idAt)
	if place == 0 {
		g.vertices.Len = max(g.vertices.Len, 1)
		place = int32(g.vertices.Len)
		g.vertices.Push(vertex{id: id})
		g.places.Set(bucket, place)
	}
	if place%longWalkNodes == 0 {
		loop.Compute()
	}
	return place, nil
}

func (g *subgraph) parents(v vertex) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for edge := v.firstEdge; edge < v.endEdge; edge++ {
			if !yield(*g.edges.At(int(edge))) {
				return
			}
		}
	}
}

// fill gives a vertex its date and its parents, unless it has been read.
func (g *subgraph) fill(place int32, time int64, parents iter.Seq[git.ID]) error {
	v := g.at(place)
	if v.read {
		return nil
	}
	v.read, v.time, v.firstEdge = true, time, int32(g.edges.Len)
	for id := range parents {
		parent, err := g.place(id)
		if err == nil {
			err = g.edges.Add(g.scratch, parent)
		}
		if err != nil {
			return err
		}
	}
	v.endEdge = int32(g.edges.Len)
	g.set(place, v)
	return nil
}

// read fills a vertex from its commit.
func (g *subgraph) read(place int32) error {
	v := g.at(place)
	if v.read {
		return nil
	}
	header, err := git.ReadCommit(g.source, v.id)
	if err != nil {
		return err
	}
	return g.fill(place, header.Time(), header.Parents())
}

// breadthFirst meets each commit that starts reach, the nearest first, but goes on only from those for which visit reports true.
func (g *subgraph) breadthFirst(starts []git.ID, visit func(place int32) (bool, error)) error {
	g.searches++
	queue := newTable[int32]()
	defer queue.Reset()
	meet := func(place int32) error {
		v := g.at(place)
		if v.search == g.searches {
			return nil
		}
		v.search = g.searches
		g.set(place, v)
		return queue.Add(g.scratch, place)
	}
	for _, id := range starts {
		place, err := g.place(id)
		if err == nil {
			err = meet(place)
		}
		if err != nil {
			return err
		}
	}
	for i := 0; i < queue.Len; i++ {
		if i%longWalkNodes == longWalkNodes-1 {
			loop.Compute()
		}
		place := *queue.At(i)
		if goesOn, err := visit(place); err != nil {
			return err
		} else if !goesOn {
			continue
		}
		for parent := range g.parents(g.at(place)) {
			if err := meet(parent); err != nil {
				return err
			}
		}
	}
	return nil
}

// tableWalk goes as a Walk does, but has only its queue on the heap.
type tableWalk struct {
	*subgraph
	queue      queue
	shown, met int
	// future counts the commits that are not hidden, and are dated after now.
	now    int64
	future int
	// It fails with ErrFar once it has met more commits than maxMet, unless that is zero.
	maxMet int
}

// run reads the commits that shown reaches and hidden does not, and enough others to tell them apart.
func (w *tableWalk) run(shown, hidden git.ID) error {
	w.searches++
	for i, id := range [...]git.ID{hidden, shown} {
		place, err := w.place(id)
		if err == nil {
			err = w.add(place, i == 0)
		}
		if err != nil {
			return err
		}
	}
	for w.shown > 0 {
		place := w.find(heap.Pop(&w.queue).(*Node).ID)
		v := w.at(place)
		v.queued = false
		w.set(place, v)
		w.shown -= int(oneIf(!v.hidden))
		for parent := range w.parents(v) {
			if err := w.add(parent, v.hidden); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *tableWalk) add(place int32, hidden bool) error {
	if err := w.read(place); err != nil {
		return err
	}
	v := w.at(place)
	switch {
	case v.search != w.searches:
		v.search, v.order, v.hidden, v.queued = w.searches, int32(w.met), hidden, false
		if w.met++; w.maxMet > 0 && w.met > w.maxMet {
			return ErrFar
		}
		w.shown += int(oneIf(!hidden))
		w.future += int(oneIf(!hidden && v.time > w.now))
	case v.hidden || !hidden:
		return nil
	default:
		v.hidden = true
		w.shown -= int(oneIf(v.queued))
		w.future -= int(oneIf(v.time > w.now))
	}
	if !v.queued {
		heap.Push(&w.queue, &Node{ID: v.id, time: v.time, order: int(v.order)})
	}
	v.queued = true
	w.set(place, v)
	return nil
}

// childrenFirst fills an empty table with all the places, each before those of its parents.
func (g *subgraph) childrenFirst(order *pack.Array[int32]) error {
	children := newTable[int32]()
	defer children.Reset()
	if err := cmp.Or(children.Zeroed(g.scratch, g.vertices.Len), order.Reserve(g.scratch, g.vertices.Len)); err != nil {
		return err
	}
	count := func(place, more int32) int32 {
		sum := *children.At(int(place)) + more
		children.Set(int(place), sum)
		return sum
	}
	for edge := range g.edges.Len {
		count(*g.edges.At(edge), 1)
	}
	for place := 1; place < g.vertices.Len; place++ {
		if *children.At(place) == 0 {
			order.Push(int32(place))
		}
	}
	for i := 0; i < order.Len; i++ {
		for parent := range g.parents(g.at(*order.At(i))) {
			if count(parent, -1) == 0 {
				order.Push(parent)
			}
		}
	}
	return nil
}

// dated is a place with its commit's date.
type dated struct {
	time  int64
	place int32
}

// newestFirst sorts all the places in an empty table. Their order does not depend on their numbers.
func (g *subgraph) newestFirst(all *pack.Array[dated]) (iter.Seq[dated], error) {
	if err := all.Reserve(g.scratch, g.vertices.Len); err != nil {
		return nil, err
	}
	for place := int32(1); int(place) < g.vertices.Len; place++ {
		all.Push(dated{g.at(place).time, place})
	}
	return all.Sorted(func(a, b dated) int {
		if a.time != b.time {
			return cmp.Compare(b.time, a.time)
		}
		return g.idAt(a.place).Compare(g.idAt(b.place))
	}), nil
}
