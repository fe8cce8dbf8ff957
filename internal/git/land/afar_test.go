package land_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/land"
	"quorate/internal/tools/knownissue"
)

// counted is the objects of a landing that makes none.
type counted struct {
	*readCounter
}

func (counted) Fresh(git.ID) bool             { return false }
func (counted) Size(git.ID) (uint64, error)   { panic("no file is merged") }
func (counted) Add(land.Made) (git.ID, error) { panic("no object is made") }

func TestALandingFromBeyondTheLimitDoesNotWalkToItsBase(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	base := b.bury(b.tip, 2*land.MaxCommits, onTime)
	b.tip = b.bury(base, 3*land.MaxBehind, onTime)
	try := func(head git.ID) (reads int, _ error) {
		objects := counted{&readCounter{Source: b.store}}
		_, err := (&land.Landing{Objects: objects, Graph: b.graph}).Land(head, b.tip)
		return objects.reads, err
	}
	mine := b.bury(base, 1, onTime)
	reads, err := try(mine)
	require.ErrorContains(t, err, "too old to tell what has landed since")
	require.Less(t, reads, 3*land.MaxBehind)

	_, err = try(b.bury(b.tip, 2*land.MaxCommits, onTime))
	require.NoError(t, err)

	reads, err = try(b.add(gittest.Commit(b.header(mine).Tree, 1, "a merge by a slow clock", mine, b.tip)))
	require.NoError(t, err, "it is a fast-forward")
	var broken error
	if reads > 3*land.MaxBehind {
		broken = fmt.Errorf("the landing read %d commits in its turn", reads)
	}
	knownissue.Expect(t, "far-merge-holds-its-branch", "commits in its turn", broken)
}
