package store

import (
	"bytes"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/ancestry"
	"quorate/internal/store/db"
)

// maxFollowedCommits is how far a write follows the default branch. A longer way is left to a task.
const maxFollowedCommits = 16

// Ancestors implements replica.View.
func (v *View) Ancestors(branch string) ([][]byte, error) {
	if string(v.h.ancestors.GetBranch()) != branch || branch == "" {
		return nil, nil
	}
	ids := v.h.ancestors.Ids
	tip, err := v.Ref(branch)
	if bytes.Equal(tip, ids[0]) {
		ids = ids[1:]
	}
	return ids, err
}

func (c *change) setAncestors(list *db.StoredAncestors) {
	key := c.r.keys.Part(db.DerivedPart, 0)
	if list == nil && c.ancestors != nil {
		c.batch.Delete(key)
	} else if list != nil && !ancestry.Extends(list, c.ancestors) {
		c.batch.Put(key, list)
	}
	c.ancestors = list
}

// forgetAncestors is for a change after which the listed commits may be gone, or belong to another branch.
func (c *change) forgetAncestors() {
	c.setAncestors(nil)
	c.plan(ancestryTask)
}

// followHead keeps the ancestors up with the default branch, which the change has set to tip.
func (c *change) followHead(tip []byte) {
	branch := c.meta().GetHead()
	if len(tip) == 0 || !strings.HasPrefix(branch, "refs/heads/") {
		c.setAncestors(nil)
		return
	}
	list, _ := ancestry.Follow(c.objectChange.Source(c.source()), c.ancestors, branch, git.IDOf(tip), maxFollowedCommits)
	if list != nil {
		c.setAncestors(list)
	} else { // The task meets any error again, and reports it.
		c.plan(ancestryTask)
	}
}

// traceAncestors brings a repository's ancestors up to date, however far that is.
func (s *Store) traceAncestors(name string) error {
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	defer v.Close()
	branch := v.h.meta().GetHead()
	tip, err := v.Ref(branch)
	if err != nil || tip == nil || v.h.row.Diverged || !strings.HasPrefix(branch, "refs/heads/") {
		return err
	}
	source := v.h.source()
	if v.h.ancestors == nil { // The way may be long.
		if err := s.pace(); err != nil {
			return err
		}
		source.Cache = pack.NewCache(privateCacheBytes)
	}
	list, err := ancestry.Follow(source, v.h.ancestors, branch, git.IDOf(tip), ancestry.MaxDistance)
	if err != nil {
		return err
	}
	return s.update(name, lazily, func(c *change) error {
		now, then := c.meta(), v.h.meta()
		if now.GetHead() != branch || now.GetPurgedMs() != then.GetPurgedMs() || c.follows(v.h) != nil {
			return errOvertaken
		}
		if c.ancestors != v.h.ancestors { // A write has got further.
			return nil
		}
		c.setAncestors(list)
		ref, err := c.tables.Refs.Get(branch)
		if err == nil && !bytes.Equal(ref.GetId(), tip) {
			c.followHead(ref.GetId())
		}
		return err
	})
}
