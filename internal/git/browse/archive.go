package browse

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/protocol/pb"
)

const (
	// ArchiveTimeout is the time after which an archive is broken off.
	ArchiveTimeout = time.Hour
	// MaxArchiveBytes is the size, as Git writes it, at which an archive is broken off.
	MaxArchiveBytes = 32 << 30
	// MaxArchivePathBytes bounds the length of all the paths in an archive, which Git holds in an index.
	MaxArchivePathBytes = 512 << 20
)

// ArchiveFormats maps the formats of archives to their media types.
var ArchiveFormats = map[string]string{"tar": "application/x-tar", "tar.gz": "application/gzip", "zip": "application/zip"}

func (r *reader) archive(rev object, p path, question *pb.Browse) error {
	q := question.GetArchive()
	prefix, err := splitPath(q.Prefix)
	if err != nil {
		return err
	}
	if ArchiveFormats[q.Format] == "" {
		return invalid("format must be tar.gz, tar or zip")
	}
	alone, err := r.prepareArchive(rev, p, question)
	if err != nil || r.isCached(question) {
		return err
	}
	g, err := r.git()
	if err != nil {
		return err
	}
	format, compressed := strings.CutSuffix(q.Format, ".gz")
	args := []string{"archive", "--format=" + format}
	if alone {
		args = append(args, "--worktree-attributes")
	}
	if len(prefix) > 0 {
		args = append(args, "--prefix="+string(prefix.bytes())+"/")
	}
	args = append(args, rev.id.String(), "--")
	if len(p) > 0 {
		args = append(args, string(p.bytes()))
	}
	r.Body = func(ctx context.Context, w io.Writer) error {
		if !compressed {
			return r.writeArchive(ctx, g, args, w)
		}
		zipped := gzip.NewWriter(w)
		if err := r.writeArchive(ctx, g, args, zipped); err != nil {
			return err
		}
		return zipped.Close()
	}
	return nil
}

// prepareArchive finds what would make Git fail, while the caller can still be told.
// Alone says that the work tree has the path's attributes. Otherwise Git reads the whole tree for them, whatever the path.
func (r *reader) prepareArchive(rev object, p path, question *pb.Browse) (alone bool, _ error) {
	if rev.kind == git.Blob {
		return false, invalid("%s is a blob, not a commit or a tree", rev.id)
	}
	v, err := r.at(rev, p)
	switch {
	case err != nil:
		return false, err
	case !v.exists():
		return false, notFound("no such path: %.200q is not in %s", p.bytes(), rev.id)
	case r.small:
		return false, git.ErrLarge
	}
	root, err := r.at(rev, nil)
	if err != nil {
		return false, err
	}
	m := r.newMeasurer()
	defer m.close()
	if len(p) > 0 {
		if err := checkArchived(m, v.tree(), len(p.bytes())+1); err != nil {
			return false, err
		}
		if len(m.attributes) == 0 {
			if alone, err := r.useAttributesAbove(root.id, p); alone || err != nil {
				return alone, err
			}
		}
	}
	if err := checkArchived(m, root.id, 0); err != nil {
		return false, err
	}
	substitutes, err := r.mentionsSubstitution(m.attributes)
	if substitutes && rev.kind == git.Commit {
		return false, r.showRefs(rev.id, question)
	}
	return false, err
}

// checkArchived refuses a tree, whose path has that length, if Git should not be given it.
func checkArchived(m *measurer, tree git.ID, pathBytes int) error {
	if tree.IsZero() {
		return nil
	}
	all, err := m.measure(tree, MaxPathBytes-pathBytes)
	if err == nil && all.pathBytes+all.entries*pathBytes > MaxArchivePathBytes {
		return overLimit("the paths of an archive may have at most %d MiB in all", MaxArchivePathBytes>>20)
	}
	return err
}

// useAttributesAbove gives the work tree the .gitattributes files of the folders on the way to a path.
// It reports false if those ask for substitutions, or a work tree cannot stand for them.
func (r *reader) useAttributesAbove(root git.ID, p path) (bool, error) {
	files, ids, at, prefix := map[string]git.ID{}, map[git.ID]bool{}, folder(root), ""
	for _, name := range p {
		var file, next version
		twice := false // An imported tree may have a name twice, and Git then archives both.
		err := r.visitAs(at.id, git.Tree, func(tree pack.Buffer) error {
			for c := r.Format().Entries(tree.Data); c.Exists(); c.Next() {
				if string(c.Name()) == attr.FileName {
					file, twice = versionOf(c.Entry), twice || file.exists()
				}
				if bytes.Equal(c.Name(), name) {
					next, twice = versionOf(c.Entry), twice || next.exists()
				}
			}
			return nil
		})
		if err != nil || twice || !canCheckOut(prefix, name) || file.exists() && !file.isFile() {
			return false, err
		}
		if file.exists() {
			files[prefix+attr.FileName], ids[file.id] = file.id, true
		}
		at, prefix = next, prefix+string(name)+"/"
	}
	// Git skips a byte order mark and reads past a NUL in a file on disk, but not in the blob that an archive goes by.
	differs := func(text []byte) bool {
		return asksForSubstitution(text) || bytes.HasPrefix(text, []byte("\ufeff")) || bytes.IndexByte(text, 0) >= 0
	}
	if unfit, err := r.anyFile(ids, differs); unfit || err != nil {
		return false, err
	}
	if r.layOutAttributes(files, MaxAttributesBytes) != nil {
		r.removeWorkTree()
		return false, nil //nolint:nilerr // The disk may be full. The long way meets any other error again.
	}
	return true, nil
}

func (r *reader) writeArchive(ctx context.Context, g stock.Git, args []string, w io.Writer) error {
	ctx, cancel := jobs.WithTimeout(ctx, ArchiveTimeout)
	defer cancel()
	cmd, out := r.traced(g.Command(ctx, args...)), &bounded{w, MaxArchiveBytes}
	cmd.Stdout = out
	r.workTree.enter(cmd)
	err := stock.RunNice(cmd)
	if cmd.Complained || MaxArchiveBytes-out.room > bigFileBytes { // Git believes the size of a file that it streams.
		return cmp.Or(r.verifyFiles(ctx), err)
	}
	return r.unlessMisled(ctx, err)
}

type bounded struct {
	to   io.Writer
	room int64
}

func (b *bounded) Write(p []byte) (int, error) {
	b.room -= int64(len(p))
	if b.room < 0 {
		return 0, fmt.Errorf("the archive is larger than %d GiB", MaxArchiveBytes>>30)
	}
	return b.to.Write(p)
}
