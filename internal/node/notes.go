package node

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"quorate/internal/consensus/recovery"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

// maxDisks bounds the former disks for which a state folder answers.
const maxDisks = 8

// rewriteGap spaces the attempts to write notes that the state folder did not take.
const rewriteGap = 200 * time.Millisecond

// notesFile has the node's notes of its peers' absences (rule 20), after a checksum. It is in the state folder,
// so that a note can be dropped while the data folder is full, hangs or is away.
type notesFile struct {
	path string
	mu   sync.Mutex
	// contents never changes in place.
	contents *pb.Notes
	// retry is set from a write that failed until one succeeds.
	retry *time.Timer
}

// openNotes takes a file that is damaged or cannot be read for an empty one. That can only make a restart wait.
func openNotes(stateDir string) *notesFile {
	f := &notesFile{path: filepath.Join(stateDir, "notes"), contents: &pb.Notes{}}
	data, _ := os.ReadFile(f.path)
	if len(data) < 8 || binary.BigEndian.Uint64(data) != xxhash.Sum64(data[8:]) || f.contents.UnmarshalVT(data[8:]) != nil {
		f.contents = &pb.Notes{}
	}
	return f
}

func (f *notesFile) read() *pb.Notes {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.contents
}

// startOn drops the notes of any other disk, as this one has not caught up with anybody. It needs no room.
func (f *notesFile) startOn(disk uint64, dropNotes bool) error {
	err := f.change(func(saved *pb.Notes) {
		saved.FirstDisk = 0
		if last := len(saved.Disks) - 1; dropNotes || last < 0 || saved.Disks[last] != disk {
			saved.Notes, saved.Disks = nil, append(slices.Clone(saved.Disks[max(last+2-maxDisks, 0):]), disk)
		}
	})
	if errors.Is(err, recovery.ErrNotesRemoved) {
		return nil
	}
	return err
}

// keepRenewed reports whether a disk was renewed in this run, or in an earlier one that did not get back its rights.
func (f *notesFile) keepRenewed(disk uint64, inThisRun bool) bool {
	if inThisRun {
		f.setRenewed(disk)
	}
	return f.read().RenewedDisk == disk
}

// setRenewed notes a disk that has yet to get back its rights, or with zero that there is none.
func (f *notesFile) setRenewed(disk uint64) {
	if f.read().RenewedDisk != disk {
		_ = f.change(func(saved *pb.Notes) { saved.RenewedDisk = disk }) // It logs a failure, and tries again.
	}
}

// change goes on trying after a failure, since peers rely on the notes that the file had.
func (f *notesFile) change(edit func(*pb.Notes)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	was := f.contents
	f.contents = &pb.Notes{Notes: was.Notes, Disks: was.Disks, OldDisk: was.OldDisk, FirstDisk: was.FirstDisk, RenewedDisk: was.RenewedDisk}
	edit(f.contents)
	err := f.write()
	switch {
	case err != nil && f.retry != nil:
		f.retry.Reset(rewriteGap)
	case err != nil:
		slog.Error("could not save the notes of its peers' absences, and will try again", "error", err)
		f.retry = time.AfterFunc(rewriteGap, func() { _ = f.change(func(*pb.Notes) {}) }) // A failure sets the timer again.
	case f.retry != nil:
		f.retry.Stop()
		f.retry = nil
	}
	return err
}

// write removes the file if it cannot replace it, as on a full disk. Only the return of a note that was dropped would be unsafe.
func (f *notesFile) write() error {
	data, failure := f.contents.MarshalVT()
	if failure == nil {
		failure = renameio.WriteFile(f.path, append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(data)), data...), 0o600)
	}
	if failure != nil {
		if err := os.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		failure = fmt.Errorf("%w: %w", recovery.ErrNotesRemoved, failure)
	}
	return cmp.Or(disk.SyncPath(filepath.Dir(f.path)), failure)
}
