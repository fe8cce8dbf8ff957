package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestAPositionWhoseStateHasExpiredIsNotGivenAnOlderOne(t *testing.T) {
	f, err := new(Transfer).openFolder(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer f.Close()
	there := types.Summary{Name: "app", Generation: 1, ObjectFormat: "sha1"}
	// A state is saved on the day that has its position's number.
	day := func(n uint64) time.Time { return time.Date(2027, 1, int(n), 0, 0, 0, 0, time.UTC) }
	put := func(name string, replaced time.Time, positions ...uint64) {
		m := manifest{Description: types.Description{Summary: there}, Replaced: replaced}
		for _, p := range positions {
			m.Bundles = append(m.Bundles, bundle{stored: stored{File: fmt.Sprint(p, ".bundle")}, stamp: stamp{Saved: day(p), Position: p}})
		}
		require.NoError(t, f.claim("app"+repoSuffix, func(f folder) error { return f.putManifest(m, name) }))
	}
	find := func(position uint64) (manifest, error) {
		states, err := f.states("app")
		require.NoError(t, err)
		return stateAt(states, there, Point{Position: position})
	}
	chosen := func(position uint64) uint64 {
		m, err := find(position)
		require.NoError(t, err)
		return m.stamp().Position
	}
	put("manifest-1.json", day(10).Add(time.Second), 2, 4) // It stays for good, as after a reopening.
	put("manifest-1-until-20.json", day(20).Add(time.Second), 10, 12)
	put(manifestName, time.Time{}, 20)
	require.Equal(t, []uint64{2, 4, 4, 12, 20}, []uint64{chosen(3), chosen(4), chosen(9), chosen(15), chosen(25)})

	require.NoError(t, f.Remove(t.Context(), fileOf("app", "manifest-1-until-20.json")))
	require.Equal(t, []uint64{2, 4, 20}, []uint64{chosen(3), chosen(4), chosen(25)})
	_, err = find(15)
	require.ErrorContains(t, err, "no longer has the states")
}
