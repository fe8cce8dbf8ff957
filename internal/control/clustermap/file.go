package clustermap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/config"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// A snapshot is a series of frames, each a length and a Snapshot, compressed with zstd's checksum.
// The first has every row, and any others have rows that changed later.

// These options are valid, so there is no error.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(true), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<18))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(256<<20))
)

var errNoSnapshot = errors.New("not a snapshot of control, or a damaged one")

func frame(rows []*Row) []byte { return frameOf(&Snapshot{Format: Format, Rows: rows}) }

func frameOf(s *Snapshot) []byte {
	return protowire.AppendBytes(nil, compressor.EncodeAll([]byte(encode(s)), nil))
}

// Snapshot returns every row, in the form that Restore reads. The caller must not change it.
func (v *View) Snapshot() []byte {
	if v.snapshot == nil {
		return v.encode()
	}
	return v.snapshot()
}

func (v *View) encode() []byte { return frameOf(compact(v.all())) }

func parseSnapshot(data []byte) (*View, error) {
	view, _, err := parseFile(data)
	return view, err
}

// parseFile also returns savedFile.room. It stops at a last frame that a crash tore. Nobody had acted on its rows.
// A frame that fails its checksum and has a sound one after it was damaged later.
func parseFile(data []byte) (_ *View, room int, _ error) {
	var rows []*Row
	for snapshot, n := parseFrame(data); snapshot != nil; snapshot, n = parseFrame(data) {
		first := rows == nil
		err := checkFormat(snapshot.Format)
		if err == nil {
			rows, err = snapshot.appendRows(rows)
		}
		if err != nil {
			return nil, 0, err
		}
		if room -= n; first {
			room = roomAfter(n, len(rows))
		}
		data = data[n:]
	}
	if rows == nil {
		return nil, 0, errNoSnapshot
	}
	for i := range data {
		if later, _ := parseFrame(data[i:]); later != nil {
			return nil, 0, errNoSnapshot
		}
		room = 0
	}
	return viewOf(rows), room, nil
}

// parseFrame returns the frame that data begins with and its length, or nil.
func parseFrame(data []byte) (*Snapshot, int) {
	snapshot := new(Snapshot)
	compressed, n := protowire.ConsumeBytes(data)
	plain, err := decompressor.DecodeAll(compressed, nil)
	if err != nil || snapshot.UnmarshalVT(plain) != nil || snapshot.Format == 0 {
		return nil, 0
	}
	return snapshot, n
}

// ReadCopy returns the view in a file that KeepCopy wrote, if it has every group.
func ReadCopy(path string) (*View, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	v, err := parseSnapshot(data)
	if err == nil && (v.Cluster() == nil || v.groups.len() < int(v.Groups())) {
		return nil, errNoSnapshot
	}
	return v, err
}

func checkFormat(found uint32) error {
	if found > compactFormat {
		return fmt.Errorf("%w: its map has format %d, and this build reads up to %d", errOutdated, found, compactFormat)
	}
	return nil
}

// savedFile keeps a view on disk, as a snapshot.
type savedFile struct {
	path string
	// room is how much may be appended before the file is written afresh. It is
	// zero while the end of the file cannot be trusted.
	room int
}

// appendedRowBytes is about what a group's row takes in a later frame. In the first it takes a tenth of that.
const appendedRowBytes = 48

// roomAfter returns the room after a first frame. Writing afresh walks every row, so it waits until about as many have been appended,
// and a change then costs the same in any size of fleet. The room varies, or the same change would have every node write afresh.
func roomAfter(bytes, rows int) int {
	room := max(bytes, rows*appendedRowBytes)
	return room - rand.IntN(room/2+1)
}

// save makes view durable, given the rows in which it differs from the last one saved.
func (s *savedFile) save(view *View, changed []*Row) (err error) {
	room := s.room
	s.room = 0
	if room > 0 {
		if data := frame(changed); len(data) < room && writeFile(s.path, os.O_APPEND, data) == nil {
			s.room = room - len(data)
			return nil
		}
	}
	data := view.Snapshot()
	if err := writeFile(s.path+".new", os.O_CREATE|os.O_TRUNC, data); err != nil {
		return err
	}
	if err := os.Rename(s.path+".new", s.path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(s.path))
	if err != nil {
		return err
	}
	err = errors.Join(dir.Sync(), dir.Close())
	if err == nil {
		s.room = roomAfter(len(data), view.len())
	}
	return err
}

func writeFile(path string, flags int, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// Restore offers control the rows of a snapshot or of a saved map. Control
// keeps those that are newer than its own, so an old one does no harm.
func Restore(ctx context.Context, cfg *config.Process, snapshot []byte) error {
	view, err := parseSnapshot(snapshot)
	if err != nil {
		return err
	}
	if view.Cluster() == nil {
		return errors.New("the snapshot holds no cluster")
	}
	l, err := Dial(cfg)
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = l.reconcile(ctx, view)
	return err
}
