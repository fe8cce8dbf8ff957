package browse

import (
	"context"

	"quorate/internal/git"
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
