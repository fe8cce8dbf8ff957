package browse

// This file decides whether a caller may see an object that it names by id. Counted.go knows the commits and tags that the
// references reach, and search.go the trees and blobs of those commits. Neither looks the object up in the store.
// So an id that is hidden, deleted or a relative's takes the same steps to refuse as one that was never there.

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// Effort is how much is searched before an id counts as unreached.
// A search that ends early takes a time that tells whether the object is stored, and as what.
type Effort uint8

const (
	// Least searches only for stored objects, and only where one of their kind can be.
	Least Effort = iota
	// AllCommits searches every reached commit, whatever is stored. Other objects count as unreached.
	AllCommits
	// AllObjects searches every reached object, whatever is stored.
	AllObjects
)

// With returns the repository with that effort for Unreached and SmallUnreached.
func (repo *Repo) With(effort Effort) *Repo {
	with := *repo
	with.effort = effort
	return &with
}

// Unreached returns those of ids that no visible reference reaches, whether they are stored or not.
// The answer is exact.
func (repo *Repo) Unreached(ctx context.Context, ids []git.ID) ([]git.ID, error) {
	return repo.newReader(ctx).unreachedIDs(ids)
}

// SmallUnreached is Unreached if that takes little work. Otherwise it returns git.ErrLarge.
func (repo *Repo) SmallUnreached(ids []git.ID) ([]git.ID, error) {
	return repo.newSmallReader().unreachedIDs(ids)
}

func (r *reader) unreachedIDs(ids []git.ID) ([]git.ID, error) {
	defer r.Close()
	defer r.chargeIndex()
	left := make(objectSet, len(ids))
	for _, id := range ids {
		left[id] = git.None
	}
	err := r.strikeValues(left)
	var absent []git.ID
	if err == nil && r.repo.effort == Least {
		absent, err = r.takeAbsent(left)
	}
	if err == nil {
		err = r.strikeReached(left, r.repo.effort)
	}
	if err != nil {
		return nil, r.source.Explain(err)
	}
	unreached := slices.AppendSeq(absent, maps.Keys(left))
	slices.SortFunc(unreached, git.ID.Compare)
	return unreached, nil
}

// takeAbsent takes from left the objects that are not stored, and notes the kinds of the others.
func (r *reader) takeAbsent(left objectSet) (absent []git.ID, _ error) {
	for id := range left {
		o, err := r.stored(id)
		if err != nil {
			return nil, err
		}
		if left[id] = o.kind; o.kind == git.None {
			delete(left, id)
			absent = append(absent, id)
		}
	}
	return absent, nil
}

// objectSet holds the objects that are not yet known to be reached, with their kinds if those have been looked up.
type objectSet map[git.ID]git.Kind

func (s objectSet) hasFiles() bool {
	for _, kind := range s {
		if kind == git.Tree || kind == git.Blob {
			return true
		}
	}
	return false
}

// strikeValues strikes the value of HEAD and, unless some history is in memory, those of the first references. Most fetches ask for nothing else.
func (r *reader) strikeValues(left objectSet) error {
	const firstRefs = 1024
	if len(left) == 0 {
		return nil
	}
	head, err := r.ref("HEAD")
	if !head.IsZero() {
		delete(left, head)
	}
	for _, id := range r.repo.Pushed {
		delete(left, id)
	}
	if err != nil || len(left) == 0 || r.history().Len() > 0 {
		return err
	}
	return r.strikeTips(left, firstRefs)
}

// strikeTips strikes the values of up to so many references.
func (r *reader) strikeTips(left objectSet, most int) error {
	return r.eachRef("", "", func(ref *pb.Ref) (more bool, _ error) {
		delete(left, git.IDOf(ref.Id))
		delete(left, target(ref))
		most--
		return len(left) > 0 && most > 0, nil
	})
}

// strikeReached leaves in left only the objects that no visible reference reaches.
func (r *reader) strikeReached(left objectSet, effort Effort) error {
	for id := range left {
		if inPack, err := r.inPack(id); err != nil {
			return err
		} else if inPack {
			delete(left, id)
		}
	}
	if len(left) == 0 {
		return nil
	}
	err := r.search(left, effort)
	if r.small && errors.Is(err, git.ErrLarge) && r.repo.Resume != nil {
		r.repo.Resume(laterSearch(maps.Clone(left), slices.Clone(r.shallows()), effort))
	}
	if errors.As(err, new(*failure)) { // One branch's history is over a limit. That must not cost a reader the other branches.
		if listing := r.strikeTips(left, math.MaxInt); listing != nil || len(left) == 0 {
			return listing
		}
	}
	return err
}

// laterSearch returns a search that is run only for what it leaves in the cache.
func laterSearch(left objectSet, shallows []git.ID, effort Effort) func(context.Context, *Repo) error {
	return func(ctx context.Context, repo *Repo) error {
		repo.Shallows = shallows
		r := repo.newReader(ctx)
		defer r.Close()
		defer r.chargeIndex()
		return r.search(left, effort)
	}
}

func (r *reader) search(left objectSet, effort Effort) error {
	if !r.isCounted() { // Most objects are in the caller's checkout or on the default branch, and then no other reference need be read.
		if r.repo.AwaitsGraph && effort == AllObjects {
			if err := r.strikeCheckedOut(left); err != nil || len(left) == 0 {
				return err
			}
		}
		trunk, err := r.trunk()
		if r.strike(left, &reached{commits: trunk}); err != nil || len(left) == 0 {
			return err
		}
	}
	all, err := r.allReached()
	if err != nil {
		return err
	}
	if r.strike(left, all); len(left) == 0 || effort != AllObjects && !left.hasFiles() {
		return nil
	}
	return r.strikeFiles(left, all)
}

// strike strikes the commits, the tags and the values of references.
func (r *reader) strike(left objectSet, by *reached) {
	for id := range left {
		if c, found := r.history().Find(id); found && by.commits.Has(c) || by.others[id].count > 0 {
			delete(left, id)
		}
	}
}

// trunk returns the commits that the default branch reaches.
func (r *reader) trunk() (graph.Set, error) {
	tip, found, err := r.commitOfRef("HEAD")
	if !found {
		return nil, err
	}
	return r.history().Ancestors(tip), nil
}

func (r *reader) commitOfRef(name string) (c graph.Commit, found bool, err error) {
	id, err := r.ref(name)
	if err != nil {
		return 0, false, err
	}
	return r.commitOf(id)
}

// commitOf returns the commit that a reference's value is, or is a tag of.
func (r *reader) commitOf(id git.ID) (c graph.Commit, found bool, err error) {
	if c, found := r.history().Find(id); found {
		return c, true, nil
	}
	o, err := r.confirmed(id, true)
	if err == nil {
		o, err = r.peel(o)
	}
	if err != nil || o.kind != git.Commit {
		return 0, false, err
	}
	c, err = r.number(o.id)
	return c, err == nil, err
}

// eachRef calls each for visible references, until it returns false or an error.
func (r *reader) eachRef(prefix, from string, each func(*pb.Ref) (more bool, err error)) (err error) {
	listing := r.repo.Refs.RefsFrom(prefix, from, func(ref *pb.Ref) bool {
		more := true
		err = r.step()
		if err == nil && !r.hidden(ref.Name) {
			more, err = each(ref)
		}
		return more && err == nil
	})
	if err != nil {
		return err
	}
	return listing
}

// target returns what a reference finally points to.
func target(ref *pb.Ref) git.ID {
	if len(ref.Peeled) > 0 {
		return git.IDOf(ref.Peeled)
	}
	return git.IDOf(ref.Id)
}
