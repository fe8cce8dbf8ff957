package graph

import (
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/git"
)

const (
	// One commit in meanSegmentCommits is a boundary.
	meanSegmentCommits = 64
	// maxSegmentCommits ends a segment that meets no boundary, or whose merges bring many commits.
	maxSegmentCommits = 2048
)

// Segment is a stretch of first parents with their summaries, in the form in which a node stores them.
// It begins at a boundary, or below another segment, and ends above the next boundary.
//
// Ids alone say which commits are boundaries. So a segment is never out of date, and serves every branch that has its newest commit.
type Segment struct {
	// Stops are the oldest first.
	Stops []Stop
	// Below is the first parent of the oldest, and Time the oldest's date.
	Below git.ID
	Time  int64
}

// Top returns the newest commit.
func (s *Segment) Top() git.ID { return s.Stops[len(s.Stops)-1].ID }

func (s *Segment) parentOf(i int) git.ID {
	if i == 0 {
		return s.Below
	}
	return s.Stops[i-1].ID
}

// Index returns the stored segment whose newest commit is top, or nil. A nil Index has none.
type Index func(top git.ID) (*Segment, error)

// IsBoundary reports whether a segment may begin at a commit that follows none.
func IsBoundary(id git.ID) bool { return id.Prefix()%meanSegmentCommits == 0 }

// at is the index for a walk down a line. Linked says that the walk has just passed a segment.
func (index Index) at(id git.ID, linked bool) (*Segment, error) {
	if index == nil || !linked && !IsBoundary(id) {
		return nil, nil
	}
	return index(id)
}

// NewSegment makes the segment of a stored commit. It takes the summaries that the branch's line has, and calls summarize for the others.
func (c *Cache) NewSegment(source git.Source, branch string, top git.ID, summarize func(git.ID) (Summary, error)) (*Segment, error) {
	s := &Segment{Below: top}
	for commits := 0; commits == 0 || !s.Below.IsZero() && !IsBoundary(s.Below) && commits < maxSegmentCommits; {
		stop := Stop{ID: s.Below}
		stop.Summary, s.Below = c.known(branch, stop.ID)
		if stop.Paths == 0 {
			header, err := git.ReadCommit(source, stop.ID)
			if err == nil {
				stop.Summary, err = summarize(stop.ID)
			}
			if err != nil {
				return nil, err
			}
			s.Below = header.FirstParent()
		}
		s.Stops, commits = append(s.Stops, stop), commits+1+len(stop.Brought())
	}
	slices.Reverse(s.Stops)
	oldest, err := git.ReadCommit(source, s.Stops[0].ID)
	s.Time = oldest.Time()
	return s, err
}

// known returns a copy of a commit's summary and its first parent, if the branch's line has the commit.
func (c *Cache) known(branch string, id git.ID) (summary Summary, parent git.ID) {
	kept, found := c.lines.Peek(branch)
	if !found {
		return Summary{}, git.ID{}
	}
	l := kept.line
	l.mu.Lock()
	defer l.mu.Unlock()
	height, found := l.heights[id]
	if !found || height == l.floor {
		return Summary{}, git.ID{}
	}
	summary = l.at(height).Summary
	if summary.Merge != nil {
		summary.Merge = &Merge{Brought: slices.Clone(summary.Merge.Brought), TooLarge: summary.Merge.TooLarge}
	}
	return summary, l.at(height - 1).ID
}

// An encoded segment is its time, the length and the bytes of Below, and its stops. A stop is an id and four words: Paths, Origin, Patch
// and one of the values below. The commits that a merge brought follow it as stops too. Numbers are big-endian.
const (
	notAMerge = iota
	tooLargeMerge
	// emptyMerge has the number of commits that the merge brought added to it.
	emptyMerge
)

var errSegment = errors.New("malformed segment")

// Encode returns a segment as it is stored.
func (s *Segment) Encode() []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(s.Time))
	return appendStops(s.Below.Append(append(data, byte(len(s.Below.Bytes())))), s.Stops)
}

func appendStops(data []byte, stops []Stop) []byte {
	for _, stop := range stops {
		merge := notAMerge
		if stop.Merge != nil && stop.Merge.TooLarge {
			merge = tooLargeMerge
		} else if stop.Merge != nil {
			merge = emptyMerge + len(stop.Brought())
		}
		data = stop.ID.Append(data)
		for _, value := range [...]uint32{stop.Paths, stop.Origin, stop.Patch, uint32(merge)} {
			data = binary.BigEndian.AppendUint32(data, value)
		}
		data = appendStops(data, stop.Brought())
	}
	return data
}

// DecodeSegment reads what Encode returned for the segment of top. It keeps none of the data.
func DecodeSegment(top git.ID, data []byte) (*Segment, error) {
	const headerBytes = 9
	idBytes := len(top.Bytes())
	if len(data) <= headerBytes || len(data) <= headerBytes+int(data[8]) {
		return nil, errSegment
	}
	s := &Segment{Time: int64(binary.BigEndian.Uint64(data)), Below: git.IDOf(data[headerBytes:][:data[8]])}
	rows, rowBytes := data[headerBytes+int(data[8]):], idBytes+16
	if len(rows)%rowBytes != 0 {
		return nil, errSegment
	}
	next := func() (stop Stop, merge int) {
		id, words := rows[:idBytes], rows[idBytes:]
		rows = rows[rowBytes:]
		return Stop{ID: git.IDOf(id), Summary: Summary{Paths: word(words, 0), Origin: word(words, 1), Patch: word(words, 2)}}, int(word(words, 3))
	}
	s.Stops = make([]Stop, 0, len(rows)/rowBytes)
	for len(rows) > 0 {
		stop, merge := next()
		if merge-emptyMerge > len(rows)/rowBytes {
			return nil, errSegment
		}
		if merge != notAMerge {
			stop.Merge = &Merge{TooLarge: merge == tooLargeMerge, Brought: make([]Stop, max(0, merge-emptyMerge))}
			for i := range stop.Merge.Brought {
				stop.Merge.Brought[i], _ = next()
			}
		}
		s.Stops = append(s.Stops, stop)
	}
	return s, nil
}
