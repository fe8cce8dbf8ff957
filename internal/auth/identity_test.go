package auth_test

import (
	"crypto/tls"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
)

func TestProcessIsDialledByNameOrRole(t *testing.T) {
	ca := authtest.NewCA(t)
	gateway, node := ca.TLS("gateway1", auth.Gateway), ca.TLS("node1", auth.Node)
	for _, name := range []string{"node1", auth.Node.ServerName()} {
		dialler, err := authtest.Handshake(t, gateway, name, node)
		require.NoError(t, err)
		require.Equal(t, auth.Identity{Name: "gateway1", Role: auth.Gateway}, dialler)
	}
	for _, name := range []string{"node2", "gateway1", auth.Control.ServerName(), "127.0.0.1", ""} {
		_, err := authtest.Handshake(t, gateway, name, node)
		require.Error(t, err, name)
	}
}

func TestStrangersAreRefusedInBothDirections(t *testing.T) {
	node := authtest.NewCA(t).TLS("node1", auth.Node)
	stranger := authtest.NewCA(t).TLS("node1", auth.Node)
	_, err := authtest.Handshake(t, node, "node1", stranger)
	require.ErrorContains(t, err, "unknown authority")

	stranger.VerifyConnection = nil
	_, err = authtest.Handshake(t, stranger, "node1", node)
	require.ErrorContains(t, err, "unknown authority")
	_, err = authtest.Handshake(t, &tls.Config{InsecureSkipVerify: true}, "node1", node)
	require.ErrorContains(t, err, "didn't provide a certificate")
}

func TestProcessRefusesAnothersCertificate(t *testing.T) {
	_, err := auth.TLS(&config.Process{Name: "node2", TLS: authtest.NewCA(t).Files("node1", auth.Node)})
	require.ErrorContains(t, err, "not node2")
}

func TestHalfCopiedFilesLeaveTheOldCertificateInUse(t *testing.T) {
	ca := authtest.NewCA(t)
	files := ca.Files("node1", auth.Node)
	node, err := auth.TLS(&config.Process{Name: "node1", TLS: files})
	require.NoError(t, err)
	require.NoError(t, os.Rename(ca.Files("node1", auth.Node).Cert, files.Cert))
	_, err = authtest.Handshake(t, ca.TLS("node2", auth.Node), "node1", node)
	require.NoError(t, err)
}
