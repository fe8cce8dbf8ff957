// Package harness runs whole clusters for tests: real processes, started by
// the real command, and real git. A package that uses it has:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
package harness

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Timeout bounds every wait. Only a test that fails waits this long.
const Timeout = 2 * time.Minute

// Binary is the quorate command, which Main builds.
var Binary string

// Main builds the command, runs the tests and cleans up.
func Main(m *testing.M) { run(m, runtime.GOMAXPROCS(0) < coresToShare) }

// MainInTurn is Main for a package whose clusters are under load. Such packages run one after another on any machine.
func MainInTurn(m *testing.M) { run(m, true) }

// coresToShare is the least number with which packages run their clusters at the same time.
const coresToShare = 4

func run(m *testing.M, inTurn bool) {
	dir, err := os.MkdirTemp("", "quorate-test-")
	if err == nil {
		Binary = filepath.Join(dir, "quorate")
		err = build()
	}
	if err == nil && inTurn {
		err = awaitTurn()
	}
	code := 1
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	} else {
		code = m.Run()
	}
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

// awaitTurn has packages of one `go test` run their clusters one after another. To its peers, a node that gets no processor is cut off.
func awaitTurn() error {
	// Each package's binary is in a folder of its own, within the run's. The lock ends with this process.
	folder, err := syscall.Open(filepath.Dir(filepath.Dir(os.Args[0])), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("opening the folder of this test run: %w", err)
	}
	return syscall.Flock(folder, syscall.LOCK_EX)
}

func build() error {
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", Binary, "quorate/cmd/quorate")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0") // As a release is built.
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

// touchSources makes go test's cached results depend on the command's
// sources, which the test binary does not import. It notes each folder that is read.
var touchSources = sync.OnceFunc(func() {
	_, file, _, _ := runtime.Caller(0)
	for _, dir := range []string{"cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(file, "../../..", dir), func(string, fs.DirEntry, error) error { return nil })
	}
})

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Command returns the quorate command, deaf to any cluster that the environment names.
func Command(ctx context.Context, args ...string) *exec.Cmd {
	touchSources()
	cmd := exec.CommandContext(ctx, Binary, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "QUORATE_") })
	cmd.Dir = filepath.Dir(Binary)
	return cmd
}

// Run runs quorate, with more of an environment if env is not nil.
func Run(t testing.TB, env []string, args ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := Command(ctx, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, env...), &stdout, &stderr
	require.NoError(t, cmd.Start())
	_ = cmd.Wait()
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// OK requires success, and returns the output without its last newline.
func (r Result) OK(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.Code, "%s%s", r.Stdout, r.Stderr)
	return strings.TrimSuffix(r.Stdout, "\n")
}

// Fails requires a failure whose message has the text.
func (r Result) Fails(t testing.TB, text string) {
	t.Helper()
	require.NotZero(t, r.Code, "%s%s", r.Stdout, r.Stderr)
	require.Contains(t, r.Stderr, text)
}

// Eventually waits until check returns nil.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NoError(c, check()) }, Timeout, 25*time.Millisecond)
}
