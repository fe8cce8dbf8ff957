package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/protocol/pb"
)

func TestAStateAfterAnotherReopeningOfTheSameLineageBeginsANewChain(t *testing.T) {
	var last manifest
	last.Position, last.Reopened = 10, []time.Time{time.UnixMilli(1)}
	next := last
	next.Position++
	require.True(t, next.follows(last))
	next.Reopened = []time.Time{time.UnixMilli(2)}
	require.False(t, next.follows(last))
}

func TestASwitchThatLostAPushWhichCameDuringTheLastSaveBeginsANewChain(t *testing.T) {
	last := manifest{Bundles: []bundle{{stamp: stamp{Position: 4}}}}
	last.Position, last.Version = 3, "three"
	next := manifest{Description: last.Description}
	require.False(t, next.follows(last), "before the promoted region's first write")

	next.Position, next.PositionOffset, next.Version, next.Promoted = 1005, 1000, "later", time.UnixMilli(1)
	next.InheritedThrough = 3
	require.False(t, next.follows(last), "after it")
	next.InheritedThrough = 4
	require.True(t, next.follows(last), "if the push crossed")
}

func TestSavedSettingsGainNoFieldThatTheLastReleaseRefuses(t *testing.T) {
	b, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	f, saved := newFolder(t.Context(), b), chainOf("app", []bundle{})
	defer f.Close()
	saved.Layout, saved.Settings = wholeLayout, types.SettingsOf(&pb.Meta{})
	require.NoError(t, f.claim("app"+repoSuffix, func(f folder) error { return f.putManifest(saved, manifestName) }))
	m, err := f.manifest("app")
	require.NoError(t, err)
	require.Equal(t, saved.Settings, m.Settings)
}
