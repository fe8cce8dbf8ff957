package browse

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
)

// Stock Git does not hash what it reads, so damage can mislead it in silence. Its answer counts only after a check
// that began once it had ended: of the indexes, of the entries that it unpacked, and of the files that it judged by their sizes alone.

// heedComplaints returns an error if damage is why Git reported one. Git may go on without an object that it
// cannot read, and exit with 0. It also complains of some contents that are just as they were pushed.
func (r *reader) heedComplaints(ctx context.Context, cmd *stock.Cmd) error {
	if !cmd.Complained {
		return nil
	}
	return r.verifyFiles(ctx)
}

func (r *reader) verifyFiles(ctx context.Context) error {
	if r.verified {
		return nil
	}
	err := r.packs.VerifyFiles(ctx)
	r.verified = err == nil
	return err
}

// traced has the next unlessMisled check what a command reads.
func (r *reader) traced(cmd *stock.Cmd) *stock.Cmd {
	r.unpacked = cmp.Or(r.unpacked, new(stock.Unpacked))
	cmd.Unpacked = r.unpacked
	return cmd
}

// unlessMisled passes on how some work ended, unless Git has read damage for it.
func (r *reader) unlessMisled(ctx context.Context, err error) error {
	unpacked := r.unpacked
	if r.unpacked = nil; unpacked == nil {
		return err
	}
	return cmp.Or(r.packs.VerifyUnpacked(ctx, unpacked), err)
}

// renameCandidates is the files among which Git looks for renames. It passes over a pair whose sizes are far apart, and reads neither.
type renameCandidates struct{ deleted, added git.IDSet }

// candidatesBetween also refuses two trees that differ in more than Git should be given.
func (r *reader) candidatesBetween(before, after git.ID) (renameCandidates, error) {
	c := renameCandidates{git.IDSet{}, git.IDSet{}}
	return c, (&changeWalk{r: r, each: func(_ []byte, was, now version) error {
		if was.isFile() && !now.exists() {
			c.deleted[was.id] = struct{}{}
		} else if now.isFile() && !was.exists() {
			c.added[now.id] = struct{}{}
		}
		return nil
	}}).visit(before, after, nil)
}

// verifySizes leaves out the files that moved unchanged, which Git pairs by their ids.
func (r *reader) verifySizes(c renameCandidates) error {
	for id := range c.deleted {
		if _, moved := c.added[id]; moved {
			delete(c.deleted, id)
			delete(c.added, id)
		}
	}
	if len(c.deleted) == 0 || len(c.added) == 0 {
		return nil
	}
	for _, ids := range []git.IDSet{c.deleted, c.added} {
		for id := range ids {
			if err := cmp.Or(r.spend(), r.withAnySize(func(source *pack.Source) error { return source.Verify(id) })); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyOrigin checks the files that a blamed commit removed, if it added the path. Git has looked among them for its former name.
func (r *reader) verifyOrigin(commit git.ID, name []byte) error {
	header, err := git.ReadCommit(r, commit)
	if err != nil {
		return err
	}
	for parent := range header.Parents() {
		err := r.verifyOriginIn(parent, header.Tree, name)
		if _, beyondLimits := errors.AsType[*failure](err); beyondLimits {
			err = r.verifyFiles(r.ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) verifyOriginIn(parent, tree git.ID, name []byte) error {
	p, pathErr := splitPath(name)
	before, err := git.ReadCommit(r, parent)
	if err := cmp.Or(err, pathErr); err != nil {
		return err
	}
	if was, err := r.descend(before.Tree, p); err != nil || was.isFile() {
		return err
	}
	now, err := r.descend(tree, p)
	if err != nil {
		return err
	}
	c, err := r.candidatesBetween(before.Tree, tree)
	if err != nil {
		return err
	}
	return r.verifySizes(renameCandidates{c.deleted, git.IDSet{now.id: {}}})
}
