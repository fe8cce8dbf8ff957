package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	day         = 24 * time.Hour
	deletedKept = 14 * day
	decade      = 3650 * day
)

// deleting is a replica whose clocks stand at some distance from the true time of a delete.
type deleting struct {
	*node
	at    time.Time
	ahead atomic.Int64
}

func newDeleting(t *testing.T) *deleting {
	d := &deleting{at: time.Now()}
	d.node = newNode(t, Options{Clock: func() (_, _ time.Time) { return d.clock(), d.clock() }})
	d.create(demo, git.SHA1)
	return d
}

func (d *deleting) clock() time.Time { return d.at.Add(time.Duration(d.ahead.Load())) }

// decide runs a push by the replicas' rules, and commits it if they accept it.
func (d *deleting) decide(push *pb.Push) pb.Verdict {
	push.Rules = &pb.Rules{Version: protocol.RulesVersion}
	state := d.row(demo).State
	outcome := policy.Permit(state, push)
	if outcome == nil {
		outcome = policy.Administer(state, push)
	}
	if outcome.Verdict == pb.Verdict_ACCEPTED {
		d.propose(demo, push, outcome, nil).commit()
	}
	return outcome.Verdict
}

func (d *deleting) delete(gateway, coordinator time.Duration) {
	push := &pb.Push{Op: pb.Op_OP_DELETE, TimeMs: d.at.Add(gateway).UnixMilli(), ReceivedMs: d.at.Add(coordinator).UnixMilli()}
	require.Equal(d.t, pb.Verdict_ACCEPTED, d.decide(push))
}

// expiredAfter returns the tombstone if the replica would vote for its end.
func (d *deleting) expiredAfter(wait time.Duration) *pb.Meta {
	d.ahead.Store(int64(wait))
	require.NoError(d.t, d.Sync())
	expired, err := d.Expired(func(string) time.Time { return d.clock().Add(-deletedKept) })
	require.NoError(d.t, err)
	return expired[demo]
}

func (d *deleting) vote(node string, tombstone *pb.Meta) pb.Verdict {
	vote := protocol.ExpiryOf(tombstone)
	vote.Pusher, vote.ExpiryQuorum = node, 2
	return d.decide(vote)
}

func TestOneWrongClockNeitherKeepsADeletedRepositoryNorEndsItEarly(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ gateway, coordinator, replica time.Duration }{
		"a fast coordinator":                    {coordinator: decade},
		"a coordinator three days fast":         {coordinator: 3 * day},
		"a fast gateway":                        {gateway: decade},
		"a slow coordinator":                    {coordinator: -decade},
		"a slow gateway":                        {gateway: -decade},
		"slow replicas":                         {replica: -decade},
		"a fast coordinator and a slow gateway": {coordinator: decade, gateway: -decade},
		"a fast coordinator and slow replicas":  {coordinator: decade, replica: -decade},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeleting(t)
			d.delete(c.gateway, c.coordinator)
			require.Nil(t, d.expiredAfter(c.replica))
			d.restart()
			require.Nil(t, d.expiredAfter(deletedKept))
			tombstone := d.expiredAfter(deletedKept + time.Second)
			require.NotNil(t, tombstone)

			require.Equal(t, pb.Verdict_ACCEPTED, d.vote("node1", tombstone))
			require.NotZero(t, d.row(demo).State.Meta.StorageId)
			require.NotNil(t, d.expiredAfter(deletedKept+time.Second))
			require.Equal(t, pb.Verdict_ACCEPTED, d.vote("node2", tombstone))
			require.Zero(t, d.row(demo).State.Meta.StorageId)
		})
	}
}

func TestALaterDeleteGetsItsWholeTime(t *testing.T) {
	t.Parallel()
	d := newDeleting(t)
	d.delete(0, decade)
	require.Nil(t, d.expiredAfter(0))
	first := d.expiredAfter(20 * day)
	require.NotNil(t, first)

	require.Equal(t, pb.Verdict_ACCEPTED, d.decide(&pb.Push{Op: pb.Op_OP_UNDELETE}))
	d.delete(20*day, decade)
	require.Equal(t, pb.Verdict_WRONG_GENERATION, d.vote("node1", first))
	require.Nil(t, d.expiredAfter(20*day))
	require.Nil(t, d.expiredAfter(20*day+deletedKept))
	require.NotNil(t, d.expiredAfter(21*day+deletedKept))
}
