package copying

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEpochEndsOnlyIfNoMajorityRanThroughout(t *testing.T) {
	oneGroup := Nodes{WithoutMajority: func(has func(string) bool) uint32 {
		count := 0
		for _, node := range []string{"a", "b", "c"} {
			if has(node) {
				count++
			}
		}
		return uint32(1 - count/2)
	}}
	type runs = map[string]uint64
	for name, c := range map[string]struct {
		looks []runs
		ends  bool
	}{
		"a rolling restart":           {[]runs{{"b": 2, "c": 3}, {"a": 4, "b": 2, "c": 3}, {"a": 4, "b": 5, "c": 3}, {"a": 4, "b": 5, "c": 6}}, false},
		"a cut network":               {[]runs{{}, {"a": 1}, {"a": 1, "b": 2}}, false},
		"all restart at once":         {[]runs{{"a": 4, "b": 5, "c": 6}}, true},
		"all stop and return in turn": {[]runs{{"a": 4}, {"a": 4, "b": 5}, {"a": 4, "b": 5, "c": 6}}, true},
	} {
		e, _ := epoch{}.after(runs{"a": 1, "b": 2, "c": 3}, oneGroup)
		for _, look := range c.looks {
			var whole bool
			e, whole = e.after(look, oneGroup)
			require.Equal(t, len(look) >= 2, whole, name)
		}
		require.Equal(t, c.ends, e.ID != 0, name)
	}
}
