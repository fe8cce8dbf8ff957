package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
)

// survey asks a node, and returns a function that waits for the answer.
func (s *scene) survey(node *machine, question *pb.Survey) func() router.Survey {
	var got *router.Survey
	s.g1.process.clientLoop.Do(func() {
		s.g1.process.client.Survey(node.name, question, func(survey router.Survey, err error) {
			require.NoError(s.t, err)
			got = &survey
		})
	})
	return func() router.Survey {
		s.until(func() bool { return got != nil })
		return *got
	}
}

func TestASurveyNamesABrokenLinkUntilItIsMended(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	require.Empty(t, s.survey(s.a, &pb.Survey{})().Unchecked)
	s.cutOff(s.a, s.b)
	require.Equal(t, []string{s.b.name}, s.survey(s.a, &pb.Survey{})().Unchecked)
	s.wait(15 * time.Second)
	require.Empty(t, s.survey(s.a, &pb.Survey{})().Unchecked)
	s.finish()
}

func TestASurveyCountsAShortHistoryAsStale(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	s.a.disk.shortHistories = []string{"short"}
	answer := s.survey(s.a, &pb.Survey{})()
	require.Equal(t, 1, answer.Stale)
	require.Equal(t, []string{"short"}, answer.Names)
	s.a.disk.shortHistories = nil
	s.finish()
}

func TestASurveyComparesOnlyThePairsWhoseDigestsDiffer(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.c})
	s.accepted(s.pushX(s.g1, nil))
	s.wait(moment)
	s.jams = nil
	digest := func(of, with *machine) uint64 {
		answer := s.survey(of, &pb.Survey{OnlyDigests: true})()
		return answer.SharedDigests[slices.Index(answer.Peers, with.name)]
	}
	s.jam(traffic{kind: kind[*pb.Message_Compare]()})
	require.Equal(t, digest(s.a, s.b), digest(s.b, s.a))
	require.NotEqual(t, digest(s.a, s.c), digest(s.c, s.a))
	require.Equal(t, []string{s.c.name}, s.survey(s.a, &pb.Survey{Equal: []string{s.b.name}})().Unchecked)
	s.finish()
}

func TestAReplicaThatIsBrieflyBehindIsNotCalledStale(t *testing.T) {
	for lag, stale := range map[time.Duration]int{700 * time.Millisecond: 0, 2500 * time.Millisecond: 1} {
		s := newScene(t)
		s.create(s.a)
		s.jam(traffic{to: s.c})
		s.accepted(s.pushX(s.g1, nil))
		s.jams = nil
		release := s.jam(traffic{to: s.c, kind: kind[*pb.Message_Pulled]()})
		answer := s.survey(s.c, &pb.Survey{})
		s.wait(lag)
		release()
		require.Equal(t, stale, answer().Stale, "after %v", lag)
		s.finish()
	}
}
