package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
)

// reopenPastARestore restores a repository, writes to it, and reopens it a minute later from a survivor that missed both.
// It returns the site and the last position before the reopening.
func reopenPastARestore(controlRemembers bool) (*site, Position) {
	s, now := newSite(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	s.restore(now)
	s.write(1)
	was := s.shown()
	s.restored = controlRemembers
	s.reopen(now.Add(time.Minute), 1)
	return s, was
}

func TestPositionsRiseThoughControlHasForgottenARestore(t *testing.T) {
	s, was := reopenPastARestore(true)
	require.Greater(t, s.shown(), was, "while control remembers")

	var broken error
	if s, was = reopenPastARestore(false); s.shown() <= was {
		broken = fmt.Errorf("positions fell from %d to %d", uint64(was), uint64(s.shown()))
	}
	knownissue.Expect(t, "positions-fall-when-machine-missed-failback", "positions fell", broken)
}

func TestAReopeningIsSignalledThoughTheSurvivorMissedARestore(t *testing.T) {
	s, was := reopenPastARestore(true)
	require.Greater(t, s.shown(), was)

	var broken error
	if jump := s.shown() - was; jump < PositionIn(1, 0) && !NumberingOf(s.config).HidesReopening(s.state().Meta) {
		broken = fmt.Errorf("positions jumped by only %d, and no warning is owed", uint64(jump))
	}
	knownissue.Expect(t, "reopening-unsignalled", "no warning is owed", broken)
}
