package intake

import (
	"errors"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// What a stored object costs to read depends on how this replica has packed it. So that cost can end
// an optional check, or refuse a pack before any vote, but it never decides a vote.

// meter is a pack.Source's Meter.
type meter = func(bytes uint64) error

// The comparisons of a pack may read comparedBaseBytes, and comparedRatio times its size more.
const comparedBaseBytes, comparedRatio = 64 << 20, 100

var errComparedEnough = errors.New("the comparisons have used up their share of work")

// sameAsStored reports whether the repository has an object already. If its content there is another than
// what load gives, the push is refused. This is a second guard beside the hash's own detection of attacks,
// and it stops comparing once it has done work in proportion to the pack's size.
func (j *job) sameAsStored(id git.ID, load func(meter) (pack.Loaded, error)) (bool, error) {
	if j.span != nil && j.span.presumesNew {
		return false, nil
	}
	allowed := min(j.limits.expandedBytes, comparedBaseBytes+comparedRatio*uint64(len(j.data)))
	if stored, err := j.source.Has(id); !stored || j.comparedBytes > allowed || j.span != nil {
		return stored, err
	}
	source := *j.source
	source.Meter = func(bytes uint64) error {
		j.comparedBytes += bytes
		if j.comparedBytes > allowed {
			return errComparedEnough
		}
		return j.ctx.Err()
	}
	err := compare(&source, id, load)
	if errors.Is(err, errComparedEnough) {
		err = nil
	}
	return err == nil, err
}

func compare(source *pack.Source, id git.ID, load func(meter) (pack.Loaded, error)) error {
	theirs, err := source.Load(id)
	if err != nil {
		return err
	}
	defer theirs.Free()
	ours, err := load(source.Meter)
	if err != nil {
		return err
	}
	defer ours.Free()
	if same, _ := git.Common(ours.Data, theirs.Data); ours.Kind != theirs.Kind || same != max(len(ours.Data), len(theirs.Data)) {
		return git.Invalid("object %s differs from the stored object of that id", id)
	}
	return nil
}

// baseMeter watches the reading of the stored objects that a staged pack's deltas build on.
func (j *job) baseMeter(offered bool) meter {
	// Each is read twice, from the bottom of its own chain of deltas.
	spent, allowed := uint64(0), j.limits.workBytes(8)
	return func(bytes uint64) error {
		spent += bytes
		if offered && spent > allowed {
			return git.Invalid("the objects that the pack's deltas build on take too long to read (max_expanded_bytes): push with --no-thin")
		}
		return j.ctx.Err()
	}
}
