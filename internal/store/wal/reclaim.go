package wal

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/git/pack"
)

// Zone is the segments that start in one stretch of ZoneBytes addresses.
type Zone struct {
	Number uint64
	// From and To bound the addresses that it may hold.
	From, To uint64
	// Closed is when the next zone began, or else when the log was opened.
	Closed   time.Time
	segments []*segment
}

// Zones returns the zones that nothing has been written to since before.
func (l *Log) Zones(before time.Time) (zones []Zone) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := 0
	for i, next := range l.segments {
		start := l.segments[first].start
		if next.start/l.ZoneBytes != start/l.ZoneBytes && next.began.Before(before) {
			zones = append(zones, Zone{start / l.ZoneBytes, start, next.start, next.began, slices.Clone(l.segments[first:i])})
			first = i
		}
	}
	return zones
}

// Owners returns those who have Put bytes in a zone. If damage may hide some, it returns ErrDamaged.
func (l *Log) Owners(zone Zone) (map[string]bool, error) {
	owners, end := map[string]bool{}, uint64(0)
	for i, s := range zone.segments {
		next := zone.To
		if i+1 < len(zone.segments) {
			next = zone.segments[i+1].start
		}
		err := s.eachHeader(l.Disk.FS, next, func(f frame) {
			end = f.address + uint64(f.size())
			if f.kind() == blob && !owners[string(f.owner())] {
				owners[string(f.owner())] = true
			}
		})
		if errors.Is(err, fs.ErrNotExist) || pack.Unreadable(err) {
			return nil, ErrDamaged
		} else if err != nil {
			return nil, err
		}
	}
	if end/l.ZoneBytes <= zone.Number { // A zone is closed only by a write that starts past it.
		return nil, ErrDamaged
	}
	return owners, nil
}

// Remove deletes a zone. The database must have flushed all of it.
func (l *Log) Remove(zone Zone) (err error) {
	l.mu.Lock()
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool { return slices.Contains(zone.segments, s) })
	l.mu.Unlock()
	for _, s := range zone.segments {
		err = errors.Join(err, l.Disk.Remove(s.path))
	}
	return errors.Join(err, l.Disk.Sync(l.Dir))
}

// loaded is the whole file of a segment.
type loaded struct {
	*segment
	all        span
	unreadable []span
	// end is where the segment ends. Its file may go on.
	end uint64
}

// eachSegment loads the segments of the log in dir in turn. Pace is called before each, and ends the work with an error.
func eachSegment(system vfs.FS, dir string, pace func() error, use func(loaded) error) error {
	segments, err := listSegments(system, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var all span
	for i, s := range segments {
		if err := pace(); err != nil {
			return err
		}
		var unreadable []span
		all, unreadable, err = s.load(system, s.start, all.data)
		if err != nil {
			return err
		}
		end := all.end()
		if i+1 < len(segments) {
			end = min(end, segments[i+1].start)
		}
		if err := use(loaded{s, all, unreadable, end}); err != nil {
			return err
		}
	}
	return nil
}

// Batches calls each for the batches that are intact in a closed log, which may be damaged.
func Batches(system vfs.FS, dir string, pace func() error, each func(changes []byte)) error {
	return eachSegment(system, dir, pace, func(s loaded) error {
		for f := range s.all.frames() {
			if f.hasChanges() && f.intact() {
				each(f.body())
			}
		}
		return nil
	})
}

// Erase durably overwrites what each owner Put before its address, in the log
// in dir. If that is open, the database must have flushed so far.
//
// It also overwrites what reads as erased already, as the fsync of an earlier attempt may have failed.
func Erase(system vfs.FS, dir string, before map[string]uint64, pace func() error) error {
	var limit uint64
	for _, address := range before {
		limit = max(limit, address)
	}
	return eachSegment(system, dir, pace, func(s loaded) error { return s.overwrite(system, s.erased(before, limit)) })
}

// erased returns what Erase must write. Bytes in no frame, which damage or a failed write has left,
// may be anyone's, so they go too. But those from limit on may be a write in progress.
func (s loaded) erased(before map[string]uint64, limit uint64) []span {
	// These come first, as a block that cannot be read can only be written whole.
	changes := slices.DeleteFunc(s.unreadable, func(block span) bool { return block.start >= limit })
	zero := func(from, to uint64) {
		if from < to {
			changes = append(changes, span{from, make([]byte, to-from)})
		}
	}
	framed, own := s.start, span{s.start, s.all.data[:s.end-s.start]}
	for f := range own.frames() {
		zero(framed, min(f.address, limit))
		framed = f.end()
		if f.end() <= before[string(f.owner())] && (f.kind() == blob || f.kind() == void) {
			f.erase()
			changes = append(changes, span{f.address, f.raw})
		}
	}
	zero(framed, min(s.end, limit))
	zero(s.end, s.all.end())
	return changes
}

func (s *segment) overwrite(system vfs.FS, changes []span) error {
	if len(changes) == 0 {
		return nil
	}
	file, err := system.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, change := range changes {
		if _, err := file.WriteAt(change.data, int64(change.start-s.start)); err != nil {
			return err
		}
	}
	return file.SyncData()
}
