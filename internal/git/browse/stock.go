package browse

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// GitTimeout bounds one run of stock Git, other than for an archive.
const GitTimeout = time.Minute

// git returns a way to run stock Git on the repository's objects. It knows no references, so none can leak.
func (r *reader) git() (stock.Git, error) {
	if r.small {
		return stock.Git{}, git.ErrLarge
	}
	if r.dir == "" {
		dir, remove, err := r.gitDir()
		if err != nil {
			return stock.Git{}, err
		}
		r.dir = dir
		r.cleanup = append(r.cleanup, func() { _ = remove.Close() }) // What stays is removed at the next start.
	}
	return stock.Git{
		Dir: r.dir, Env: []string{"GIT_LITERAL_PATHSPECS=1"},
		// A larger file is streamed, and is binary to a diff.
		Config: []string{"core.fsync=none", "core.bigFileThreshold=32m"},
	}, nil
}

func (r *reader) gitDir() (string, io.Closer, error) {
	if r.writes || len(r.repo.Pushed) > 0 {
		return r.repo.GitDir()
	}
	return r.repo.SharedGitDir(r.needs)
}

// readGit runs Git, and gives read what it prints. If read leaves some of that unread, Git is stopped.
func (r *reader) readGit(input io.Reader, read func(*bufio.Reader) error, args ...string) error {
	g, err := r.git()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, GitTimeout)
	defer cancel()
	output, printed := io.Pipe()
	cmd := g.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = input, printed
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
		ended.Wait()
		return reading
	}
	ended.Wait()
	switch {
	case running == nil:
		return reading
	case r.ctx.Err() == nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return overLimit("git %s did not end within %v", args[0], GitTimeout)
	default:
		return running
	}
}
