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

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// MaxBlameBytes is the size of the largest file that is blamed.
const MaxBlameBytes = 16 << 20

// blameGitBytes is the memory that git blame gets. It looks for a rename among all the files that a commit
// removed, and a few trees can name a billion. Which commits it will look at is not known beforehand.
const blameGitBytes = 512 << 20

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
	count, err := r.countLines(id)
	if err != nil {
		return err
	}
	start, end := page.of(count)
	r.endPage(end, count)
	if start == end {
		return nil
	}
	runs, err := r.runBlame(p, fmt.Sprintf("-L%d,%d", start+1, end), rev.id.String())
	if err == nil {
		err = r.checkOrigins(rev, p, runs)
	}
	if err != nil {
		return err
	}
	return r.listRuns(joinRuns(runs))
}

func (r *reader) runBlame(p path, args ...string) ([]run, error) {
	r.gitBytes = blameGitBytes
	b := &blamed{r: r, paths: map[string][]byte{}}
	err := r.readGit(nil, b.read, slices.Concat([]string{"blame", "--incremental"}, args, []string{"--", string(p.bytes())})...)
	return b.runs, err
}

func (r *reader) countLines(id git.ID) (count int, _ error) {
	size, err := r.sizeOver(id, MaxBlameBytes)
	if err != nil {
		return 0, err
	}
	if size > MaxBlameBytes {
		return 0, overLimit("a file of more than %d MiB cannot be blamed", MaxBlameBytes>>20)
	}
	err = r.visitAs(id, git.Blob, func(file pack.Buffer) error {
		for range bytes.Lines(file.Data) {
			count++
		}
		return nil
	})
	return count, err
}

// run is consecutive lines, and the commit that wrote them.
type run struct {
	*pb.Browsed_Lines
	commit git.ID
}

// blamed is what git blame has printed.
type blamed struct {
	r    *reader
	runs []run
	// paths has one copy of each original path, by Git's spelling of it.
	paths map[string][]byte
}

// read reads records that start with a line of four fields and end with a file's name.
func (b *blamed) read(out *bufio.Reader) error {
	for starts := true; ; {
		line, long, err := readLineStart(out)
		if errors.Is(err, io.EOF) {
			return nil
		}
		name, ends := strings.CutPrefix(line, "filename ")
		switch {
		case err != nil:
		case starts:
			err = b.start(line)
		case ends && long:
			err = overLimit("the file once had a path of more than %d bytes", MaxPathBytes)
		case ends:
			err = b.end(name)
		}
		if err != nil {
			return err
		}
		starts = ends
	}
}

// readLineStart reads a line, and returns no more of it than the buffer holds. A commit's subject can have 64 MiB.
func readLineStart(out *bufio.Reader) (line string, long bool, err error) {
	start, err := out.ReadSlice('\n')
	line = string(bytes.TrimSuffix(start, []byte("\n")))
	for errors.Is(err, bufio.ErrBufferFull) {
		long = true
		_, err = out.ReadSlice('\n')
	}
	return line, long, err
}

func (b *blamed) start(line string) error {
	lines := &pb.Browsed_Lines{}
	var id []byte
	if _, err := fmt.Sscanf(line, "%x %d %d %d", &id, &lines.OriginalLine, &lines.Line, &lines.Count); err != nil {
		return fmt.Errorf("git blame printed %.100q: %w", line, err)
	}
	b.runs = append(b.runs, run{lines, git.IDOf(id)})
	return b.r.hold(itemBytes)
}

func (b *blamed) end(spelling string) (err error) {
	if b.paths[spelling] == nil {
		name := spelling
		if strings.HasPrefix(name, `"`) {
			name, err = strconv.Unquote(name) // Git's escapes are among Go's.
		}
		b.paths[spelling], err = []byte(name), cmp.Or(err, b.r.hold(len(spelling)+len(name)))
	}
	b.runs[len(b.runs)-1].OriginalPath = b.paths[spelling]
	return err
}

// joinRuns puts runs in order, and joins those that Git found in pieces.
func joinRuns(runs []run) (joined []run) {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.Line, b.Line) })
	var last run
	for _, next := range runs {
		if last.commit == next.commit && last.OriginalLine+last.Count == next.OriginalLine &&
			bytes.Equal(last.OriginalPath, next.OriginalPath) {
			last.Count += next.Count
		} else {
			joined, last = append(joined, next), next
		}
	}
	return joined
}

// listRuns puts runs and their commits in the answer, until the page is full.
func (r *reader) listRuns(runs []run) (err error) {
	for i := 0; i < len(runs) && err == nil; i++ {
		if r.listedBytes >= MaxPageBytes {
			r.MoreAfter = runs[i].Line - 1
			break
		}
		runs[i].Commit, err = r.list(runs[i].commit)
		r.Blame, r.listedBytes = append(r.Blame, runs[i].Browsed_Lines), r.listedBytes+runs[i].SizeVT()
	}
	return err
}
