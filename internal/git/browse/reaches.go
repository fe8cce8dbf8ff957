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

// Boundary returns the newest of the commits that both some stored wants and some haves reach. As haves they leave out the same commits,
// and a walk does not have to pass all that lies between. It returns git.ErrLarge if the wants reach more than so many others.
func (repo *Repo) Boundary(ctx context.Context, wants, haves []git.ID, most int) ([]git.ID, error) {
	r := repo.newReader(ctx)
	defer r.Close()
	defer r.chargeIndex()
	wanted, err := r.commitsAmong(wants)
	var had []graph.Commit
	if err == nil {
		had, err = r.commitsAmong(haves)
	}
	if errors.Is(err, stock.ErrOverLimit) {
		return nil, git.ErrLarge
	} else if err != nil {
		return nil, r.source.Explain(err)
	}
	history := r.history()
	theirs, met := history.NewSet(), history.NewSet()
	for _, c := range had {
		history.Spread(&theirs, c, 0)
	}
	var boundary []git.ID
	for pending := wanted; len(pending) > 0; {
		c := pending[len(pending)-1]
		switch pending = pending[:len(pending)-1]; {
		case !met.Add(c):
		case theirs.Has(c):
			boundary = append(boundary, history.ID(c))
		case most == 0:
			return nil, git.ErrLarge
		default:
			pending, most = history.AppendParents(pending, c), most-1
		}
	}
	return boundary, nil
}

// commitsAmong returns the commits that stored objects are, or are tags of.
func (r *reader) commitsAmong(ids []git.ID) (commits []graph.Commit, _ error) {
	for _, id := range ids {
		o, err := r.stored(id)
		if err != nil {
			return nil, err
		} else if o.kind != git.Commit && o.kind != git.Tag {
			continue
		}
		if c, found, err := r.commitOf(id); err != nil {
			return nil, err
		} else if found {
			commits = append(commits, c)
		}
	}
	return commits, nil
}
