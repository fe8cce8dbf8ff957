package browse

import (
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// MaxChanges bounds the files and folders in which the two sides of a comparison or a merge differ.
// A few small trees can name a billion files, which Git would try to hold in memory.
const MaxChanges = 200_000

func (r *reader) compare(revs []object, page page, q *pb.Browse_Compare) error {
	sides, err := r.commits(revs...)
	if err != nil {
		return err
	}
	h, head := r.history(), sides[0]
	if len(sides) == 1 {
		sides = h.AppendParents(sides, head)
	}
	r.Comparison = &pb.Browsed_Comparison{Ahead: 1}
	var before git.ID // A root commit is compared with nothing.
	if len(sides) > 1 {
		from := sides[1]
		d, err := h.Diverge(from, head, r.maxSteps())
		if err != nil {
			return err
		}
		r.Comparison = &pb.Browsed_Comparison{Base: h.ID(from).Append(nil), Ahead: uint32(d.Ahead), Behind: uint32(d.Behind)}
		if len(d.Bases) > 0 {
			r.Comparison.MergeBase = h.ID(d.Bases[0]).Append(nil)
		}
		if len(d.Bases) > 0 && !q.Direct {
			from = d.Bases[0]
		}
		before = h.Tree(from)
	}
	if page.limit == 0 {
		return nil
	}
	return r.compareFiles(before, h.Tree(head), page, q.Patches)
}

func (r *reader) compareFiles(before, after git.ID, page page, patches bool) error {
	files, err := r.changedFiles(before, after)
	if err != nil {
		return err
	}
	has := func(status string) bool {
		return slices.ContainsFunc(files, func(f *pb.Browsed_File) bool { return f.Status == status })
	}
	if has("A") && has("D") { // One may have been renamed to the other.
		return r.diff(before, after, page, patches)
	}
	if start, end := page.of(len(files)); patches && start < end {
		err = r.addPlainPatches(files[start:end], before, after)
	}
	if errors.Is(err, errNotPlain) {
		return r.diff(before, after, page, patches)
	}
	r.setFiles(files, page)
	return err
}

// setFiles puts a page of a comparison's files in the answer.
func (r *reader) setFiles(all []*pb.Browsed_File, page page) {
	start, end := page.of(len(all))
	r.Comparison.Files, r.Comparison.TotalFiles = all[start:end], uint32(len(all))
	r.endPage(end, len(all))
}

// changedFiles lists the files in which two trees differ, and finds no renames. The question holds them from then on.
func (r *reader) changedFiles(before, after git.ID) (files []*pb.Browsed_File, err error) {
	err = (&changeWalk{r: r, each: func(name []byte, was, now version) error {
		files = append(files, changedFile(name, was, now))
		return r.hold(itemBytes + len(name))
	}}).visit(before, after, nil)
	return files, err
}

// keepTrees is keepMade for two trees. The caller drops their lengths, even after an error.
func (r *reader) keepTrees(a, b git.ID) (first, second []byte, err error) {
	first, err = r.keepMade(object{a, git.Tree})
	if err == nil {
		second, err = r.keepMade(object{b, git.Tree})
	}
	return first, second, err
}

// changeWalk calls each for the files in which two trees differ.
type changeWalk struct {
	r    *reader
	each func(name []byte, was, now version) error
	// trees, unless nil, is given the two versions of each folder that differs.
	trees func(...git.ID)
	// count and pathBytes include folders.
	count, pathBytes int
}

func (c *changeWalk) visit(before, after git.ID, prefix []byte) error {
	if c.trees != nil {
		c.trees(before, after)
	}
	old, current, err := c.r.keepTrees(before, after)
	defer c.r.drop(len(old) + len(current))
	if err != nil {
		return err
	}
	for was, now := range c.r.Format().Changes(old, current) {
		key := now
		if !key.Exists() {
			key = was
		}
		name := slices.Concat(prefix, key.Name())
		c.count, c.pathBytes = c.count+1, c.pathBytes+len(name)
		switch {
		case c.r.small && c.pathBytes > smallBytes:
			return git.ErrLarge
		case c.count > MaxChanges || c.pathBytes > maxParsedBytes:
			return overLimit("the two sides differ in more than %d files and folders", min(c.count-1, MaxChanges))
		case len(name) > MaxPathBytes:
			return overLimit("the two sides differ at a path of more than %d bytes", MaxPathBytes)
		case key.Kind() == git.Tree:
			err = c.visit(was.ID(), now.ID(), append(name, '/'))
		case versionOf(was) != versionOf(now):
			err = c.each(name, versionOf(was), versionOf(now))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func changedFile(name []byte, was, now version) *pb.Browsed_File {
	f := &pb.Browsed_File{Path: name, OldMode: was.mode, Mode: now.mode, OldId: was.id.Append(nil), Id: now.id.Append(nil)}
	const typeDigits = 2
	switch {
	case !was.exists():
		f.Status = "A"
	case !now.exists():
		f.Status = "D"
	case was.mode[:typeDigits] != now.mode[:typeDigits]:
		f.Status = "T"
	default:
		f.Status = "M"
	}
	return f
}
