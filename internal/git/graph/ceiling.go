package graph

// A delete takes a whole history off its branch, and no commit's date says anything of its ancestors' dates.
// Stored ceilings let it learn those dates from a few commits. They change what it reads, and never what it learns.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"runtime/debug"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

const (
	// maxUnindexedReads is how many commits are read for one branch before missing ceilings are worth waiting for.
	maxUnindexedReads = 2048
	// maxPeakSteps bounds the search for one peak below another.
	maxPeakSteps = 64
	noDate       = math.MinInt64
)

// Ceiling bounds the dates of a commit and its ancestors. Each of them that is dated after Date is Peak, or an ancestor of Peak.
// So a few commits from the future leave Date alone, and are found without reading those above them.
//
// It is never out of date. It depends on the clock by which it was made, so replicas may have different ones.
type Ceiling struct {
	// Date is that of one of those commits, or noDate.
	Date int64
	// Peak is one of them, or zero.
	Peak git.ID
}

// hasCeiling picks the commits whose ceilings are stored. With every merge among them, a walk that ends at them never branches.
func hasCeiling(id git.ID, header git.CommitHeader) bool { return header.IsMerge() || IsBoundary(id) }

// Encode returns a ceiling as it is stored.
func (c Ceiling) Encode() []byte {
	return c.Peak.Append(binary.BigEndian.AppendUint64(nil, uint64(c.Date)))
}

// DecodeCeiling reads what Encode returned for the ceiling of a commit.
func DecodeCeiling(commit git.ID, data []byte) (*Ceiling, error) {
	const dateBytes = 8
	if len(data) != dateBytes && len(data) != dateBytes+len(commit.Bytes()) {
		return nil, errors.New("malformed ceiling")
	}
	return &Ceiling{Date: int64(binary.BigEndian.Uint64(data)), Peak: git.IDOf(data[dateBytes:])}, nil
}

// outline is a subgraph in which a commit with a ceiling has that date, and its peak as its only parent.
//
// Whichever ceilings are stored, a commit reaches in it all its ancestors that are dated after now, each with
// its own date and parents. The greatest other date that it reaches is the same as in the whole history too.
type outline struct {
	*subgraph
	ceiling func(git.ID) (*Ceiling, error)
	now     int64
	// lacking has the places of the commits whose ceilings are yet to be stored.
	lacking pack.Array[int32]
	// indexing ends the walk at a commit from the future that has a ceiling, as that is a peak whatever lies below.
	indexing bool
}

func newOutline(r Repo, now int64) *outline {
	return &outline{subgraph: newSubgraph(r), ceiling: r.Ceiling, now: now, lacking: newTable[int32]()}
}

func (o *outline) free() {
	o.subgraph.free()
	o.lacking.Reset()
}

// extend adds all that starts reach. It calls lagging, once, if it reads much for want of ceilings.
func (o *outline) extend(starts []git.ID, lagging func() error) error {
	reads, lacked := 0, o.lacking.Len
	return o.breadthFirst(starts, func(place int32) (bool, error) {
		if o.at(place).read {
			return false, nil
		}
		if reads++; reads > maxUnindexedReads && o.lacking.Len > lacked && lagging != nil {
			if err := lagging(); err != nil {
				return false, err
			}
			lagging = nil
		}
		return true, o.read(place)
	})
}

func (o *outline) read(place int32) error {
	id := o.idAt(place)
	header, err := git.ReadCommit(o.source, id)
	if err != nil {
		return err
	}
	if o.ceiling != nil && hasCeiling(id, header) {
		switch c, err := o.ceiling(id); {
		case err != nil:
			return err
		case c == nil:
			if err := o.lacking.Add(o.scratch, place); err != nil {
				return err
			}
		case c.Date <= o.now && c.Peak != id:
			return o.fill(place, c.Date, slices.Values(slices.DeleteFunc([]git.ID{c.Peak}, git.ID.IsZero)))
		case o.indexing && header.Time() > o.now:
			return o.fill(place, header.Time(), slices.Values([]git.ID{}))
		}
	}
	return o.fill(place, header.Time(), header.Parents())
}

// placedCeiling is a Ceiling whose peak is a place. Its date is the greatest, up to now, that its commit reaches.
type placedCeiling struct {
	date int64
	peak int32
}

// ceilings fills an empty table with the ceiling of each place.
func (o *outline) ceilings(childrenFirst *pack.Array[int32], all *pack.Array[placedCeiling]) error {
	if err := all.Zeroed(o.scratch, o.vertices.Len); err != nil {
		return err
	}
	for i := childrenFirst.Len - 1; i >= 0; i-- {
		place := *childrenFirst.At(i)
		v := o.at(place)
		c := placedCeiling{date: v.time}
		if v.time > o.now {
			c = placedCeiling{date: noDate, peak: place}
		}
		for parent := range o.parents(v) {
			below := *all.At(int(parent))
			c.date = max(c.date, below.date)
			switch {
			case below.peak == 0 || c.peak == place || o.isAbove(all, c.peak, below.peak):
			case c.peak == 0 || o.isAbove(all, below.peak, c.peak):
				c.peak = below.peak
			default:
				c.peak = place
			}
		}
		all.Set(int(place), c)
	}
	return nil
}

// isAbove reports true only if one peak reaches another. Without it, every merge above two peaks would be one itself.
func (o *outline) isAbove(all *pack.Array[placedCeiling], high, low int32) bool {
	met := []int32{high}
	for i := 0; i < min(len(met), maxPeakSteps); i++ {
		if met[i] == low {
			return true
		}
		for parent := range o.parents(o.at(met[i])) {
			if peak := all.At(int(parent)).peak; peak != 0 && len(met) < maxPeakSteps && !slices.Contains(met, peak) {
				met = append(met, peak)
			}
		}
	}
	return false
}

// MakeCeilings gives store the ceilings that r lacks for the history of a stored commit, each after those of its ancestors. Now is in seconds.
func (r Repo) MakeCeilings(tip git.ID, now int64, store func(git.ID, Ceiling) error) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	o, order, all, lacks := newOutline(r, now), newTable[int32](), newTable[placedCeiling](), newTable[bool]()
	defer o.free()
	defer order.Reset()
	defer all.Reset()
	defer lacks.Reset()
	o.indexing = true
	if err := o.extend([]git.ID{tip}, nil); err != nil || o.lacking.Len == 0 {
		return err
	}
	if err := cmp.Or(o.childrenFirst(&order), o.ceilings(&order, &all), lacks.Zeroed(o.scratch, o.vertices.Len)); err != nil {
		return err
	}
	for i := range o.lacking.Len {
		lacks.Set(int(*o.lacking.At(i)), true)
	}
	for i := order.Len - 1; i >= 0 && err == nil; i-- {
		if place := *order.At(i); *lacks.At(int(place)) {
			c := all.At(int(place))
			err = store(o.idAt(place), Ceiling{Date: c.date, Peak: o.idAt(c.peak)})
		}
	}
	return err
}
