package wal

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// Owners returns those who have Put bytes in a zone.
func (l *Log) Owners(zone Zone) (map[string]bool, error) {
	owners := map[string]bool{}
	for _, s := range zone.segments {
		err := s.eachHeader(l.Disk.FS, func(f frame) {
			if f.kind() == blob && !owners[string(f.owner())] {
				owners[string(f.owner())] = true
			}
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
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

// eachSegment loads the segments of the log in dir in turn, with where each
// ends. Pace is called before each, and ends the work with an error.
func eachSegment(system vfs.FS, dir string, pace func() error, use func(s *segment, all span, end uint64) error) error {
	segments, err := listSegments(system, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var all span
	for i, s := range segments {
		if err := pace(); err != nil {
			return err
		}
		all, err = s.load(system, s.start, all.data)
		if err != nil {
			return err
		}
		end := all.end()
		if i+1 < len(segments) {
			end = min(end, segments[i+1].start)
		}
		if err := use(s, all, end); err != nil {
			return err
		}
	}
	return nil
}

// Batches calls each for the batches that are intact in a closed log, which may be damaged.
func Batches(system vfs.FS, dir string, pace func() error, each func(changes []byte)) error {
	return eachSegment(system, dir, pace, func(_ *segment, all span, _ uint64) error {
		for f := range all.frames() {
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
	return eachSegment(system, dir, pace, func(s *segment, all span, end uint64) error {
		var changes []span
		for f := range all.frames() {
			if f.end() <= before[string(f.owner())] && (f.kind() == blob || f.kind() == void) {
				f.erase()
				changes = append(changes, span{f.address, f.raw})
			}
		}
		// What a crash or a failed write left past the segment's end may be anyone's.
		if torn := all.data[end-s.start:]; len(torn) > 0 {
			clear(torn)
			changes = append(changes, span{end, torn})
		}
		return s.overwrite(system, changes)
	})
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
