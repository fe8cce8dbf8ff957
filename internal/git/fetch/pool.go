package fetch

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Pool keeps the objects of a family's checkouts as they are sent, with what each tree holds. So the checkout of a new commit reads and
// encodes only what no earlier one had. The rest is a walk in memory, and a copy from the pool's file. It is safe for concurrent use.
//
// Invariants:
//   - A pack has exactly what its own roots reach. An object's id proves what it holds, so it does not matter which fork brought it.
//   - A delta is sent only with its base, and after it. In the file it names the base by id, as any entry between them may be left out.
//   - The file only grows, and the tables change only once what they point to is whole. So an error leaves the pool sound.
type Pool struct {
	file           PoolFile
	maxMemoryBytes int64
	memoryBytes    atomic.Int64
	// user is the tenant of the checkout that has the turn, or had it last.
	user atomic.Value

	// turn has an item while one checkout uses the fields below. It is no mutex, so that a job can stop waiting when its asker leaves.
	turn    chan struct{}
	numbers map[git.ID]pack.Number
	objects []pooled
	// contents has the numbers of what each tree and commit refers to, but for a commit's parents.
	contents []pack.Number
	// entries are in the order of the file. Wholes has a second entry for a delta that was once wanted without its base.
	entries []entry
	wholes  map[pack.Number]span
	end     int64
}

// PoolFile holds a pool's entries.
type PoolFile interface {
	io.ReaderAt
	io.WriterAt
}

// none is in place of the number of an entry.
const none = ^pack.Number(0)

type pooled struct {
	id   git.ID
	kind git.Kind
	// entry is none until the object is first sent.
	entry pack.Number
	// from and to are in contents.
	from, to uint32
}

type entry struct {
	span
	object pack.Number
	// base is an earlier entry, or none.
	base pack.Number
}

// span is an entry's bytes in the file.
type span struct {
	at          int64
	length, crc uint32
}

const (
	// numberBytes is about what a map takes for each id.
	numberBytes = 64
	// copyBytes of the file are read or written at a time.
	copyBytes = 256 << 10
)

// NewPool returns an empty pool. A checkout that would take its tables over maxMemoryBytes fails with git.ErrLarge.
func NewPool(file PoolFile, maxMemoryBytes int64) *Pool {
	return &Pool{
		file: file, maxMemoryBytes: maxMemoryBytes, turn: make(chan struct{}, 1),
		numbers: map[git.ID]pack.Number{}, wholes: map[pack.Number]span{},
	}
}

// MemoryBytes is about the size of the tables.
func (p *Pool) MemoryBytes() int64 { return p.memoryBytes.Load() }

// Plan adds to the pool what it lacks of a checkout. It calls adding before the pool learns anything from the checkout's repository.
func (p *Pool) Plan(ctx context.Context, c *Checkout, adding func()) (*Plan, error) {
	if err := p.awaitTurn(ctx, c.Tenant); err != nil {
		return nil, err
	}
	defer func() { <-p.turn }()
	w := &planner{Pool: p, Checkout: c, adding: adding}
	err := w.chooseRoots(0)
	if err == nil && IncludesTags(c.rest) {
		err = w.includeTags()
	}
	if err == nil {
		err = w.encodeNew()
	}
	if err != nil {
		return nil, err
	}
	return w.plan()
}

// ErrPoolTaken says that another tenant's checkout is using the pool.
var ErrPoolTaken = errors.New("another tenant is using the pool")

// othersPatience is how long a checkout waits for another tenant's. The scheduler may keep that one paused for seconds,
// if its tenant is busy. A tenant's own checkouts wait for each other, as each then finds most of its objects in the pool.
const othersPatience = 250 * time.Millisecond

func (p *Pool) awaitTurn(ctx context.Context, tenant string) error {
	for {
		select {
		case p.turn <- struct{}{}:
			p.user.Store(tenant)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(othersPatience):
			if p.user.Load() != tenant {
				return ErrPoolTaken
			}
		}
	}
}

// planner makes one Plan, in the pool's turn.
type planner struct {
	*Pool
	*Checkout
	adding func()
	// chosen has the objects of the pack, and unsent those of them that have no entry yet.
	chosen pack.Marks
	unsent []git.ID
	// encoded counts the entries that it has added.
	encoded int
}

func (w *planner) chooseRoots(first int) error {
	for _, r := range w.roots[first:] {
		n, err := w.number(r.id, r.kind)
		if err != nil {
			return err
		}
		w.choose(n)
	}
	return nil
}

func (w *planner) includeTags() error {
	var failure error
	first := len(w.roots)
	err := w.tags(w.rest, func(tag, peeled git.ID) {
		if n, known := w.numbers[peeled]; known && w.chosen.Has(n) {
			_, _, err := git.Peel(w.source, tag, git.Tag, w.addTag)
			failure = cmp.Or(failure, err)
		}
	})
	if err = cmp.Or(failure, err); err != nil {
		return err
	}
	return w.chooseRoots(first)
}

// number returns an object's number. If the pool does not know the object, it reads it and what it refers to.
func (w *planner) number(id git.ID, kind git.Kind) (pack.Number, error) {
	if n, known := w.numbers[id]; known {
		if w.objects[n].kind != kind {
			return 0, fmt.Errorf("object %s is referred to as two kinds", id)
		}
		return n, nil
	}
	contents, err := w.contentsOf(id, kind)
	if err == nil {
		err = w.grow(numberBytes + int(unsafe.Sizeof(pooled{})) + len(contents)*int(unsafe.Sizeof(none)))
	}
	if err != nil {
		return 0, err
	}
	n, from := pack.Number(len(w.objects)), len(w.contents)
	w.contents = append(w.contents, contents...)
	w.objects, w.numbers[id] = append(w.objects, pooled{id, kind, none, uint32(from), uint32(len(w.contents))}), n
	return n, nil
}

func (w *planner) contentsOf(id git.ID, kind git.Kind) (contents []pack.Number, _ error) {
	source := pack.Reached{Source: w.source}
	switch kind {
	case git.Commit:
		commit, err := git.ReadCommit(source, id)
		if err != nil {
			return nil, err
		}
		tree, err := w.number(commit.Tree, git.Tree)
		return []pack.Number{tree}, err
	case git.Tree:
		data, err := git.ReadAs(source, id, git.Tree)
		if err != nil {
			return nil, err
		}
		for now := source.Format().Entries(data); now.Exists(); now.Next() {
			if kind := now.Kind(); kind == git.Tree || kind == git.Blob {
				n, err := w.number(now.ID(), kind)
				if err != nil {
					return nil, err
				}
				contents = append(contents, n)
			}
		}
	}
	return contents, nil
}

// grow comes before each addition to the tables.
func (w *planner) grow(bytes int) error {
	if w.memoryBytes.Load()+int64(bytes) > w.maxMemoryBytes {
		return git.ErrLarge
	}
	if w.adding != nil {
		w.adding()
		w.adding = nil
	}
	w.memoryBytes.Add(int64(bytes))
	return nil
}

// choose takes an object and what it reaches into the pack.
func (w *planner) choose(n pack.Number) {
	if !w.chosen.Add(n) {
		return
	}
	object := &w.objects[n]
	if object.entry == none {
		w.unsent = append(w.unsent, object.id)
	}
	for _, inner := range w.contents[object.from:object.to] {
		if w.rest.Filter == "" || w.objects[inner].kind != git.Blob {
			w.choose(inner)
		}
	}
}

// encodeNew gives the chosen objects an entry each. The new deltas have their bases among the new entries.
func (w *planner) encodeNew() error {
	if len(w.unsent) == 0 {
		return nil
	}
	if err := w.grow(len(w.unsent) * int(unsafe.Sizeof(entry{}))); err != nil {
		return err
	}
	write, bases := w.assemble, map[git.ID]git.ID{}
	if isMuchOf(w.source, len(w.unsent)) {
		write = w.join
	}
	return w.extend(func(out io.Writer) ([]pack.Place, error) { return write(out, bases) }, func(id git.ID, at span) {
		n, base := w.numbers[id], none
		if id, isDelta := bases[id]; isDelta {
			base = w.objects[w.numbers[id]].entry
		}
		w.objects[n].entry = pack.Number(len(w.entries))
		w.entries = append(w.entries, entry{at, n, base})
	})
}

// isMuchOf reports whether so many objects take longer to look up one by one than the packs take to pass from end to end.
func isMuchOf(source *pack.Source, objects int) bool {
	const passedPerLookup = 64
	stored := 0
	for _, file := range source.Files {
		count, _ := file.Len() // Either way meets any error again.
		stored += count
	}
	return stored > 0 && objects > stored/passedPerLookup
}

// assemble writes the unsent objects as a pack, and notes the bases of its deltas.
func (w *planner) assemble(out io.Writer, bases map[git.ID]git.ID) ([]pack.Place, error) {
	written, err := pack.Assemble(out, w.source, pack.Selection{IDs: w.unsent, Bases: bases})
	if err != nil {
		return nil, err
	}
	return written.Places(), nil
}

// join is assemble for a first checkout. It copies the stored packs in their order, as a clone does.
func (w *planner) join(out io.Writer, bases map[git.ID]git.ID) ([]pack.Place, error) {
	stored, err := pack.NewMultiIndex(w.source, nil)
	if err != nil {
		return nil, err
	}
	places, pooled := make([]pack.Place, 0, len(w.unsent)), make(map[pack.Number]pack.Number, len(w.unsent))
	contents := pack.Contents{Wrote: func(object, base pack.Number, offset uint64, crc uint32) {
		id := w.objects[pooled[object]].id
		if places = append(places, pack.Place{ID: id, Offset: offset, CRC: crc}); base != object {
			bases[id] = w.objects[pooled[base]].id
		}
	}}
	err = stored.EachNumber(w.unsent, func(id git.ID, n pack.Number) {
		contents.Objects.Add(n)
		pooled[n] = w.numbers[id]
	})
	if err == nil {
		err = stored.Send(out, contents)
	}
	return places, err
}

// encodeWholes gives some deltas their second entries.
func (w *planner) encodeWholes(ids []git.ID) error {
	if len(ids) == 0 {
		return nil
	}
	if err := w.grow(len(ids) * numberBytes); err != nil {
		return err
	}
	return w.extend(func(out io.Writer) (_ []pack.Place, err error) {
		defer pack.Guard(debug.SetPanicOnFault(true), &err) // A large object is mapped.
		to := pack.NewWriter(out, w.source.Format(), len(ids))
		for _, id := range ids {
			object, err := w.source.Load(id)
			if err != nil || object.Kind == git.None {
				return nil, cmp.Or(err, git.Absent(id))
			}
			to.Object(id, object.Kind, object.Data)
			object.Free()
		}
		_, err = to.Close()
		return to.Places(), err
	}, func(id git.ID, at span) { w.wholes[w.numbers[id]] = at })
}

// extend writes a pack at the end of the file. Once that is whole, it calls each for the entries in order.
func (w *planner) extend(write func(io.Writer) ([]pack.Place, error), each func(git.ID, span)) error {
	file := io.NewOffsetWriter(w.file, w.end)
	buffered := bufio.NewWriterSize(file, copyBytes)
	places, err := write(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil {
		return err
	}
	size, _ := file.Seek(0, io.SeekCurrent) // It only reports.
	end := uint64(size) - uint64(w.source.Format().Size())
	places = append(places, pack.Place{Offset: end})
	for i, place := range places[:len(places)-1] {
		each(place.ID, span{w.end + int64(place.Offset), uint32(places[i+1].Offset - place.Offset), place.CRC})
	}
	w.end += int64(end)
	w.encoded += len(places) - 1
	return nil
}

// plan lists the chosen entries in the order of the file, in which a base comes before its deltas.
func (w *planner) plan() (*Plan, error) {
	var sent pack.Marks
	for n := range w.chosen.From(0) {
		sent.Add(w.objects[n].entry)
	}
	order := slices.AppendSeq(make([]pack.Number, 0, sent.Len()), sent.From(0))
	lacksBase := func(e *entry) bool { return e.base != none && !sent.Has(e.base) }
	var unwritten []git.ID
	for _, n := range order {
		if e := &w.entries[n]; lacksBase(e) && w.wholes[e.object] == (span{}) {
			unwritten = append(unwritten, w.objects[e.object].id)
		}
	}
	if err := w.encodeWholes(unwritten); err != nil {
		return nil, err
	}
	entries := make([]planned, len(order))
	for i, n := range order {
		e := &w.entries[n]
		entries[i] = planned{e.span, none}
		if lacksBase(e) {
			entries[i].span = w.wholes[e.object]
		} else if e.base != none && w.rest.Offsets {
			base, _ := slices.BinarySearch(order[:i], e.base)
			entries[i].base = pack.Number(base)
		}
	}
	return &Plan{file: w.file, format: w.source.Format(), entries: entries, Encoded: w.encoded}, nil
}
