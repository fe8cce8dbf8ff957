package store

import (
	"bytes"
	"context"
	"strings"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/ancestry"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

// maxFollowedCommits is how far a write follows HEAD. A longer way is left to a task.
const maxFollowedCommits = 16

// Ancestors implements replica.View.
func (v *View) Ancestors(branch string) (ids [][]byte, lag bool, err error) {
	tip, err := v.Ref(branch)
	if tip == nil || !strings.HasPrefix(branch, "refs/heads/") {
		return nil, false, err
	}
	list := v.state.ancestors
	isOwn := string(list.GetBranch()) == branch
	if isOwn && bytes.Equal(tip, list.Ids[0]) {
		return ancestry.Commits(list)[1:], false, nil
	}
	// No write has planned the task if the stored list is a few commits behind, or is from a release that kept none for this branch.
	v.s.keeper.queues[ancestryTask].Add(v.r.name)
	// A pusher leaves out what the named commits reach, so one that was forced off would get its push refused.
	watched := branch == v.state.meta().GetHead() || protocol.IsUsualHead(branch)
	if isOwn && watched && bytes.Equal(list.RewindsDigest, v.state.row.State.GetRewindsDigest()) {
		return ancestry.Commits(list), true, nil
	}
	return nil, true, nil
}

func (c *change) setAncestors(list *db.StoredAncestors) {
	key := c.r.keys.Part(db.DerivedPart)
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

// noteForced forgets ancestors that an entry may have forced off. The digest of the Rewinds does not show that if they have been forced off before.
func (c *change) noteForced(entry *pb.Entry) {
	for _, set := range protocol.RewindsSetBy(entry) {
		if set.Ref == c.meta().GetHead() || protocol.IsUsualHead(set.Ref) {
			c.headForcedAt = entry.Position
			c.forgetLaggingAncestors()
		}
	}
}

func (c *change) forgetLaggingAncestors() {
	if _, tip, err := c.headTip(); c.ancestors != nil && (err != nil || !bytes.Equal(tip, c.ancestors.Ids[0])) {
		c.forgetAncestors()
	}
}

// followsDefault reports whether the ancestors are those of the default branch. That cannot be deleted, so it is HEAD.
func (c *change) followsDefault() bool {
	return c.ancestors != nil && string(c.ancestors.Branch) == c.meta().GetHead()
}

// followHead keeps the ancestors up with whichever branch is HEAD after the change.
func (c *change) followHead() {
	if branch, tip, err := c.headTip(); err == nil {
		c.follow(branch, tip)
	} else { // The task meets the error again, and reports it.
		c.plan(ancestryTask)
	}
}

// follow is followHead for a branch that is known to be HEAD.
func (c *change) follow(branch string, tip []byte) {
	if len(tip) == 0 || !strings.HasPrefix(branch, "refs/heads/") {
		c.setAncestors(nil)
		return
	}
	list, _ := ancestry.Follow(c.objectChange.Source(c.source()), c.ancestors, branch, git.IDOf(tip), maxFollowedCommits)
	if list != nil {
		list.RewindsDigest = c.row.State.GetRewindsDigest()
		c.setAncestors(list)
	} else { // The task meets any error again, and reports it.
		c.plan(ancestryTask)
	}
}

// traceAncestors brings a repository's ancestors up to date, however far that is.
func (s *Store) traceAncestors(name string) error {
	return s.inJob(jobs.Spec{Class: jobs.Cleaning, Repo: name}, func(ctx context.Context) error { return s.traceAncestorsIn(ctx, name) })
}

func (s *Store) traceAncestorsIn(ctx context.Context, name string) error {
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	defer v.Close()
	branch, tip, err := v.state.headTip()
	if err != nil || tip == nil || v.state.row.Diverged || !strings.HasPrefix(branch, "refs/heads/") {
		return err
	}
	source, earlier := v.sourceFor(ctx), v.state.ancestors
	if earlier == nil { // The way may be long.
		source.Cache, earlier = pack.NewCache(privateCacheBytes), v.parentsAncestors()
	}
	list, err := ancestry.Follow(source, earlier, branch, git.IDOf(tip), ancestry.MaxDistance)
	if err != nil {
		return err
	}
	list.RewindsDigest = v.state.row.State.GetRewindsDigest()
	return s.update(name, lazily, func(c *change) error {
		branchNow, tipNow, err := c.headTip()
		if err != nil {
			return err
		}
		if branchNow != branch || c.meta().GetPurgedMs() != v.state.meta().GetPurgedMs() || c.follows(v.state) != nil {
			return maintenance.ErrOvertaken
		}
		if c.ancestors != v.state.ancestors { // A write has got further.
			return nil
		}
		c.setAncestors(list)
		if !bytes.Equal(tipNow, tip) {
			c.follow(branch, tipNow)
		}
		if c.headForcedAt > v.state.row.State.GetPosition() {
			c.forgetLaggingAncestors()
		}
		return nil
	})
}

// parentsAncestors returns the list of a fork's parent, or nil. A walk that meets one of its commits can take the rest,
// as those are that commit's ancestors in any repository.
func (v *View) parentsAncestors() *db.StoredAncestors {
	if !protocol.IsFork(v.state.meta()) {
		return nil
	}
	parent, err := v.s.Read(v.state.meta().ForkOf)
	if err != nil {
		return nil
	}
	defer parent.Close()
	return parent.state.ancestors
}
