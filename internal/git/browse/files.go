package browse

import (
	"context"
	"errors"
	"io"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

const (
	// MaxCommitBytes is the length at which a commit in a listing is cut short.
	MaxCommitBytes = 64 << 10
	// shortCommitBytes is that length once the commits beside a listing have filled a page.
	shortCommitBytes = 1 << 10
)

// readDescribed returns an object with up to maxBytes of its content.
func (r *reader) readDescribed(id git.ID, kind git.Kind, maxBytes int) (*pb.Browsed_Object, error) {
	o := &pb.Browsed_Object{Id: id.Append(nil), Kind: uint32(kind)}
	err := r.visitAs(id, kind, func(b pack.Buffer) error {
		o.Size, o.Data = uint64(len(b.Data)), part(b, 0, min(len(b.Data), maxBytes))
		return nil
	})
	return o, err
}

// list adds a commit to those that the answer refers to, and returns its place there.
func (r *reader) list(id git.ID) (uint32, error) {
	if place, found := r.listed[id]; found {
		return place, nil
	}
	maxBytes := MaxCommitBytes
	if r.listedBytes > MaxPageBytes {
		maxBytes = shortCommitBytes
	}
	commit, err := r.readListed(id, maxBytes)
	if r.listed == nil {
		r.listed = map[git.ID]uint32{}
	}
	r.listed[id], r.listedBytes = uint32(len(r.Commits)), r.listedBytes+commit.SizeVT()
	r.Commits = append(r.Commits, commit)
	if err == nil && r.small && r.listedBytes > smallBytes {
		err = git.ErrLarge
	}
	return r.listed[id], err
}

func (r *reader) raw(rev object, p path) error {
	id, err := r.expect(rev, p, git.Blob)
	if err != nil {
		return err
	}
	if r.small {
		file, err := r.readDescribed(id, git.Blob, smallBytes+1)
		r.Objects = append(r.Objects, file)
		return err
	}
	file, err := r.loadFile(id)
	if err != nil {
		return err
	}
	r.cleanup = append(r.cleanup, file.Free)
	if file.Kind != git.Blob {
		return git.Absent(id)
	}
	r.Objects = append(r.Objects, &pb.Browsed_Object{Id: id.Append(nil), Kind: uint32(git.Blob), Size: uint64(len(file.Data))})
	r.Body = func(_ context.Context, w io.Writer) (err error) {
		defer pack.Guard(debug.SetPanicOnFault(true), &err)
		for piece := range pack.Pieces(file.Data) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
			if file.Mapped {
				_ = unix.Madvise(piece, unix.MADV_DONTNEED) // The pages that have been sent would count as the process's memory.
			}
		}
		return nil
	}
	return nil
}

// loadFile loads a blob of any size. One that is too large for the heap goes to a scratch file, which may take long, and needs no permit.
func (r *reader) loadFile(id git.ID) (pack.Loaded, error) {
	file, err := r.source.Load(id)
	if !errors.Is(err, git.ErrLarge) {
		return file, err
	}
	size, err := r.size(id)
	if err != nil {
		return file, err
	}
	load := func() (err error) {
		file, err = r.repo.Source.Load(id)
		return err
	}
	if size > pack.MaxHeapBytes {
		err = load()
	} else {
		err = r.loading(load)
	}
	return file, err
}

func (r *reader) tree(rev object, p path, page page, q *pb.Browse_Tree) error {
	id, err := r.expect(rev, p, git.Tree)
	if err != nil {
		return err
	}
	var end int
	err = r.visitAs(id, git.Tree, func(tree pack.Buffer) (err error) {
		end, err = r.pageOfTree(id, tree, page)
		return err
	})
	if err != nil || !q.LastCommits {
		return err
	}
	last, err := r.lastCommits(rev, p, id, min(page.skip, end), end)
	if err != nil {
		return err
	}
	for _, id := range last {
		place, err := r.list(id)
		if err != nil {
			return err
		}
		r.LastCommits = append(r.LastCommits, place)
	}
	return nil
}

// pageOfTree puts a page of a tree's entries in the answer, and returns the number of entries up to the page's end.
func (r *reader) pageOfTree(id git.ID, tree pack.Buffer, page page) (count int, _ error) {
	c := r.Format().Entries(tree.Data)
	offset := func() int { return len(tree.Data) - len(c.Rest) }
	for ; count < page.skip && c.Exists(); count++ {
		c.Next()
	}
	start := offset()
	for ; count < page.skip+page.limit && c.Exists() && offset()+len(c.Raw)-start <= MaxPageBytes; count++ {
		c.Next()
	}
	if c.Exists() && offset() == start {
		return 0, overLimit("a name in the folder has more than %d MiB", MaxPageBytes>>20)
	}
	if c.Exists() {
		r.MoreAfter = uint32(count)
	}
	r.Objects = append(r.Objects, &pb.Browsed_Object{
		Id: id.Append(nil), Kind: uint32(git.Tree), Size: uint64(len(tree.Data)), Data: part(tree, start, offset()),
	})
	return count, nil
}

func (r *reader) objects(revs [][]byte, q *pb.Browse_Objects) error {
	if len(q.Paths) != len(revs) {
		return invalid("each revision needs a path")
	}
	effort := AllObjects
	if q.FromEvents {
		effort, r.readsTables = Least, r.repo.Hidden == nil
	}
	objects, err := r.lookUp(revs, effort)
	if err != nil {
		return err
	}
	room := uint64(MaxPageBytes)
	for i, o := range objects {
		o, err := r.within(o, q.Paths[i])
		if err != nil {
			return err
		}
		item, err := r.describe(o, min(q.MaxBytes, room))
		if err != nil {
			return err
		}
		room -= uint64(len(item.Data))
		if r.small && MaxPageBytes-room > smallBytes {
			return git.ErrLarge
		}
		r.Objects = append(r.Objects, item)
	}
	return nil
}

// within returns the object at a path in another, which with no path is that one itself.
func (r *reader) within(o object, text []byte) (object, error) {
	p, err := splitPath(text)
	if err != nil || len(text) == 0 {
		return o, err
	}
	o, err = r.peel(o)
	if err != nil {
		return object{}, err
	}
	v, err := r.at(o, p)
	return v.object, err
}

// describe returns an object, with its content unless that is over maxBytes.
func (r *reader) describe(o object, maxBytes uint64) (*pb.Browsed_Object, error) {
	if o.kind == git.None {
		return &pb.Browsed_Object{}, nil
	}
	size, err := r.sizeOver(o.id, maxBytes)
	if err != nil || size > maxBytes {
		return &pb.Browsed_Object{Id: o.id.Append(nil), Kind: uint32(o.kind), Size: size}, err
	}
	return r.readDescribed(o.id, o.kind, int(size))
}
