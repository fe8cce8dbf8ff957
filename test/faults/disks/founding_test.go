package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"quorate/test/faults/trial"
)

// cutFirstStart leaves what etcd has before its first entry is durable: an empty database, and a log that only names the member.
func cutFirstStart(t *testing.T, dir string) {
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), &walpb.Snapshot{})
	require.NoError(t, err)
	identity, _, _, err := log.ReadAll()
	require.NoError(t, err)
	_ = log.Close() // It always fails for a log that was only read.
	require.NoError(t, os.RemoveAll(datadir.ToMemberDir(dir)))
	require.NoError(t, os.MkdirAll(datadir.ToSnapDir(dir), 0o700))
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	log, err = wal.Create(zap.NewNop(), datadir.ToWALDir(dir), identity)
	require.NoError(t, err)
	require.NoError(t, log.Close())
}

func TestControlsWhoseFirstStartWasCutShortBeginAgain(t *testing.T) {
	for flag, controls := range map[string][]string{"--controls=1": {"control1"}, "--controls=3": {"control1", "control2", "control3"}} {
		t.Run(flag, func(t *testing.T) {
			c := trial.New(t, flag)
			c.AwaitHealth()
			c.Kill(controls...)
			for _, name := range controls {
				cutFirstStart(t, filepath.Join(c.Dir, name, "etcd"))
			}
			c.Up()
			c.AwaitHealth()
		})
	}
}
