package eventloop

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicInAnEventEndsTheProcessThoughItsCallerRecovers(t *testing.T) {
	const child = "QUORATE_TEST_PANICKING_EVENT"
	if os.Getenv(child) != "" {
		defer func() { _ = recover() }()
		New(nil).Post(func() { panic("half done") })
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), child+"=1")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "half done")
	require.Contains(t, string(output), "in an event")
}
