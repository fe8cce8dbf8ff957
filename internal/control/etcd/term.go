package etcd

import (
	"errors"
	"io"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// endTerm raises the Raft term in a stopped member's log, so that the member follows no leader that was elected before its start.
// Its folder may be an older copy, and a leader that was paused meanwhile would go on with it as if nothing had been lost.
// So control can lose a write only together with a change of the term, which is what rule 20 goes by.
func endTerm(log *zap.Logger, dir string) error {
	walDir := datadir.ToWALDir(dir)
	if !wal.Exist(walDir) {
		return nil
	}
	err := raiseTerm(log, walDir)
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(log, walDir) { // A crash has torn the last write.
		return raiseTerm(log, walDir)
	}
	return err
}

func raiseTerm(log *zap.Logger, walDir string) (err error) {
	snapshots, err := wal.ValidSnapshotEntries(log, walDir)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	w, err := wal.Open(log, walDir, snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	_, state, _, err := w.ReadAll()
	if err != nil || state.GetTerm() == 0 {
		return err
	}
	// With the time in it, a term is not used again after the folder has gone back. Raft would take the two histories for one.
	term := max(state.GetTerm()+1, uint64(time.Now().UnixMilli()))
	return w.Save(&raftpb.HardState{Term: new(term), Commit: new(state.GetCommit())}, nil)
}
