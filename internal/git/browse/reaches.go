package browse

import (
	"context"
	"errors"
	"math"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/stock"
)

// Reaches reports whether ancestor is the stored commit tip or one of its ancestors, by the history that is kept in memory.
// Span is the number of generations between the two, which its time follows.
func (repo *Repo) Reaches(ctx context.Context, tip, ancestor git.ID) (reached bool, span int, _ error) {
	r := repo.newReader(ctx)
	defer r.Close()
	defer r.chargeIndex()
	from, err := r.number(tip)
	if err != nil {
		return false, 0, err
	}
	history := r.history()
	to, found := history.Find(ancestor) // With a commit it has all that commit's ancestors.
	if !found {
		return false, 0, nil
	}
	return history.Reaches(from, to), max(int(history.Generation(from))-int(history.Generation(to)), 0), nil
}

// Only is a graph.Repo's, by the history that is kept in memory.
func (repo *Repo) Only(ctx context.Context, tip, other git.ID) ([]git.ID, error) {
	r := repo.newReader(ctx)
	defer r.Close()
	defer r.chargeIndex()
	var from, hidden graph.Commit
	from, err := r.number(tip)
	if err == nil {
		hidden, err = r.number(other)
	}
	if errors.Is(err, stock.ErrOverLimit) {
		return nil, git.ErrLarge
	} else if err != nil {
		return nil, err
	}
	history := r.history()
	only, err := history.Only(from, []graph.Commit{hidden}, math.MaxInt)
	var ids []git.ID
	for c := range only.All() {
		ids = append(ids, history.ID(c))
	}
	return ids, err
}
