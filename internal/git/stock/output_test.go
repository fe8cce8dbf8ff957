package stock_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/stock"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func shell(t *testing.T, script string, stdout io.Writer) *stock.Cmd {
	cmd := stock.Git{Config: []string{"alias.script=!" + script}}.Command(t.Context(), "script")
	cmd.Stdout = stdout
	return cmd
}

func TestAWriterThatStallsPastGitsEndGetsAllTheOutput(t *testing.T) {
	t.Parallel()
	const size = 60_000 // The pipe holds it all, so Git ends, but one read does not take it all.
	var out bytes.Buffer
	require.NoError(t, stock.Run(shell(t, "head -c "+strconv.Itoa(size)+" /dev/zero", writerFunc(func(p []byte) (int, error) {
		if out.Len() == 0 {
			time.Sleep(3 * time.Second)
		}
		return out.Write(p)
	}))))
	require.Equal(t, size, out.Len())
}

// A shared SSH connection does this.
func TestAProcessThatOutlivesGitDoesNotHoldItsRunUp(t *testing.T) {
	t.Parallel()
	for _, status := range []string{"0", "3"} {
		var out bytes.Buffer
		err := stock.Run(shell(t, "sleep 3600 & echo $!; echo last words >&2; exit "+status, &out))
		pid, unreadable := strconv.Atoi(strings.TrimSpace(out.String()))
		require.NoError(t, unreadable)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		if status == "0" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "exit status 3: last words")
		}
	}
}

func TestAWriterThatFailsFailsTheRun(t *testing.T) {
	t.Parallel()
	full := writerFunc(func([]byte) (int, error) { return 0, os.ErrClosed })
	require.ErrorIs(t, stock.Run(shell(t, "echo little", full)), os.ErrClosed)
	_, stopped := errors.AsType[*exec.ExitError](stock.Run(shell(t, "yes", full)))
	require.True(t, stopped)
}
