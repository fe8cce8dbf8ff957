package graph

import (
	"bytes"

	"quorate/internal/git"
)

const (
	// maxKeptHeaderBytes bounds one Headers. It has room for about 40,000 usual commits.
	maxKeptHeaderBytes = 16 << 20
	// headerOverheadBytes is what a header takes besides its text.
	headerOverheadBytes = 100
)

// Headers is a source for a series of walks that overlap. It keeps the commits that
// it has read, so most are read once, and gives them without their messages.
type Headers struct {
	git.Source
	kept      map[git.ID][]byte
	keptBytes int
}

// Read implements git.Source.
func (h *Headers) Read(id git.ID) (git.Object, error) {
	if header, found := h.kept[id]; found {
		return git.Object{Kind: git.Commit, Data: header}, nil
	}
	object, err := h.Source.Read(id)
	if err != nil || object.Kind != git.Commit {
		return object, err
	}
	if end := bytes.Index(object.Data, []byte("\n\n")); end >= 0 {
		object.Data = bytes.Clone(object.Data[:end+2])
	}
	if h.kept == nil || h.keptBytes > maxKeptHeaderBytes {
		h.kept, h.keptBytes = map[git.ID][]byte{}, 0
	}
	h.kept[id] = object.Data
	h.keptBytes += len(object.Data) + headerOverheadBytes
	return object, nil
}
