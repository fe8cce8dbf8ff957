package fetch

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/protocol/pb"
)

// Tags calls each for every annotated tag under refs/tags/ that a request may be sent, with the object that it finally points to.
type Tags func(request *pb.Fetch, each func(tag, peeled git.ID)) error

// KnowsFilter reports whether WriteHuge applies a filter.
func KnowsFilter(filter string) bool {
	_, limited := blobLimit(filter)
	return limited || filter == "" || filter == filterNoBlobs || filter == filterNoTrees
}

// blobLimit returns the size from which a filter leaves blobs out, if it is of that form.
func blobLimit(filter string) (bytes uint64, limited bool) {
	number, limited := strings.CutPrefix(strings.ToLower(filter), "blob:limit=")
	digits := strings.TrimRight(number, "kmg")
	bytes, err := strconv.ParseUint(digits, 10, 64)
	return bytes << map[string]int{"k": 10, "m": 20, "g": 30}[number[len(digits):]], limited && err == nil
}

// WriteHuge is Write for any number of objects, with a new walk. It costs a little for each object that is stored, however few
// are sent. A filter that only Git knows is left out, as a reader may be sent more than it asked for.
func WriteHuge(out io.Writer, walk *reach.Walk, rest *pb.Fetch, tags Tags) error {
	walk.Deepest = cmp.Or(map[string]git.Kind{filterNoBlobs: git.Tree, filterNoTrees: git.Commit}[rest.Filter], git.Blob)
	h := huge{walk}
	contents := pack.Contents{Offsets: rest.Offsets}
	if err := h.each(rest.Shallows, git.Commit, h.addTo(&walk.Shallow)); err != nil {
		return err
	}
	if err := h.each(rest.Haves, git.Commit, walk.Add); err != nil {
		return err
	}
	if rest.Thin && rest.Filter == "" { // A reader who filters may lack any base.
		contents.Outside = slices.Clone(walk.Marks)
	}
	if err := h.each(rest.Haves, git.Blob, walk.Add); err != nil { // A delta to one would confirm a guess at a deleted file.
		return err
	}
	theirs := slices.Clone(walk.Marks)
	if err := h.addWants(rest.Wants); err != nil {
		return err
	}
	walk.Marks.Remove(theirs)
	limit, limited := blobLimit(rest.Filter)
	if limited {
		if err := h.dropBlobs(limit); err != nil {
			return err
		}
	}
	if limited || len(theirs) > 0 { // What is wanted by name is sent. A reader who filters lacks some of what its commits reach.
		if err := cmp.Or(h.each(rest.Wants, git.Tree, h.addTo(&walk.Marks)), h.each(rest.Wants, git.Blob, h.addTo(&walk.Marks)),
			h.each(rest.Wants, git.Tag, h.addTaggedBlob)); err != nil {
			return err
		}
	}
	if IncludesTags(rest) {
		if err := h.includeTags(rest, tags); err != nil {
			return err
		}
	}
	contents.Objects = walk.Marks
	return walk.Objects.Send(out, contents)
}

type huge struct{ *reach.Walk }

// each visits those of ids that are stored, and of one kind.
func (h huge) each(ids [][]byte, wanted git.Kind, visit func(git.ID) error) error {
	for _, id := range ids {
		kind, err := kindOf(h.Objects.Source, git.IDOf(id))
		if kind == wanted {
			err = visit(git.IDOf(id))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h huge) addTo(marks *pack.Marks) func(git.ID) error {
	return func(id git.ID) error {
		n, err := h.Objects.Number(id)
		if err == nil {
			marks.Add(n)
		}
		return err
	}
}

func (h huge) addWants(wants [][]byte) error {
	for _, want := range wants {
		if held, err := h.Objects.Source.Has(git.IDOf(want)); !held {
			return cmp.Or[error](err, &git.Missing{IDs: [][]byte{want}})
		}
		if err := h.Add(git.IDOf(want)); err != nil {
			return err
		}
	}
	return nil
}

func (h huge) addTaggedBlob(tag git.ID) error {
	target, kind, err := git.Peel(h.Objects.Source, tag, git.Tag, nil)
	if kind == git.Blob {
		return h.addTo(&h.Marks)(target)
	}
	return h.Objects.Source.Explain(err)
}

// dropBlobs unmarks the blobs of at least so many bytes.
func (h huge) dropBlobs(limit uint64) error {
	var large pack.Marks
	for n := range h.Blobs.From(0) {
		if !h.Marks.Has(n) {
			continue
		}
		id, err := h.Objects.ID(n)
		if err != nil {
			return err
		}
		if size, err := h.Objects.Source.Size(id); err != nil {
			return h.Objects.Source.Explain(err)
		} else if size >= limit {
			large.Add(n)
		}
	}
	h.Marks.Remove(large)
	return nil
}

func (h huge) includeTags(rest *pb.Fetch, tags Tags) error {
	var failure error
	err := tags(rest, func(tag, peeled git.ID) {
		n, err := h.Objects.Number(peeled)
		if err == nil && h.Marks.Has(n) {
			_, _, err = git.Peel(h.Objects.Source, tag, git.Tag, h.addTo(&h.Marks))
		}
		failure = cmp.Or(failure, err)
	})
	return cmp.Or(failure, err)
}
