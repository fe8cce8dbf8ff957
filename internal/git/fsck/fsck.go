// Package fsck decides whether an object may be stored. It refuses what Git
// cannot parse and what endangers a checkout, as git fsck --strict does, and
// accepts the harmless oddities of old histories, which Tolerated lists.
//
// Replicas vote on these verdicts: a change to one needs a new protocol.RulesVersion.
package fsck

import (
	"bytes"
	"errors"
	"fmt"

	"quorate/internal/git"
)

// Tolerated names the complaints of git fsck --strict that are no reason to refuse an object.
var Tolerated = []string{
	"badDate", "badDateOverflow", "badEmail", "badFilemode", "badName", "badTagName", "badTimezone",
	"missingEmail", "missingNameBeforeEmail", "missingSpaceBeforeDate", "missingSpaceBeforeEmail",
	"missingTaggerEntry", "multipleAuthors", "nulInCommit", "zeroPaddedDate", "zeroPaddedFilemode",
}

const maxNameBytes = 4096

// Link is a reference from one object to another.
type Link struct {
	ID   git.ID
	Kind git.Kind
	// Role is what Git would take the blob for, which Blob must then check.
	Role Role
}

// Object checks an object and calls each for those that it refers to. Base may
// be a tree that is checked too: the entries that the two share are then left
// out. Errors begin with Git's name for the fault.
func Object(format git.Format, object git.Object, base []byte, each func(Link)) error {
	switch object.Kind {
	case git.Commit:
		return commit(format, object.Data, each)
	case git.Tree:
		return tree(format, object.Data, base, each)
	case git.Tag:
		if err := Links(format, object, nil, each); err != nil {
			return err
		}
		return header(object.Data)
	default:
		return nil
	}
}

func header(data []byte) error {
	lines, _, hasBody := bytes.Cut(data, []byte("\n\n"))
	if bytes.IndexByte(lines, 0) >= 0 {
		return errors.New("nulInHeader: the header holds a NUL")
	}
	if !hasBody && !bytes.HasSuffix(data, []byte("\n")) {
		return errors.New("unterminatedHeader: the header does not end")
	}
	return nil
}

func commit(format git.Format, data []byte, each func(Link)) error {
	headers, err := commitLinks(format, data, each)
	if err != nil {
		return err
	}
	rest := headers
	for bytes.HasPrefix(rest, []byte("author ")) {
		_, rest, _ = bytes.Cut(rest, []byte("\n"))
	}
	if len(rest) == len(headers) {
		return errors.New("missingAuthor: expected an author line")
	}
	if !bytes.HasPrefix(rest, []byte("committer ")) {
		return errors.New("missingCommitter: expected a committer line")
	}
	return header(data)
}

func tree(format git.Format, data, base []byte, each func(Link)) error {
	// Size is that of base with the changes made, which data has if all of it parses.
	size, sameNames := len(base), true
	for was, e := range format.Changes(base, data) {
		size += len(e.Raw) - len(was.Raw)
		sameNames = sameNames && was.Exists() && e.Exists()
		if !e.Exists() {
			continue
		}
		role, err := entry(e)
		if err != nil {
			return fmt.Errorf("%w %.100q", err, e.Name())
		}
		if e.Kind() != git.None {
			each(Link{ID: e.ID(), Kind: e.Kind(), Role: role})
		}
	}
	if sameNames && size == len(data) {
		return nil
	}
	if name, err := Order(format, data); err != nil {
		return fmt.Errorf("%w %.100q", err, name)
	}
	return nil
}

// Order checks that a tree parses, is sorted and holds no name twice. With an
// error it returns the name at fault.
func Order(format git.Format, data []byte) ([]byte, error) {
	var previous git.Entry
	var last []byte
	// A file "a" sorts before "a.txt", and a folder "a" after it. These files,
	// each named by the start of the next, may yet meet their folder.
	var open [][]byte
	c := format.Entries(data)
	for ; c.Exists(); c.Next() {
		name := c.Name()
		if previous.Exists() {
			if len(name) > len(last) && name[len(last)] < '/' && bytes.HasPrefix(name, last) {
				open = append(open, last)
			}
			for len(open) > 0 && !bytes.HasPrefix(name, open[len(open)-1]) {
				open = open[:len(open)-1]
			}
			if bytes.Equal(name, last) || len(open) > 0 && len(name) == len(open[len(open)-1]) {
				return name, errors.New("duplicateEntries: two entries are named")
			}
			if previous.Compare(c.Entry) >= 0 {
				return name, errors.New("treeNotSorted: out of order at")
			}
		}
		previous, last = c.Entry, name
	}
	if len(c.Rest) > 0 {
		return last, errors.New("badTree: cannot be parsed after")
	}
	return nil, nil
}

func entry(e git.Entry) (Role, error) {
	name := e.Name()
	switch {
	case len(bytes.TrimLeft(e.ID().Bytes(), "\x00")) == 0:
		return 0, errors.New("nullSha1: a zero id for")
	case len(name) > maxNameBytes:
		return 0, errors.New("largePathname: a name longer than 4096 bytes,")
	case bytes.IndexByte(name, '/') >= 0:
		return 0, errors.New("fullPathname: a slash in")
	case string(name) == ".":
		return 0, errors.New("hasDot: an entry named")
	case string(name) == "..":
		return 0, errors.New("hasDotdot: an entry named")
	}
	role, isDotGit := classify(name)
	if e.IsSymlink() {
		role &^= Attributes // Git does not follow this link.
	}
	switch {
	case isDotGit:
		return 0, errors.New("hasDotgit: a checkout would take for .git the entry")
	case role != 0 && e.IsSymlink():
		return 0, errors.New("gitmodulesSymlink: a symbolic link named")
	case role&Modules != 0 && e.Kind() != git.Blob:
		return 0, errors.New("gitmodulesBlob: something other than a file is named")
	case role != 0 && e.Kind() != git.Blob:
		return 0, errors.New("gitattributesBlob: something other than a file is named")
	}
	return role, nil
}
