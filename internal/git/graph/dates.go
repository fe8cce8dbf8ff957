package graph

// Replicas vote on what Dating returns, so a change to that needs a new protocol.RulesVersion.

import (
	"slices"
	"sync"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

const (
	// dateRanges is how many ranges cover the dates of a commit's history, or those of a loss.
	dateRanges = 8
	// Generations form bands of bandGenerations. The commits by which a path leaves a band are cached, so a later walk stays within one.
	bandGenerations = 64
	// maxQuickReads is how many commits a Dating reads before it counts as long work.
	maxQuickReads = 4096
	// maxPathCommits and maxRecentCommits bound what a walk holds, besides the commits that are cached.
	maxPathCommits, maxRecentCommits = 1 << 15, 1 << 14
	// datedBytes is what a cached commit takes.
	datedBytes = 160 + 16*dateRanges
)

// dated follows from a commit's id alone.
type dated struct {
	generation Generation
	// dates covers those of the commit and all its ancestors.
	dates protocol.Dates
}

// Dating finds, for one push, the dates of whole histories. It reads a history once, and from then on only what that has gained.
type Dating struct {
	Source git.Source
	// Cache may be nil.
	Cache *Cache
	Repo  string
	// MayDefer makes it fail with git.ErrUnindexed, rather than read a long history.
	MayDefer bool

	reads        int
	turn         *sync.Mutex
	kept, recent map[git.ID]dated
	// forgotIn is the band in which recent was last emptied.
	forgotIn Generation
}

// Of returns a set with the dates of a stored commit and of all its ancestors.
func (d *Dating) Of(id git.ID) (protocol.Dates, error) {
	if d.kept == nil {
		d.kept, d.recent = map[git.ID]dated{}, map[git.ID]dated{}
	}
	defer d.endTurn()
	for starts := []git.ID{id}; len(starts) > 0; { // A long history is dated in parts, the lowest first.
		switch below, err := d.descend(starts[len(starts)-1]); {
		case err != nil:
			return nil, err
		case below.IsZero():
			starts = starts[:len(starts)-1]
		default:
			starts = append(starts, below)
		}
	}
	return d.kept[id].dates, nil
}

// read has long walks of one repository take turns, so that only the first reads it all.
func (d *Dating) read(id git.ID) (git.CommitHeader, error) {
	if d.reads++; d.reads > maxQuickReads && d.turn == nil {
		if d.MayDefer {
			return git.CommitHeader{}, git.ErrUnindexed
		}
		d.turn = &d.Cache.line(d.Repo).mu
		loop.Detach()
		d.turn.Lock()
	}
	if d.reads%longWalkNodes == 0 {
		loop.Compute()
	}
	return git.ReadCommit(d.Source, id)
}

func (d *Dating) endTurn() {
	if d.turn != nil {
		d.turn.Unlock()
		d.turn = nil
	}
}

// undated is a commit that waits for its parents.
type undated struct {
	id      git.ID
	time    int64
	parents []git.ID
	// found has what is known of the first of the parents.
	found []dated
}

// descend dates start, and keeps it. If it gives up, it returns the ancestor at which it did.
func (d *Dating) descend(start git.ID) (below git.ID, _ error) {
	// Each is a parent of the one before. The first stands for a child of start.
	path := []undated{{parents: []git.ID{start}}}
	for len(path[0].found) == 0 {
		top := &path[len(path)-1]
		if len(top.found) == len(top.parents) {
			path = path[:len(path)-1]
			child := &path[len(path)-1]
			child.found = append(child.found, d.finish(top))
			*top = undated{}
			continue
		}
		parent := top.parents[len(top.found)]
		if known, found := d.find(parent); found {
			top.found = append(top.found, known)
			continue
		}
		if len(path) > maxPathCommits {
			return parent, nil
		}
		header, err := d.read(parent)
		if err != nil {
			return git.ID{}, err
		}
		path = append(path, undated{id: parent, time: header.Time(), parents: slices.Collect(header.Parents())})
	}
	d.keep(start, path[0].found[0])
	return git.ID{}, nil
}

func (d *Dating) finish(c *undated) dated {
	result := dated{generation: 1, dates: protocol.Dates{c.time, c.time}}
	for _, parent := range c.found {
		result.generation = max(result.generation, parent.generation+1)
		result.dates = result.dates.Union(parent.dates).Widen(dateRanges, c.time)
	}
	for i, parent := range c.found {
		if parent.generation/bandGenerations != result.generation/bandGenerations {
			d.keep(c.parents[i], parent)
		}
	}
	// To forget more than once in a band could make the work exponential.
	if band := result.generation / bandGenerations; band > d.forgotIn && len(d.recent) >= maxRecentCommits {
		d.forgotIn = band
		clear(d.recent)
	}
	d.recent[c.id] = result
	return result
}

func (d *Dating) keep(id git.ID, known dated) {
	d.kept[id] = known
	if d.Cache != nil {
		d.Cache.dates.Add(id, known)
	}
}

func (d *Dating) find(id git.ID) (known dated, found bool) {
	if known, found = d.recent[id]; !found {
		known, found = d.kept[id]
	}
	if !found && d.Cache != nil {
		return d.Cache.dates.Get(id)
	}
	return known, found
}
