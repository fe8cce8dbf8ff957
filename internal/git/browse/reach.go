package browse

import (
	"context"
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
// The answer is exact. With the least effort, it lists all the objects only for a tree, a blob or a tag that is hard to find, or is not reached.
func (repo *Repo) Unreached(ctx context.Context, ids []git.ID) ([]git.ID, error) {
	return repo.newReader(ctx).unreachedIDs(ids)
}

// SmallUnreached is Unreached if that takes little work. Otherwise it returns git.ErrLarge.
func (repo *Repo) SmallUnreached(ids []git.ID) ([]git.ID, error) {
	return repo.newSmallReader().unreachedIDs(ids)
}

// fewIDs is as many as the first rounds of a negotiation name. A clone's wants may be many more.
const fewIDs = 128

func (r *reader) unreachedIDs(ids []git.ID) ([]git.ID, error) {
	defer r.Close()
	defer r.chargeIndex()
	if len(ids) == 0 {
		return nil, nil
	}
	left := objectSet{}
	for _, id := range ids {
		left[id] = git.None
	}
	head, err := r.ref("HEAD")
	if err != nil {
		return nil, r.source.Explain(err)
	}
	if !head.IsZero() {
		delete(left, head)
	}
	// A fetcher mostly asks either for the values of references, which need nothing read, or only for files and folders.
	// Its haves are mostly neither. Once the graph has some of them, that is quicker than a look at every reference.
	numbered := func(id git.ID) bool { _, found := r.history().Find(id); return found }
	skipTips := len(left) == 0 || len(ids) <= fewIDs && slices.ContainsFunc(ids, numbered)
	first, err := r.stored(ids[0])
	var tips []*pb.Ref
	if err == nil && !skipTips && first.kind != git.Tree && first.kind != git.Blob {
		tips, err = r.strikeTips(left)
	}
	if err != nil {
		return nil, r.source.Explain(err)
	}
	var sought []object
	for id := range left {
		o, err := r.stored(id)
		if err != nil {
			return nil, err
		}
		if o.kind != git.Commit && r.repo.effort == AllCommits {
			o.kind = git.None
		}
		if o.kind != git.None {
			delete(left, id)
		}
		if o.kind != git.None || r.repo.effort != Least {
			sought = append(sought, object{id, o.kind})
		}
	}
	unreached, err := r.unreached(sought, tips, r.repo.effort)
	maps.Copy(left, unreached)
	return slices.SortedFunc(maps.Keys(left), git.ID.Compare), r.source.Explain(err)
}

// objectSet holds the objects that are not yet known to be reached.
type objectSet map[git.ID]git.Kind

func (s objectSet) has(kinds ...git.Kind) bool {
	for _, kind := range s {
		if slices.Contains(kinds, kind) {
			return true
		}
	}
	return false
}

// unreached returns the objects that no visible reference reaches. It tries the cheapest proofs first.
// Tips, unless nil, are all the references, none of which has one of the objects as its value.
func (r *reader) unreached(objects []object, tips []*pb.Ref, effort Effort) (_ objectSet, err error) {
	left := objectSet{}
	for _, o := range objects {
		near, err := r.inPack(o.id)
		if err == nil && !near {
			near, err = r.isNear(o)
		}
		if err != nil {
			return nil, err
		}
		if !near {
			left[o.id] = o.kind
		}
	}
	if left.has(git.Tree, git.Blob) {
		err = r.searchFiles(left, (*searcher).searchNear)
	}
	if err != nil || len(left) == 0 {
		return nil, err
	}
	if tips == nil {
		tips, err = r.strikeTips(left)
	}
	due := func(from Effort, kinds ...git.Kind) bool {
		return err == nil && len(left) > 0 && (effort >= from || left.has(kinds...))
	}
	if due(AllCommits, git.Commit) {
		err = r.strikeAncestors(left, tips, effort)
	}
	if due(AllObjects, git.Tree, git.Blob) {
		err = r.searchFiles(left, func(s *searcher) error { return s.searchFrom(tips) })
	}
	if due(AllObjects, git.Tree, git.Blob, git.Tag) {
		err = r.strikeListed(left, tips)
	}
	return left, err
}

// isNear is reachesNear for an object of any kind.
func (r *reader) isNear(o object) (bool, error) {
	if o.kind != git.Commit {
		return false, nil
	}
	c, err := r.number(o.id)
	if err != nil {
		return false, err
	}
	return r.reachesNear(c)
}

// reachesNear reports whether the default branch reaches a commit, or the reference that did so the last time.
func (r *reader) reachesNear(c graph.Commit) (bool, error) {
	trunk, err := r.trunk()
	if err != nil || trunk.Has(c) {
		return err == nil, err
	}
	tip, found, err := r.commitOfRef(r.history().hint(c))
	return found && r.history().Reaches(tip, c), err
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

// strikeTips removes the values of references from left. Unless that leaves nothing, it returns all the references.
func (r *reader) strikeTips(left objectSet) (tips []*pb.Ref, err error) {
	strike := func(ref *pb.Ref) (more bool, _ error) {
		if left[target(ref)] == git.Commit { // It has been numbered by isNear.
			c, _ := r.history().Find(target(ref))
			r.history().setHint(c, ref.Name)
		}
		delete(left, git.IDOf(ref.Id))
		delete(left, target(ref))
		tips = append(tips, ref)
		return len(left) > 0, nil
	}
	for _, id := range r.repo.Pushed {
		_, _ = strike(&pb.Ref{Id: id.Append(nil)}) // It cannot fail.
	}
	err = r.eachRef("", "", strike)
	return tips, err
}

// strikeAncestors removes the commits that tips reach from left.
func (r *reader) strikeAncestors(left objectSet, tips []*pb.Ref, effort Effort) error {
	h, floor := r.history(), graph.Generation(math.MaxUint32)
	var sought []graph.Commit
	for id, kind := range left {
		if c, found := h.Find(id); found && kind == git.Commit {
			sought, floor = append(sought, c), min(floor, h.Generation(c))
		}
	}
	trunk, err := r.trunk()
	if err != nil {
		return err
	}
	reached := slices.Clone(trunk)
	goal := len(sought)
	if effort != Least {
		goal, floor = len(left), 0
	}
	for next := 0; next < goal && len(tips) > 0; tips = tips[1:] {
		tip, found, err := r.commitOf(target(tips[0]))
		if err != nil {
			return err
		}
		if found {
			h.Spread(&reached, tip, floor)
		}
		for ; next < len(sought) && reached.Has(sought[next]); next++ {
			h.setHint(sought[next], tips[0].Name)
		}
	}
	for _, c := range sought {
		if reached.Has(c) {
			delete(left, h.ID(c))
		}
	}
	return nil
}

// strikeListed removes from left whatever tips reach.
func (r *reader) strikeListed(left objectSet, tips []*pb.Ref) error {
	ids := make([]git.ID, len(tips))
	for i, ref := range tips {
		ids[i] = git.IDOf(ref.Id)
	}
	return r.listObjects(ids, func(id git.ID) bool {
		delete(left, id)
		return len(left) > 0
	})
}
