package store

import (
	"io"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/store/objects"
)

// Fetch implements replica.View.
func (v *View) Fetch(request *pb.Fetch) (*pb.Fetched, error) { return v.Round(request, fetch.Small) }

// Round is fetch.Round on the view.
func (v *View) Round(request *pb.Fetch, budget fetch.Budget) (*pb.Fetched, error) {
	return fetch.Round(v.h.source(), request, v, budget)
}

// WriteRest is fetch.Write on the view. Stock Git is quick only for what a bitmap covers. It would
// first have to wait for the rest to be repacked, so that does not count against the budget's commits.
func (v *View) WriteRest(out io.Writer, rest *pb.Fetch, budget fetch.Budget) error {
	uncovered := v.h.objects.Where(func(p objects.Pack) bool { return !p.Bitmap }).Size()
	budget.Commits += min(int(uncovered.Objects), budget.Objects) / 3
	return fetch.Write(out, v.h.source(), rest, v, budget)
}

// FetchWhole returns an answer with its pack, or git.ErrLarge. Unless larger is set, the pack fits a message.
func (v *View) FetchWhole(request *pb.Fetch, larger bool) (*pb.Fetched, error) {
	budget := fetch.Small
	if larger {
		budget = inProcess
	}
	return fetch.Answer(v.h.source(), request, v, budget)
}

// TagsOf implements fetch.Refs.
func (v *View) TagsOf(peeled git.ID, each func(tag git.ID)) error {
	return v.h.tables.Tags(peeled, each)
}

// AllTags calls each for every annotated tag under refs/tags/, with the object that it finally points to.
func (v *View) AllTags(each func(tag, peeled git.ID)) error { return v.h.tables.AllTags(each) }

// Holds returns, once each, those of ids that are on a storage id.
func (s *Store) Holds(repo string, storageID uint64, format pb.ObjectFormat, ids [][]byte) ([][]byte, error) {
	set := git.SetOf(ids)
	lacking, err := s.Lacks(repo, storageID, format, set.List())
	for _, id := range lacking {
		delete(set, git.IDOf(id))
	}
	return set.List(), err
}
