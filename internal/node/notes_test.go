//go:build root

package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/consensus/recovery"
	"quorate/internal/protocol/pb"
)

func TestNotesThatFoundNoRoomAreWrittenLater(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "size=64k"))
	defer func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
	filler := filepath.Join(dir, "filler")
	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 128<<10), 0o600), unix.ENOSPC)

	f := openNotes(dir)
	require.NoError(t, f.startOn(7, false))
	require.ErrorIs(t, f.change(func(saved *pb.Notes) { saved.Notes = []*pb.Note{{Voids: 1}} }), recovery.ErrNotesRemoved)
	require.NoError(t, os.Remove(filler))
	require.Eventually(t, func() bool { return len(openNotes(dir).read().Notes) == 1 }, time.Minute, 10*time.Millisecond)
}
