package browse

import (
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// maxSearchReads bounds the trees that one question reads to find files, after which it lists all the objects.
// Of those, maxBranchReads may be for other branches than the default one: a listing of a million objects takes about as long.
const maxSearchReads, maxBranchReads = 200_000, 10_000

var errSearchedEnough = errors.New("the search for files has used up its share of work")

// searcher strikes from left the trees and blobs that it finds in visible commits. It may miss some, but is never wrong.
type searcher struct {
	*reader
	left objectSet
	// tip is the default branch's commit, and reached is all the commits that it reaches.
	tip      graph.Commit
	reached  graph.Set
	known    *contents
	maxReads int
}

// searchFiles runs a search for the trees and blobs in left. It does nothing if there is no default branch.
func (r *reader) searchFiles(left objectSet, search func(*searcher) error) error {
	tip, found, err := r.commitOfRef("HEAD")
	if !found {
		return err
	}
	s := &searcher{reader: r, left: left, tip: tip, reached: r.history().Ancestors(tip), known: r.history().contents.Load(), maxReads: maxSearchReads}
	if s.known == nil || !s.reached.Has(s.known.base) {
		err = s.readTip()
	}
	if err == nil {
		err = search(s)
	}
	if errors.Is(err, errOutgrown) {
		if err := s.listTrunk(); err != nil {
			return err
		}
		err = search(s)
	}
	if errors.Is(err, errOutgrown) || errors.Is(err, errSearchedEnough) || errors.As(err, new(*failure)) {
		return nil
	}
	return err
}

// searchNear looks at what is known, and at the default branch's new commits. It reads no reference but those of hints.
func (s *searcher) searchNear() error {
	for id, holder := range s.holders() {
		near, err := s.reachesNear(holder)
		if err != nil {
			return err
		}
		if near {
			delete(s.left, id)
		}
	}
	if err := s.readShallows(); err != nil {
		return err
	}
	return s.readCommits([]graph.Commit{s.tip}, s.known.history)
}

// readShallows looks at the files of the caller's first few shallow commits, however old they are. One that is not reached costs what an absent one does.
func (s *searcher) readShallows() error {
	const most = 4
	for _, id := range s.repo.Shallows[:min(len(s.repo.Shallows), most)] {
		if len(s.left) == 0 {
			break
		}
		o, err := s.stored(id)
		if o.kind != git.Commit {
			o = object{id: id}
		}
		var unreached objectSet
		if err == nil {
			unreached, err = s.unreached([]object{o}, nil, AllCommits)
		}
		if c, found := s.history().Find(id); found && err == nil && len(unreached) == 0 {
			err = s.readTree(s.history().Tree(c), git.ID{}, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchFrom looks at all the commits that tips reach.
func (s *searcher) searchFrom(tips []*pb.Ref) error {
	h, holders, lost := s.history(), s.holders(), objectSet{}
	for _, holder := range holders {
		lost[h.ID(holder)] = git.Commit
	}
	if err := s.strikeAncestors(lost, tips, Least); err != nil {
		return err
	}
	for id, holder := range holders {
		if _, isLost := lost[h.ID(holder)]; !isLost {
			delete(s.left, id)
		}
	}
	if len(s.left) == 0 {
		return nil
	}
	s.maxReads = min(s.maxReads, s.reads+maxBranchReads)
	var starts []graph.Commit
	for _, ref := range tips {
		c, found, err := s.commitOf(target(ref))
		if err != nil {
			return err
		}
		if found {
			starts = append(starts, c)
		}
	}
	if s.known.listed == nil {
		return s.readCommits(starts, nil)
	}
	return s.readCommits(starts, s.known.history)
}

// holders returns the commits that are known to have what is left.
func (s *searcher) holders() map[git.ID]graph.Commit {
	holders := map[git.ID]graph.Commit{}
	for id := range s.left {
		if holder, found := s.known.holder(id); found {
			holders[id] = holder
		}
	}
	return holders
}

// readTip starts the repository's contents afresh with the files at the tip of the default branch, which most checkouts ask for.
func (s *searcher) readTip() error {
	replaced := s.known
	s.known = newContents(s.tip, s.reached, nil)
	err := s.readTree(s.history().Tree(s.tip), git.ID{}, s.tip)
	if err == nil {
		s.history().contents.CompareAndSwap(replaced, s.known)
	}
	return err
}

// readCommits reads what the commits that starts reach add to their first parents, the newest first, until nothing is left.
// It passes over those in done, which has the ancestors of all its commits.
func (s *searcher) readCommits(starts []graph.Commit, done graph.Set) error {
	h := s.history()
	queue := h.ByDate()
	for _, c := range starts {
		queue.Push(c)
	}
	var parents []graph.Commit
	for queue.Len() > 0 && len(s.left) > 0 {
		c := queue.Pop()
		if done.Has(c) {
			continue
		}
		parents = h.AppendParents(parents[:0], c)
		for _, parent := range parents {
			queue.Push(parent)
		}
		if err := s.readCommit(c, parents); err != nil {
			return err
		}
	}
	return nil
}

func (s *searcher) readCommit(c graph.Commit, parents []graph.Commit) error {
	if err := s.step(); err != nil || s.known.hasRead(c) {
		return err
	}
	onTrunk := s.reached.Has(c)
	if onTrunk && s.known.isDueForListing() {
		return errOutgrown
	}
	var former git.ID
	if len(parents) > 0 {
		former = s.history().Tree(parents[0])
	}
	if err := s.readTree(s.history().Tree(c), former, c); err != nil {
		return err
	}
	s.known.markRead(c, onTrunk)
	return nil
}

// readTree notes that c has a tree, and whatever is in that and not in the same place in former.
// The tree is noted last, so one that has a holder has been read to its end.
func (s *searcher) readTree(tree, former git.ID, c graph.Commit) error {
	if tree == former || s.isHeld(tree, c) {
		return nil
	}
	if s.reads > s.maxReads {
		return errSearchedEnough
	}
	now, before, err := s.keepTrees(tree, former)
	defer s.drop(len(now) + len(before))
	if err != nil {
		return err
	}
	for was, is := range s.Format().Changes(before, now) {
		switch {
		case is.Kind() == git.Tree:
			err = s.readTree(is.ID(), was.ID(), c)
		case is.Kind() == git.Blob && !s.isHeld(is.ID(), c): // A submodule names a commit without reaching it.
			err = s.known.add(is.ID(), c)
		}
		if err != nil {
			return err
		}
	}
	return s.known.add(tree, c)
}

// isHeld strikes an object that c has. It reports whether the object's holder is c already, or is on the default branch, which lasts.
func (s *searcher) isHeld(id git.ID, c graph.Commit) bool {
	delete(s.left, id)
	holder, found := s.known.holder(id)
	return found && (holder == c || s.reached.Has(holder))
}

// listTrunk starts the repository's contents afresh with all that the default branch reaches.
func (s *searcher) listTrunk() error {
	release, err := s.holdForWalk() // Before the lock, for which the holder of the last permit may be waiting.
	if err != nil {
		return err
	}
	defer release()
	x := s.history()
	x.listing.Lock(s.ctx)
	defer x.listing.Unlock()
	if latest := x.contents.Load(); latest != s.known && latest != nil && latest.listed != nil && s.reached.Has(latest.base) {
		s.known = latest // Another question has listed it meanwhile.
		return nil
	}
	listed := []key{}
	err = s.listObjects([]git.ID{x.ID(s.tip)}, func(id git.ID) bool {
		listed = append(listed, keyOf(id))
		return len(listed) < maxListed
	})
	if err != nil {
		return err
	}
	slices.Sort(listed)
	s.known = newContents(s.tip, s.reached, listed)
	x.contents.Store(s.known)
	return nil
}

// holdForWalk has the walks of a large repository take turns, as each takes memory for every stored object.
func (r *reader) holdForWalk() (release func(), _ error) {
	if r.small {
		return nil, git.ErrLarge
	}
	bytes := int(min(r.repo.WalkBytes, ordinaryBytes+1))
	return func() { r.drop(bytes) }, r.hold(bytes)
}

// listObjects calls each, until it returns false, for the objects that tips reach. It takes them from the reachability indexes.
func (r *reader) listObjects(tips []git.ID, each func(git.ID) (more bool)) error {
	if len(tips) == 0 {
		return nil
	}
	release, err := r.holdForWalk()
	if err != nil {
		return err
	}
	defer release()
	walk, err := r.repo.Walk(r.ctx, r.repo.Source)
	if err == nil {
		err = walk.AddAll(tips)
	}
	if err == nil {
		err = walk.Objects.Verify()
	}
	if err != nil {
		return err
	}
	return walk.Objects.EachID(walk.Marks, each)
}
