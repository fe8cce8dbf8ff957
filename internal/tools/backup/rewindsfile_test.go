package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAManifestWithAFileOfRewindsKeepsEarlierReleasesOut(t *testing.T) {
	t.Parallel()
	f, err := new(Transfer).openFolder(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer f.Close()
	m := chainOf("app", []bundle{})
	rewrite := func() {
		require.NoError(t, f.claim("app.git", func(f folder) error { return f.putManifest(m, manifestName) }))
		m, err = f.manifest("app")
		require.NoError(t, err)
	}
	const newestThatTheyRead = 3
	m.RewindsFile = &rewindsFile{stored: stored{File: "1" + rewindsSuffix}}
	rewrite()
	require.Greater(t, m.Layout, newestThatTheyRead)
	m.RewindsFile = nil
	rewrite()
	require.Equal(t, newestThatTheyRead, m.Layout)
}
