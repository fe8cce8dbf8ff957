package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplicaLosesGroundOnlyIfItRunsEntriesAndGetsNoNearer(t *testing.T) {
	// The repository takes 1,000 entries between two looks. Each case lists how many the replica runs.
	for name, c := range map[string]struct {
		runs    []uint64
		lasting bool
	}{
		"half as fast":               {[]uint64{500, 500, 500}, true},
		"just as fast":               {[]uint64{1000, 1000, 1000}, true},
		"ups and downs, and no gain": {[]uint64{900, 1050, 950, 1050, 950}, true},
		"copied again and again":     {[]uint64{0, 0, 3000, 0, 0, 3000, 0, 0, 3000}, true},
		"a little faster":            {[]uint64{1001, 1001, 1001, 1001, 1001}, false},
		"ups and downs, and a gain":  {[]uint64{900, 1200, 900, 1200, 900, 1200, 900}, false},
		"a long copy":                {[]uint64{0, 0, 0, 0, 0, 0, 5000, 1010, 1010, 990, 1020}, false},
		"a bad spell":                {[]uint64{100, 100, 1010, 1010, 990, 1010, 1010}, false},
	} {
		g, published, known, most := gain{known: 5000, least: 5000}, uint64(0), uint64(5000), 0
		for _, ran := range c.runs {
			published, known = published+ran, known+1000
			g = g.after(published, known)
			most = max(most, g.losses)
		}
		require.Equal(t, c.lasting, most >= lastingLosses, name)
	}
}

func TestAReplicaThatTrailsByMomentsLosesNoGround(t *testing.T) {
	g := gain{known: 5, least: 5}
	for look := range uint64(10) {
		g = g.after(1000*(look+1), 1000*(look+1)+10+look)
		require.Zero(t, g.losses)
	}
}
