package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// publishEdits pushes versions of a file that are stored before their bases, in a small push and in a large one.
// The last push has a file that no reader is sent without a look at the whole repository.
func (s *stage) publishEdits() (tip git.ID) {
	for file, size := range []int{0, processBlobBytes + 1} {
		text := strings.Repeat("a line that stays\n", 50)
		for range 2 {
			text += fmt.Sprintf("%x\n", noise(byte(file+len(text)), 100))
			tip = s.work.Commit("an edit", fmt.Sprint("dir/", file), text, "video", noise(1, size))
		}
		s.work.Git("push", "origin", "main")
	}
	return tip
}

func TestAFetchMayBringABaseThatTheReaderHasAlready(t *testing.T) {
	t.Parallel()
	s := newForge(t).stage(t, way{version: 2})
	s.publish(3)
	reader := s.clone()
	tip := s.publishEdits()
	for _, version := range []string{"main:dir/0", "main:dir/1"} {
		reader.Pipe(s.work.Pipe(nil, "cat-file", "blob", version), "hash-object", "-w", "--stdin")
	}
	reader.Fetching("-c", "fetch.unpackLimit=1", "fetch", "origin")
	require.Equal(t, tip, reader.ID("origin/main"))
	reader.Git("fsck")
	s.clone().Git("fsck")
}
