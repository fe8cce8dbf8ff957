package reach

import (
	"cmp"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// A commit is complete in a source that has all that it reaches.

// CheckCommits returns git.ErrDamaged unless every commit of some of the source's files is complete in it.
func CheckCommits(source *pack.Source, files []*pack.File, indexes Indexes) error {
	walk, err := NewWalk(source, indexes)
	if err != nil {
		return err
	}
	for _, file := range files {
		own, err := pack.NewMultiIndex(&pack.Source{ObjectFormat: source.ObjectFormat, Files: []*pack.File{file}, Meter: source.Meter}, file)
		if err != nil {
			return err
		}
		numbers := walk.Objects.NumbersIn(file)
		if err := own.EachCommit(func(place pack.Number) error { return walk.addCommit(numbers.At(place)) }); err != nil {
			return source.Explain(err)
		}
	}
	return nil
}

// CheckBeyond returns git.ErrDamaged unless the source has all that roots reach. It stops at the commits of some files, which must be
// complete in it. Unlike a Walk it numbers no objects, so it costs only what lies beyond those files, but more for each such object.
func CheckBeyond(source *pack.Source, complete []*pack.File, roots []git.ID) error {
	c := &checker{source: source, complete: complete, met: map[git.ID]bool{}}
	for _, root := range roots {
		if err := c.addRoot(root); err != nil {
			return source.Explain(err)
		}
	}
	return nil
}

type checker struct {
	source   *pack.Source
	complete []*pack.File
	met      map[git.ID]bool
}

func (c *checker) addRoot(root git.ID) error {
	kind, err := c.source.Kind(root)
	if err == nil {
		root, kind, err = git.Peel(c.source, root, kind, nil)
	}
	switch {
	case err != nil:
		return err
	case kind == git.Commit:
		return c.addCommit(root)
	case kind == git.Tree:
		return eachAdded(c.source, change{tree: root}, c.meet)
	}
	_, err = c.meet(root, kind)
	return err
}

func (c *checker) meet(id git.ID, _ git.Kind) (isNew bool, _ error) {
	if c.met[id] {
		return false, nil
	}
	if held, err := c.source.Has(id); !held {
		return false, cmp.Or(err, git.Absent(id))
	}
	c.met[id] = true
	return true, nil
}

func (c *checker) isKnown(commit git.ID) (bool, error) {
	for _, file := range c.complete {
		if _, found, err := file.Place(commit); found || err != nil {
			return found, err
		}
	}
	return c.met[commit], nil
}

// addCommit takes a commit after its parents, as a Walk does. Otherwise a change and its revert would each vouch for the other's tree.
func (c *checker) addCommit(tip git.ID) error {
	type step struct {
		commit      git.ID
		parentsDone bool
	}
	for pending := []step{{commit: tip}}; len(pending) > 0; {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if known, err := c.isKnown(next.commit); err != nil {
			return err
		} else if known && !next.parentsDone {
			continue
		}
		header, err := git.ReadCommit(c.source, next.commit)
		if err != nil {
			return err
		}
		if !next.parentsDone {
			c.met[next.commit], pending = true, append(pending, step{next.commit, true})
			for parent := range header.Parents() {
				pending = append(pending, step{commit: parent})
			}
			continue
		}
		root, err := rootChange(c.source, header)
		if err == nil {
			err = eachAdded(c.source, root, c.meet)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
