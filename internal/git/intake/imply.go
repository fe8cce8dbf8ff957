package intake

import (
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

const (
	// maxImplyBytes bounds the objects read for one pack, of which the smallest counts for objectCostBytes.
	maxImplyBytes   = 64 << 20
	objectCostBytes = 4 << 10
)

// imply spares the lookups for a wide tree that came whole. It compares the
// trees of the pack's commits with those of their stored ancestors: what a
// stored tree refers to is stored.
func (j *job) imply(all *pack.Source) error {
	im := implier{job: j, all: all, compared: map[git.ID]bool{}}
	oldest := map[git.ID]git.ID{}          // For a commit, the tree of its first stored first-parent ancestor.
	for i := j.items.Len - 1; i > 0; i-- { // Git sends the oldest commits last.
		s := j.slot(j.items.At(i).slot)
		if s.kind != git.Commit || im.readBytes > maxImplyBytes {
			continue
		}
		commit, err := git.ReadCommit(all, s.id)
		if err != nil {
			return err
		}
		im.readBytes += objectCostBytes
		stored, err := im.storedTree(commit.FirstParent(), oldest)
		if err == nil && !stored.IsZero() {
			oldest[s.id] = stored
			err = im.compare(commit.Tree, stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type implier struct {
	*job
	all       *pack.Source
	compared  map[git.ID]bool
	readBytes int
	work      pack.Work
}

func (im *implier) storedTree(parent git.ID, oldest map[git.ID]git.ID) (git.ID, error) {
	if parent.IsZero() || im.slot(im.find(parent)).item != 0 {
		return oldest[parent], nil
	}
	if kind, err := im.source.Kind(parent); kind != git.Commit {
		return git.ID{}, err // The check of the edge will say what is wrong.
	}
	commit, err := git.ReadCommit(im.source, parent)
	return commit.Tree, err
}

func (im *implier) compare(tree, stored git.ID) error {
	entry := im.slot(im.find(tree)).item
	if entry == 0 || im.compared[tree] || im.readBytes > maxImplyBytes {
		return nil
	}
	im.compared[tree] = true
	after, err := git.ReadAs(im.all, tree, git.Tree)
	if err != nil {
		return err
	}
	before, err := git.ReadAs(im.source, stored, git.Tree)
	if err != nil {
		return err
	}
	im.readBytes += len(before) + objectCostBytes
	im.work.Add(uint64(len(before)))
	for e, wide := im.format.Entries(before), im.item(entry).wide; wide && e.Exists(); e.Next() {
		number := im.find(e.ID())
		if s := im.slot(number); number != 0 && s.kind == e.Kind() && !s.implied {
			s.implied = true
			im.slots.Put(int(number), s)
		}
	}
	for was, now := range im.format.Changes(before, after) {
		if was.Kind() == git.Tree && now.Kind() == git.Tree {
			if err := im.compare(now.ID(), was.ID()); err != nil {
				return err
			}
		}
	}
	return nil
}
