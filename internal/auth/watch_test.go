package auth

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The manual unpacks renewed certificates as root, and then gives them to the process's user, which changes neither size nor time.
func TestAFileThatCouldNotBeReadIsReadAgain(t *testing.T) {
	path, readable := filepath.Join(t.TempDir(), "tls.crt"), true
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	certificate, err := watch(func() (*string, error) {
		if !readable {
			return nil, fs.ErrPermission
		}
		text, err := os.ReadFile(path)
		return new(string(text)), err
	}, path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte("renewed"), 0o600))
	readable = false
	require.Equal(t, "old", *certificate.get())
	readable = true
	require.Equal(t, "renewed", *certificate.get())
}
