package disks_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"quorate/test/faults/trial"
)

// restartAhead gives a member of control the Raft term that a start with a fast clock would.
func restartAhead(c *trial.Trial, name string, ahead time.Duration) {
	c.Stop(name)
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(filepath.Join(c.Process(name).Data, "etcd")), &walpb.Snapshot{})
	require.NoError(c.T, err)
	_, state, _, err := log.ReadAll()
	require.NoError(c.T, err)
	state.Term = new(uint64(time.Now().Add(ahead).UnixMicro()))
	require.NoError(c.T, log.Save(state, nil))
	require.NoError(c.T, log.Close())
	c.Start(name)
}

func TestALostHistoryWithAFastClockDoesNotStopControl(t *testing.T) {
	c := trial.New(t, "--controls", "3")
	goOnWithoutControl2(c, c.Kill, time.Hour)
	restart(c, "control2")
	awaitLog(c, "control2", "joining the others afresh")
	c.AwaitHealth()
	c.Quorate("token", "rotate")
}
