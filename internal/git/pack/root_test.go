//go:build root

package pack_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

func run(t *testing.T, name string, args ...string) {
	out, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, out)
}

func mountImage(t *testing.T, image, size string) (dir string) {
	dir = t.TempDir()
	run(t, "mkfs.ext4", "-q", image, size)
	run(t, "mount", "-o", "loop", image, dir)
	t.Cleanup(func() { run(t, "umount", "--lazy", dir) })
	return dir
}

func TestAHungDiskStopsOnlyItsReader(t *testing.T) {
	// A loop device serves its requests in turn. So once it waits to write to a frozen file system, reads hang too.
	outer := mountImage(t, filepath.Join(t.TempDir(), "outer"), "256M")
	inner := mountImage(t, filepath.Join(outer, "inner"), "128M")
	var data, index bytes.Buffer
	var ids []git.ID
	w := pack.NewWriter(&data, git.SHA1, 40)
	for range 40 {
		blob := git.Object{Kind: git.Blob, Data: make([]byte, 1<<20)}
		rand.Read(blob.Data)
		ids = append(ids, gittest.Hash(git.SHA1, blob))
		w.Object(ids[len(ids)-1], blob.Kind, blob.Data)
	}
	_, err := w.Close()
	require.NoError(t, err)
	require.NoError(t, w.WriteIndex(&index))
	path := filepath.Join(inner, "test.pack")
	require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(pack.Sibling(path, ".idx"), index.Bytes(), 0o600))
	run(t, "sync", "-f", path)
	run(t, "dd", "if="+path, "iflag=nocache", "count=0")
	file, err := pack.Open(path, git.SHA1)
	require.NoError(t, err)
	defer file.Close()

	// Another process ends the hang, as this one may be paused: when its input closes, or after 20 s.
	thaw := exec.Command("sh", "-c", `timeout 20 cat; fsfreeze --unfreeze "$0"`, outer)
	hold, err := thaw.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, thaw.Start())
	defer func() { require.NoError(t, thaw.Wait()) }()
	defer hold.Close()
	run(t, "fsfreeze", "--freeze", outer)
	go func() { _ = exec.Command("dd", "if=/dev/zero", "of="+inner+"/write", "count=1", "conv=fsync").Run() }()
	awaitDisk(t, func() bool { return exec.Command("pgrep", "--runstates", "D", "--full", "of="+inner).Run() == nil })

	thread, read := make(chan int, 1), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		thread <- unix.Gettid()
		_, err := (&pack.Source{ObjectFormat: git.SHA1, Files: []*pack.File{file}}).Read(ids[20])
		read <- err
	}()
	stat := fmt.Sprintf("/proc/self/task/%d/stat", <-thread)
	awaitDisk(t, func() bool {
		text, _ := os.ReadFile(stat)
		return bytes.Contains(text, []byte(") D "))
	})
	runtime.GC()
	text, _ := os.ReadFile(stat)
	require.Contains(t, string(text), ") D ", "the collector, and so every goroutine, waited for the disk")
	require.NoError(t, hold.Close())
	require.NoError(t, <-read)
}

func awaitDisk(t *testing.T, waiting func() bool) {
	require.Eventually(t, waiting, 10*time.Second, 20*time.Millisecond, "nothing waits for the disk")
}
