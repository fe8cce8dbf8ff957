package objects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/store/db"
)

func TestThinPacksThatGetTheSameFoldsAreFullAfterDifferentOnes(t *testing.T) {
	const foldObjects = 1024
	folds := map[uint64]bool{}
	for range 100 {
		p := Pack{StoredPack: newStoredPack(1, git.SHA1)}
		for p.Indexes = []*db.StoredIndex{{}}; !p.IsFull(); {
			p.Objects += foldObjects
		}
		require.LessOrEqual(t, p.Objects, FullThinPack.Objects+foldObjects)
		require.Greater(t, p.Objects, FullThinPack.Objects/2)
		folds[p.Objects/foldObjects] = true
	}
	require.Greater(t, len(folds), 10)
}
