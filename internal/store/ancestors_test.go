package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (n *node) ancestors(repo string) [][]byte {
	ids, _, err := n.view(repo).Ancestors(main)
	require.NoError(n.t, err)
	return ids
}

func TestAncestorsThatLagSaySoAndNameNothingThatWasForcedOff(t *testing.T) {
	n, client := started(t, Options{})
	n.grow(demo, client, 6)
	pushFar := func(message string) (ids [][]byte) {
		for range 2 * maxFollowedCommits {
			client.Commit(message)
		}
		data := n.packFor(demo, client)
		push, outcome := n.pushOf(demo, main, client.ID("HEAD"), data), &pb.Outcome{}
		check := must(n.view(demo).Check(push, data, nil))
		if rewinds := must(check.Rewind([]protocol.Move{{Update: push.Updates[0], Past: 100, Future: 100}}))[0]; rewinds != nil {
			outcome.Rewound = []*pb.Rewound{{New: rewinds}}
		}
		n.propose(demo, push, outcome, check).commit()
		ids, lag, err := n.view(demo).Ancestors(main)
		require.NoError(t, err)
		require.True(t, lag)
		for _, id := range ids {
			require.Contains(t, client.Git("rev-list", "HEAD"), git.IDOf(id).String())
		}
		require.NoError(t, n.traceAncestors(demo))
		_, lag, err = n.view(demo).Ancestors(main)
		require.NoError(t, err)
		require.False(t, lag)
		return ids
	}
	require.NotEmpty(t, pushFar("forward"), "those of the tip before are still of use")
	client.Git("reset", "--hard", "HEAD~20")
	pushFar("forced")
	n.requireAncestors(client, 7)
}

func TestAncestorsNameNothingThatWasForcedOffASecondTime(t *testing.T) {
	n, client := started(t, Options{})
	base, tips := client.ID("HEAD"), []git.ID{}
	for _, message := range []string{"one", "other"} {
		client.Git("reset", "--hard", base.String())
		for range maxFollowedCommits + 2 {
			client.Commit(message)
		}
		tips = append(tips, client.ID("HEAD"))
		n.run(demo, "refs/heads/"+message, client.ID("HEAD"), client.Pack("HEAD")).commit()
	}
	n.run(demo, main, tips[1], nil).commit()
	for i := range 4 {
		require.NoError(t, n.traceAncestors(demo))
		push, before := n.pushOf(demo, main, tips[i%2], nil), must(n.view(demo).Rewinds(main))
		check := must(n.view(demo).Check(push, nil, nil))
		after := must(check.Rewind([]protocol.Move{{Update: push.Updates[0], Rewinds: before, Past: 100, Future: 100}}))[0]
		n.propose(demo, push, &pb.Outcome{Rewound: []*pb.Rewound{{Old: protocol.HashRewinds(before), New: after}}}, check).commit()
		require.NotContains(t, n.ancestors(demo), push.Updates[0].Old)
	}
}
