package visible

import (
	"context"
	"maps"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/fetch"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Round is fetch.Round. It answers as if what the reader may not have were not stored.
func Round(v Replica, request *pb.Fetch, budget fetch.Budget, unreached ReachTest) (*pb.Fetched, error) {
	meta := v.Meta()
	hides := !request.SeeHidden && len(meta.GetSettings().GetHiddenFromFetch()) > 0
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
	var ids, commits []git.ID
	for _, one := range raw {
		if len(one) != repo.Source.Format().Size() {
			continue
		}
		kind, err := repo.Source.Kind(git.IDOf(one))
		if err != nil {
			return nil, err
		}
		if ids = append(ids, git.IDOf(one)); kind == git.Commit {
			commits = append(commits, git.IDOf(one))
		}
	}
	others, err := unreached(repo.With(browse.AllCommits), ids)
	return git.RawIDs(slices.DeleteFunc(commits, func(id git.ID) bool {
		_, found := slices.BinarySearchFunc(others, id, git.ID.Compare)
		return found
	})), err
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
