package graph

import (
	"math"
	"slices"
	"sync"

	"quorate/internal/base/cache"
	"quorate/internal/base/memory"
	"quorate/internal/git"
)

const (
	// MaxLineCommits is how far back from its tip a line can be read.
	MaxLineCommits = 1 << 16
	// maxGapCommits is how far a tip may have moved before its line starts afresh.
	maxGapCommits = 1 << 13
	// commitBytes is what a commit takes in a line, with its places in the maps.
	commitBytes = 220
)

// Cache remembers the first-parent history of busy branches, for all
// repositories of a process. It is bounded and safe for concurrent use.
// What it holds follows from the commits' ids, so it is never out of date.
type Cache struct {
	lines *cache.Cache[string, cached]
	// keptCommits bounds one line between its uses, so that it always fits.
	keptCommits int
}

// cached is a line with its weight, which the cache can read without the line's lock.
type cached struct {
	line    *Line
	commits int
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	bytes := memory.Ancestry.Bytes()
	return &Cache{
		keptCommits: min(MaxLineCommits, int(bytes/2/commitBytes)),
		lines: cache.New(cache.Options[string, cached]{Bytes: bytes, Size: func(branch string, c cached) int64 {
			return int64(len(branch) + (c.commits+4)*commitBytes)
		}}),
	}
}

// Line is a run of commits, each the first parent of the next. A commit keeps
// its height for as long as it is on the line.
type Line struct {
	mu sync.Mutex
	// stops holds the commits from height floor up.
	stops   []Stop
	floor   int
	heights map[git.ID]int
	// below is the first parent of the lowest commit, and floorTime that commit's date.
	below     Stop
	floorTime int64
	// merged counts the commits in the stops' summaries.
	merged int
	// No commit above the height unsettled lacks its summary, or merges too many to list.
	unsettled int
	// lastSeen has, for each of the summaries' hashes, a height above which none has it.
	lastSeen map[uint32]int

	// source, index and tip, the height in question, are set during Cache.With.
	source git.Source
	index  Index
	tip    int
}

// Stop is a commit of a line, or one that a merge on the line brought in.
type Stop struct {
	ID git.ID
	// merges rises by one at each merge.
	merges int32
	Summary
}

// Branch returns the name under which a cache keeps a repository's reference.
func Branch(repo, ref string) string { return repo + " " + ref }

// With calls use with a line that tip, a stored commit, is on. Branch is any
// name, such as one from Branch. A nil cache starts afresh each time.
func (c *Cache) With(source git.Source, index Index, branch string, tip git.ID, use func(*Line) error) error {
	l := c.line(branch)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.source, l.index = source, index
	defer c.release(branch, l)
	if err := l.follow(tip); err != nil {
		return err
	}
	return use(l)
}

func (c *Cache) line(branch string) *Line {
	if c == nil {
		return &Line{}
	}
	return c.lines.Update(branch, func(kept cached, found bool) cached {
		if !found {
			kept.line = &Line{}
		}
		return kept
	}).line
}

// release cuts a line down to what may be kept, and charges for it.
func (c *Cache) release(branch string, l *Line) {
	l.source, l.index = nil, nil
	if c == nil {
		return
	}
	for len(l.stops) > 1 && len(l.stops)+l.merged > c.keptCommits {
		l.forget(l.stops[:1])
		l.below, l.floorTime = Stop{ID: l.stops[0].ID, merges: l.stops[0].merges}, math.MaxInt64
		l.stops, l.floor = l.stops[1:], l.floor+1
	}
	if len(l.lastSeen) > 3*(len(l.stops)+l.merged) { // Each has two hashes, so many are of commits that have left.
		l.lastSeen = map[uint32]int{}
		for i := range l.stops {
			l.note(l.floor+i, &l.stops[i].Summary)
		}
	}
	c.lines.Add(branch, cached{l, len(l.stops) + l.merged})
}

// follow puts tip on the line, in place of whatever led elsewhere.
func (l *Line) follow(tip git.ID) error {
	var gap []Stop // Newest first. Merges holds one for a merge.
	var header git.CommitHeader
	next := tip
	height, joins := l.heights[next]
	for !joins && (len(gap) == 0 || len(l.stops) > 0 && len(gap) < maxGapCommits && !next.IsZero()) {
		var err error
		header, err = git.ReadCommit(l.source, next)
		if err != nil {
			return err
		}
		gap, next = append(gap, Stop{ID: next, merges: oneIf(header.IsMerge())}), header.FirstParent()
		height, joins = l.heights[next]
	}
	l.tip = height
	if len(gap) == 0 {
		return nil
	}
	var merges int32
	if joins {
		merges = l.at(height).merges
		l.cutAbove(height)
	} else {
		l.merged, l.unsettled, l.lastSeen = 0, l.floor, map[uint32]int{}
		l.stops, l.heights, l.below, l.floorTime = nil, map[git.ID]int{}, Stop{ID: next}, header.Time()
	}
	for _, s := range slices.Backward(gap) {
		merges += s.merges
		l.tip = l.floor + len(l.stops)
		l.heights[s.ID] = l.tip
		l.stops = append(l.stops, Stop{ID: s.ID, merges: merges})
	}
	l.unsettled = l.tip
	return nil
}

func (l *Line) cutAbove(height int) {
	l.forget(l.stops[height-l.floor+1:])
	l.stops, l.unsettled = l.stops[:height-l.floor+1], min(l.unsettled, height)
}

func oneIf(holds bool) int32 {
	if holds {
		return 1
	}
	return 0
}

func (l *Line) at(height int) *Stop { return &l.stops[height-l.floor] }

func (l *Line) forget(stops []Stop) {
	for _, s := range stops {
		delete(l.heights, s.ID)
		l.merged -= len(s.Brought())
	}
}

// Deepen reads count more commits of the line's past, and on to before the date
// since, as far as MaxLineCommits from the tip.
func (l *Line) Deepen(count int, since int64) error {
	var older []Stop
	defer func() {
		if len(older) > 0 {
			slices.Reverse(older)
			l.stops = append(older, l.stops...)
		}
	}()
	add := func(summary Summary, isMerge bool, parent git.ID) {
		stop := l.below
		l.floor--
		l.heights[stop.ID] = l.floor
		l.summarize(&stop, summary)
		older = append(older, stop)
		l.below = Stop{ID: parent, merges: stop.merges - oneIf(isMerge)}
	}
	for linked := false; !l.below.ID.IsZero() && l.tip-l.floor+1 < MaxLineCommits; {
		if len(older) >= count && l.floorTime < since {
			break
		}
		segment, err := l.index.at(l.below.ID, linked)
		if err != nil {
			return err
		}
		if linked = segment != nil; linked {
			for i, stop := range slices.Backward(segment.Stops) {
				add(stop.Summary, stop.Merge != nil, segment.parentOf(i))
			}
			l.floorTime = segment.Time
			continue
		}
		header, err := git.ReadCommit(l.source, l.below.ID)
		if err != nil {
			return err
		}
		add(Summary{}, header.IsMerge(), header.FirstParent())
		l.floorTime = header.Time()
	}
	return nil
}

// Find reports whether a commit is known to be the tip or one of its
// first-parent ancestors and, if so, whether no merge has come after it.
func (l *Line) Find(id git.ID) (found, straight bool) {
	height, found := l.heights[id]
	if !found || height > l.tip {
		return false, false
	}
	return true, l.at(height).merges == l.at(l.tip).merges
}

// HasMerges reports whether there is a merge in what has been read of the line.
func (l *Line) HasMerges() bool { return l.at(l.tip).merges != l.below.merges }

// After returns the commits that follow one of the line, up to the tip.
func (l *Line) After(id git.ID) []Stop { return l.stops[l.heights[id]-l.floor+1 : l.tip-l.floor+1] }

// Extend makes a child of the tip, which is no merge, the tip.
func (l *Line) Extend(id git.ID, summary Summary) {
	l.cutAbove(l.tip)
	l.stops = append(l.stops, Stop{ID: id, merges: l.at(l.tip).merges, Summary: summary})
	l.tip++
	l.heights[id] = l.tip
	l.note(l.tip, &summary)
}
