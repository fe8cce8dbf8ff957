package bucket

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Opening a named pipe that nobody writes to blocks in the kernel, as any call into a dead network share does.
func TestCallsIntoAFolderThatHangsAreLimitedAndLetTheirCallersGo(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	pipe := filepath.Join(dir, "hung")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	shared := Share(dir)
	files, err := shared.Open(t.Context())
	require.NoError(t, err)
	defer files.Close()

	ctx, giveUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range 4 * maxCalls {
		callers.Go(func() {
			_, err := files.Open(ctx, "hung")
			assert.Error(t, err)
		})
	}
	require.Eventually(t, func() bool { return len(shared.calls) == maxCalls }, time.Minute, time.Millisecond)
	giveUp()
	callers.Wait()
	_, err = files.Stat(t.Context(), "other")
	require.ErrorIs(t, err, ErrUnreachable)

	writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.Eventually(t, func() bool { return len(shared.calls) == 0 }, time.Minute, time.Millisecond)
	_, err = files.Stat(t.Context(), "other")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAStreamIntoASharedFolderIsWholeOrLeavesNothing(t *testing.T) {
	t.Parallel()
	files, err := Share(t.TempDir()).Open(t.Context())
	require.NoError(t, err)
	defer files.Close()
	text := strings.Repeat("0123456789", pieceBytes/3)
	require.NoError(t, files.Stream(t.Context(), "a/whole", strings.NewReader(text), -1))
	cut := io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.ErrorIs(t, files.Stream(t.Context(), "a/cut", cut, -1), io.ErrUnexpectedEOF)

	listing, err := files.List(t.Context(), "a")
	require.NoError(t, err)
	require.Len(t, listing, 1)
	rest, err := files.OpenFrom(t.Context(), "a/whole", 3)
	require.NoError(t, err)
	defer rest.Close()
	require.NoError(t, iotest.TestReader(rest, []byte(text[3:])))
}

func TestAFileIsDurableInAFolderThatAnotherWriterHasOnlyJustMade(t *testing.T) {
	t.Parallel()
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	var synced []string
	f := &folder{root: root, onSync: func(dir string) { synced = append(synced, dir) }}
	require.NoError(t, root.Mkdir("family", 0o700))
	require.NoError(t, f.Stream(t.Context(), "family/ab/first", strings.NewReader("."), 1))
	require.Equal(t, []string{".", "family", "family/ab"}, synced)

	synced = nil
	require.NoError(t, f.Stream(t.Context(), "family/ab/second", strings.NewReader("."), 1))
	require.Equal(t, []string{"family/ab"}, synced)
}
