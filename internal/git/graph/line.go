package graph

import (
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"quorate/internal/git"
)

const (
	maxLineCommits  = 1 << 16
	maxCacheCommits = 1 << 19
	// maxGapCommits is how far a tip may have moved before its line starts afresh.
	maxGapCommits = 1 << 13
	// milestoneReadCommits is how much of a line's past one call of Milestones reads.
	milestoneReadCommits = 1 << 14
)

// Cache remembers the first-parent history of busy branches, for all
// repositories of a process. It is bounded and safe for concurrent use.
// What it holds follows from the commits' ids, so it is never out of date.
type Cache struct {
	mu      sync.Mutex
	lines   *simplelru.LRU[string, *Line]
	commits int
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	lines, _ := simplelru.NewLRU[string, *Line](math.MaxInt, nil) // Fails only for a size of zero.
	return &Cache{lines: lines}
}

// Line is a run of commits, each the first parent of the next. A commit keeps
// its height for as long as it is on the line.
type Line struct {
	mu sync.Mutex
	// stops holds the commits from height floor up.
	stops   []stop
	floor   int
	heights map[git.ID]int
	// below is the first parent of the lowest commit, and floorTime that commit's date.
	below     stop
	floorTime int64
	// charged is what the cache has counted for this line.
	charged int

	// source and tip, the height in question, are set during Cache.With.
	source git.Source
	tip    int
}

type stop struct {
	id git.ID
	// merges rises by one at each merge.
	merges int32
}

// Branch returns the name under which a cache keeps a repository's reference.
func Branch(repo, ref string) string { return repo + " " + ref }

// With calls use with a line that tip, a stored commit, is on. Branch is any
// name, such as one from Branch. A nil cache starts afresh each time.
func (c *Cache) With(source git.Source, branch string, tip git.ID, use func(*Line) error) error {
	l := c.line(branch)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.source = source
	defer func() {
		l.source = nil
		c.charge(branch, l)
	}()
	if err := l.follow(tip); err != nil {
		return err
	}
	return use(l)
}

func (c *Cache) line(branch string) *Line {
	if c == nil {
		return &Line{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l, found := c.lines.Get(branch)
	if !found {
		l = &Line{}
		c.lines.Add(branch, l)
	}
	return l
}

func (c *Cache) charge(branch string, l *Line) {
	const overheadCommits = 8
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept, _ := c.lines.Peek(branch); kept == l {
		size := len(l.stops) + overheadCommits
		c.commits, l.charged = c.commits+size-l.charged, size
	}
	for c.commits > maxCacheCommits {
		_, oldest, _ := c.lines.RemoveOldest()
		c.commits -= oldest.charged
	}
}

// follow puts tip on the line, in place of whatever led elsewhere.
func (l *Line) follow(tip git.ID) error {
	var gap []stop // Newest first. Merges holds one for a merge.
	var header git.CommitHeader
	next := tip
	height, joins := l.heights[next]
	for !joins && (len(gap) == 0 || len(l.stops) > 0 && len(gap) < maxGapCommits && !next.IsZero()) {
		var err error
		if header, err = git.ReadCommit(l.source, next); err != nil {
			return err
		}
		gap, next = append(gap, stop{id: next, merges: mergeCount(header)}), header.FirstParent()
		height, joins = l.heights[next]
	}
	if l.tip = height; len(gap) == 0 {
		return nil
	}
	var merges int32
	if joins {
		merges = l.at(height).merges
		l.forget(l.stops[height-l.floor+1:])
		l.stops = l.stops[:height-l.floor+1]
	} else {
		l.stops, l.heights, l.below, l.floorTime = nil, map[git.ID]int{}, stop{id: next}, header.Time()
	}
	for _, s := range slices.Backward(gap) {
		merges += s.merges
		l.tip = l.floor + len(l.stops)
		l.heights[s.id] = l.tip
		l.stops = append(l.stops, stop{id: s.id, merges: merges})
	}
	if excess := len(l.stops) - maxLineCommits; excess > 0 {
		l.forget(l.stops[:excess])
		l.below, l.floorTime = l.stops[excess-1], 0
		l.stops, l.floor = l.stops[excess:], l.floor+excess
	}
	return nil
}

func mergeCount(header git.CommitHeader) int32 {
	if header.IsMerge() {
		return 1
	}
	return 0
}

func (l *Line) at(height int) stop { return l.stops[height-l.floor] }

func (l *Line) forget(stops []stop) {
	for _, s := range stops {
		delete(l.heights, s.id)
	}
}

// Deepen reads count more commits of the line's past, and on to before the date
// since, as far as there is room.
func (l *Line) Deepen(count int, since int64) error {
	var older []stop
	defer func() {
		if len(older) > 0 {
			slices.Reverse(older)
			l.stops = append(older, l.stops...)
		}
	}()
	for !l.below.id.IsZero() && len(l.stops)+len(older) < maxLineCommits {
		if len(older) >= count && l.floorTime < since {
			break
		}
		header, err := git.ReadCommit(l.source, l.below.id)
		if err != nil {
			return err
		}
		l.floor--
		l.heights[l.below.id] = l.floor
		older = append(older, l.below)
		l.below = stop{id: header.FirstParent(), merges: l.below.merges - mergeCount(header)}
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

// Milestones returns first-parent ancestors of tip, each about a quarter
// farther than the last. Branch is as for With. The first calls for a long
// history each reach farther back than the one before.
func (c *Cache) Milestones(source git.Source, branch string, tip git.ID) (ids []git.ID, err error) {
	err = c.With(source, branch, tip, func(l *Line) error {
		if err := l.Deepen(milestoneReadCommits, math.MaxInt64); err != nil {
			return err
		}
		for height := l.tip; height > l.floor; {
			height = max(l.floor, height-1-(l.tip-height)/4)
			ids = append(ids, l.at(height).id)
		}
		return nil
	})
	return ids, err
}
