package gitdir

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/store/objects"
)

// Verify checks every file's checksum and every object's hash, and that all that tips reach is here. What it finds wraps git.ErrDamaged.
func (d *Dir) Verify(ctx context.Context, format git.Format, tips [][]byte) error {
	err := filepath.WalkDir(filepath.Join(d.Path, "objects"), func(path string, file os.DirEntry, err error) error {
		switch ext := filepath.Ext(path); {
		case err != nil || file.IsDir() || ext == objects.IndexExt:
			return err
		case ext == objects.PackExt:
			return d.judge(ctx, stock.RunNice(d.Git().Command(ctx, "index-pack", "--verify", "--threads=2", path)))
		default:
			return verifyTrailer(path, format)
		}
	})
	if err != nil {
		return err
	}
	cmd := d.Git().Command(ctx, "rev-list", "--objects", "--quiet", "--stdin")
	cmd.Stdin = stock.Revisions(tips, nil)
	return d.judge(ctx, stock.RunNice(cmd))
}

// starved matches how Git says that the machine ran short. That may befall every replica at once.
var starved = regexp.MustCompile(`(?i)out of memory|cannot allocate memory|no space left|too many open files|temporarily unavailable`)

// judge takes Git's own refusal for damage, but not its being stopped, starved or broken.
func (d *Dir) judge(ctx context.Context, err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || !exit.Exited() || starved.MatchString(err.Error()) {
		return err
	}
	// Git exits alike for every fault, so see whether it can do what needs no object.
	if stock.Run(d.Git().Command(ctx, "rev-parse", "--git-dir")) != nil {
		return err
	}
	return fmt.Errorf("%w: %w", git.ErrDamaged, err)
}

// verifyTrailer checks a file that ends in its own checksum, as Git's indexes do.
func verifyTrailer(path string, format git.Format) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	sum := format.Checksum()
	if _, err := io.Copy(sum, io.LimitReader(file, info.Size()-int64(format.Size()))); err != nil {
		return err
	}
	trailer, err := io.ReadAll(file)
	if err == nil && !bytes.Equal(trailer, sum.Sum(nil)) {
		return fmt.Errorf("%w: %s has a wrong checksum", git.ErrDamaged, filepath.Base(path))
	}
	return err
}
