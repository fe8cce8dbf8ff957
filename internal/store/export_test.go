package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportPutsBasesBeforeTheirDeltas(t *testing.T) {
	n, client := started(t, Options{})
	text := noise(4 << 10)
	for _, end := range []string{"first", "second"} {
		client.Commit(end, "edited", text+end)
		n.stageHead(demo, client).commit()
	}
	require.NoError(t, n.Close())
	out := filepath.Join(t.TempDir(), "out")
	must(Export(n.path(), demo, out))
	requireFsck(t, out)
	packs := must(filepath.Glob(filepath.Join(out, "objects", "pack", "*.pack")))
	require.NotEmpty(t, packs)
	for _, path := range packs {
		client.RequireBasesFirst(must(os.ReadFile(path)), false)
	}
}
