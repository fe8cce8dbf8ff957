package gitdir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/store/objects"
)

// Verify checks every object's hash, and that all that tips reach is here. What it finds wraps git.ErrDamaged.
func (d *Dir) Verify(ctx context.Context, tips [][]byte) error {
	err := filepath.WalkDir(filepath.Join(d.Path, "objects"), func(path string, _ os.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != objects.PackExt {
			return err
		}
		return d.judge(ctx, stock.RunNice(d.Git().Command(ctx, "index-pack", "--verify", "--threads=2", path)))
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
