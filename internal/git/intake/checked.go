package intake

import (
	"errors"
	"iter"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

const (
	// Each push tends to add a delta to the last one's, and a read that misses
	// the cache pays for each. So an object is stored whole once its chain has
	// a delta for every bytesPerDelta of it, or is longer than maxStoredDepth.
	bytesPerDelta  = 256
	maxStoredDepth = 32
	// Thousands of branches may start from the last object of such a chain. So past its end only one object in
	// several is stored whole: one for each bytesPerSparedDelta of its size, and at least one in maxStoredDepth.
	bytesPerSparedDelta = 1 << 10
	// maxRewrittenBytes bounds the memory that one push may take for that.
	maxRewrittenBytes = 8 << 20
	// At maxDeferredDepth an object is stored whole even so, or pushes could build a chain that readers take for a cycle.
	// A thin pack's index records no depth over 255.
	maxDeferredDepth = 250
	// objectOverheadBytes is roughly what an object costs besides its bytes.
	objectOverheadBytes = 200
	maxUnindexed        = 16
)

// Checked is a push's objects, on top of what they may refer to. It implements replica.Checked.
type Checked struct {
	repo   Repo
	push   *pb.Push
	limits limits
	// before reads the published objects and the earlier pushes', and all reads this push's too.
	before, all pack.Source
	chain       *chain
	// place is the number of pushes before this one in chain.
	place int

	staged  *pack.File
	objects []object
	// index has the places in objects, once there are over maxUnindexed.
	index map[git.ID]int
	edge  []git.ID
	// resent is the objects of the edge that the inline pack has too.
	resent []git.ID
	// peeled has the tags that other tags lead through, so that naming each of a chain is not quadratic.
	peeled map[git.ID]git.ID

	// headPaths is land.Landing's HeadPaths.
	headPaths uint32

	bytes, rewrittenBytes int
	// landed counts the work of a landing.
	landed pack.Work
}

type object struct {
	id git.ID
	git.Packed
}

func (r Repo) begin(push *pb.Push, earlier *Checked) (*Checked, error) {
	limits, err := limitsOf(push.GetRules(), 0)
	if err != nil {
		return nil, err
	}
	r.Ahead, r.Foreign = nil, nil // The Checked outlives the run.
	c := &Checked{repo: r, push: push, limits: limits, before: *r.Source}
	if earlier != nil {
		c.stackOn(earlier)
	} else {
		c.all = c.before.With(c.own)
	}
	return c, nil
}

// stackOn has c read the objects of earlier, and of the pushes before that one.
func (c *Checked) stackOn(earlier *Checked) {
	c.chain, c.place = earlier.chain.through(earlier), earlier.place+1
	c.before = c.repo.Source.With(func(id git.ID) (git.Packed, bool) { return c.chain.find(id, c.place) })
	if staged := c.chain.stagedBefore(c.place); len(staged) > 0 {
		c.before.Files = slices.Concat(c.repo.Source.Files, staged)
	}
	c.all = c.before.With(c.own)
}

func (c *Checked) own(id git.ID) (git.Packed, bool) {
	if i, found := c.placeOf(id); found {
		return c.objects[i].Packed, true
	}
	return git.Packed{}, false
}

func (c *Checked) placeOf(id git.ID) (int, bool) {
	if c.index != nil {
		i, found := c.index[id]
		return i, found
	}
	for i := range c.objects {
		if c.objects[i].id == id {
			return i, true
		}
	}
	return 0, false
}

func (c *Checked) forget() { c.objects, c.index, c.edge, c.resent = nil, nil, nil, nil }

// rely puts an object that the push needs on its edge, unless it or an earlier push brings it.
func (c *Checked) rely(id git.ID) {
	if len(c.edge) > 0 && c.edge[len(c.edge)-1] == id { // Many references may name one commit.
		return
	}
	_, own := c.placeOf(id)
	_, earlier := c.chain.find(id, c.place)
	holds := func(file *pack.File) bool {
		found, _ := file.Has(id) // If the index cannot be read, relying on too much is safe.
		return found
	}
	if !own && !earlier && !slices.ContainsFunc(c.all.Files[len(c.repo.Source.Files):], holds) {
		c.edge = append(c.edge, id)
	}
}

// keepEntry keeps an object of the inline pack in the form in which it came.
func (c *Checked) keepEntry(j *job, i int32, object, from *base) error {
	e, stream := j.entry(i)
	packed := git.Packed{Kind: object.kind, Depth: object.storedDepth, Size: e.Size, Deflated: stream}
	if from != nil {
		packed.Base = from.id
	}
	stored, err := j.sameAsStored(object.id, func(meter meter) (pack.Loaded, error) {
		if object.spliced != nil {
			joined, err := j.scratch.Join(object.spliced)
			return pack.Loaded{Kind: object.kind, Buffer: joined}, err
		}
		if object.Data == nil { // It was hashed as a stream.
			alone := pack.Source{Scratch: j.scratch, Meter: meter, Recent: func(git.ID) (git.Packed, bool) { return packed, true }}
			return alone.Load(object.id)
		}
		return pack.Loaded{Kind: object.kind, Buffer: pack.Buffer{Data: object.Data}}, nil
	})
	switch {
	case stored:
		c.rely(object.id)
		c.resent = append(c.resent, object.id)
	case err != nil:
	case object.spliced != nil: // It is too large to be cached, or to be rewritten before maxDeferredDepth.
		c.add(object.id, packed)
	default:
		object.storedDepth = c.keep(object.id, packed, object.Buffer)
	}
	return err
}

// keep adds a new object, and returns the depth at which it will be stored.
func (c *Checked) keep(id git.ID, packed git.Packed, buffer pack.Buffer) uint32 {
	content := buffer.Data
	// A file that comes whole is new, or has no likeness to its last version. Few of those are read soon, they are most of
	// the bytes that are pushed, and reading one takes a single inflation. So it is cached only once it has been read.
	worthCaching := packed.Kind != git.Blob || packed.Depth > 0
	tooDeep := int(packed.Depth) > min(maxStoredDepth, 1+len(content)/bytesPerDelta)
	chosen := tooDeep && id.Prefix()%uint64(min(maxStoredDepth, 1+len(content)/bytesPerSparedDelta)) == 0
	if chosen && c.rewrittenBytes+len(content) <= maxRewrittenBytes || packed.Depth >= maxDeferredDepth {
		c.rewrittenBytes += len(content)
		packed = git.Packed{Kind: packed.Kind, Size: uint64(len(content)), Deflated: pack.Deflate(content)}
		c.bytes += cap(packed.Deflated)
	}
	// In a span few deltas are built on either, and a read caches those that are. Copying all would cost as much as hashing them.
	if worthCaching && content != nil && !buffer.Mapped && (c.repo.span == nil || packed.Kind != git.Blob) {
		c.all.Cache.Add(id, git.Object{Kind: packed.Kind, Data: content}, packed.Depth)
	}
	c.add(id, packed)
	return packed.Depth
}

func (c *Checked) add(id git.ID, packed git.Packed) {
	c.objects = append(c.objects, object{id, packed})
	if len(c.objects) > maxUnindexed {
		if c.index == nil {
			c.index = make(map[git.ID]int, cap(c.objects))
		}
		for i := len(c.index); i < len(c.objects); i++ {
			c.index[c.objects[i].id] = i
		}
	}
}

// checkEdge fails unless each object of the edge is stored and of that kind.
func (c *Checked) checkEdge(edge iter.Seq2[git.ID, git.Kind]) error {
	return findEdge(&c.before, edge, c.rely)
}

// checkEdgeOf is checkEdge for an inline pack.
func (c *Checked) checkEdgeOf(j *job) error {
	c.edge = slices.Grow(c.edge, min(j.slots.Len-j.items.Len, maxUnindexed))
	for i := range j.slots.Len {
		if s := j.slots.At(i); s.borrowed {
			c.rely(s.id)
		}
	}
	return c.checkEdge(j.unreadEdge())
}

// findEdge is checkEdge for any source. It calls found for each object that is there.
func findEdge(source *pack.Source, edge iter.Seq2[git.ID, git.Kind], found func(git.ID)) error {
	var search struct { // One allocation serves all that the iterator can reach.
		git.Missing
		pack.Work
		err error
	}
	edge(func(id git.ID, want git.Kind) bool {
		search.Add(0)
		switch kind, err := source.Kind(id); {
		case err != nil:
			search.err = err
		case kind == want:
			found(id)
		case kind != git.None:
			search.err = wrongKind(id)
		default:
			search.IDs = append(search.IDs, id.Append(nil))
		}
		return search.err == nil && len(search.IDs) < maxMissing
	})
	if search.err == nil && len(search.IDs) > 0 {
		return &search.Missing
	}
	return search.err
}

// Objects yields the objects to store: those of an inline pack that were not
// there at the check, and those that Land made. A base comes before its
// deltas. One that has been stored meanwhile must be left as it is.
func (c *Checked) Objects() iter.Seq2[git.ID, git.Packed] {
	return func(yield func(git.ID, git.Packed) bool) {
		for _, o := range c.objects {
			if !yield(o.id, o.Packed) {
				return
			}
		}
	}
}

// InPack reports whether the push's pack has an object. Whether that was stored already makes no difference.
func (c *Checked) InPack(id git.ID) (bool, error) {
	if c.staged != nil {
		return c.staged.Has(id)
	}
	_, own := c.placeOf(id)
	return own || slices.Contains(c.resent, id), nil
}

// Brings is InPack for replica.Checked.
func (c *Checked) Brings(id []byte) (bool, error) { return c.InPack(git.IDOf(id)) }

// Source reads the push's objects, and all that they may refer to.
func (c *Checked) Source() *pack.Source { return &c.all }

// Edge returns the published objects on which the push relies: all else that
// it needs, they reach. They include delta bases and what Target was asked for.
func (c *Checked) Edge() []git.ID { return c.edge }

// Bytes estimates the memory held.
func (c *Checked) Bytes() int {
	return c.bytes + objectOverheadBytes*(cap(c.objects)+4) + objectOverheadBytes/4*len(c.edge)
}

// need returns the kind of an object that a reference is to name.
func (c *Checked) need(raw []byte) (git.ID, git.Kind, error) {
	if len(raw) != c.all.ObjectFormat.Size() {
		return git.ID{}, git.None, git.Invalid("%x is not a %s id", raw, c.all.ObjectFormat)
	}
	id := git.IDOf(raw)
	kind, err := c.all.Kind(id)
	if err != nil {
		return git.ID{}, git.None, err
	}
	if kind == git.None {
		return git.ID{}, git.None, &git.Missing{IDs: [][]byte{raw}}
	}
	c.rely(id)
	return id, kind, nil
}

// Target describes an object that a reference is to name.
func (c *Checked) Target(raw []byte) (isCommit bool, peeled []byte, err error) {
	id, kind, err := c.need(raw)
	if kind == git.Tag {
		id, err = c.peel(id)
		return false, id.Append(nil), err
	}
	return kind == git.Commit, nil, err
}

var errPeeled = errors.New("the tag was peeled before")

func (c *Checked) peel(tag git.ID) (git.ID, error) {
	var way []git.ID
	var known git.ID
	end, _, err := git.Peel(&c.all, tag, git.Tag, func(id git.ID) error {
		known = c.peeled[id]
		if !known.IsZero() {
			return errPeeled
		}
		way = append(way, id)
		return nil
	})
	if errors.Is(err, errPeeled) {
		end, err = known, nil
	}
	if err == nil && len(way) > 1 {
		if c.peeled == nil {
			c.peeled = map[git.ID]git.ID{}
		}
		for _, id := range way {
			c.peeled[id] = end
		}
	}
	return end, err
}

// Reaches reports whether ancestor is the commit tip or one of its ancestors.
func (c *Checked) Reaches(tip, ancestor []byte) (bool, error) {
	id, kind, err := c.need(tip)
	if kind != git.Commit || len(ancestor) != len(tip) {
		return false, err
	}
	return c.commits().Reaches(id, git.IDOf(ancestor))
}
