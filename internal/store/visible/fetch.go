package visible

import (
	"context"
	"errors"
	"maps"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/fetch"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Round is fetch.Round. It answers as if what the reader may not have were not stored.
func Round(v Replica, request *pb.Fetch, budget fetch.Budget, unreached ReachTest) (*pb.Fetched, error) {
	meta := v.Meta()
	hides := hidesFrom(meta, request)
	if !hides && !protocol.IsFork(meta) && !request.Confined {
		return fetch.Round(v.Source(), request, v, budget)
	}
	repo := v.Browsable(!hides)
	repo.Shallows = git.IDsOf(request.Shallows)
	refused, err := withheld(v, repo.With(browse.AllObjects), request.Wants, hides, request.Confined, budget, unreached)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(request.Wants, refused.Has); i >= 0 {
		return &pb.Fetched{Unknown: request.Wants[i]}, nil
	}
	// Deepening sends the parents of shallow commits, so those are checked too. An unknown one is ordinary, and can only be a commit.
	refused, err = withheld(v, repo.With(browse.AllCommits), request.Shallows, hides, request.Confined && len(fetch.Unshallowed(request)) > 0, budget, unreached)
	if err != nil {
		return nil, err
	}
	// Deltas against a have would show what it holds. And a have that leads to a withheld commit does not say what the reader has.
	request = request.CloneVT()
	request.Shallows = slices.DeleteFunc(request.Shallows, refused.Has)
	if request.Haves, err = reachedCommits(repo, request.Haves, unreached); err != nil {
		return nil, err
	}
	if request.IncludeTag && hides && protocol.MayHideTags(meta.GetSettings()) {
		request.IncludeTag, request.IncludeVisibleTags = false, true
	}
	return fetch.Round(v.Source(), request, visibleRefs{v, repo.Hidden}, budget)
}

func hidesFrom(meta *pb.Meta, request *pb.Fetch) bool {
	return !request.SeeHidden && len(meta.GetSettings().GetHiddenFromFetch()) > 0
}

// ConfirmUnknown returns an error if only damage has made a want unknown: a reference that the reader sees leads to it, and it is not stored.
// It asks in that order, so that an object which is withheld is refused as quickly as one that is absent.
func ConfirmUnknown(v Replica, request *pb.Fetch, want git.ID, unreached ReachTest) error {
	repo := v.Browsable(!hidesFrom(v.Meta(), request)).With(browse.AllCommits)
	left, err := unreached(repo, []git.ID{want})
	switch {
	case errors.Is(err, stock.ErrOverLimit): // The references' values have been looked at all the same.
		return nil
	case err != nil || len(left) > 0:
		return err
	}
	if held, err := v.Source().Has(want); held || err != nil {
		return err
	}
	return git.Absent(want)
}

// withheld returns those of ids that the reader may not have, whether they are stored or not.
func withheld(v Replica, repo *browse.Repo, ids [][]byte, hides, confined bool, budget fetch.Budget, unreached ReachTest) (git.IDSet, error) {
	var foreign, gone []git.ID
	var err error
	if hides || protocol.IsFork(v.Meta()) {
		foreign, err = unreached(repo, slices.Collect(maps.Keys(git.SetOf(ids))))
	}
	if err == nil && !hides { // A replaced value does not say whether its reference was hidden.
		foreign, err = beyondReplaced(v, repo, foreign, unreached)
	}
	if err == nil && !hides && confined {
		gone, err = goneOf(v, repo, git.SetOf(ids), budget, unreached)
	}
	return git.SetOf(git.RawIDs(append(foreign, gone...))), err
}

// ReachTest returns, in order, those of ids that no visible reference reaches.
type ReachTest func(repo *browse.Repo, ids []git.ID) ([]git.ID, error)

// AnyReach is the ReachTest that goes however far it must.
func AnyReach(ctx context.Context) ReachTest {
	return func(repo *browse.Repo, ids []git.ID) ([]git.ID, error) { return repo.Unreached(ctx, ids) }
}

// reachedCommits returns those of raw that are commits which a visible reference reaches.
func reachedCommits(repo *browse.Repo, raw [][]byte, unreached ReachTest) ([][]byte, error) {
	ids := slices.DeleteFunc(git.IDsOf(raw), func(id git.ID) bool { return len(id.Bytes()) != repo.Source.Format().Size() })
	others, err := unreached(repo.With(browse.AllCommits), ids)
	if err != nil {
		return nil, err
	}
	var commits []git.ID
	for _, id := range ids {
		if _, found := slices.BinarySearchFunc(others, id, git.ID.Compare); found {
			continue // It is not looked up, as that is slower if it is absent.
		}
		if kind, err := repo.Source.Kind(id); err != nil {
			return nil, err
		} else if kind == git.Commit {
			commits = append(commits, id)
		}
	}
	return git.RawIDs(commits), nil
}

// visibleRefs is the references without those for which hidden, unless it is nil, holds.
type visibleRefs struct {
	fetch.Refs
	hidden func(ref string) bool
}

func (r visibleRefs) Ref(name string) ([]byte, error) {
	if r.hidden != nil && r.hidden(name) {
		return nil, nil
	}
	return r.Refs.Ref(name)
}
