package wal

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/loop"
)

// bothWays runs a test on real files, with each kind of sync. On the default file system the log makes its own system calls.
func bothWays(t *testing.T, test func(t *testing.T, openAt func(dir string) *opened)) {
	for name, system := range map[string]vfs.FS{"direct": vfs.Default, "plain": struct{ vfs.FS }{vfs.Default}} {
		t.Run(name, func(t *testing.T) {
			test(t, func(dir string) *opened {
				l, err := openIn(system, dir)
				require.NoError(t, err)
				return l
			})
		})
	}
}

func (o *opened) commit(t *testing.T, text string) uint64 {
	end, err := o.Commit("owner", []byte(text))
	assert.NoError(t, err)
	return end
}

func TestTasksAndGoroutinesCommitSideBySide(t *testing.T) {
	bothWays(t, func(t *testing.T, openAt func(string) *opened) {
		const writers, each = 16, 10
		dir := t.TempDir()
		l := openAt(dir)
		var running sync.WaitGroup
		for i := range writers {
			running.Add(1)
			write := func() {
				defer running.Done()
				for j := range each {
					text := fmt.Sprint(i, j, strings.Repeat("x", 50*i*j))
					address, err := l.Put("owner", []byte(text))
					assert.NoError(t, err)
					end, got := l.commit(t, text), make([]byte, len(text))
					assert.GreaterOrEqual(t, l.Applied().Address, end)
					assert.NoError(t, l.ReadAt(got, address))
					assert.Equal(t, text, string(got))
				}
			}
			if i%2 == 0 {
				loop.Go(write)
			} else {
				go write()
			}
		}
		running.Wait()
		require.NoError(t, l.Close())
		again := openAt(dir)
		require.Len(t, again.batches, writers*each)
		require.Equal(t, l.batches, again.batches)
		require.NoError(t, again.Close())
	})
}

// A power cut may keep any of the last write's sectors, and any length of the file.
func TestATornWriteLosesOnlyItself(t *testing.T) {
	bothWays(t, func(t *testing.T, openAt func(string) *opened) {
		const sector, sectors = 512, 4
		dir := t.TempDir()
		l := openAt(dir)
		kept, torn := strings.Repeat("k", 700), strings.Repeat("t", (sectors-1)*sector)
		from, to := int(l.commit(t, kept)), int(l.commit(t, torn))
		require.NoError(t, l.Close())
		path := segmentPath(vfs.Default, dir, 0)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)

		for lost := 1; lost < 1<<sectors; lost++ {
			data, after := slices.Clone(whole), t.TempDir()
			for i := range sectors {
				if at := (from/sector + i) * sector; lost&(1<<i) != 0 {
					clear(data[max(at, from):min(at+sector, to)])
				}
			}
			if lost%3 == 0 {
				data = data[:from+(to-from)*lost>>sectors]
			}
			require.NoError(t, os.WriteFile(filepath.Join(after, filepath.Base(path)), data, 0o600))
			l = openAt(after)
			l.commit(t, "next")
			require.NoError(t, l.Close())
			l = openAt(after)
			require.Equal(t, []string{kept, "next"}, l.batches, "lost sectors %04b", lost)
			require.NoError(t, l.Close())
		}
	})
}

// What follows a lost sector may be whole frames, and stays in its file while later lives write the same addresses.
func TestFramesBehindALostSectorNeverReturn(t *testing.T) {
	const sector = 512
	for seed := range uint64(50) {
		random, mem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		var kept []string
		for life := range 8 {
			l, err := open(mem)
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, kept, l.batches, "seed %d", seed)
			text := func() string { return fmt.Sprintf("%d %0300d", life, random.Int()) } // All lives' frames line up.
			for range random.IntN(2) * random.IntN(20) {
				kept = append(kept, text())
				l.commit(t, kept[len(kept)-1])
			}
			flight, start := span{start: l.End()}, l.End()
			require.NoError(t, l.Close())
			if l.tail.zeros.flownBytes > 0 && l.tail.start/l.ZoneBytes == start/l.ZoneBytes {
				start = l.tail.start
			}
			var frames []frame
			for range 1 + random.IntN(10) {
				body := []byte(text())
				frames = append(frames, flight.add(durableBatch, "owner", body, Checksum(body), flight.start))
			}
			torn, offset := slices.Clone(flight.data), int(flight.start-start)
			for at := -(offset % sector); at < len(torn); at += sector {
				if random.IntN(3) == 0 {
					clear(torn[max(at, 0):min(at+sector, len(torn))])
				}
			}
			for _, f := range frames {
				if end := f.end() - flight.start; slices.Equal(torn[:end], flight.data[:end]) {
					kept = append(kept, string(f.body()))
				}
			}
			path := segmentPath(mem, "/", start)
			if start == flight.start { // The committer makes a new file, even in place of one.
				require.NoError(t, mem.RemoveAll(path))
			}
			file, err := mem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(torn, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}
