package trial

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageExplainsOnlyItsOwnFailures(t *testing.T) {
	var f Failures
	early := time.Now()
	f.Add("no quorum, before", early, time.Now())
	over := f.Excuse(NoQuorum)
	f.Add("no quorum, during", time.Now(), time.Now())
	f.Add("not found, during", time.Now(), time.Now())
	over()
	f.Add("no quorum, open throughout", early, time.Now())
	f.Add("no quorum, after", time.Now(), time.Now())

	require.Len(t, f.unexplained(), 3)
	for i, text := range []string{"no quorum, before", "not found, during", "no quorum, after"} {
		require.Contains(t, f.unexplained()[i], text)
	}
}
