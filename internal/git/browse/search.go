package browse

// This file finds trees and blobs among the commits that references reach. What it reads goes into the repository's contents,
// so each commit is read once, and a question that comes later is a lookup, whether or not it finds anything.

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/reach"
	"quorate/internal/protocol/pb"
)

const (
	// contentsPerCache bounds one repository's contents, as a multiple of the cache. At the default budget that is 17 million objects.
	contentsPerCache = 3
	// maxNewCommits are read one by one. For more, a pass over the reachability indexes is quicker.
	maxNewCommits = 2000
	// fewCommits take no longer to read than the whole tree of one.
	fewCommits = 100
	// maxShallows bounds the caller's shallow commits whose trees are read.
	maxShallows = 4
)

// errOutgrown says that the contents cannot hold all that the references reach.
var errOutgrown = errors.New("the repository has more objects than are kept in memory")

// searcher strikes from left the trees and blobs that are reached.
type searcher struct {
	*reader
	left    objectSet
	reached *reached
	// trees is where they are read.
	trees git.Source
	// shelves are a fork's own contents and its origin's, which has the commits that the two share.
	shelves []*shelf
	// room is how many more holdings the question may read. It ends one that a table could never hold.
	room  int64
	added []key
}

type shelf struct {
	*contents
	batch
	// end is the first number of a commit that is not the shelf's.
	end graph.Commit
}

func (r *reader) strikeFiles(left objectSet, all *reached) error {
	x := r.history()
	s := &searcher{reader: r, left: left, reached: all, trees: heldTrees{r}, room: r.maxContentsBytes() / holdingBytes}
	if s.shelves = []*shelf{{contents: &x.contents, end: math.MaxUint32}}; x.origin != nil {
		s.shelves = append(s.shelves, &shelf{contents: &x.origin.contents, end: x.Shared()})
	}
	held := r.held
	defer func() { r.drop(r.held - held) }()
	err := s.search()
	s.shelve()
	if errors.Is(err, errOutgrown) || errors.As(err, new(*failure)) {
		return s.strikeListed()
	}
	return err
}

func (r *reader) maxContentsBytes() int64 { return contentsPerCache * r.repo.Cache.indexBytes }

// search tries the cheapest proofs first.
func (s *searcher) search() error {
	unread := s.lookUp()
	if count := unread.Len(); count > max(fewCommits, s.reached.commits.Len()-count) {
		if err := s.openTrees(); err != nil {
			return err
		}
	}
	if len(s.left) > 0 && unread.Len() <= maxNewCommits {
		if err := s.readCommits(unread); err != nil {
			return err
		}
	} else if len(s.left) > 0 {
		if err := s.readAll(); err != nil {
			return err
		}
	}
	for id, o := range s.reached.others {
		if o.kind == git.Tree && len(s.left) > 0 {
			if err := s.strikeTree(s.left, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookUp strikes what the tables know to be reached. It returns the reached commits of which they may not know everything.
func (s *searcher) lookUp() (unread graph.Set) {
	unread = slices.Clone(s.reached.commits)
	for _, shelf := range s.shelves {
		t := shelf.load()
		unread.RemoveAll(t.covered, shelf.end)
		for id := range s.left {
			if t.has(keyOf(id), s.reached.commits, shelf.end) {
				delete(s.left, id)
			}
		}
	}
	return unread
}

func (s *searcher) shelfOf(c graph.Commit) *shelf {
	if len(s.shelves) > 1 && s.history().Shares(c) {
		return s.shelves[1]
	}
	return s.shelves[0]
}

func (s *searcher) shelve() {
	for _, shelf := range s.shelves {
		shelf.take(&shelf.batch, s.maxContentsBytes())
	}
}

// openTrees reads the files of the caller's shallow commits and of the default branch, which are what checkouts ask for.
// That spares them a pass over a long history.
func (s *searcher) openTrees() error {
	head, err := s.ref("HEAD")
	for _, id := range append(s.shallows(), head) {
		if c, found := s.history().Find(id); found && s.reached.commits.Has(c) && err == nil && len(s.left) > 0 {
			err = s.open(c)
		}
	}
	return err
}

// strikeCheckedOut strikes the files of those of the caller's shallow commits that references hold. It keeps nothing, and so needs no history.
func (r *reader) strikeCheckedOut(left objectSet) error {
	held := r.held
	defer func() { r.drop(r.held - held) }()
	unheld := objectSet{}
	for _, id := range r.shallows() {
		unheld[id] = git.None
	}
	if len(unheld) == 0 {
		return nil
	}
	if err := r.strikeTips(unheld, math.MaxInt); err != nil {
		return err
	}
	for _, id := range r.shallows() {
		if _, found := unheld[id]; found {
			continue
		}
		root, err := r.confirmed(id, true)
		var tree version
		if err == nil {
			tree, err = r.at(root, nil)
		}
		if err == nil && !tree.tree().IsZero() {
			err = r.strikeTree(left, tree.tree())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) shallows() []git.ID {
	return slices.Clip(r.repo.Shallows[:min(len(r.repo.Shallows), maxShallows)])
}

var errNoneLeft = errors.New("all the objects have been found")

// strikeTree strikes what a reached tree holds.
func (r *reader) strikeTree(left objectSet, tree git.ID) error {
	err := reach.EachAdded(heldTrees{r}, tree, nil, func(id git.ID) error {
		if delete(left, id); len(left) == 0 {
			return errNoneLeft
		}
		return nil
	})
	if errors.Is(err, errNoneLeft) {
		return nil
	}
	return err
}

func (s *searcher) open(c graph.Commit) error {
	shelf := s.shelfOf(c)
	if !s.small && !s.hasPermit() { // The lock's holder may be waiting for a permit.
		shelf.opening.Lock(s.ctx)
		defer shelf.opening.Unlock()
		s.lookUp()
	}
	opened := shelf.load().opened
	if len(s.left) == 0 || slices.Contains(opened, c) {
		return nil
	}
	var like []graph.Commit
	if i := slices.IndexFunc(opened, func(o graph.Commit) bool { return o < shelf.end && s.reached.commits.Has(o) }); i >= 0 {
		like = opened[i : i+1]
	}
	if err := s.read(c, like); err != nil {
		return err
	}
	shelf.add(c, s.added)
	shelf.opened = append(shelf.opened, c)
	s.shelve()
	return nil
}

// read strikes what a reached commit adds to some others, and leaves that in s.added.
func (s *searcher) read(c graph.Commit, others []graph.Commit) error {
	h, former := s.history(), make([]git.ID, len(others))
	for i, other := range others {
		former[i] = h.Tree(other)
	}
	s.added = s.added[:0]
	return reach.EachAdded(s.trees, h.Tree(c), former, func(id git.ID) error {
		delete(s.left, id)
		s.added = append(s.added, keyOf(id))
		if s.room--; s.room < 0 {
			return errOutgrown
		}
		return nil
	})
}

// cover notes all that a commit adds to its parents.
func (s *searcher) cover(c graph.Commit, added []key) {
	shelf := s.shelfOf(c)
	shelf.add(c, added)
	if shelf.covered = append(shelf.covered, c); len(shelf.holdings) >= runHoldings {
		s.shelve()
	}
}

// readCommits reads the trees of reached commits, the newest first, until nothing is left.
func (s *searcher) readCommits(commits graph.Set) error {
	h := s.history()
	queue := h.ByDate()
	for c := range commits.All() {
		queue.Push(c)
	}
	var parents []graph.Commit
	for queue.Len() > 0 && len(s.left) > 0 {
		c := queue.Pop()
		parents = h.AppendParents(parents[:0], c)
		if err := cmp.Or(s.step(), s.read(c, parents)); err != nil {
			return err
		}
		s.cover(c, s.added)
	}
	return nil
}

// readAll takes what the reachability indexes say of every commit, and reads the reached ones that they lack.
func (s *searcher) readAll() error {
	if err := s.takePermit(); err != nil { // Before the lock, for which the holder of the last permit may be waiting.
		return err
	}
	listing := &s.shelves[len(s.shelves)-1].listing
	listing.Lock(s.ctx)
	defer listing.Unlock()
	defer s.shelve()
	unread := s.lookUp() // Another question may have read them meanwhile.
	if len(s.left) == 0 || unread.Len() <= maxNewCommits {
		return s.readCommits(unread)
	}
	walk, err := s.repo.Walk(s.ctx, s.repo.Source)
	if err != nil {
		return err
	}
	if int64(walk.Objects.Packed()) > s.room {
		return errOutgrown
	}
	if err := s.readRecords(walk); err != nil {
		return err
	}
	s.shelve()
	s.trees = walk.Objects.Source // It has a cache of its own, and this may be the whole history.
	return s.readCommits(s.lookUp())
}

func (s *searcher) readRecords(walk *reach.Walk) error {
	isNew := func(id git.ID) (graph.Commit, bool) {
		c, found := s.history().Find(id)
		return c, found && !s.shelfOf(c).load().covered.Has(c)
	}
	return reach.EachRecorded(walk, isNew, keyOf, func(c graph.Commit, added []key) error {
		if s.room -= int64(len(added)); s.room < 0 {
			return errOutgrown
		}
		s.cover(c, added)
		return s.step()
	})
}

// strikeListed is the search that keeps nothing, for a repository that is too large for that. It lists all that is reached.
func (s *searcher) strikeListed() error {
	tips := slices.Clone(s.repo.Pushed)
	err := s.eachRef("", "", func(ref *pb.Ref) (bool, error) {
		tips = append(tips, git.IDOf(ref.Id))
		return true, nil
	})
	if err != nil || len(s.left) == 0 {
		return err
	}
	return s.listObjects(tips, func(id git.ID) bool {
		delete(s.left, id)
		return len(s.left) > 0
	})
}

// heldTrees takes a permit, for the rest of the search, when it meets a large tree. A comparison keeps several.
type heldTrees struct{ *reader }

func (t heldTrees) Read(id git.ID) (git.Object, error) {
	object, err := t.reader.Read(id)
	if err == nil && len(object.Data) > ordinaryObjectBytes {
		err = t.takePermit()
	}
	return object, err
}

// takePermit holds enough memory to have one.
func (r *reader) takePermit() error { return r.hold(max(ordinaryBytes+1-r.held, 0)) }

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
