package disks_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/knownissue"
	"quorate/test/faults/trial"
)

func TestAGatewayIsNotReadyWhileItsGroupsWait(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	c.AwaitHealth()
	c.Pause(trial.Nodes...)
	c.Kill(trial.Nodes...)
	restart(c, "node1", "node3")
	awaitProblem(c, "restarted nodes that wait for node2")
	awaitLog(c, "node1", "msg=serving")
	awaitLog(c, "node3", "msg=serving")
	work.Commit("A")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")

	var broken error
	if c.API.Ready(t.Context()) == nil {
		broken = errors.New("/readyz?all answers 200")
	}
	knownissue.Expect(t, "readyz-passes-without-a-quorum", "answers 200", broken)
}
