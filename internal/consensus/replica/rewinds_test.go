package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

type neverRewound struct{ View }

func (neverRewound) Rewinds(string) (*pb.Rewinds, error) { return nil, nil }

type withoutIndex struct{ Checked }

func (withoutIndex) Rewind([]protocol.Move) ([]*pb.Rewinds, error) { return nil, git.ErrUnindexed }

func TestAReplicaThatMissedTheVoteOnADeleteReadsNoHistory(t *testing.T) {
	const topic = protocol.Branches + "topic"
	push := &pb.Push{Rules: &pb.Rules{Version: protocol.RulesVersion}, Updates: []*pb.Update{{Ref: topic, Old: []byte("old")}}}
	e := evaluator{view: neverRewound{}, meta: &pb.Meta{Settings: &pb.Settings{Landing: true}}}
	_, err := e.rewound(push, withoutIndex{})
	require.ErrorIs(t, err, git.ErrUnindexed, "a vote is the replica's own")

	e.won = &pb.Outcome{Rewound: []*pb.Rewound{{New: &pb.Rewinds{Ref: topic, WholeFrom: 5}}}}
	for range 2 {
		changes, err := e.rewound(push, withoutIndex{})
		require.NoError(t, err)
		require.Equal(t, e.won.Rewound[:1], changes)
		brought := &pb.Rewinds{Ref: topic, WholeFrom: 7}
		push.Rewinds, e.won.Rewound = append(push.Rewinds, brought), append(e.won.Rewound, &pb.Rewound{New: brought})
	}
}
