// Package gitdir runs stock Git in a throw-away bare repository, which the store has laid out.
package gitdir

import (
	"bufio"
	"context"
	"errors"
	"fmt"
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
	return d.watched(ctx, func(ctx context.Context) error { return d.writeCommitGraph(ctx, path, filtersPerRun) })
}

// filtersPerRun bounds Git's memory, which grows by about 3 KB for each filter that it makes. The next run reads those from the file.
const filtersPerRun = 100_000

func (d *Dir) writeCommitGraph(ctx context.Context, path string, filtersPerRun int64) error {
	// Version 2 counts in dates, and never ends after a commit dated 2^64-1.
	graph := stock.Git{Dir: d.Path, Config: []string{"commitGraph.generationVersion=1"}}
	written := filepath.Join(d.Path, "objects", "info", "commit-graph")
	former, _ := os.Stat(written) // There may be none.
	write := func(flags ...string) *stock.Cmd {
		return graph.Command(ctx, append([]string{"commit-graph", "write", "--reachable", "--no-progress"}, flags...)...)
	}
	latest := func() (bytes int64, isNew bool) {
		now, err := os.Stat(written)
		if err != nil {
			return 0, false
		}
		return now.Size(), !os.SameFile(former, now)
	}
	// The filters of changed paths only speed up some reads. To make them Git visits every path, and a few trees can hold trillions.
	objects := int64(stock.SizeOf(d.Path).Objects)
	var err error
	for left, more := 5*time.Second+time.Duration(objects)*time.Millisecond/4, true; more; {
		before, _ := latest()
		filtered := write("--changed-paths", fmt.Sprint("--max-new-filters=", filtersPerRun))
		filtered.Limits.CPU = left
		if err = stock.RunNice(filtered); err != nil {
			break
		}
		after, _ := latest()
		left -= filtered.ProcessState.UserTime() + filtered.ProcessState.SystemTime()
		more = left > 0 && objects > filtersPerRun && (after-before >= filtersPerRun || after < before) // A filter takes at least a byte.
	}
	if _, isNew := latest(); errors.Is(err, stock.ErrOverLimit) && !isNew {
		_ = os.Remove(written + ".lock") // There is none unless Git had begun to write.
		err = stock.RunNice(write("--no-changed-paths"))
	}
	if err != nil && !errors.Is(err, stock.ErrOverLimit) {
		return err
	}
	if _, isNew := latest(); isNew { // The former one may name commits that a prune destroys.
		_ = os.Rename(written, path) // Git does without.
	}
	return nil
}
