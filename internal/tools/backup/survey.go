package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/stock"
)

// maxOddities is how many odd objects of one repository are named.
const maxOddities = 10

// beginSurvey looks, while they are being sent, at the objects that wants reach and haves do not.
// Tell waits for that, and tells the user what it found. Stop must be called in any case.
func (i *importer) beginSurvey(ctx context.Context, from local, wants, haves []string) (tell func() error, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running errgroup.Group
	var notes []string
	format := i.format
	running.Go(func() (err error) {
		notes, err = from.survey(ctx, format, wants, haves)
		return err
	})
	tell = func() error {
		err := running.Wait()
		for _, note := range notes {
			i.note(i.name, "%s", note)
		}
		return err
	}
	return tell, func() { cancel(); _ = running.Wait() }
}

// survey says what is odd about those objects.
func (l local) survey(ctx context.Context, format git.Format, wants, haves []string) (notes []string, _ error) {
	if len(wants) == 0 {
		return nil, nil
	}
	haves, err := l.holds(ctx, haves)
	if err != nil {
		return nil, err
	}
	listing, endListing := l.stream(ctx, bytes.NewReader(revisions(wants, haves)),
		"rev-list", "--stdin", "--objects", "--no-object-names", "--filter=blob:none", "--missing=allow-any")
	odd, roles := 0, map[string]fsck.Role{}
	report := func(kind git.Kind, id string, fault error) {
		if fault == nil {
			return
		}
		odd++
		if odd <= maxOddities {
			notes = append(notes, fmt.Sprintf("brought in %s %s, which a push would be refused for: %v", kind, id, fault))
		}
	}
	err = l.read(ctx, listing, func(id string, object git.Object) {
		report(object.Kind, id, fsck.Object(format, object, nil, func(link fsck.Link) {
			if link.Role != 0 {
				roles[link.ID.String()] |= link.Role
			}
		}))
	})
	if err = errors.Join(err, endListing()); err == nil && len(roles) > 0 {
		err = l.read(ctx, bytes.NewReader(revisions(slices.Sorted(maps.Keys(roles)), nil)), func(id string, blob git.Object) {
			report(git.Blob, id, fsck.Blob(roles[id], blob.Data))
		})
	}
	if odd > maxOddities {
		notes = append(notes, fmt.Sprintf("there are %d more such objects; git fsck lists them", odd-maxOddities))
	}
	return notes, err
}

// read calls each for the objects whose ids are the lines of a text. An object's data lasts until each returns.
func (l local) read(ctx context.Context, ids io.Reader, each func(id string, object git.Object)) error {
	out, end := l.stream(ctx, ids, "cat-file", "--batch", "--buffer")
	return errors.Join(readBatch(bufio.NewReaderSize(out, 64<<10), each), end())
}

// stream starts Git, and returns its output. End stops reading that, and waits for Git.
func (l local) stream(ctx context.Context, in io.Reader, args ...string) (_ io.Reader, end func() error) {
	out, pipe := io.Pipe()
	cmd := l.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = in, pipe
	var running errgroup.Group
	running.Go(func() error {
		defer pipe.Close()
		return stock.Run(cmd)
	})
	return out, func() error { return errors.Join(out.Close(), running.Wait()) }
}

func readBatch(in *bufio.Reader, each func(id string, object git.Object)) error {
	kinds := map[string]git.Kind{"commit": git.Commit, "tree": git.Tree, "blob": git.Blob, "tag": git.Tag}
	for data := []byte(nil); ; {
		line, err := in.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if strings.HasSuffix(line, " missing\n") { // A partial repository lacks only files that were imported before.
			continue
		}
		id, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		kind, digits, _ := strings.Cut(rest, " ")
		size, err := strconv.Atoi(digits)
		if err != nil {
			return fmt.Errorf("git cat-file answered %q", line)
		}
		data = slices.Grow(data[:0], size+1)[:size+1]
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		each(id, git.Object{Kind: kinds[kind], Data: data[:size]})
	}
}
