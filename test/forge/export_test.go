package forge_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/store"
	"quorate/test/harness"
)

func TestExportFailsForAReplicaThatMayBeIncompleteOrWrong(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	for _, name := range []string{"sound", "recorded", "diverged"} {
		c.NewRepo(name)
		c.Converge(name)
	}
	c.Stop("node1")
	data := c.Process("node1").Data
	s, err := store.Open(store.Options{Dir: data, Groups: 256})
	require.NoError(t, err)
	row, err := s.Row("recorded")
	require.NoError(t, err)
	entry, _ := protocol.NextEntry(row.State, []*pb.Voted{{Push: &pb.Push{Op: pb.Op_OP_CONFIGURE}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}, 0)
	require.NoError(t, s.Record("recorded", &pb.Recorded{Entry: entry}, []replica.Checked{nil}))
	require.NoError(t, s.MarkDiverged("diverged"))
	require.NoError(t, s.Close())

	export := func(name string) harness.Result {
		out := t.TempDir()
		defer require.FileExists(t, filepath.Join(out, "HEAD"))
		return harness.Run(t, nil, "export", "--data", data, name, out)
	}
	export("sound").OK(t)
	export("recorded").Fails(t, "may have been acknowledged")
	export("diverged").Fails(t, "may be wrong")
}
