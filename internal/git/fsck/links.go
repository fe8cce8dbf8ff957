package fsck

import (
	"bytes"
	"errors"

	"quorate/internal/git"
)

// Links is Object for a history that is imported as it is. Like a clone by stock Git, it refuses
// only what cannot be parsed. No link has a role, so no blob is checked either.
func Links(format git.Format, object git.Object, base []byte, each func(Link)) error {
	switch object.Kind {
	case git.Commit:
		_, err := commitLinks(format, object.Data, each)
		return err
	case git.Tree:
		size := len(base)
		for was, e := range format.Changes(base, object.Data) {
			size += len(e.Raw) - len(was.Raw)
			if e.Exists() && e.Kind() != git.None {
				each(Link{ID: e.ID(), Kind: e.Kind()})
			}
		}
		if size != len(object.Data) {
			return errors.New("badTree: cannot be parsed")
		}
	case git.Tag:
		tag, ok := format.ParseTag(object.Data)
		if !ok {
			return errors.New("badTag: no valid object, type and tag lines")
		}
		each(Link{ID: tag.Target, Kind: tag.Kind})
	}
	return nil
}

// commitLinks returns what follows a commit's parents.
func commitLinks(format git.Format, data []byte, each func(Link)) ([]byte, error) {
	c, ok := format.ParseCommit(data)
	if !ok {
		return nil, errors.New("badCommit: no valid tree and parent lines")
	}
	each(Link{ID: c.Tree, Kind: git.Tree})
	for parent := range c.Parents() {
		each(Link{ID: parent, Kind: git.Commit})
	}
	return c.Rest, nil
}

// Ending refuses a commit or a tag that ends sooner than Git's parser allows. The rules before version 3 let an import bring those.
func Ending(format git.Format, object git.Object) error {
	switch object.Kind {
	case git.Commit:
		if c, _ := format.ParseCommit(object.Data); len(c.Rest) == 0 {
			return errors.New("badCommit: nothing follows its tree and parents")
		}
	case git.Tag:
		if _, name, _ := bytes.Cut(object.Data, []byte("\ntag ")); !bytes.Contains(name, []byte("\n")) {
			return errors.New("badTag: its tag line does not end")
		}
	}
	return nil
}
