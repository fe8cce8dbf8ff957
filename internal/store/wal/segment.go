package wal

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/git/pack"
	"quorate/internal/store/disk"
)

// segment is one file of the log.
type segment struct {
	path  string
	start uint64
	// began is when this process made or found it.
	began time.Time
}

func segmentPath(system vfs.FS, dir string, start uint64) string {
	return system.PathJoin(dir, fmt.Sprintf("%016x.log", start))
}

func listSegments(system vfs.FS, dir string) (segments []*segment, err error) {
	names, err := system.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if start, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 16, 64); err == nil {
			segments = append(segments, &segment{path: system.PathJoin(dir, name), start: start, began: time.Now()})
		}
	}
	return segments, err
}

func (l *Log) addSegment(start uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.segments); n == 0 || l.segments[n-1].start != start {
		l.segments = append(l.segments, &segment{path: segmentPath(l.Disk.FS, l.Dir, start), start: start, began: time.Now()})
	}
}

// segmentAt returns the last segment that starts at or before address, or nil.
func (l *Log) segmentAt(address uint64) *segment {
	i, _ := slices.BinarySearchFunc(l.segments, address+1, func(s *segment, a uint64) int { return cmp.Compare(s.start, a) })
	if i == 0 {
		return nil
	}
	return l.segments[i-1]
}

func (s *segment) readAt(d *disk.Disk, p []byte, address uint64) error {
	_, err := d.File(s.path).ReadAt(p, int64(address-s.start))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return ErrGone
	}
	return err
}

// load reads the file from an address to its end, into buffer if that fits. It also returns the blocks that cannot be read, as zeros.
func (s *segment) load(system vfs.FS, from uint64, buffer []byte) (all span, unreadable []span, err error) {
	file, err := system.Open(s.path)
	if err != nil {
		return span{}, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return span{}, nil, err
	}
	offset := int64(from - s.start)
	if offset > info.Size() {
		return span{}, nil, fmt.Errorf("%w: %s is too short", ErrDamaged, s.path)
	}
	size := int(info.Size() - offset)
	data := slices.Grow(buffer[:0], size)[:size]
	if size > 0 {
		_, err = disk.Reread(func() (int, error) { return file.ReadAt(data, offset) })
	}
	all = span{from, data}
	if pack.Unreadable(err) {
		unreadable, err = s.readByBlock(file, all)
	}
	return all, unreadable, err
}

func (s *segment) readByBlock(file vfs.File, all span) (unreadable []span, _ error) {
	const blockBytes = 4 << 10
	for rest := all; len(rest.data) > 0; {
		offset := int64(rest.start - s.start)
		block := span{rest.start, rest.data[:min(len(rest.data), int(blockBytes-offset%blockBytes))]}
		if _, err := file.ReadAt(block.data, offset); pack.Unreadable(err) {
			clear(block.data)
			unreadable = append(unreadable, block)
		} else if err != nil {
			return nil, err
		}
		rest = span{block.end(), rest.data[len(block.data):]}
	}
	return unreadable, nil
}

// eachHeader is span.frames, up to an address, for a caller that needs no bodies. It holds little of the
// file in memory, and returns ErrDamaged at the first byte that begins no frame.
func (s *segment) eachHeader(system vfs.FS, end uint64, each func(frame)) error {
	file, err := system.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	const longestHeader = headerBytes + math.MaxUint16
	in := bufio.NewReaderSize(file, 4*longestHeader)
	for address := s.start; address < end; {
		raw, err := in.Peek(longestHeader)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		f := frame{address, raw}
		if len(raw) == 0 {
			return nil
		} else if len(raw) < headerBytes || !f.soundHeader() {
			return ErrDamaged
		}
		each(f)
		address += uint64(f.size())
		if _, err := in.Discard(f.size()); errors.Is(err, io.EOF) {
			return ErrDamaged
		} else if err != nil {
			return err
		}
	}
	return nil
}

// replay applies what the database has not flushed. The last segment may end
// in a torn write, but nothing after that may have seen it synced.
func (l *Log) replay() (err error) {
	if err := l.Disk.FS.MkdirAll(l.Dir, 0o700); err != nil {
		return err
	}
	l.segments, err = listSegments(l.Disk.FS, l.Dir)
	if err != nil {
		return err
	}
	first := slices.Index(l.segments, l.segmentAt(l.Applied().Address))
	if first < 0 {
		if len(l.segments) > 0 || l.Applied().Address > 0 {
			return fmt.Errorf("%w: a segment is missing", ErrDamaged)
		}
		return nil
	}
	var rest span
	for i := first; i < len(l.segments); i++ {
		s := l.segments[i]
		if s.start > l.Applied().Address {
			return fmt.Errorf("%w before %s", ErrDamaged, s.path)
		}
		var unreadable []span
		rest, unreadable, err = s.load(l.Disk.FS, l.Applied().Address, rest.data)
		if err != nil {
			return err
		}
		if i+1 < len(l.segments) {
			rest.data = rest.data[:min(uint64(len(rest.data)), l.segments[i+1].start-rest.start)]
		}
		if len(unreadable) > 0 && unreadable[0].start < rest.end() {
			return fmt.Errorf("%w: %s cannot be read at byte %d", ErrDamaged, s.path, unreadable[0].start-s.start)
		}
		if err := l.replaySpan(s, rest); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) replaySpan(s *segment, rest span) error {
	sound, synced := rest.start, rest.start
	for f := range rest.frames() {
		if f.synced() > sound {
			return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, s.path, sound-s.start)
		}
		if f.address == sound && f.intact() {
			sound, synced = f.end(), max(synced, f.synced())
		}
	}
	if sound == rest.start {
		return nil
	}
	if err := l.makeDurable(s, span{synced, rest.data[synced-rest.start : sound-rest.start]}); err != nil {
		return err
	}
	l.noteSynced(span{rest.start, rest.data[:sound-rest.start]})
	return l.CatchUp()
}

// makeDurable is for the bytes that no later frame saw synced. If only
// the process died, they may be in the page cache alone, even after an fsync.
func (l *Log) makeDurable(s *segment, last span) error {
	if l.Refusal != nil { // A read-only log acknowledges nothing, and is replayed again before it does.
		if err := errors.Join(l.Disk.Sync(s.path), l.Disk.Sync(l.Dir)); !errors.Is(err, syscall.EROFS) {
			return err
		}
		return nil // No node runs on a read-only file system, but an export does.
	}
	return errors.Join(disk.Rewrite(l.Disk.FS, s.path, int64(last.start-s.start), last.data), l.Disk.Sync(l.Dir))
}
