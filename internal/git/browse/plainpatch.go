package browse

// Most commits change a few text files, for which starting Git and checking what it has read take far longer than the comparison.
// So the node makes those patches itself, to the byte as Git does, and leaves all others to Git.

import (
	"bytes"
	"errors"
	"fmt"

	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/git/diff"
	"quorate/internal/protocol/pb"
)

const (
	// maxPlainBytes bounds the versions of all the files on such a page, with their attributes, and the new trees of a plain merge.
	maxPlainBytes = 2 << 20
	// lineBytes is what each line counts for besides, as the time of a comparison follows the lines.
	lineBytes = 8
	// plainMatchSteps are some milliseconds.
	plainMatchSteps = 1 << 20
)

var errNotPlain = errors.New("this work is for Git")

// patcher makes the patches of one page.
type patcher struct {
	r       *reader
	room    int
	matcher attr.Matcher
	// found has the .gitattributes files by their paths, and parsed those that have been read.
	found  map[string]git.ID
	parsed map[git.ID]attr.File
}

// addPlainPatches gives each of some files its patch, or returns errNotPlain. None of them may have been renamed.
func (r *reader) addPlainPatches(files []*pb.Browsed_File, before, after git.ID) error {
	search := &attributesSearch{r: r, found: map[string]git.ID{}}
	err := search.visit(after, before, "")
	p := &patcher{r: r, room: maxPlainBytes, matcher: attr.Matcher{Steps: plainMatchSteps}, found: search.found, parsed: map[git.ID]attr.File{}}
	if r.small {
		p.room = smallBytes
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = p.patch(files[i])
	}
	return err
}

func (p *patcher) patch(f *pb.Browsed_File) error {
	isQuoted := func(c rune) bool { return c <= ' ' || c > '~' || c == '"' || c == '\\' }
	if bytes.ContainsFunc(f.Path, isQuoted) {
		return errNotPlain
	}
	if err := p.checkAttributes(f.Path); err != nil {
		return err
	}
	var texts [2][]byte
	for i, v := range []version{{object{id: git.IDOf(f.OldId)}, f.OldMode}, {object{id: git.IDOf(f.Id)}, f.Mode}} {
		var err error
		if texts[i], err = p.read(v.id, !v.exists() || v.isFile()); err != nil {
			return err
		}
	}
	hunks, ok := diff.Unify(texts[0], texts[1])
	f.Patch = append(p.header(f, len(hunks.Text) > 0), hunks.Text...)
	f.Additions, f.Deletions = uint32(hunks.Additions), uint32(hunks.Deletions)
	if !ok || len(f.Patch) > MaxPatchBytes {
		return errNotPlain
	}
	return nil
}

// read returns a text that there is room for, or nothing for the zero ID.
func (p *patcher) read(id git.ID, isFile bool) (text []byte, err error) {
	if !isFile {
		return nil, errNotPlain
	} else if id.IsZero() {
		return nil, nil
	}
	size, err := p.r.size(id)
	if err != nil {
		return nil, err
	} else if size > uint64(p.room) {
		return nil, errNotPlain
	}
	text, err = p.r.keep(id, git.Blob)
	p.r.drop(len(text)) // The room bounds it.
	if p.room -= len(text) + lineBytes*bytes.Count(text, []byte("\n")); err == nil && (p.room < 0 || diff.IsBinary(text)) {
		err = errNotPlain
	}
	return text, err
}

// checkAttributes returns errNotPlain if a path has the attribute diff in any form.
func (p *patcher) checkAttributes(path []byte) error {
	if len(p.found) == 0 {
		return nil
	}
	var way []attr.File
	for end := range path {
		if end > 0 && path[end-1] != '/' {
			continue
		}
		id := p.found[string(path[:end])+attr.FileName]
		if _, done := p.parsed[id]; !done {
			text, err := p.read(id, true)
			if p.room -= parsedAttributes * len(text); err != nil {
				return err
			} else if p.room < 0 {
				return errNotPlain
			}
			p.parsed[id] = attr.Parse(text)
		}
		way = append(way, p.parsed[id])
	}
	if states, err := p.matcher.Attributes(way, string(path)); err != nil || states["diff"] != attr.Unspecified {
		return errNotPlain
	}
	return nil
}

func (p *patcher) header(f *pb.Browsed_File, hasHunks bool) []byte {
	text := fmt.Appendf(nil, "diff --git a/%s b/%s\n", f.Path, f.Path)
	from, to, oldID, newID, mode := "a/"+string(f.Path), "b/"+string(f.Path), f.OldId, f.Id, ""
	switch {
	case f.OldMode == "":
		text, from, oldID = fmt.Appendf(text, "new file mode %s\n", f.Mode), "/dev/null", make([]byte, len(newID))
	case f.Mode == "":
		text, to, newID = fmt.Appendf(text, "deleted file mode %s\n", f.OldMode), "/dev/null", make([]byte, len(oldID))
	case f.Mode != f.OldMode:
		text = fmt.Appendf(text, "old mode %s\nnew mode %s\n", f.OldMode, f.Mode)
	default:
		mode = " " + f.Mode
	}
	if !bytes.Equal(oldID, newID) {
		text = fmt.Appendf(text, "index %x..%x%s\n", oldID, newID, mode)
	}
	if hasHunks {
		text = fmt.Appendf(text, "--- %s\n+++ %s\n", from, to)
	}
	return text
}
