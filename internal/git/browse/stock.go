package browse

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// GitTimeout bounds one run of stock Git, other than for an archive.
const GitTimeout = time.Minute

// A file of over bigFileBytes is streamed, and is binary to a diff.
const bigFileBytes = 32 << 20

// git returns a way to run stock Git on the repository's objects. It knows no references but those of showRefs, so none can leak.
func (r *reader) git() (stock.Git, error) {
	if r.small {
		return stock.Git{}, git.ErrLarge
	}
	if r.dir == "" {
		open := func() (string, Dir, error) { return r.repo.SharedGitDir(r.needs) }
		if len(r.repo.Pushed) > 0 {
			open = r.repo.GitDir
		}
		if err := r.openDir(open); err != nil {
			return stock.Git{}, err
		}
	}
	dir, err := filepath.Abs(r.dir) // Git may run in the work tree.
	return stock.Git{
		// One line of .gitattributes can have Git make gigabytes of a small file.
		Dir: dir, Env: []string{"GIT_LITERAL_PATHSPECS=1", "GIT_ALLOC_LIMIT=1g"},
		Config: []string{"core.fsync=none", "core.bigFileThreshold=" + strconv.Itoa(bigFileBytes)},
	}, err
}

func (r *reader) openDir(open func() (string, Dir, error)) error {
	if err := r.unlessMisled(r.ctx, nil); err != nil {
		return err
	}
	objects, packs, err := open()
	if err != nil {
		return err
	}
	r.dir, r.packs, r.verified = objects, packs, false
	r.cleanup = append(r.cleanup, func() { _ = packs.Close() }) // What stays is removed at the next start.
	if !r.writes {
		return nil
	}
	if objects, err = filepath.Abs(filepath.Join(objects, "objects")); err != nil {
		return err
	}
	if r.dir, err = r.newGitDir(); err != nil {
		return err
	}
	return writeFile(filepath.Join(r.dir, "objects", "info", "alternates"), []byte(objects+"\n"))
}

// newGitDir makes an empty bare repository that lasts until the answer is closed, and returns its absolute path.
func (r *reader) newGitDir() (string, error) {
	dir, err := os.MkdirTemp(r.source.Scratch.Dir, "git-")
	if err != nil {
		return "", err
	}
	r.cleanup = append(r.cleanup, func() { _ = os.RemoveAll(dir) })
	if err := stock.Init(dir, r.Format(), "refs/heads/main"); err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}

// readGit runs Git, and gives read what it prints. If read leaves some of that unread, Git is stopped.
func (r *reader) readGit(input io.Reader, read func(*bufio.Reader) error, args ...string) error {
	return r.runGit(r.traced, input, read, args)
}

// readGitOnTrees is readGit for a command that suits tracedOnTrees.
func (r *reader) readGitOnTrees(input io.Reader, read func(*bufio.Reader) error, args ...string) error {
	return r.runGit(r.tracedOnTrees, input, read, args, "core.commitGraph=false")
}

func (r *reader) runGit(traced func(*stock.Cmd) *stock.Cmd, input io.Reader, read func(*bufio.Reader) error, args []string, config ...string) error {
	g, err := r.git()
	if err != nil {
		return err
	}
	ctx, cancel := jobs.WithTimeout(r.ctx, GitTimeout)
	defer cancel()
	output, printed := io.Pipe()
	g.Config = append(g.Config, config...)
	cmd := traced(g.Command(ctx, args...))
	cmd.Stdin, cmd.Stdout = input, printed
	if r.gitBytes > 0 {
		cmd.Limits.MemoryBytes = r.gitBytes + itemBytes*stock.SizeOf(r.dir).Objects
	}
	r.workTree.enter(cmd)
	var running error
	var ended sync.WaitGroup
	ended.Go(func() {
		running = stock.RunNice(cmd)
		printed.Close()
	})
	buffered := bufio.NewReaderSize(output, 32<<10)
	reading := read(buffered)
	_, end := buffered.Peek(1)
	if end == nil {
		cancel()
		output.Close()
	}
	ended.Wait()
	switch damage := r.heedComplaints(r.ctx, cmd); {
	case damage != nil:
		return damage
	case end == nil || running == nil:
		return reading
	case r.ctx.Err() == nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded):
		return overLimit("git %s did not end within %v", args[0], GitTimeout)
	default:
		return running
	}
}
