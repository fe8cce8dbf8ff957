//go:build ignore

// Copy this into internal/store, without the line above, on either side of the change.
// It pushes the last 2,000 first-parent commits of a real repository one by one, and folds after every FOLD of them.
//
//	REPO=pebble.git FOLD=100 go test -run Replay -v ./internal/store
package store

import (
	"bytes"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

func TestReplay(t *testing.T) {
	run := func(input string, args ...string) []byte {
		cmd := exec.Command("git", append([]string{"--git-dir", os.Getenv("REPO")}, args...)...)
		cmd.Stdin = strings.NewReader(input)
		return must(cmd.Output())
	}
	line := strings.Fields(string(run("", "rev-list", "--first-parent", "--reverse", "-2001", "HEAD")))
	id := func(i int) git.ID { id, _ := git.SHA1.ParseID([]byte(line[i])); return id }
	n, every := newNode(t, Options{}), must(strconv.Atoi(os.Getenv("FOLD")))
	n.create(demo, git.SHA1)
	require.NoError(t, n.Import(t.Context(), demo, 1, 0, bytes.NewReader(run(line[0]+"\n", "pack-objects", "--revs", "--stdout", "--delta-base-offset"))))
	n.run(demo, main, id(0), nil).commit()
	stored := func() (bytes int64) {
		for _, path := range n.glob("packs/*/*") {
			bytes += must(os.Stat(path)).Size()
		}
		return bytes
	}
	var packs [][]byte
	for i := range line[1:] {
		packs = append(packs, run(line[i+1]+"\n^"+line[i]+"\n", "pack-objects", "--revs", "--thin", "--stdout", "--delta-base-offset"))
	}
	var pushed int64
	var pushing, folding time.Duration
	before := stored()
	for i, data := range packs {
		began := cpuTime()
		n.run(demo, main, id(i+1), data).commit()
		pushed, pushing = pushed+int64(len(data)), pushing+cpuTime()-began
		if began = cpuTime(); (i+1)%every == 0 {
			n.foldNow(demo)
			folding += cpuTime() - began
		}
	}
	t.Logf("pushed %d KB in %v; folded into %d KB in %v", pushed>>10, pushing, (stored()-before)>>10, folding)
}
