package clustermap

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// paper is a view that a test changes.
type paper struct{ view *View }

// saveChange gives a group a new version, and saves that.
func (p *paper) saveChange(t testing.TB, file *savedFile) {
	c := p.view.Config(0)
	row := GroupRow(p.view.Successor(c, c.Members, nil))
	p.view, _ = p.view.With([]*Row{row})
	require.NoError(t, file.save(p.view, []*Row{row}))
}

func TestTheSavedFileSurvivesATornEndAndStaysSmall(t *testing.T) {
	p, file := &paper{placed(3, 100)}, &savedFile{path: filepath.Join(t.TempDir(), "map")}
	for range 200 {
		p.saveChange(t, file)
		data, err := os.ReadFile(file.path)
		require.NoError(t, err)
		require.Less(t, len(data), 2*len(p.view.Snapshot())+appendedRowBytes*p.view.len())
		next := frame([]*Row{GroupRow(p.view.Successor(p.view.Config(0), nil, nil))})
		for _, tail := range [][]byte{nil, next[:len(next)-1], make([]byte, 10)} {
			saved, err := parseSnapshot(append(data, tail...))
			require.NoError(t, err)
			_, differing := saved.With(p.view.all())
			require.Empty(t, differing)
			require.Equal(t, p.view.Config(0).Version, saved.Config(0).Version)
		}
	}
}

func TestTheMovesOfATenthOfTheGroupsAreOnlyAppended(t *testing.T) {
	view, file := placed(1100, 16384), &savedFile{path: filepath.Join(t.TempDir(), "map")}
	require.NoError(t, file.save(view, nil))
	first := view.Snapshot()
	for configs := range slices.Chunk(view.Configs()[:1638], 40) {
		var rows []*Row
		for _, c := range configs {
			moving := view.Successor(c, c.Members, view.Config(c.Group+7).Members)
			rows = append(rows, GroupRow(moving), GroupRow(view.Successor(moving, moving.Next, nil)))
		}
		view, _ = view.With(rows)
		require.NoError(t, file.save(view, rows))
	}
	data, err := os.ReadFile(file.path)
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(data, first), "the file was written afresh")
	_, room, err := parseFile(data)
	require.NoError(t, err)
	require.Positive(t, room, "it would be after a restart")
}

func TestAFlippedBitInASavedFileChangesNoRowAndHidesNoLaterOne(t *testing.T) {
	view, last := placed(3, 4), frame([]*Row{{Key: "value/last", Version: 1}})
	data := slices.Concat(view.Snapshot(), frame([]*Row{{Key: "value/middle", Version: 1}}), last)
	whole, err := parseSnapshot(data)
	require.NoError(t, err)
	for bit := range 8 * (len(data) - len(last)) { // The last frame passes for one that a crash tore.
		data[bit/8] ^= 1 << (bit % 8)
		if read, err := parseSnapshot(data); err == nil {
			require.Equal(t, whole.Digest(), read.Digest(), "bit %d", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestRestoreRefusesWhatIsNoSnapshot(t *testing.T) {
	whole := placed(3, 100).Snapshot()
	flipped := append([]byte(nil), whole...)
	flipped[len(flipped)/2] ^= 1
	for _, data := range [][]byte{nil, []byte("text"), whole[:len(whole)-1], flipped} {
		require.ErrorIs(t, Restore(t.Context(), nil, data), errNoSnapshot)
	}
}

func BenchmarkSaveOneChange(b *testing.B) {
	p, file := &paper{placed(1100, 16384)}, &savedFile{path: filepath.Join(b.TempDir(), "map")}
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			p.saveChange(b, file)
		}
	})
	b.Run("rewrite", func(b *testing.B) {
		for b.Loop() {
			file.room = 0
			p.saveChange(b, file)
		}
		b.ReportMetric(float64(file.room), "bytes")
	})
}

func BenchmarkLoadTheMapOf1100(b *testing.B) {
	snapshot := placed(1100, 16384).Snapshot()
	b.ReportAllocs()
	for b.Loop() {
		_, err := parseSnapshot(snapshot)
		require.NoError(b, err)
	}
}
