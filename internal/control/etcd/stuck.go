package etcd

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/wake"
)

const (
	// stuckAfter is how long a member may hear a leader and yet apply nothing of what that has committed.
	stuckAfter = 10 * time.Second
	probeGap   = time.Second
	// firstSnapshot is how many entries etcd applies before it has a snapshot. A leader without one
	// panics at a follower whose committed log is longer than its own, so the probes fill a new cluster's log that far.
	firstSnapshot = 100
)

// awaitStuck reports whether the member has come to follow a leader whose log it cannot take. That happens if the others
// went on from an older copy of one member's folder, and so without entries that this member has committed. Raft never resolves it.
// It returns false when ctx ends.
func awaitStuck(ctx context.Context, cfg *config.Control, server *etcdserver.EtcdServer) bool {
	applied, since := server.AppliedIndex(), time.Now()
	for ctx.Err() == nil {
		newLeader := server.LeaderChangedNotify()
		probe, cancel := context.WithTimeout(ctx, probeGap)
		err := writeNothing(probe, server)
		cancel()
		if err == nil && server.AppliedIndex() <= firstSnapshot {
			continue
		}
		if err == nil {
			awaitDoubt(ctx, server.AppliedIndex, newLeader)
		}
		// A new member has applied nothing while it receives its snapshot.
		if leader := server.Leader(); err == nil || leader == 0 || leader == server.MemberID() || server.AppliedIndex() != applied || applied == 0 {
			applied, since = server.AppliedIndex(), time.Now()
		} else if time.Since(since) >= stuckAfter && othersServe(ctx, cfg, len(server.Cluster().Members())) {
			return true
		}
		_ = wake.After(ctx, retryGap) // The loop checks ctx.
	}
	return false
}

// writeNothing adds an entry that changes nothing, and waits until this member has applied it.
// A read would succeed on a stuck member for as long as the leader's log is the shorter.
func writeNothing(ctx context.Context, server *etcdserver.EtcdServer) error {
	_, err := server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte{0}})
	return err
}

// awaitDoubt returns at a change of leader, or once the member has applied nothing for a while. One that was paused sees no change if the same member was elected again.
func awaitDoubt(ctx context.Context, applied func() uint64, newLeader <-chan struct{}) {
	for before := uint64(0); applied() != before; {
		before = applied()
		select {
		case <-newLeader:
			return
		case <-ctx.Done():
			return
		case <-time.After(wake.OnBeat(stuckAfter)):
		}
	}
}

// othersServe reports whether a majority of the members, without this one, are up to date. Only then can this one's data go:
// a stall of several disks at once looks the same from within.
func othersServe(ctx context.Context, cfg *config.Control, members int) bool {
	client, err := auth.TLS(&cfg.Process)
	if err != nil {
		return false
	}
	client.ServerName = auth.Control.ServerName()
	serving := map[uint64]bool{}
	for _, address := range cfg.Controls {
		conn, err := dial(address, client)
		if err != nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		if reply, err := etcdserverpb.NewKVClient(conn).DeleteRange(asking, &etcdserverpb.DeleteRangeRequest{Key: []byte{0}}); err == nil && address != cfg.Advertise {
			serving[reply.Header.MemberId] = true
		}
		cancel()
		_ = conn.Close() // Nothing was written.
	}
	return len(serving) > members/2
}
