package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestEveryFlippedBitOfAManifestIsFound(t *testing.T) {
	f, err := new(Transfer).openFolder(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer f.Close()
	file := f.Location(fileOf("app", manifestName))
	m := manifest{Description: types.Description{Summary: types.Summary{Name: "app"}}, Bundles: []bundle{{stored: stored{File: "a"}}}}
	require.NoError(t, f.claim("app.git", func(f folder) error { return f.putManifest(m, manifestName) }))
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(file, text, 0o600))
		_, err := f.manifest("app")
		require.ErrorIs(t, err, errDamaged, "%s", text)
		text[bit/8] ^= 1 << (bit % 8)
	}
}
