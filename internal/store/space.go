package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quorate/internal/consensus/policy"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/gitdir"
	"quorate/internal/store/space"
	"quorate/internal/store/staged"
)

// meterWrites has scratch files and packs counted as they are written.
func (s *Store) meterWrites() {
	s.space.Read = s.readSpace
	if s.options.fs == vfs.Default { // Another has its own figure, which no sync changes.
		s.space.Sync = func() { disk.SyncFilesystem(s.path()) }
	}
	for floor := range space.Floors {
		s.objects.Scratch[floor] = pack.Scratch{Dir: s.temp, Take: func(bytes uint64) error { return s.space.Take(floor, bytes) }}
	}
	for _, floor := range []space.Floor{space.Maintenance, space.Purge} { // Reads use these.
		s.objects.Scratch[floor].Fits = func(bytes uint64) bool { return s.space.Expect(floor, bytes) == nil }
	}
}

// TakeSpare counts bytes that are about to be written to TempDir, or refuses them if they would eat into the reserve.
func (s *Store) TakeSpare(bytes uint64) error { return s.space.Take(space.Growth, bytes) }

// admit returns an error unless there is room to record a push. On a full disk that leaves those that help to free space.
func (s *Store) admit(st *repoState, push *pb.Push) error {
	if s.space.Admit(0) == nil {
		return nil
	}
	floor := space.Growth
	switch recorded := st.row.Recorded.GetEntry().GetPushes(); {
	case slices.ContainsFunc(recorded, func(v *pb.Voted) bool { return bytes.Equal(v.Push.Id, push.Id) }):
		floor = space.Last // It takes no more room, and nothing can be deleted until it is settled.
	case len(push.Consumed) > 0: // A restore may bring any number of them.
	case len(push.Updates) == 0 && push.Op == pb.Op_OP_CREATE:
		floor = space.Maintenance
	case len(push.Updates) == 0:
		floor = space.Last
	case policy.IsFence(push), push.Pack == nil && !slices.ContainsFunc(push.Updates, func(u *pb.Update) bool { return len(u.New) > 0 }):
		floor = space.Purge
	}
	return s.space.Allows(floor, 0)
}

// downTo returns the view for work that may fill the disk down to a floor. It needs no closing, and is valid while v is.
func (v *View) downTo(floor space.Floor) *View {
	st := *v.state
	st.objects = st.objects.DownTo(floor)
	return v.of(&st)
}

// expectRepack returns an error unless there is room for a pack of what is reachable in dir, which takes at most so many bytes.
func (v *View) expectRepack(ctx context.Context, dir *gitdir.Dir, atMost uint64) error {
	full := v.s.space.Expect(v.state.objects.Floor(), atMost)
	if !errors.Is(full, ErrFull) || v.s.space.Allows(v.state.objects.Floor(), 0) != nil {
		return full
	}
	// The garbage may be what fills the disk.
	output, err := dir.RunOn(ctx, v.writeNamed, "rev-list", "--objects", "--disk-usage", "--all", "--stdin")
	if err != nil {
		return err
	}
	reachable, err := strconv.ParseUint(output, 10, 64)
	return cmp.Or(err, v.s.space.Expect(v.state.objects.Floor(), reachable))
}

func (s *Store) measureSpace() error { return s.space.Measure() }

func (s *Store) readSpace() error {
	usage, err := s.options.fs.GetDiskUsage(s.path())
	if err != nil {
		return err
	}
	var system unix.Statfs_t
	if err := unix.Statfs(s.path(), &system); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	reserve := cmp.Or(s.options.ReserveBytes, space.DefaultReserve(usage.TotalBytes))
	free := min(usage.AvailBytes, space.WorthOfInodes(system.Ffree, system.Files, reserve))
	if free < usage.AvailBytes {
		s.inodesLog.Do(func() {
			s.options.Log.Warn("the disk is short of inodes, and counts as nearly full", "free_inodes", system.Ffree)
		})
	}
	// As in df, blocks that the filesystem keeps back count neither as free nor as used.
	s.space.Set(free, usage.UsedBytes+usage.AvailBytes, reserve)
	freeBytes.Set(float64(usage.AvailBytes))
	return nil
}

// room returns an error unless the store could be opened for writing.
func (s *Store) room() error {
	if err := s.space.AllowsOpening(); err != nil {
		return err
	}
	// Free bytes say nothing of inodes and quotas. The database ends the process if it cannot make its files as it opens.
	const files = 16
	for range files {
		probe := s.path(disk.TempDir, disk.UniqueName())
		defer os.Remove(probe)
		if err := space.AsFull(os.WriteFile(probe, make([]byte, 4<<10), 0o600)); errors.Is(err, ErrFull) {
			return err
		}
	}
	return nil
}

// awaitRoom is all the maintenance of a read-only store.
func (s *Store) awaitRoom() {
	for s.sleep(time.Second/2) == nil {
		_ = s.run("expire", "", func() error { return errors.Join(s.expireStaged(s.space.Cutoff(staged.Lifetime)), s.measureSpace()) })
		if s.room() == nil {
			s.options.OnSpaceRecovered()
			return
		}
	}
}

// synced hears of each attempt to write the log.
func (s *Store) synced(bytes int, took time.Duration, err error) {
	if err != nil {
		syncFailures.Inc()
		s.options.Log.Error("a write to the disk failed", "error", err)
		return
	}
	s.space.Flushed(int64(bytes))
	logBytes.Add(float64(bytes))
	syncSeconds.Observe(took.Seconds())
}

// Usage says how full the disk is.
type Usage struct {
	Repositories          uint64
	FreeBytes, TotalBytes uint64
	// Writable is false below the reserve, and while writes fail.
	Writable bool
}

// Writable implements replica.Store.
func (s *Store) Writable() bool {
	return s.space.Admit(0) == nil && s.log.Failure() == nil
}

// Usage does not wait for the disk.
func (s *Store) Usage() Usage {
	return Usage{
		Repositories: uint64(s.existing.Load()),
		FreeBytes:    s.space.FreeBytes(), TotalBytes: s.space.TotalBytes(),
		Writable: s.Writable(),
	}
}
