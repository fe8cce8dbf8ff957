//go:build root

package wal

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/loop"
)

func run(t *testing.T, name string, args ...string) {
	t.Helper()
	out, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, out)
}

func mount(t *testing.T, args ...string) (dir string) {
	dir = t.TempDir()
	run(t, "mount", append(args, dir)...)
	t.Cleanup(func() { run(t, "umount", "--lazy", dir) })
	return dir
}

// device is a file system in an image, which holds only what the kernel has written to it.
type device struct{ memory, image, dir string }

func newDevice(t *testing.T, options ...string) device {
	d := device{memory: mount(t, "-t", "tmpfs", "-o", "size=16m", "none")}
	d.image = filepath.Join(d.memory, "image")
	run(t, "mkfs.ext4", append(append([]string{"-q", "-b", "4096"}, options...), d.image, "12M")...)
	d.dir = mount(t, "-o", "loop,errors=continue,noinit_itable", d.image)
	return d
}

// afterPowerCut mounts what the device holds now.
func (d device) afterPowerCut(t *testing.T) (dir string) {
	copied := filepath.Join(t.TempDir(), "image")
	run(t, "cp", d.image, copied)
	return mount(t, "-o", "loop", copied)
}

func TestAPowerCutKeepsEveryCommit(t *testing.T) {
	bothWays(t, func(t *testing.T, openAt func(string) *opened) {
		d := newDevice(t)
		l := openAt(d.dir)
		defer l.Close()
		for i := range 12 {
			l.commit(t, fmt.Sprint(i, strings.Repeat("x", 700*i)))
			after := openAt(d.afterPowerCut(t))
			require.Len(t, after.batches, i+1)
			require.Equal(t, l.batches, after.batches)
			require.NoError(t, after.Close())
		}
	})
}

func TestASyncThatTheDeviceFailsIsReportedAndNeverHappens(t *testing.T) {
	bothWays(t, func(t *testing.T, openAt func(string) *opened) {
		d := newDevice(t, "-O", "^has_journal") // A journal that fails is given up for good.
		l := openAt(d.dir)
		defer l.Close()
		l.commit(t, "before")
		// The image has holes, which can then not be filled.
		filler := filepath.Join(d.memory, "filler")
		require.ErrorIs(t, os.WriteFile(filler, make([]byte, 16<<20), 0o600), syscall.ENOSPC)
		_, err := l.Append("owner", []byte("lazy"))
		require.NoError(t, err)
		_, err = l.Commit("owner", make([]byte, 1<<20))
		require.ErrorAs(t, err, new(syscall.Errno))
		require.Equal(t, []string{"before"}, l.batches)

		require.NoError(t, os.Remove(filler))
		require.Eventually(t, func() bool { return l.Failure() == nil }, time.Minute, time.Millisecond)
		l.commit(t, "after")
		after := openAt(d.afterPowerCut(t))
		require.Equal(t, []string{"before", "lazy", "after"}, after.batches)
		require.NoError(t, after.Close())
	})
}

func TestAFrozenFileSystemStopsNeitherTheLoopNorTheCollector(t *testing.T) {
	bothWays(t, func(t *testing.T, openAt func(string) *opened) {
		d := newDevice(t)
		l := openAt(d.dir)
		defer l.Close()
		address, err := l.Put("owner", []byte("text"))
		require.NoError(t, err)
		l.commit(t, "before")

		// Another process thaws it, when told or after a minute, as this one may be stopped.
		run(t, "fsfreeze", "--freeze", d.dir)
		thaw := exec.Command("sh", "-c", `timeout 60 cat; fsfreeze --unfreeze "$0"`, d.dir)
		tell, err := thaw.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, thaw.Start())
		committed, read := make(chan uint64, 1), make(chan error)
		loop.Go(func() { committed <- l.commit(t, "frozen") })
		require.Eventually(t, func() bool { return l.SyncDelay() > 0 }, time.Minute, time.Millisecond)
		for range 5 {
			runtime.GC()
			loop.Go(func() { read <- l.ReadAt(make([]byte, 4), address) })
			require.NoError(t, <-read)
		}
		require.Empty(t, committed)
		require.NoError(t, tell.Close())
		require.NoError(t, thaw.Wait())
		require.Equal(t, <-committed, l.Applied().Address)
	})
}

func detachments(t *testing.T) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "quorate_loop_detached_total" {
			return family.Metric[0].Counter.GetValue()
		}
	}
	panic("the loop has no such counter")
}

func TestAReadOfWhatWasJustWrittenStaysOnTheLoop(t *testing.T) {
	d := newDevice(t)
	l, err := openIn(vfs.Default, d.dir)
	require.NoError(t, err)
	defer l.Close()
	address, err := l.Put("owner", []byte("text"))
	require.NoError(t, err)
	l.commit(t, "")
	detachmentsOfARead := func() float64 {
		before, read := detachments(t), make(chan error)
		loop.Go(func() { read <- l.ReadAt(make([]byte, 4), address) })
		require.NoError(t, <-read)
		return detachments(t) - before
	}
	detachmentsOfARead() // It opens the file.
	require.Zero(t, detachmentsOfARead())
}
