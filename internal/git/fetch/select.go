package fetch

import (
	"fmt"
	"slices"
	"sync"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// ErrLongWalk is the git.ErrLarge of a pack whose wants and haves are far apart. It may still have few commits.
var ErrLongWalk = fmt.Errorf("%w: the walk passes too many commits", git.ErrLarge)

// maxLikeTrees bounds the reader's trees with which a commit without parents is compared.
const maxLikeTrees = 4

const (
	// A new file is one with no former version. Most fetches have at most unweighedFiles, and their sizes are not looked up.
	unweighedFiles = 16
	// In a pack, a new file takes about usualFileBytes or more, and is usualCompression times smaller than it is.
	usualFileBytes   = 2 << 10
	usualCompression = 3
)

// selector chooses the objects that a reader lacks.
type selector struct {
	pack.Selection
	source git.Source
	budget Budget
	walk   graph.Walk
	work   pack.Work
	// outside is the memory for Outside.
	outside map[git.ID]bool
	// commits and trees are the wanted ones.
	commits, trees []git.ID
	chosen         map[git.ID]bool
	// blobs is the chosen ones. All else has been read, so only they may be too large to hold.
	blobs []git.ID
	// common is the commits among the haves.
	common []git.ID
	// held is the blobs among the haves, which a copy that resumes names.
	held map[git.ID]bool
	// lastTree is that of the commit that was last chosen whole.
	lastTree git.ID
	// noBlobs leaves out the blobs that are not wanted by name.
	noBlobs bool
	// noTrees leaves out all that commits refer to, except their parents.
	noTrees bool
	// mayEnd says that the haves are a round of a negotiation which the answer may end, so not all need be acknowledged.
	mayEnd bool
	// newFiles is the chosen blobs that have no former version. Unless maxNewFiles is zero, more than that are over the budget.
	newFiles    []git.ID
	maxNewFiles int
	// steps counts the commits walked, and treeBytes the trees read.
	steps, treeBytes int
}

var selectors = sync.Pool{New: func() any { return new(selector) }}

// newSelector returns a selector that must be freed.
func newSelector(source git.Source, budget Budget, request *pb.Fetch) *selector {
	s := selectors.Get().(*selector)
	if s.chosen == nil {
		s.chosen, s.held, s.Former, s.outside = map[git.ID]bool{}, map[git.ID]bool{}, map[git.ID]git.ID{}, map[git.ID]bool{}
	}
	s.source, s.budget, s.Offsets = source, budget, request.Offsets
	s.noBlobs, s.noTrees = request.Filter == filterNoBlobs, request.Filter == filterNoTrees
	s.walk.Reset(source)
	if request.Thin && request.Filter == "" { // A reader who filters may lack any base.
		s.Outside = s.outside
	}
	return s
}

// free leaves the memory of a small selection to the next.
func (s *selector) free() {
	const maxReused = 128
	if max(len(s.IDs), len(s.held), len(s.outside), len(s.common), len(s.commits), len(s.trees), len(s.blobs)) > maxReused {
		return
	}
	s.walk.Reset(nil)
	clear(s.chosen)
	clear(s.held)
	clear(s.Former)
	clear(s.outside)
	*s = selector{
		Selection: pack.Selection{IDs: s.IDs[:0], Former: s.Former}, walk: s.walk, chosen: s.chosen, held: s.held, outside: s.outside,
		commits: s.commits[:0], blobs: s.blobs[:0], newFiles: s.newFiles[:0], common: s.common[:0],
	}
	selectors.Put(s)
}

// start takes in the wants and the haves. It returns the haves that are stored or, if there is one, a want that is not.
func (s *selector) start(request *pb.Fetch) (common [][]byte, unknown []byte, _ error) {
	for _, want := range request.Wants {
		s.work.Add(0)
		if known, err := s.want(git.IDOf(want)); err != nil || !known {
			return nil, want, err
		}
	}
	haves := s.needed(request.Haves)
	common = make([][]byte, 0, len(haves))
	for _, have := range haves {
		s.work.Add(0)
		known, err := s.have(git.IDOf(have))
		if err != nil {
			return nil, nil, err
		}
		if known {
			common = append(common, have)
		}
	}
	return common, nil, nil
}

// needed returns the haves to look at. A reader who follows a branch is mostly one commit behind, and then only its parent matters.
func (s *selector) needed(haves [][]byte) [][]byte {
	if !s.mayEnd || len(s.commits) != 1 {
		return haves
	}
	found, parents := -1, 0
	for parent := range s.walk.Node(s.commits[0]).Parents() {
		if parents++; parents > 1 {
			return haves
		}
		found = slices.IndexFunc(haves, func(have []byte) bool { return git.IDOf(have) == parent })
	}
	if found < 0 {
		return haves
	}
	return haves[found : found+1]
}

func (s *selector) choose(id git.ID) error {
	if !s.chosen[id] {
		s.chosen[id] = true
		s.IDs = append(s.IDs, id)
	}
	if len(s.IDs) > s.budget.Objects {
		return git.ErrLarge
	}
	return nil
}

func (s *selector) want(id git.ID) (known bool, err error) {
	kind, err := kindOf(s.source, id)
	if kind == git.None {
		return false, err
	}
	id, kind, err = git.Peel(s.source, id, kind, s.choose)
	switch kind {
	case git.Commit:
		s.commits = append(s.commits, id)
		err = s.walk.Add(id, false)
	case git.Tree:
		s.trees = append(s.trees, id)
	case git.Blob:
		s.blobs = append(s.blobs, id)
		err = s.choose(id)
	}
	return true, err
}

func (s *selector) have(id git.ID) (known bool, err error) {
	// Git names a line of commits, newest first. A stored commit's parent needs no search if it is in the cache.
	if s.isParentOfLastCommon(id) && s.walk.Add(id, true) == nil {
		s.common = append(s.common, id)
		return true, nil
	}
	kind, err := kindOf(s.source, id)
	switch kind {
	case git.Commit:
		s.common = append(s.common, id)
		err = s.walk.Add(id, true)
	case git.Blob:
		s.held[id] = true
	}
	// Git would leave out what a tree holds, and so confirm a guess at one that no reference reaches.
	return kind != git.None && kind != git.Tree, err
}

// commitsAmong returns the commits among the stored haves. To acknowledge a blob would confirm a guess at a deleted file.
func (s *selector) commitsAmong(haves [][]byte) [][]byte {
	if len(haves) == len(s.common) {
		return haves
	}
	commits := make([][]byte, len(s.common))
	for i, id := range s.common {
		commits[i] = id.Append(nil)
	}
	return commits
}

func (s *selector) isParentOfLastCommon(id git.ID) bool {
	return len(s.common) > 0 && !id.IsZero() && s.walk.Node(s.common[len(s.common)-1]).FirstParent() == id
}

func kindOf(source git.Source, id git.ID) (git.Kind, error) {
	if len(id.Bytes()) != source.Format().Size() {
		return git.None, nil
	}
	return source.Kind(id)
}

// walkUpTo finds the commits that the wants reach and the haves do not.
func (s *selector) walkUpTo(commits int) error {
	for ; !s.walk.Done(); s.steps++ {
		if s.steps > commits {
			return ErrLongWalk
		}
		if err := s.walk.Step(); err != nil {
			return err
		}
	}
	return nil
}

// ready reports whether to stop negotiating. As in Git, each want must lead to
// a have or a have's parent. Otherwise the reader, who names its newest
// commits first, may have yet to name most of the wanted branch.
func (s *selector) ready() bool {
	if len(s.commits) == 1 && slices.Contains(s.common, s.walk.Node(s.commits[0]).FirstParent()) {
		return true
	}
	leads := map[git.ID]bool{}
	for _, id := range s.common {
		leads[id] = true
		for parent := range s.walk.Node(id).Parents() {
			leads[parent] = true
		}
	}
	var lead func(id git.ID) bool
	lead = func(id git.ID) bool {
		found, known := leads[id]
		if node := s.walk.Node(id); !known && !node.Hidden {
			for parent := range node.Parents() {
				found = found || lead(parent)
			}
			leads[id] = found
		}
		return found
	}
	return !slices.ContainsFunc(s.commits, func(id git.ID) bool { return !s.walk.Node(id).Hidden && !lead(id) })
}

func (s *selector) selectAll(request *pb.Fetch, refs Refs) error {
	if request.Filter != "" && !s.noBlobs && (len(s.trees) > 0 || len(s.commits) > 0 && !s.noTrees) {
		return git.ErrLarge // Stock Git knows the other filters.
	}
	if err := s.walkUpTo(s.budget.commits()); err != nil {
		return err
	}
	for _, id := range s.commits {
		if err := s.commit(s.walk.Node(id)); err != nil {
			return err
		}
	}
	for _, id := range s.trees {
		if err := s.tree(id, nil); err != nil {
			return err
		}
	}
	if IncludesTags(request) {
		return s.includeTags(request, refs)
	}
	return nil
}

// commit chooses a commit's ancestors, and then what it adds to its parents.
// In this order, all that a parent reaches is chosen or the reader's already.
func (s *selector) commit(node *graph.Node) error {
	if node.Hidden || s.chosen[node.ID] {
		return nil
	}
	if err := s.choose(node.ID); err != nil {
		return err
	}
	former := make([]git.ID, 0, 2)
	for id := range node.Parents() {
		parent := s.walk.Node(id)
		if err := s.commit(parent); err != nil {
			return err
		}
		former = append(former, parent.Tree)
	}
	if s.noTrees {
		return nil
	}
	if len(former) == 0 {
		former = s.likeTrees()
	}
	if err := s.tree(node.Tree, former); err != nil {
		return err
	}
	s.lastTree = node.Tree
	return nil
}

// likeTrees stands in for the parents that a shallow commit lacks. Such a commit is
// much like the reader's own tips, and like the other commits of the pack.
func (s *selector) likeTrees() (trees []git.ID) {
	if !s.lastTree.IsZero() {
		trees = append(trees, s.lastTree)
	}
	for _, id := range s.common[:min(len(s.common), maxLikeTrees)] {
		trees = append(trees, s.walk.Node(id).Tree)
	}
	return trees
}

// tree chooses what a tree reaches and those at its path in the parents do not.
func (s *selector) tree(id git.ID, former []git.ID) error {
	if isNew, err := s.version(id, former); !isNew {
		return err
	}
	data, err := s.read(id)
	if err != nil {
		return err
	}
	format := s.source.Format()
	var first []byte
	var others []git.Cursor
	for i, id := range former {
		old, err := s.read(id)
		if err != nil {
			return err
		}
		if i == 0 {
			first = old
		} else {
			others = append(others, format.Entries(old))
		}
	}
	for was, now := range format.Changes(first, data) {
		former := appendVersion(make([]git.ID, 0, 2), was, now)
		switch now.Kind() {
		case git.Tree:
			err = s.tree(now.ID(), seekVersions(former, others, now))
		case git.Blob:
			if !s.noBlobs {
				err = s.blob(now.ID(), seekVersions(former, others, now))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *selector) blob(id git.ID, former []git.ID) error {
	isNew, err := s.version(id, former)
	if isNew {
		s.blobs = append(s.blobs, id)
	}
	if isNew && len(former) == 0 && s.maxNewFiles > 0 {
		if s.newFiles = append(s.newFiles, id); len(s.newFiles) > s.maxNewFiles {
			return git.ErrLarge
		}
	}
	return err
}

// selectSmall is selectAll for a pack that must fit the budget's bytes. It returns git.ErrLarge if the new files are likely
// to fill that. So a shallow clone of a large tree does not walk it, and compress a pack only to throw that away.
func (s *selector) selectSmall(source *pack.Source, request *pb.Fetch, refs Refs) error {
	if len(s.common) == 0 { // Each commit that is walked would be sent.
		s.budget.Commits = min(s.budget.commits(), s.budget.Objects)
	}
	s.maxNewFiles = max(unweighedFiles, s.budget.Bytes/usualFileBytes)
	if err := s.selectAll(request, refs); err != nil || len(s.newFiles) <= unweighedFiles {
		return err
	}
	var bytes uint64
	for _, id := range s.newFiles {
		size, err := source.Size(id)
		if err != nil {
			return err
		}
		if bytes += size; bytes/usualCompression > uint64(s.budget.Bytes) {
			return git.ErrLarge
		}
	}
	return nil
}

func seekVersions(former []git.ID, trees []git.Cursor, now git.Entry) []git.ID {
	for i := range trees {
		former = appendVersion(former, trees[i].Seek(now), now)
	}
	return former
}

func appendVersion(former []git.ID, was, now git.Entry) []git.ID {
	if was.Exists() && was.Kind() == now.Kind() {
		return append(former, was.ID())
	}
	return former
}

// version chooses an object unless it is chosen, or one of the former at its path.
func (s *selector) version(id git.ID, former []git.ID) (isNew bool, err error) {
	if s.chosen[id] || s.held[id] || slices.Contains(former, id) {
		return false, nil
	}
	for _, old := range former {
		if s.Outside != nil {
			s.Outside[old] = true
		}
	}
	if len(former) > 0 {
		s.Former[id] = former[0]
	}
	err = s.choose(id)
	return err == nil, err
}

func (s *selector) read(tree git.ID) ([]byte, error) {
	data, err := git.ReadAs(s.source, tree, git.Tree)
	s.treeBytes += len(data)
	s.work.Add(uint64(len(data)) / 4)
	if s.treeBytes/treeExpansion > s.budget.Bytes {
		return nil, git.ErrLarge
	}
	return data, err
}

func (s *selector) includeTags(request *pb.Fetch, refs Refs) error {
	var follow []git.ID
	var err error
	note := func(tag git.ID) { follow = append(follow, tag) }
	for i := 0; i < len(s.IDs) && err == nil; i++ {
		err = refs.TagsOf(request, s.IDs[i], note)
	}
	for i := 0; i < len(follow) && err == nil; i++ {
		_, _, err = git.Peel(s.source, follow[i], git.Tag, s.choose)
	}
	return err
}
