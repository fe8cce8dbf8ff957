package browse

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Any number of questions may take an ordinary amount of memory. One that takes more needs one of the process's few permits:
//   - A holding permit, while it keeps more than ordinaryBytes besides its page of the answer. That may last for a run of Git.
//   - A loading permit, while it reads one large object, for which it may need a base, a delta and their result on the heap.
//     It waits for nothing else meanwhile, so that a large file is never held up for long, and no two questions wait for each other.
const (
	ordinaryBytes = 8 << 20
	// MaxHeldBytes is the most that one question may keep. It allows for two of the largest trees.
	MaxHeldBytes = 3 * maxParsedBytes
	// ordinaryObjectBytes is the size of the largest object, delta or base that is read without a permit.
	ordinaryObjectBytes = 2 << 20
	// itemBytes is about what one item of a list or a map takes, without its text.
	itemBytes = 256
)

func (r *reader) hasPermit() bool { return r.held > ordinaryBytes }

// hold counts memory that the question is about to keep. It may wait for a permit.
func (r *reader) hold(bytes int) error {
	switch total := r.held + bytes; {
	case total > ordinaryBytes && r.small:
		return git.ErrLarge
	case total > MaxHeldBytes:
		return overLimit("this would take more than %d MiB of memory: do it with git, in a clone", MaxHeldBytes>>20)
	case total > ordinaryBytes && !r.hasPermit():
		if err := r.repo.Cache.holding.Acquire(r.ctx); err != nil {
			return err
		}
	}
	r.held += bytes
	return nil
}

// drop undoes hold. What a question has not dropped is dropped when its answer is closed.
func (r *reader) drop(bytes int) {
	had := r.hasPermit()
	r.held -= bytes
	if had && !r.hasPermit() {
		r.repo.Cache.holding.Release(r.ctx)
	}
}

// loading runs read under a loading permit.
func (r *reader) loading(read func() error) (err error) {
	if r.small {
		return git.ErrLarge
	}
	if err := r.repo.Cache.loading.Acquire(r.ctx); err != nil {
		return err
	}
	defer r.repo.Cache.loading.Release(r.ctx)
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	return read()
}

// size returns the length of a stored object. It is unchecked until the object is read.
func (r *reader) size(id git.ID) (size uint64, err error) {
	err = r.withAnySize(func(source *pack.Source) (err error) {
		size, err = source.Size(id)
		return err
	})
	return size, err
}

// sizeOver is size for an answer that will not read an object of over maxBytes. It checks the kind and size of such a one.
func (r *reader) sizeOver(id git.ID, maxBytes uint64) (uint64, error) {
	size, err := r.size(id)
	if err == nil && size > maxBytes {
		err = r.withAnySize(func(source *pack.Source) error { return source.Verify(id) })
	}
	return size, err
}

// withAnySize calls read again, under a loading permit, if it meets a large object.
func (r *reader) withAnySize(read func(*pack.Source) error) error {
	err := read(&r.source)
	if errors.Is(err, git.ErrLarge) {
		err = r.loading(func() error { return read(r.repo.Source) })
	}
	return err
}

// visit calls use with an object, and before that admit, unless it is nil, with the object's length.
// If the data is mapped, use must copy what it keeps. It must not read or hold anything.
func (r *reader) visit(id git.ID, admit func(bytes int) error, use func(pack.Loaded) error) error {
	if err := r.spend(); err != nil {
		return err
	}
	object, err := r.source.Load(id) // It is on the heap, or too large.
	size, large := uint64(len(object.Data)), !r.small && errors.Is(err, git.ErrLarge)
	if large {
		size, err = r.sizeOver(id, maxParsedBytes)
	}
	if err == nil && size > maxParsedBytes {
		err = overLimit("object %s is larger than %d MiB, and can only be read raw", id, maxParsedBytes>>20)
	}
	if err == nil && admit != nil {
		err = admit(int(size))
	}
	switch {
	case err != nil:
		return err
	case !large:
		return use(object)
	}
	return r.loading(func() error {
		object, err := r.repo.Source.Load(id)
		if err != nil {
			return err
		}
		defer object.Free()
		return use(object)
	})
}

// visitAs is visit for an object that a stored one refers to as kind.
func (r *reader) visitAs(id git.ID, kind git.Kind, use func(pack.Buffer) error) error {
	return r.visit(id, nil, func(o pack.Loaded) error {
		if o.Kind != kind {
			return git.Absent(id)
		}
		return use(o.Buffer)
	})
}

// part returns some of an object's data, in a form that does not keep the rest in memory.
func part(of pack.Buffer, start, end int) []byte {
	if of.Mapped || end-start < len(of.Data) {
		return bytes.Clone(of.Data[start:end])
	}
	return of.Data
}

// keep is git.ReadAs for content that is kept while more is read. The question holds its length.
func (r *reader) keep(id git.ID, kind git.Kind) (data []byte, err error) {
	if id.IsZero() {
		return nil, nil
	}
	err = r.visit(id, r.hold, func(o pack.Loaded) error {
		if o.Kind != kind {
			return git.Absent(id)
		}
		data = part(o.Buffer, 0, len(o.Data))
		return nil
	})
	return data, err
}

// Read implements git.Source for walks, so of a large commit or tag it returns only what a walk needs.
func (r *reader) Read(id git.ID) (object git.Object, err error) {
	err = r.visit(id, nil, func(o pack.Loaded) error {
		object = git.Object{Kind: o.Kind, Data: r.abridged(o)}
		return nil
	})
	return object, err
}

func (r *reader) abridged(o pack.Loaded) []byte {
	if len(o.Data) <= MaxCommitBytes || o.Kind == git.Tree || o.Kind == git.Blob {
		return part(o.Buffer, 0, len(o.Data))
	}
	header, isCommit := r.Format().ParseCommit(o.Data)
	if !isCommit {
		return part(o.Buffer, 0, MaxCommitBytes)
	}
	links := len(o.Data) - len(header.Rest)
	return fmt.Appendf(o.Data[:links:links], "committer <> %d +0000\n", header.Time()) // Appending copies them.
}
