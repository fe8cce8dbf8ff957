package browse

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

// MaxBlameBytes is the size of the largest file that is blamed.
const MaxBlameBytes = 16 << 20

func (r *reader) blame(rev object, p path, page page) error {
	if rev.kind != git.Commit {
		return invalid("%s is a %s, not a commit", rev.id, rev.kind)
	}
	id, err := r.expect(rev, p, git.Blob)
	if err != nil {
		return err
	}
	if r.small {
		return git.ErrLarge
	}
	file, err := r.describe(object{id, git.Blob}, MaxBlameBytes)
	if err != nil {
		return err
	}
	if file.Size > MaxBlameBytes {
		return overLimit("a file of more than %d MiB cannot be blamed", MaxBlameBytes>>20)
	}
	count := 0
	for range bytes.Lines(file.Data) {
		count++
	}
	start, end := page.of(count)
	r.endPage(end, count)
	if start == end {
		return nil
	}
	err = r.readGit(nil, r.readBlame, "blame", "--incremental", fmt.Sprintf("-L%d,%d", start+1, end), rev.id.String(), "--", string(p.bytes()))
	r.Blame = joinLines(r.Blame)
	return err
}

// readBlame reads records that start with a line of four fields and end with a file's name.
func (r *reader) readBlame(out *bufio.Reader) error {
	var lines *pb.Browsed_Lines
	for {
		line, err := out.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		name, isLast := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "filename ")
		switch {
		case err != nil:
		case lines == nil:
			lines, err = r.parseLines(line)
		case isLast:
			if strings.HasPrefix(name, `"`) {
				name, err = strconv.Unquote(name) // Git's escapes are among Go's.
			}
			lines.OriginalPath = []byte(name)
			r.Blame, lines = append(r.Blame, lines), nil
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) parseLines(line string) (*pb.Browsed_Lines, error) {
	lines := &pb.Browsed_Lines{}
	var id []byte
	_, err := fmt.Sscanf(line, "%x %d %d %d", &id, &lines.OriginalLine, &lines.Line, &lines.Count)
	if err != nil {
		return nil, fmt.Errorf("git blame printed %.100q: %w", line, err)
	}
	lines.Commit, err = r.list(git.IDOf(id))
	return lines, err
}

// joinLines puts runs in order, and joins those that Git found in pieces.
func joinLines(runs []*pb.Browsed_Lines) (joined []*pb.Browsed_Lines) {
	slices.SortFunc(runs, func(a, b *pb.Browsed_Lines) int { return cmp.Compare(a.Line, b.Line) })
	var last *pb.Browsed_Lines
	for _, run := range runs {
		if last != nil && last.Commit == run.Commit && last.OriginalLine+last.Count == run.OriginalLine && bytes.Equal(last.OriginalPath, run.OriginalPath) {
			last.Count += run.Count
		} else {
			joined, last = append(joined, run), run
		}
	}
	return joined
}
