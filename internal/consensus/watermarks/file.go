package watermarks

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/base/wake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

const (
	// A slot is a disk's id, starts and writes, and their checksum. None spans two sectors, so a power cut tears none.
	slotBytes, summedBytes = 32, 24
	// What has been written reaches the disk within syncGap. Nothing waits for that.
	syncGap = 250 * time.Millisecond
	// Writes are gapPerDisk apart for each disk in the file, up to a second, so that their cost does not grow with the fleet.
	gapPerDisk = time.Millisecond
)

// watermarkFile keeps what the witness has heard through a restart. It is in the state folder,
// so it does not go back in time with the data folder, or stall or fill up with it.
type watermarkFile struct {
	file *os.File
	// rose and written wake the goroutines that write and that sync.
	rose, written chan struct{}
}

func openWatermarks(stateDir string) (*watermarkFile, []*pb.Watermark, error) {
	file, err := os.OpenFile(filepath.Join(stateDir, "watermarks"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(file)
	if pack.Unreadable(err) { // The process then remembers nothing, as with a file that fails its checksums.
		data, err = nil, file.Truncate(0)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &watermarkFile{file: file, rose: make(chan struct{}, 1), written: make(chan struct{}, 1)}, decodeWatermarks(data), nil
}

// decodeWatermarks returns nothing of a damaged file. Its intact slots could be older copies of a damaged one.
func decodeWatermarks(data []byte) (watermarks []*pb.Watermark) {
	for slot := range slices.Chunk(data, slotBytes) {
		number := func(i int) uint64 { return binary.BigEndian.Uint64(slot[8*i:]) }
		if len(slot) < slotBytes || number(3) != xxhash.Sum64(slot[:summedBytes]) {
			return nil
		}
		watermarks = append(watermarks, &pb.Watermark{Disk: number(0), Starts: number(1), Writes: number(2)})
	}
	return watermarks
}

func encodeWatermarks(watermarks []*pb.Watermark) []byte {
	data := make([]byte, 0, len(watermarks)*slotBytes)
	for _, w := range watermarks {
		for _, n := range [...]uint64{w.Disk, w.Starts, w.Writes} {
			data = binary.BigEndian.AppendUint64(data, n)
		}
		data = binary.BigEndian.AppendUint64(data, xxhash.Sum64(data[len(data)-summedBytes:]))
	}
	return data
}

// keep saves what current returns whenever it has risen, and a last time when ctx ends. Then it closes the file.
func (f *watermarkFile) keep(ctx context.Context, saveGap time.Duration, log *slog.Logger, current func() []*pb.Watermark) {
	var warn sync.Once
	check := func(err error) {
		if err != nil {
			// With stale watermarks a node would vouch for an old disk. With none it says that it does not know.
			err = errors.Join(err, f.file.Truncate(0))
			warn.Do(func() {
				log.Warn("cannot save the nodes' watermarks, so their restarts may need control", "error", err)
			})
		}
	}
	size := -1
	write := func() {
		data := encodeWatermarks(current())
		_, err := f.file.WriteAt(data, 0)
		if err == nil && size != len(data) { // The rest of a damaged file must go.
			size, err = len(data), f.file.Truncate(int64(len(data)))
		}
		check(err)
		wake.Signal(f.written)
	}
	var syncing sync.WaitGroup
	syncing.Go(func() { whenWoken(ctx, f.written, syncGap, func() { check(f.file.Sync()) }) })
	whenWoken(ctx, f.rose, saveGap, func() {
		write()
		_ = wake.After(ctx, min(time.Duration(size/slotBytes)*gapPerDisk, time.Second)-saveGap) // The loop checks ctx.
	})
	syncing.Wait()
	write()
	check(f.file.Sync())
	_ = f.file.Close() // All is synced.
}

// whenWoken calls fn after each signal, but at most once in gap, until ctx ends.
func whenWoken(ctx context.Context, signal <-chan struct{}, gap time.Duration, fn func()) {
	for ctx.Err() == nil {
		select {
		case <-signal:
			fn()
			_ = wake.After(ctx, gap) // The loop checks ctx.
		case <-ctx.Done():
		}
	}
}
