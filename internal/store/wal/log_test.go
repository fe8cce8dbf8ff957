package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/store/disk"
)

// opened is a log with the batches that it has applied.
type opened struct {
	*Log
	mu      sync.Mutex
	batches []string
}

func open(system vfs.FS) (*opened, error) { return openIn(system, "/") }

func openIn(system vfs.FS, dir string) (*opened, error) {
	o := &opened{}
	var err error
	o.Log, err = Open(Options{
		Disk: disk.New(system), Dir: dir, ZoneBytes: 16 << 10, ZeroedBytes: 4 << 10, Synced: func(int, time.Duration, error) {},
		Apply: func(batches [][]byte, _ Point) error {
			o.mu.Lock()
			defer o.mu.Unlock()
			for _, changes := range batches {
				o.batches = append(o.batches, string(changes))
			}
			return nil
		},
	}, Point{})
	return o, err
}

// Each life writes at random to a disk that fails at random, and ends in a power cut.
func TestACrashKeepsAPrefixThatHasEveryDurableWrite(t *testing.T) {
	for seed := range uint64(200) {
		random, mem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var written []string
		durable, places := 0, map[string]uint64{}
		for life := range 5 {
			var failIn atomic.Int32
			l, err := open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && failIn.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})))
			require.NoError(t, err, "seed %d", seed)
			require.GreaterOrEqual(t, len(l.batches), durable, "seed %d", seed)
			require.True(t, slices.Equal(written[:min(len(written), len(l.batches))], l.batches), "seed %d", seed)
			written, durable = slices.Clone(l.batches), len(l.batches)
			for _, text := range written {
				got := make([]byte, len(text))
				require.NoError(t, l.ReadAt(got, places[text]))
				require.Equal(t, text, string(got))
			}

			for i := range random.IntN(20) {
				text := fmt.Sprint(life, i, strings.Repeat("x", random.IntN(6000)))
				places[text], err = l.Put("owner", []byte(text))
				require.NoError(t, err)
				if random.IntN(2) == 0 {
					_, err = l.Append("owner", []byte(text))
					require.NoError(t, err)
					written = append(written, text)
					continue
				}
				failIn.Store(int32(random.IntN(8)))
				if _, err := l.Commit("owner", []byte(text)); err == nil {
					written = append(written, text)
					durable = len(written)
				} else if _, err := l.Commit("", nil); err == nil { // From here on, the failed write can never be found.
					durable = len(written)
				}
			}
			mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			_ = l.Close()
		}
	}
}

func TestAFlippedBitIsDamageUnlessItCouldBeATornWrite(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l, err := open(mem)
	require.NoError(t, err)
	var ends []uint64
	for _, text := range []string{"one", "two", "three"} {
		end, err := l.Commit("owner", []byte(text))
		require.NoError(t, err)
		ends = append(ends, end)
	}
	require.NoError(t, l.Close())

	for at := range ends[2] {
		disk := mem.CrashClone(vfs.CrashCloneCfg{})
		data, err := disk.UnsafeGetFileDataBuffer(segmentPath(disk, "/", 0))
		require.NoError(t, err)
		data[at] ^= 1
		l, err := open(disk)
		if at < ends[1] {
			require.ErrorIs(t, err, ErrDamaged)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []string{"one", "two"}, l.batches)
		require.EqualValues(t, 2, l.Applied().Writes, "the lower count is how the node's peers find out")
		require.NoError(t, l.Close())
	}
}

func TestEraseTouchesOnlyItsOwnersEarlierBytes(t *testing.T) {
	mem := vfs.NewMem()
	l, err := open(mem)
	require.NoError(t, err)
	defer l.Close()
	var places []uint64
	for _, owner := range []string{"purged", "other", "purged"} {
		address, err := l.Put(owner, []byte("text"))
		require.NoError(t, err)
		places = append(places, address)
	}
	_, err = l.Commit("", nil)
	require.NoError(t, err)

	require.NoError(t, Erase(mem, "/", map[string]uint64{"purged": places[2]}, func() error { return nil }))
	for i, want := range []string{"\x00\x00\x00\x00", "text", "text"} {
		got := make([]byte, 4)
		require.NoError(t, l.ReadAt(got, places[i]))
		require.Equal(t, want, string(got))
	}
}

func TestZerosThatARestartLeavesBehindAreNoDamage(t *testing.T) {
	mem := vfs.NewMem()
	var ends []uint64
	for _, owner := range []string{"one", "two", "three", "next zone"} {
		l, err := open(mem)
		require.NoError(t, err)
		_, err = l.Put(owner, make([]byte, 6<<10))
		require.NoError(t, err)
		ends = append(ends, l.commit(t, owner))
		require.NoError(t, l.Close())
	}
	first, err := mem.Stat(segmentPath(mem, "/", 0))
	require.NoError(t, err)
	require.Greater(t, uint64(first.Size()), ends[0], "it ends in zeros")

	l, err := open(mem)
	require.NoError(t, err)
	defer l.Close()
	require.Equal(t, []string{"one", "two", "three", "next zone"}, l.batches)
	owners, err := l.Owners(l.Zones(time.Now().Add(time.Hour))[0])
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"one": true, "two": true, "three": true}, owners)
}
