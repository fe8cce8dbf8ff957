package intake

import (
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// A repository may store objects that a pusher must not learn of: those of a fork's relatives, and those
// of hidden references. Such an object is foreign. A push that names one without bringing it gets
// exactly the refusal that it would get from a repository that lacks the object.
//
// It is costly to find out which objects are foreign. So a push is first checked against all that is stored.
// If that refuses it, or it has relied on a foreign object, a second check with those masked gives the refusal.
// The second check never accepts a push, as it would store again what is stored already.

// Foreign returns, in order, those of ids that are stored and foreign.
type Foreign func(ids []git.ID) ([]git.ID, error)

// mask hides foreign objects from a source. It needs to hide only those that a pack names: all that any other object reaches is not foreign.
type mask struct {
	foreign Foreign
	hidden  []git.ID
}

// masked returns the repository with a mask, which hides nothing yet. Without Foreign there is none.
func (r Repo) masked() Repo {
	if r.Foreign != nil {
		source := *r.Source
		r.mask = &mask{foreign: r.Foreign}
		source.Masks = r.mask.hides
		r.Source, r.Foreign, r.Ahead = &source, nil, nil
	}
	return r
}

func (m *mask) hides(id git.ID) bool {
	_, found := slices.BinarySearchFunc(m.hidden, id, git.ID.Compare)
	return found
}

// cover hides the foreign ones of ids, and no others.
func (m *mask) cover(ids []git.ID) (err error) {
	m.hidden, err = m.foreign(ids)
	return err
}

// runMasked is run, with the foreign bases masked. It then masks the foreign objects that the pack refers to. The mask may be nil.
func (j *job) runMasked(m *mask, data []byte) error {
	if m == nil {
		return j.run(data)
	}
	if err := m.cover(j.idsWhere(func(s *slot) bool { return s.deltas != 0 })); err != nil {
		return err
	}
	if err := j.run(data); err != nil {
		return err
	}
	return m.cover(j.idsWhere(func(s *slot) bool { return s.item == 0 && !s.borrowed }))
}

// coverEdge masks the foreign objects among the records of a staged pack's edge. The mask may be nil.
func (m *mask) coverEdge(format git.Format, edge []byte) error {
	if m == nil {
		return nil
	}
	var ids []git.ID
	for id := range edgeRecords(format, edge) {
		ids = append(ids, id)
	}
	return m.cover(ids)
}

func (j *job) idsWhere(holds func(*slot) bool) (ids []git.ID) {
	for i := 1; i < j.slots.Len; i++ {
		if s := j.slots.At(i); holds(s) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// orMaskedRefusal returns the result of check, but takes a refusal from a second run with the foreign objects masked.
func (r Repo) orMaskedRefusal(check func(Repo) (*Checked, error)) (*Checked, error) {
	c, err := check(r)
	if err == nil || r.Foreign == nil || !errors.As(err, new(*git.Rejection)) && !errors.As(err, new(*git.Missing)) {
		return c, err
	}
	if _, refusal := check(r.masked()); refusal != nil {
		return nil, refusal
	}
	return nil, err
}

// Lacking returns what the push would be told is missing if the foreign objects were not stored, or nothing if it needs none.
// Data is its inline pack.
func (c *Checked) Lacking(foreign Foreign, data []byte) ([][]byte, error) {
	assumed, err := c.Assumed()
	if err != nil {
		return nil, err
	}
	needed, err := foreign(assumed)
	if err != nil || len(needed) == 0 {
		return nil, err
	}
	r := c.repo
	r.Foreign = foreign
	err = c.checkAgain(r.masked(), data)
	if missing, found := errors.AsType[*git.Missing](err); found {
		return missing.IDs, nil
	} else if err != nil {
		return nil, err
	}
	return [][]byte{needed[0].Append(nil)}, nil
}

// checkAgain checks the pack and then, in order, the new values that Target has been asked for. The repository has a mask.
func (c *Checked) checkAgain(r Repo, data []byte) (err error) {
	var earlier *Checked
	if c.place > 0 {
		earlier = c.chain.at(c.place - 1)
	}
	if c.staged != nil {
		_, err = r.checkStaged(c.push, c.staged, earlier)
	} else {
		_, err = r.checkInTurn(c.push, data, earlier)
	}
	if err != nil {
		return err
	}
	relied := c.reliedOn()
	var targets []git.ID
	for _, u := range c.push.Updates {
		if id := git.IDOf(u.New); relied[id] {
			targets = append(targets, id)
		}
	}
	if err := r.mask.cover(targets); err != nil {
		return err
	}
	if i := slices.IndexFunc(c.push.Updates, func(u *pb.Update) bool { return r.mask.hides(git.IDOf(u.New)) }); i >= 0 {
		return &git.Missing{IDs: [][]byte{c.push.Updates[i].New}}
	}
	return nil
}
