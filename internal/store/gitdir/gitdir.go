// Package gitdir runs stock Git in a throw-away bare repository, which the store has laid out.
package gitdir

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/store/space"
)

// Dir has one view's references, HEAD and objects. Its packs are hard links, so maintenance cannot take them away.
type Dir struct {
	Path    string
	Format  git.Format
	Scratch pack.Scratch
	// Distrust has the packs checked before their next use.
	Distrust func()
	// ScatteredBytes is the size of all packs but the largest. Git looks for deltas only between packs.
	ScatteredBytes uint64
	// Space, unless nil, stops a Git that writes to the folder once the free space falls under Floor.
	Space *space.Meter
	Floor space.Floor
	// Loan, unless nil, holds the packs for which the disk had no room.
	Loan *memory.Loan
}

// Close removes it.
func (d *Dir) Close() error {
	defer d.Loan.Close()
	return os.RemoveAll(d.Path)
}

// Git syncs nothing. The store syncs what it keeps, and more gently.
func (d *Dir) Git() stock.Git { return stock.Git{Dir: d.Path, Config: []string{"core.fsync=none"}} }

// RunOn runs a Git command at low priority on what write gives it, and returns its output.
func (d *Dir) RunOn(ctx context.Context, write func(*bufio.Writer) error, args ...string) (string, error) {
	input, err := os.CreateTemp(d.Path, "input")
	if err != nil {
		return "", err
	}
	defer input.Close()
	w := bufio.NewWriter(io.NewOffsetWriter(input, 0))
	if err := errors.Join(write(w), w.Flush()); err != nil {
		return "", err
	}
	var output strings.Builder
	err = d.watched(ctx, func(ctx context.Context) error {
		cmd := d.Git().Command(ctx, args...)
		cmd.Stdin, cmd.Stdout = input, &output
		return stock.RunNice(cmd)
	})
	return strings.TrimSpace(output.String()), err
}

func (d *Dir) watched(ctx context.Context, work func(context.Context) error) error {
	if d.Space == nil {
		return work(ctx)
	}
	return d.Space.Watch(ctx, d.Floor, work)
}

// WriteID writes a line. Flush returns the first error.
func WriteID(w *bufio.Writer, id git.ID) {
	_, _ = w.Write(append(id.AppendHex(w.AvailableBuffer()), '\n'))
}

// WriteCommitGraph writes one of all that the references reach to path. There is none without commits.
func (d *Dir) WriteCommitGraph(ctx context.Context, path string) error {
	return d.watched(ctx, func(ctx context.Context) error { return d.writeCommitGraph(ctx, path) })
}

func (d *Dir) writeCommitGraph(ctx context.Context, path string) error {
	// Version 2 counts in dates, and never ends after a commit dated 2^64-1.
	graph := stock.Git{Dir: d.Path, Config: []string{"commitGraph.generationVersion=1"}}
	written := filepath.Join(d.Path, "objects", "info", "commit-graph")
	former, _ := os.Stat(written) // There may be none.
	write := func(flag string) *stock.Cmd {
		return graph.Command(ctx, "commit-graph", "write", "--reachable", "--no-progress", flag)
	}
	// The filters of changed paths only speed up some reads. To make them Git visits every path, and a few trees can hold trillions.
	filtered := write("--changed-paths")
	filtered.Limits.CPU = 5*time.Second + time.Duration(stock.SizeOf(d.Path).Objects)*time.Millisecond/4
	err := stock.RunNice(filtered)
	if errors.Is(err, stock.ErrOverLimit) {
		_ = os.Remove(written + ".lock") // There is none unless Git had begun to write.
		err = stock.RunNice(write("--no-changed-paths"))
	}
	if err != nil && !errors.Is(err, stock.ErrOverLimit) {
		return err
	}
	if now, err := os.Stat(written); err == nil && !os.SameFile(former, now) { // The former one may name commits that a prune destroys.
		_ = os.Rename(written, path) // Git does without.
	}
	return nil
}
