//go:build root

package volume

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

// machine has a data folder srv/data, and two filesystems in the images "one" and "two".
type machine struct {
	t   *testing.T
	dir string
}

func newMachine(t *testing.T) machine {
	m := machine{t, t.TempDir()}
	t.Cleanup(func() {
		for _, point := range []string{"srv/data", "srv", "srv/data", "other"} {
			_ = exec.Command("umount", "--lazy", filepath.Join(m.dir, point)).Run() // It fails unless the test left it mounted.
		}
	})
	m.run("mkdir -p srv/data other", "mkfs.ext4 -q one 4M", "mkfs.ext4 -q two 4M")
	return m
}

func (m machine) run(commands ...string) {
	m.t.Helper()
	for _, command := range commands {
		words := strings.Fields(command)
		c := exec.Command(words[0], words[1:]...)
		c.Dir = m.dir
		out, err := c.CombinedOutput()
		require.NoError(m.t, err, "%s: %s", command, out)
	}
}

// start reports whether a process would start, or would wait.
func (m machine) start() bool {
	data := filepath.Join(m.dir, "srv", "data")
	v, err := Find(&config.Process{Name: "node", Folder: m.dir}, data, slog.Default(), func() *Note { return nil })
	require.NoError(m.t, err)
	if v.Missing() != "" {
		return false
	}
	require.NoError(m.t, os.MkdirAll(data, 0o700))
	v.Mark()
	return true
}

func TestWhenAProcessWaitsForItsVolume(t *testing.T) {
	const start = "start"
	for name, c := range map[string]struct {
		steps []string
		waits bool
	}{
		"unmounted":               {[]string{"mount one srv/data", start, "umount srv/data"}, true},
		"its parent is unmounted": {[]string{"mount one srv", start, "umount srv"}, true},
		"covered by a later mount": {
			[]string{"mount one srv/data", start, "mount two srv", "mkdir srv/data"}, true,
		},
		"an earlier copy is beneath it": {[]string{
			"mount one srv/data", start, "cp -a srv/data/. other", start, "umount srv/data", "cp -a other/. srv/data",
		}, true},
		"a container is given the folder beneath it": {
			[]string{"mount one srv/data", start, "umount srv/data", "mount --bind other srv/data"}, true,
		},
		"linked into the volume":      {[]string{"mount one other", "mkdir other/a", "rmdir srv/data", "ln -s ../other/a srv/data", start, "umount other"}, true},
		"emptied":                     {[]string{"mount one srv/data", start, "find srv/data -mindepth 1 -delete"}, false},
		"deleted from the volume":     {[]string{"mount one srv", start, "rm -r srv/data"}, false},
		"replaced by a new volume":    {[]string{"mount one srv/data", start, "umount srv/data", "mount two srv/data"}, false},
		"moved off the volume":        {[]string{"mount one srv/data", start, "cp -a srv/data/. other", "umount srv/data", "cp -a other/. srv/data"}, false},
		"emptied outside its sandbox": {[]string{"mount --bind srv srv", start, "umount srv", "rm -r srv/data"}, false},
		"its bound folder is renamed": {[]string{
			"mount one other", "mkdir other/a", "mount --bind other/a srv/data", start, "mv other/a other/b", "find srv/data -mindepth 1 -delete",
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			for _, step := range c.steps {
				if step == start {
					require.True(t, m.start())
				} else {
					m.run(step)
				}
			}
			require.Equal(t, c.waits, !m.start())
		})
	}
}

func TestTheNoteOfAnEarlierReleaseHolds(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, os.WriteFile(filepath.Join(m.dir, "node.volume"), []byte(filepath.Join(m.dir, "srv")+"\x00/"), 0o600))
	require.False(t, m.start())
	m.run("mount one srv")
	require.True(t, m.start())
}
