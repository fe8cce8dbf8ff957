package intake

import (
	"maps"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// maxComparedPairs bounds the pairs of a new and a stored commit whose trees Assumed compares.
const maxComparedPairs = 64

// Assumed returns stored objects that the push did not bring, and which reach all others that it
// needs and did not bring. For an ordinary push those are just the commits that it builds on.
func (c *Checked) Assumed() ([]git.ID, error) {
	a := assumption{source: &c.all, left: c.reliedOn(), compared: map[[2]git.ID]bool{}}
	var tips []git.ID
	for _, u := range c.push.Updates {
		if id := git.IDOf(u.New); len(u.New) > 0 && !a.left[id] {
			tips = append(tips, id)
		}
	}
	stored, err := a.treesOf(slices.SortedFunc(maps.Keys(a.left), git.ID.Compare))
	if err != nil {
		return nil, err
	}
	pushed, err := a.treesOf(tips)
	for i := 0; err == nil && i < min(len(stored)*len(pushed), maxComparedPairs); i++ {
		err = a.strike(stored[i%len(stored)], pushed[i/len(stored)])
	}
	return slices.SortedFunc(maps.Keys(a.left), git.ID.Compare), err
}

// reliedOn returns the objects of the edge that the push did not bring.
func (c *Checked) reliedOn() map[git.ID]bool {
	ids := map[git.ID]bool{}
	for _, id := range c.edge {
		ids[id] = true
	}
	for _, id := range c.resent {
		delete(ids, id)
	}
	return ids
}

type assumption struct {
	source   git.Source
	left     map[git.ID]bool
	compared map[[2]git.ID]bool
	work     pack.Work
}

// treesOf returns the trees of those ids that are commits.
func (a *assumption) treesOf(ids []git.ID) (trees []git.ID, _ error) {
	for _, id := range ids {
		kind, err := a.source.Kind(id)
		if kind == git.Commit {
			var commit git.CommitHeader
			commit, err = git.ReadCommit(a.source, id)
			trees = append(trees, commit.Tree)
		}
		if err != nil {
			return nil, err
		}
	}
	return trees, nil
}

// strike removes from left what a stored tree has in the folders where a pushed one differs.
// That is where the unchanged files and the bases of deltas are.
func (a *assumption) strike(stored, pushed git.ID) error {
	delete(a.left, stored)
	pair := [2]git.ID{stored, pushed}
	if stored == pushed || a.compared[pair] || len(a.compared) > maxImplyBytes/objectCostBytes {
		return nil
	}
	a.compared[pair] = true
	before, err := git.ReadAs(a.source, stored, git.Tree)
	if err != nil {
		return err
	}
	after, err := git.ReadAs(a.source, pushed, git.Tree)
	if err != nil {
		return err
	}
	a.work.Add(uint64(len(before)))
	format := a.source.Format()
	for e := format.Entries(before); e.Exists(); e.Next() {
		if e.Kind() != git.None { // A submodule names a commit without reaching it.
			delete(a.left, e.ID())
		}
	}
	for was, now := range format.Changes(before, after) {
		if was.Kind() == git.Tree && now.Kind() == git.Tree {
			if err := a.strike(was.ID(), now.ID()); err != nil {
				return err
			}
		}
	}
	return nil
}
