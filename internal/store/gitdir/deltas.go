package gitdir

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"strings"

	"quorate/internal/git/stock"
)

// HasBigDelta reports whether an object is stored as a delta that Git, within its limits, could not make again.
func (d *Dir) HasBigDelta(ctx context.Context) (bool, error) {
	listing, output := io.Pipe()
	defer listing.Close()
	cmd := d.Git().Command(ctx, "cat-file", "--batch-all-objects", "--unordered", "--buffer", "--batch-check=%(objectsize) %(deltabase)")
	cmd.Stdout = output
	go func() { output.CloseWithError(stock.RunNice(cmd)) }()
	found, lines := false, bufio.NewScanner(listing)
	for lines.Scan() {
		number, base, _ := strings.Cut(lines.Text(), " ")
		size, _ := strconv.ParseUint(number, 10, 64) // Git's repack meets an object that it cannot read again.
		found = found || size > stock.BigFileBytes && strings.Trim(base, "0") != ""
	}
	return found, lines.Err()
}
