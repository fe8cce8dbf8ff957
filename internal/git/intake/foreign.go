package intake

import (
	"errors"
	"slices"

	"quorate/internal/git"
)

// A fork stores objects that are not its own. A delta can copy any bytes of such an object to where a
// refusal quotes them, or makes them known by a hash. So a push that has read one is told only that it is missing.

// Foreign returns those of some stored objects that a repository must seem not to have.
type Foreign func(ids []git.ID) ([]git.ID, error)

// First returns the first foreign one of ids, or the zero ID. A nil Foreign finds none.
func (f Foreign) First(ids []git.ID) (git.ID, error) {
	if f == nil || len(ids) == 0 {
		return git.ID{}, nil
	}
	foreign, err := f(slices.Clone(ids))
	slices.SortFunc(foreign, git.ID.Compare)
	for _, id := range ids {
		if _, found := slices.BinarySearchFunc(foreign, id, git.ID.Compare); found {
			return id, err
		}
	}
	return git.ID{}, err
}

// conceal returns a *git.Missing if the job has read a foreign object, and otherwise its result. A fault of the replica stays as it is.
func (j *job) conceal(foreign Foreign, result error) error {
	if foreign == nil || result != nil && !errors.As(result, new(*git.Rejection)) && !errors.As(result, new(*git.Missing)) {
		return result
	}
	read, err := j.storedRead()
	if err != nil {
		return err
	}
	id, err := foreign.First(read)
	switch {
	case err != nil:
		return err
	case id.IsZero():
		return result
	default:
		return &git.Missing{IDs: [][]byte{id.Append(nil)}}
	}
}

// bases returns the stored objects that deltas were applied to. The scan has set their order, so none's content bears on which comes first.
func (j *job) bases() (ids []git.ID) {
	for i := range j.slots.all {
		if s := &j.slots.all[i]; s.borrowed {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// storedRead returns the bases, and then the stored blobs whose role has their content checked.
func (j *job) storedRead() ([]git.ID, error) {
	ids := j.bases()
	for i := range j.slots.all {
		if s := &j.slots.all[i]; s.role != 0 && s.item == 0 {
			if stored, err := j.source.Has(s.id); err != nil {
				return nil, err
			} else if stored {
				ids = append(ids, s.id)
			}
		}
	}
	return ids, nil
}

// Bases returns the stored objects on which the deltas of an inline pack rest.
func (c *Checked) Bases() []git.ID { return c.bases }
