package stock

import (
	"io"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/git"
)

// Each Git holds a file of 200 MiB for as long as nobody reads its output. There is room for one.
func TestGitsTogetherStayWithinTheirContainer(t *testing.T) {
	const fileBytes = 200 << 20
	g := Git{Dir: t.TempDir(), Config: []string{"core.bigFileThreshold=1g"}}
	require.NoError(t, Init(g.Dir, git.SHA1, "refs/heads/main"))
	zeros, err := os.Open("/dev/zero")
	require.NoError(t, err)
	defer zeros.Close()
	var id strings.Builder
	write := g.Command(t.Context(), "hash-object", "-w", "--stdin")
	write.Stdin, write.Stdout = io.LimitReader(zeros, fileBytes), &id
	require.NoError(t, Run(write))
	hold := func(out io.Writer) error {
		cmd := g.Command(t.Context(), "cat-file", "--filters", "--path=file", strings.TrimSpace(id.String()))
		cmd.Stdout = out
		return Run(cmd)
	}
	debug.FreeOSMemory()
	WatchMemory((heldBytes(os.Getpid()) + fileBytes*3/2) * sparePart / (sparePart - 1))
	defer WatchMemory(0)
	require.NoError(t, hold(io.Discard))

	unread, out, err := os.Pipe()
	require.NoError(t, err)
	defer unread.Close()
	defer out.Close()
	ended := make(chan error, 2)
	for range 2 {
		go func() { ended <- hold(out) }()
	}
	select {
	case err := <-ended:
		require.ErrorIs(t, err, ErrOverLimit)
		require.ErrorContains(t, err, "container")
	case <-time.After(time.Minute):
		require.Fail(t, "both go on")
	}
	go func() { _, _ = io.Copy(io.Discard, unread) }()
	require.NoError(t, <-ended)
}

func TestAGitThatOthersCrowdOutIsToldBusy(t *testing.T) {
	all := uint64(memory.Budget())
	crowded, tooLarge := new(container).crowding(all, all/10), new(container).crowding(all, all)
	require.ErrorIs(t, crowded, admission.ErrBusy)
	require.ErrorIs(t, crowded, ErrOverLimit, "maintenance does without Git")
	require.ErrorIs(t, tooLarge, ErrOverLimit)
	require.NotErrorIs(t, tooLarge, admission.ErrBusy)
}
