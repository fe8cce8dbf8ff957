package placement_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/test/harness"
)

// linkToControl restarts a process behind a proxy to control, and returns a function that cuts that link.
func (f *forge) linkToControl(name string) (cut func()) {
	control := config.DefaultControl()
	require.NoError(f.t, config.Load(f.controlConfig(), control))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			defer caller.Close()
			if callee, err := net.Dial("tcp", control.Advertise); err == nil {
				defer callee.Close()
				go func() { _, _ = io.Copy(callee, caller) }() // Both end with the link.
				go func() { _, _ = io.Copy(caller, callee) }()
			}
		}
	}()
	cut = func() { _ = listener.Close() }
	f.t.Cleanup(cut)

	f.Stop(name)
	file := filepath.Join(f.Dir, "config", name, "config.toml")
	text, err := os.ReadFile(file)
	require.NoError(f.t, err)
	setting := regexp.MustCompile(`(?m)^controls = .*$`)
	require.Regexp(f.t, setting, string(text))
	require.NoError(f.t, os.WriteFile(file, setting.ReplaceAll(text, fmt.Appendf(nil, "controls = ['%s']", listener.Addr())), 0o600))
	f.Start(name)
	f.requireWhole()
	return cut
}

func TestANodeThatIsCutOffFromControlAloneCanBeDrained(t *testing.T) {
	f := newForge(t, "--nodes=4", "--groups=16")
	cut := f.linkToControl("node1")
	time.Sleep(7 * time.Second) // Its peers leave it its groups only once it has been up for some seconds.
	cut()
	require.Contains(t, f.Quorate("nodes", "drain", "node1"), "safe to stop")
	f.push()
}

func TestGoingToThreeReplicasKeepsNoDeadMemberInPlaceOfASoundOne(t *testing.T) {
	f := newForge(t, "--nodes=5", "--groups=16")
	f.Quorate("control", "set", "--replicas=5")
	f.requireWhole()
	f.Kill("node1")
	f.Quorate("control", "set", "--replicas=3")
	f.Try("status", "--wait=5s") // Control has yet to notice the death, and starts its moves.
	for _, name := range f.names {
		sound := 0
		for _, replica := range f.Show(name).Replicas {
			if replica.Node != "node1" {
				sound++
			}
		}
		require.GreaterOrEqual(t, sound, 3, name)
	}
}

func TestAGatewayThatHasMissedANewNodeVouchesForNoErasure(t *testing.T) {
	f := newForge(t, "--groups=16")
	cut := f.linkToControl("gateway2")
	f.REST(f.Token, 1).Call("GET repos/repo0/-/remains", "").Is(http.StatusOK)
	cut()
	f.TryUp("--nodes=4", "--timeout=1ms")
	harness.Eventually(t, func() error {
		if nodes := f.Try("nodes", "list").Stdout; !strings.Contains(nodes, "node4") {
			return errors.New(nodes)
		}
		return nil
	})
	f.REST(f.Token, 0).Call("GET repos/repo0/-/remains", "").Is(http.StatusOK)
	f.REST(f.Token, 1).Call("GET repos/repo0/-/remains", "").Is(http.StatusServiceUnavailable, "out of date")
}
