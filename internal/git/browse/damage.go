package browse

import (
	"cmp"
	"context"

	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// Stock Git does not hash what it reads, so damage can mislead it in silence. Its answer counts only after a check
// that began once it had ended: of the indexes, of the entries that it unpacked, and of the files that it judged by their sizes alone.
//
// The indexes of a large repository take far longer to hash than a patch takes to make. But to compare or merge trees Git needs no
// commit-graph, fails aloud if it misses an object, and needs only those in which the trees differ. So those are checked in their place.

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
	r.roams = true
	return r.tracedOnTrees(cmd)
}

// tracedOnTrees is traced for a command that is given only trees which checkChanges has compared, and reads no stored commit.
func (r *reader) tracedOnTrees(cmd *stock.Cmd) *stock.Cmd {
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
	if r.sized.all {
		return cmp.Or(r.packs.VerifyFiles(ctx), err)
	}
	if !r.roams && !r.compared.all {
		return cmp.Or(r.packs.VerifyAmong(ctx, unpacked, r.sized.ids, r.compared.ids), err)
	}
	return cmp.Or(r.packs.VerifyUnpacked(ctx, unpacked, r.sized.ids), err)
}

// maxNoted keeps a noted under some megabytes.
const maxNoted = 100_000

// noted is some objects that Git may need.
type noted struct {
	ids git.IDSet
	// all says that they are too many, or not known.
	all bool
}

func (n *noted) add(ids ...git.ID) {
	if n.ids == nil {
		n.ids = git.IDSet{}
	}
	for _, id := range ids {
		if n.all = n.all || len(n.ids) == maxNoted; !n.all && !id.IsZero() {
			n.ids[id] = struct{}{}
		}
	}
}

// addFiles leaves out links and submodules.
func (n *noted) addFiles(files ...version) {
	for _, file := range files {
		if file.isFile() {
			n.add(file.id)
		}
	}
}

// checkChanges refuses two trees that differ in more than Git should be given. It has unlessMisled check the files among which
// Git looks for renames, as that passes over a pair whose sizes are far apart.
func (r *reader) checkChanges(before, after git.ID) error {
	gained := map[git.ID]int{} // Git first pairs the files that moved unchanged, one to one.
	err := (&changeWalk{r: r, trees: r.compared.add, each: func(_ []byte, was, now version) error {
		r.compared.add(was.id, now.id)
		if was.isFile() && !now.exists() {
			gained[was.id]--
		} else if now.isFile() && !was.exists() {
			gained[now.id]++
		}
		return nil
	}}).visit(before, after, nil)
	var added, deleted bool
	for _, count := range gained {
		added, deleted = added || count > 0, deleted || count < 0
	}
	for id, count := range gained {
		if added && deleted && count != 0 {
			r.sized.addFiles(version{object{id, git.Blob}, git.ModeFile})
		}
	}
	return err
}
