package gitssh

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/base/admission"
)

func TestAClientThatIsRefusedAHandshakeIsToldBusy(t *testing.T) {
	gate := admission.NewGate(admission.GateOptions{
		Backlog: func(string) time.Duration { return time.Hour }, Nodes: func(string) []string { return []string{"node"} },
		HasIdleProcessors: func() bool { return false },
		MaxWaiting:        1, MaxWait: time.Hour, Refusals: prometheus.NewCounter(prometheus.CounterOpts{}),
	})
	for !gate.Refusing() {
		gate.Join(&admission.Ticket{Wake: func() {}}, admission.Call{Repo: "r", Begun: true})
	}
	_, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	key, err := ssh.NewSignerFromKey(private)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer Serve(listener, Options{Gate: gate, HostKeys: []ssh.Signer{key}, IdleTime: time.Minute, GreetingTime: time.Minute, Log: slog.Default()}).Close()

	_, err = ssh.Dial("tcp", listener.Addr().String(), &ssh.ClientConfig{HostKeyCallback: ssh.FixedHostKey(key.PublicKey())})
	require.ErrorContains(t, err, "busy: ")
}
