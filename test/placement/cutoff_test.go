package placement_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

// linkToControl restarts a node behind a proxy to control, and returns a function that cuts that link.
func (f *forge) linkToControl(node string) (cut func()) {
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

	f.Stop(node)
	file := filepath.Join(f.Dir, "config", node, "config.toml")
	text, err := os.ReadFile(file)
	require.NoError(f.t, err)
	setting := regexp.MustCompile(`(?m)^controls = .*$`)
	require.Regexp(f.t, setting, string(text))
	require.NoError(f.t, os.WriteFile(file, setting.ReplaceAll(text, fmt.Appendf(nil, "controls = ['%s']", listener.Addr())), 0o600))
	f.Start(node)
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
