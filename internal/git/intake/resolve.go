package intake

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

const (
	parallelAboveBytes = 1 << 20
	maxWorkers         = 8
	// maxHeldBytes is the heap that a worker's bases may take. Further ones
	// go to scratch files, unless they are smaller than minSpillBytes.
	maxHeldBytes  = 24 << 20
	minSpillBytes = 8 << 10
	// A worker reuses up to maxSpares buffers of up to maxSpareBytes.
	maxSpares     = 4
	maxSpareBytes = 2 << 20
	// maxMissing bounds the list of what a push lacks.
	maxMissing = 10_000
)

// base is an object whose deltas are being resolved.
type base struct {
	id   git.ID
	kind git.Kind
	pack.Buffer
	// spliced, unless nil, is the content. Buffer then has the delta that made it.
	spliced *pack.Spliced
	// depth counts the deltas below it in this pack, and storedDepth those below it once stored.
	depth, storedDepth uint32
	// byOffset and byID are its first deltas that are still to do.
	byOffset, byID int32
	// shared says that the bytes are not the worker's to reuse.
	shared bool
}

// resolve works from each whole object, and then from each base that the
// repository has, through all the deltas that rest on it.
func (j *job) resolve() error {
	err := j.inParallel(j.items.Len, func(w *worker, i int32) error {
		if !w.item(i).whole {
			return nil
		}
		return w.whole(i)
	})
	if err != nil {
		return err
	}
	// The source is for one goroutine.
	w := &j.solo
	for number := 1; number < j.slots.Len; number++ {
		if s := j.slots.At(number); s.deltas != 0 && !j.own[s.id] {
			if err := w.borrow(int32(number)); err != nil {
				return err
			}
		}
	}
	var missing [][]byte
	for i := range j.slots.Len {
		if s := j.slots.At(i); s.deltas != 0 && j.own[s.id] {
			return git.Invalid("the deltas of object %s form a cycle", s.id)
		} else if s.deltas != 0 && len(missing) < maxMissing {
			missing = append(missing, s.id.Append(nil))
		}
	}
	if len(missing) > 0 {
		return &git.Missing{IDs: missing}
	}
	return nil
}

// alone reports whether the worker solo does all the work.
func (j *job) alone() bool { return j.into != nil || len(j.data) < parallelAboveBytes }

func (j *job) inParallel(count int, do func(*worker, int32) error) error {
	j.taken.Store(0)
	if j.alone() {
		return j.solo.takeShare(count, do)
	}
	workers, ctx := errgroup.WithContext(j.ctx)
	for range min(maxWorkers, (runtime.GOMAXPROCS(0)+1)/2) {
		workers.Go(func() error {
			defer jobs.Join(ctx)()
			return (&worker{job: j, ctx: ctx}).takeShare(count, do)
		})
	}
	return workers.Wait()
}

// takeShare does the worker's share of the numbers from 1 to before count.
func (w *worker) takeShare(count int, do func(*worker, int32) error) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	for i := w.taken.Add(1); int(i) < count && err == nil; i = w.taken.Add(1) {
		err = do(w, i)
	}
	return err
}

type worker struct {
	*job
	ctx       context.Context
	links     []fsck.Link
	heldBytes int
	spares    [][]byte
	folders   folders
}

func (w *worker) whole(i int32) (err error) {
	if id := w.scannedID(i); !id.IsZero() {
		return w.hashedBlob(i, id)
	}
	e, stream := w.entry(i)
	if e.Kind == git.Blob && e.Size > pack.MaxHeapBytes {
		hasher := w.format.NewHasher(e.Kind, e.Size)
		if _, err := pack.InflateTo(hasher, e.Size, stream); err != nil {
			return err
		}
		id, err := hasher.Finish()
		if err != nil {
			return err
		}
		return w.hashedBlob(i, id)
	}
	object := base{kind: e.Kind}
	if err := w.inflate(i, &object); err != nil {
		return err
	}
	if err := w.check(i, &object, nil); err != nil {
		w.release(&object)
		return err
	}
	return w.descend(object)
}

// hashedBlob is whole for a blob whose id is known. Most are no base, and need never be in memory.
func (w *worker) hashedBlob(i int32, id git.ID) error {
	object := base{id: id, kind: git.Blob}
	if err := w.admit(i, &object, nil); err != nil || object.byOffset|object.byID == 0 {
		return err
	}
	if err := w.inflate(i, &object); err != nil {
		return err
	}
	return w.descend(object)
}

// scannedID returns the id that a Scan has found for an item, or zero.
func (j *job) scannedID(i int32) git.ID {
	if int(i) >= j.blobIDs.Len {
		return git.ID{}
	}
	return *j.blobIDs.At(int(i))
}

func (w *worker) borrow(number int32) error {
	s := w.slot(number)
	load := (*pack.Source).Load
	if w.span != nil {
		load = (*pack.Source).LoadOften
	}
	stored, err := load(w.source, s.id)
	if stored.Kind == git.None {
		return err
	}
	object := base{id: s.id, kind: stored.Kind, Buffer: stored.Buffer, storedDepth: stored.Depth, byID: s.deltas, shared: true}
	s.deltas, s.borrowed = 0, true
	if err := s.expect(stored.Kind); err != nil {
		w.release(&object)
		return err
	}
	w.slots.Put(int(number), s)
	return w.descend(object)
}

// descend resolves all that rests on an object, and releases it.
func (w *worker) descend(object base) error {
	defer w.release(&object)
	for i := w.nextDelta(&object); i != 0; i = w.nextDelta(&object) {
		var result base
		if err := w.patch(i, &result, &object); err != nil {
			w.release(&result)
			return err
		}
		if object.byOffset|object.byID == 0 && result.spliced == nil {
			// After the last delta the base can go, so a plain chain holds two objects.
			w.release(&object)
			object = result
		} else if err := w.descend(result); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) nextDelta(object *base) int32 {
	first := &object.byOffset
	if *first == 0 {
		first = &object.byID
	}
	i := *first
	*first = w.item(i).sibling
	return i
}

func (w *worker) patch(i int32, result, from *base) error {
	*result = base{kind: from.kind, depth: from.depth + 1, storedDepth: from.storedDepth + 1}
	if result.depth > w.limits.deltaDepth {
		return overLimit("the length of a chain of deltas", w.limits.deltaDepth, "max_delta_depth")
	}
	var delta base
	if err := w.inflate(i, &delta); err != nil {
		return err
	}
	defer w.release(&delta)
	size, _ := pack.DeltaSize(delta.Data) // The scan has read it.
	if w.splice(result, from, &delta, size) {
		return w.checkSpliced(i, result, from)
	}
	if err := w.join(from); err != nil {
		return err
	}
	spilled, err := w.alloc(result, size)
	if err != nil {
		return err
	}
	if spilled {
		result.Buffer, err = w.scratch.Patch(from.Data, delta.Data)
	} else {
		err = pack.Patch(result.Data, from.Data, delta.Data)
	}
	if errors.Is(err, pack.ErrScratch) {
		return err
	} else if err != nil {
		return corrupt(w.item(i).offset, err)
	}
	return w.check(i, result, from)
}

// check hashes and checks the object of an item, which is a delta to from unless that is nil.
func (w *worker) check(i int32, object, from *base) (err error) {
	if w.span != nil {
		object.id = w.span.hasher.Hash(object.kind, object.Data)
	} else if object.id, err = w.format.Hash(object.kind, object.Data); err != nil {
		return err
	}
	var sound []byte
	if from != nil {
		sound = from.Data
	}
	content, note := git.Object{Kind: object.kind, Data: object.Data}, func(link fsck.Link) { w.links = append(w.links, link) }
	if w.limits.lenient {
		err = fsck.Links(w.format, content, sound, note)
	} else {
		err = fsck.Object(w.format, content, sound, note)
	}
	if err == nil && w.limits.guardsReaders {
		err = w.checkForReaders(object)
	}
	if err != nil {
		return git.Invalid("%s %s: %v", object.kind, object.id, err)
	}
	return w.admit(i, object, from)
}

func (w *worker) checkForReaders(object *base) error {
	if object.kind == git.Commit && len(w.links) > 1+MaxParents && !w.limits.lenient {
		return fmt.Errorf("the number of its parents is over the fixed limit of %d", MaxParents)
	}
	return fsck.Ending(w.format, git.Object{Kind: object.kind, Data: object.Data})
}

// admit enters an object and the links just found in it, and takes over its deltas.
func (w *worker) admit(i int32, object, from *base) error {
	if err := jobs.Yield(w.ctx); err != nil {
		return err
	}
	if w.into != nil {
		if err := w.into.keepEntry(w.job, i, object, from); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	number, err := w.intern(object.id)
	if err != nil {
		return err
	}
	s, it := w.slot(number), w.item(i)
	if s.item != 0 {
		return git.Invalid("object %s is in the pack twice", s.id)
	}
	s.item, it.slot = i, number
	object.byOffset, object.byID, s.deltas = it.deltas, s.deltas, 0
	links := w.links
	w.links = w.links[:0]
	if err := s.expect(object.kind); err != nil {
		return err
	}
	w.slots.Put(int(number), s)
	if err := w.link(it, object.kind, links); err != nil {
		return err
	}
	w.items.Put(int(i), it)
	return nil
}

func (w *worker) inflate(i int32, object *base) error {
	if int(i) < len(w.kept) && w.kept[i] != nil {
		object.Data, object.shared = w.kept[i], true
		return nil
	}
	e, stream := w.entry(i)
	spilled, err := w.alloc(object, e.Size)
	if spilled {
		object.Buffer, err = w.scratch.Inflate(e.Size, stream)
	} else if err == nil {
		_, err = pack.Inflate(object.Data, stream)
	}
	if err != nil {
		w.release(object)
	}
	return err
}

// alloc gives an object room on the heap, unless it belongs in a scratch file.
func (w *worker) alloc(object *base, size uint64) (spilled bool, err error) {
	if err := fitsReaders(object.kind, size); err != nil {
		return false, err
	}
	if w.alone() {
		if object.Data = w.carve(size); object.Data != nil {
			object.shared = true
			return false, nil
		}
	}
	n := int(size)
	if n > pack.MaxHeapBytes || n >= minSpillBytes && w.heldBytes+n > maxHeldBytes {
		return true, nil
	}
	if last := len(w.spares) - 1; last >= 0 {
		object.Data, w.spares = w.spares[last], w.spares[:last]
	}
	if object.Data == nil || cap(object.Data) < n || cap(object.Data) > max(4*n, minSpillBytes) {
		object.Data = slices.Grow([]byte{}, n)
	}
	object.Data = object.Data[:n]
	w.heldBytes += cap(object.Data)
	return false, nil
}

func (w *worker) release(object *base) {
	if object.spliced != nil {
		w.heldBytes -= object.spliced.MemoryBytes()
		object.spliced = nil
	}
	if !object.Mapped && !object.shared {
		w.heldBytes -= cap(object.Data)
		if len(w.spares) < maxSpares && cap(object.Data) <= maxSpareBytes {
			w.spares = append(w.spares, object.Data)
		}
	}
	object.Free()
}
