package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

// In a large cluster a survey compares only the pairs whose digests differ.
func TestASurveyNamesABrokenLinkToAPeerThatIsAlike(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	unchecked := func() []string {
		var got *router.Survey
		s.g1.process.clientLoop.Do(func() {
			s.g1.process.client.Survey(s.a.name, &pb.Survey{Alike: []string{s.b.name, s.c.name}}, func(survey router.Survey, err error) {
				require.NoError(t, err)
				got = &survey
			})
		})
		s.until(func() bool { return got != nil })
		return got.Unchecked
	}
	require.Empty(t, unchecked())
	s.cutOff(s.a, s.b)
	require.Equal(t, []string{s.b.name}, unchecked())
	s.wait(10 * time.Second)
	s.finish()
}
