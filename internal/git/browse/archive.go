package browse

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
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
	if err := r.prepareArchive(rev, p, question); err != nil || r.isCached(question) {
		return err
	}
	g, err := r.git()
	if err != nil {
		return err
	}
	format, compressed := strings.CutSuffix(q.Format, ".gz")
	args := []string{"archive", "--format=" + format}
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
func (r *reader) prepareArchive(rev object, p path, question *pb.Browse) error {
	if rev.kind == git.Blob {
		return invalid("%s is a blob, not a commit or a tree", rev.id)
	}
	v, err := r.at(rev, p)
	switch {
	case err != nil:
		return err
	case !v.exists():
		return notFound("no such path: %.200q is not in %s", p.bytes(), rev.id)
	case r.small:
		return git.ErrLarge
	}
	root, err := r.at(rev, nil) // Git reads all of it for attributes, whatever the path.
	if err != nil {
		return err
	}
	m := r.newMeasurer()
	defer m.close()
	all, err := m.measure(root.id, MaxPathBytes)
	if err != nil {
		return err
	}
	if all.pathBytes > MaxArchivePathBytes {
		return overLimit("the paths of an archive may have at most %d MiB in all", MaxArchivePathBytes>>20)
	}
	substitutes, err := r.mentionsSubstitution(m.attributes)
	if substitutes && rev.kind == git.Commit {
		return r.showRefs(rev.id, question)
	}
	return err
}

func (r *reader) writeArchive(ctx context.Context, g stock.Git, args []string, w io.Writer) error {
	ctx, cancel := jobs.WithTimeout(ctx, ArchiveTimeout)
	defer cancel()
	cmd, out := r.traced(g.Command(ctx, args...)), &bounded{w, MaxArchiveBytes}
	cmd.Stdout = out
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
