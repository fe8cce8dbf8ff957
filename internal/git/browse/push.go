package browse

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// maxReplacedTried is how many of a push's references are tried as the base of its commits, before all others are.
const maxReplacedTried = 16

// Push is a push that waits for its pre-receive webhook. Its objects are in Repo.Source, and its new values in Repo.Pushed.
type Push struct {
	Updates []*pb.Update
	// Published is Repo.Source without the push's objects.
	Published *pack.Source
	// InPack reports whether the push's pack has an object, whether or not that is published too.
	InPack func(git.ID) (bool, error)
}

// inPack reports whether there is a push that has sent an object.
func (r *reader) inPack(id git.ID) (bool, error) {
	if r.repo.Push == nil {
		return false, nil
	}
	return r.repo.Push.InPack(id)
}

// brings reports whether a stored object is there only because of the push.
func (a *additions) brings(id git.ID) (bool, error) {
	published, err := a.repo.Push.Published.Has(id)
	return !published && err == nil, err
}

var errPageFull = errors.New("the page is full")

// additions lists what a push adds to the history that visible references reach.
//
// It goes by what is reached, and not by what is in the pack. Otherwise one push
// could bring a secret that no reference reaches, and the next could name it unseen.
type additions struct {
	*reader
	// take is given each object once.
	take func(object, path) error
	// compared, unless nil, is given each folder that is walked, and the earlier versions of those and of the files that are taken.
	compared func(git.ID) error
	limit    int
	// after is the last object of the page before, until the walk has passed it.
	after []byte
	// listed hashes the ids that the walk has come to, and before is what that came to on the page before.
	// References move between pages, and with them what comes before after. Skipping anything else would hide it.
	listed hash.Hash
	before []byte
	seen   map[git.ID]bool
	// old is commits that references reach. It has them all once whole is set.
	old   graph.Set
	whole bool
}

func (r *reader) additions(what *pb.Browse_Additions, limit int) error {
	if r.repo.Push == nil {
		return invalid("only the token of a pre-receive webhook has a push to list")
	}
	a := &additions{reader: r, limit: limit, after: what.After, listed: sha256.New(), before: what.Listed, seen: map[git.ID]bool{}}
	a.take = a.addToPage
	switch err := a.pushed(); {
	case errors.Is(err, errPageFull):
		r.MoreAfter, r.Listed = uint32(len(r.Added)), a.listed.Sum(nil)
		return nil
	case err == nil && len(a.after) > 0:
		return conflict("%x is not new in this push, or no longer: list it again from the start", a.after)
	default:
		return err
	}
}

// pushed walks what the held push adds.
func (a *additions) pushed() error {
	err := a.addReplaced()
	for i := 0; i < len(a.repo.Pushed) && err == nil; i++ {
		err = a.tip(a.repo.Pushed[i])
	}
	return err
}

// addReplaced starts old with what most pushes build on: the default branch, and the references that they change.
func (a *additions) addReplaced() error {
	trunk, err := a.trunk()
	a.old = slices.Clone(trunk)
	updates := a.repo.Push.Updates
	for i := 0; i < min(len(updates), maxReplacedTried) && err == nil; i++ {
		var id git.ID
		id, err = a.ref(updates[i].Ref)
		if err == nil {
			err = a.addOld(id)
		}
	}
	return err
}

func (a *additions) addOld(id git.ID) error {
	c, found, err := a.commitOf(id)
	if found {
		a.history().Spread(&a.old, c, 0)
	}
	return err
}

func (a *additions) isOld(c graph.Commit) (bool, error) {
	if a.old.Has(c) || a.whole {
		return a.old.Has(c), nil
	}
	if brought, err := a.brings(a.history().ID(c)); brought || err != nil {
		return false, err
	}
	a.whole = true
	err := a.eachRef("", "", func(ref *pb.Ref) (bool, error) { return true, a.addOld(target(ref)) })
	return a.old.Has(c), err
}

func (a *additions) tip(id git.ID) error {
	o, err := a.confirmed(id, false)
	if err != nil {
		return err
	}
	id, kind, err := git.Peel(a, o.id, o.kind, func(tag git.ID) error { return a.list(object{tag, git.Tag}, nil) })
	switch {
	case err != nil:
		return err
	case kind == git.Commit:
		return a.commits(id)
	case kind == git.Tree:
		return a.files(id, nil, nil)
	default:
		return a.list(object{id, kind}, nil)
	}
}

// commits lists the new commits that tip reaches, each after its parents. In that order,
// whatever a commit has in common with a parent is old or has been listed.
func (a *additions) commits(tip git.ID) error {
	first, err := a.number(tip)
	if err != nil {
		return err
	}
	h := a.history()
	var entered graph.Set
	for stack := []graph.Commit{first}; len(stack) > 0; {
		c := stack[len(stack)-1]
		old, err := a.isOld(c)
		switch {
		case err != nil:
			return err
		case old || a.seen[h.ID(c)]:
			stack = stack[:len(stack)-1]
		case entered.Add(c):
			stack = h.AppendParents(stack, c)
		default:
			if err := a.commit(c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *additions) commit(c graph.Commit) error {
	h := a.history()
	if err := a.list(object{h.ID(c), git.Commit}, nil); err != nil {
		return err
	}
	var former []git.ID
	for _, parent := range h.AppendParents(nil, c) {
		former = append(former, h.Tree(parent))
	}
	return a.files(h.Tree(c), former, nil)
}

// files lists the blobs of a tree that none of the former trees has at the same path.
func (a *additions) files(tree git.ID, former []git.ID, at path) error {
	if a.seen[tree] || slices.Contains(former, tree) {
		return nil
	}
	a.seen[tree] = true
	if err := a.compare(append(slices.Clip(former), tree)); err != nil {
		return err
	}
	frame := itemBytes * (1 + len(former)) // Trees can be stacked very deep.
	if err := a.hold(frame); err != nil {
		return err
	}
	defer a.drop(frame)
	data, err := a.keep(tree, git.Tree)
	defer a.drop(len(data))
	if err != nil {
		return err
	}
	cursors := make([]git.Cursor, len(former))
	for i, id := range former {
		before, err := a.keep(id, git.Tree)
		defer a.drop(len(before))
		if err != nil {
			return err
		}
		cursors[i] = a.Format().Entries(before)
	}
	for e := a.Format().Entries(data); e.Exists() && err == nil; e.Next() {
		var versions []git.ID
		for i := range cursors {
			if was := cursors[i].Seek(e.Entry); was.Exists() && was.Kind() == e.Kind() {
				versions = append(versions, was.ID())
			}
		}
		switch {
		case slices.Contains(versions, e.ID()):
		case e.Kind() == git.Tree:
			err = a.files(e.ID(), versions, append(at, e.Name()))
		case e.Kind() == git.Blob:
			if err = a.compare(versions); err == nil {
				err = a.list(object{e.ID(), git.Blob}, append(at, e.Name()))
			}
		}
	}
	return err
}

func (a *additions) compare(ids []git.ID) (err error) {
	for i := 0; a.compared != nil && i < len(ids) && err == nil; i++ {
		err = a.compared(ids[i])
	}
	return err
}

// list takes an object, unless it has been listed.
func (a *additions) list(o object, at path) error {
	if a.seen[o.id] {
		return nil
	}
	a.seen[o.id] = true
	return a.take(o, at)
}

func (a *additions) addToPage(o object, at path) error {
	if len(a.Added) == a.limit || a.listedBytes >= MaxPageBytes {
		return errPageFull
	}
	_, _ = a.listed.Write(o.id.Bytes()) // A hash takes every write.
	if len(a.after) > 0 {
		return a.skip(o.id)
	}
	if err := a.spend(); err != nil {
		return err
	}
	size, err := a.size(o.id)
	added := &pb.Browsed_Added{Id: o.id.Append(nil), Kind: uint32(o.kind), Size: size, Path: at.bytes()}
	a.Added, a.listedBytes = append(a.Added, added), a.listedBytes+added.SizeVT()
	return err
}

// skip passes over an object of an earlier page.
func (a *additions) skip(id git.ID) error {
	if !bytes.Equal(a.after, id.Bytes()) {
		return nil
	}
	if len(a.before) > 0 && !bytes.Equal(a.before, a.listed.Sum(nil)) {
		return conflict("another push has changed what is new in this one: list it again from the start")
	}
	a.after = nil
	return nil
}
