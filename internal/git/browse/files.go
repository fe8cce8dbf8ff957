package browse

import (
	"io"
	"runtime/debug"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

const (
	// MaxCommitBytes is the length at which a commit in a listing is cut short.
	MaxCommitBytes = 64 << 10
	// shortCommitBytes is that length once the commits beside a listing have filled a page.
	shortCommitBytes = 1 << 10
)

func described(id git.ID, o git.Object, maxBytes int) *pb.Browsed_Object {
	return &pb.Browsed_Object{Id: id.Append(nil), Kind: uint32(o.Kind), Size: uint64(len(o.Data)), Data: o.Data[:min(len(o.Data), maxBytes)]}
}

func (r *reader) readDescribed(id git.ID, kind git.Kind, maxBytes int) (*pb.Browsed_Object, error) {
	data, err := git.ReadAs(r, id, kind)
	return described(id, git.Object{Kind: kind, Data: data}, maxBytes), err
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
	commit, err := r.readDescribed(id, git.Commit, maxBytes)
	if r.listed == nil {
		r.listed = map[git.ID]uint32{}
	}
	r.listed[id], r.listedBytes = uint32(len(r.Commits)), r.listedBytes+len(commit.Data)
	r.Commits = append(r.Commits, commit)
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
	file, err := r.repo.Source.Load(id)
	if err != nil {
		return err
	}
	r.cleanup = append(r.cleanup, file.Free)
	if file.Kind != git.Blob {
		return git.Absent(id)
	}
	r.Objects = append(r.Objects, described(id, git.Object{Kind: git.Blob, Data: file.Data}, 0))
	r.Objects[0].Data = nil // It must not point into a mapping.
	r.Body = func(w io.Writer) (err error) {
		defer pack.Guard(debug.SetPanicOnFault(true), &err)
		for piece := range pack.Pieces(file.Data) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
	return nil
}

func (r *reader) tree(rev object, p path, page page, q *pb.Browse_Tree) error {
	id, err := r.expect(rev, p, git.Tree)
	if err != nil {
		return err
	}
	tree, err := r.readDescribed(id, git.Tree, maxParsedBytes)
	if err != nil {
		return err
	}
	c, count := r.Format().Entries(tree.Data), 0
	for ; count < page.skip && c.Exists(); count++ {
		c.Next()
	}
	start, first := count, c.Rest
	for ; count < page.skip+page.limit && c.Exists(); count++ {
		c.Next()
	}
	if c.Exists() {
		r.MoreAfter = uint32(count)
	}
	tree.Data = first[:len(first)-len(c.Rest)]
	r.Objects = append(r.Objects, tree)
	if !q.LastCommits {
		return nil
	}
	last, err := r.lastCommits(rev, p, id)
	if err != nil {
		return err
	}
	for _, id := range last[start:count] {
		place, err := r.list(id)
		if err != nil {
			return err
		}
		r.LastCommits = append(r.LastCommits, place)
	}
	return nil
}

func (r *reader) objects(revs [][]byte, q *pb.Browse_Objects) error {
	if len(q.Paths) != len(revs) {
		return invalid("each revision needs a path")
	}
	objects, err := r.lookUp(revs)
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
	size, err := r.repo.Source.Size(o.id)
	if err != nil || size > maxBytes {
		return &pb.Browsed_Object{Id: o.id.Append(nil), Kind: uint32(o.kind), Size: size}, err
	}
	return r.readDescribed(o.id, o.kind, int(size))
}
