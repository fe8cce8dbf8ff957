package browse

import (
	"context"
	"maps"
	"math"
	"slices"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// Unreached returns those of ids that no visible reference reaches, whether they are stored or not.
// The answer is exact. It takes a run of Git only for a tree, a blob or a tag that is hard to find, or is not reached.
func (repo *Repo) Unreached(ctx context.Context, ids []git.ID) ([]git.ID, error) {
	return repo.newReader(ctx).unreachedIDs(ids)
}

// SmallUnreached is Unreached if that takes little work and no process. Otherwise it returns git.ErrLarge.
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
	if err == nil && !skipTips && first.kind != git.Tree && first.kind != git.Blob {
		_, err = r.strikeTips(left)
	}
	if err != nil {
		return nil, r.source.Explain(err)
	}
	var present []object
	for id := range left {
		o, err := r.stored(id)
		if err != nil {
			return nil, err
		}
		if o.kind != git.None {
			present = append(present, o)
			delete(left, id)
		}
	}
	unreached, err := r.unreached(present)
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

// unreached returns the stored objects that no visible reference reaches. It tries the cheapest proofs first.
func (r *reader) unreached(objects []object) (objectSet, error) {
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
	if err := r.searchFiles(left, (*searcher).searchNear); err != nil || len(left) == 0 {
		return nil, err
	}
	tips, err := r.strikeTips(left)
	if err == nil && left.has(git.Commit) {
		err = r.strikeAncestors(left, tips)
	}
	if err == nil {
		err = r.searchFiles(left, func(s *searcher) error { return s.searchFrom(tips) })
	}
	if err == nil && left.has(git.Tree, git.Blob, git.Tag) {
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

// commitOf returns the commit that a stored object is, or is a tag of.
func (r *reader) commitOf(id git.ID) (c graph.Commit, found bool, err error) {
	if c, found := r.history().Find(id); found {
		return c, true, nil
	}
	o, err := r.stored(id)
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
func (r *reader) strikeAncestors(left objectSet, tips []*pb.Ref) error {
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
	for next := 0; next < len(sought) && len(tips) > 0; tips = tips[1:] {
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

// strikeListed removes from left whatever Git lists as reached by tips.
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
