package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

func TestAddingAControlTwiceAddsItOnce(t *testing.T) {
	added := []config.Member{{Name: "c2", Address: "[::1]:1", PeerAddress: "[::1]:2"}}
	text := []byte("controls = ['a:1']\npeers.c1 = 'a:2'")
	for range 2 {
		var err error
		text, err = config.AddControls(text, added)
		require.NoError(t, err)
		require.Equal(t, "controls = ['[::1]:1', 'a:1']\npeers.c2 = '[::1]:2'\npeers.c1 = 'a:2'", string(text))
	}
	_, err := config.AddControls([]byte("controls = ['a:1']\npeers = {c1 = 'a:2'}"), added)
	require.ErrorContains(t, err, "write peers as a table")
}
