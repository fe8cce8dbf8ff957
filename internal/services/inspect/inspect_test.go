package inspect

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect/inspectpb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/tools/nodetest"
)

type cluster struct {
	*nodetest.Cluster
	client *Client
}

func newCluster(t *testing.T) *cluster {
	c := nodetest.New(t, git.SHA1, func(n *nodetest.Node) streams.Service { return &Service{Views: n.Views, Jobs: n.Jobs} })
	return &cluster{c, NewClient(c.Gateway)}
}

func TestVerifyVisitsEveryRepositoryAndReportsTheUnsound(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(1 << 20)
	c.Push(nodetest.Main, c.A)
	names := []string{nodetest.Repo}
	for i := range 3 * verifyWorkers {
		names = append(names, fmt.Sprint("p", i))
		c.SetMeta(names[i+1], c.Meta(1), c.A)
	}
	require.NoError(t, c.A.Store.Sync())
	c.Spoil(c.A)
	var asked []Target
	for _, name := range names {
		asked = append(asked, Target{Repo: name})
	}
	found, err := c.client.Verify(t.Context(), "a", asked)
	require.NoError(t, err)
	var all, unsound []string
	for _, v := range found {
		if all = append(all, v.Repo); v.Fault != "" {
			unsound = append(unsound, v.Repo)
		}
	}
	require.Equal(t, names, all)
	require.Equal(t, []string{nodetest.Repo}, unsound)
	require.True(t, c.A.Reported.Load())
}

func TestVerifyTellsAGapFromDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	lacking := c.Commit(1).Bytes()
	for _, update := range []*pb.Update{{Ref: "refs/heads/gone", New: lacking}, {Ref: "refs/heads/gone", Old: lacking}} {
		c.Publish(nodetest.Repo, &pb.Push{Updates: []*pb.Update{update}}, &pb.Outcome{}, nil, c.Nodes[:1])
	}
	found, err := c.client.Verify(t.Context(), "a", []Target{{Repo: nodetest.Repo}})
	require.NoError(t, err)
	require.Contains(t, found[0].Fault, "has a gap")
	require.True(t, found[0].Gap)
	require.False(t, c.A.Reported.Load())
}

func TestListRepos(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, name := range []string{"p3", "p1", "p2", "p4", "q"} {
		c.SetMeta(name, c.Meta(1), c.A)
	}
	deleted := c.Meta(1)
	deleted.DeletedMs = 1
	c.SetMeta("p2", deleted, c.A)
	require.NoError(t, c.A.Store.Sync())
	names := func(listing Listing) (names []string) {
		listed, err := c.client.ListRepos(t.Context(), "a", listing)
		require.NoError(t, err)
		for _, l := range listed.Repos {
			names = append(names, fmt.Sprint(l.Repo, "@", l.State.Position))
		}
		return names
	}
	require.Equal(t, []string{"p1@1", "p3@1"}, names(Listing{Limit: 2}))
	require.Equal(t, []string{"p4@1"}, names(Listing{Prefix: "p", After: "p3", Limit: 2}))
	require.Equal(t, []string{"p2@2"}, names(Listing{Deleted: true, Limit: 2}))
	configured := c.Meta(1)
	configured.Settings = &pb.Settings{}
	c.SetMeta("q", configured, c.A)
	listed, err := c.client.ListRepos(t.Context(), "a", Listing{Prefix: "q", Limit: 1})
	require.NoError(t, err)
	require.Nil(t, listed.Repos[0].State.Meta.Settings, "a page of them would not fit a message")
	_, err = c.client.ListRepos(t.Context(), "a", Listing{})
	require.ErrorContains(t, err, "limit")
}

func TestListHasACreateThatIsOnlyRecorded(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	create := &pb.Voted{Push: &pb.Push{Op: pb.Op_OP_CREATE}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: c.Meta(1)}}
	entry, _ := protocol.NextEntry(nil, []*pb.Voted{create}, 0)
	require.NoError(t, c.A.Store.Record("new", &pb.Recorded{Entry: entry}, []replica.Checked{nil}))
	page, err := c.client.ListRepos(t.Context(), "a", Listing{Prefix: "new", Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Repos, 1)
	require.True(t, page.Repos[0].Changing)
}

// A node on an old disk speaks for a group once it has caught up. The scan may have passed a name before that.
func TestListSpeaksOnlyForGroupsThatWereWholeThroughoutItsScan(t *testing.T) {
	t.Parallel()
	const caughtUp, whole, left = 1, 2, 3
	c := newCluster(t)
	require.NoError(t, c.A.Store.Sync())
	groups, versions := []uint32{whole, left}, []uint64{5, 5}
	service := &Service{Views: c.A.Views, Groups: func() ([]uint32, []uint64) { return groups, versions }}
	scanning := onErr{t.Context(), func() { groups, versions = []uint32{caughtUp, whole}, []uint64{6, 7} }}
	page, err := service.List(scanning, &inspectpb.ListRequest{Limit: 10})
	require.NoError(t, err)
	require.Equal(t, []uint32{whole}, page.Groups)
	require.Equal(t, []uint64{7}, page.Versions)
}

// onErr calls a function whenever its Err is, as a scan does after each row.
type onErr struct {
	context.Context
	call func()
}

func (c onErr) Err() error {
	c.call()
	return c.Context.Err()
}

// A replica that catches up publishes entries that it never recorded, and counts as whole before they are durable.
func TestListHasACreateThatIsOnlyPublished(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	service := &Service{Views: c.A.Views}
	create := &pb.Voted{Push: &pb.Push{Op: pb.Op_OP_CREATE}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: c.Meta(1)}}
	entry, state := protocol.NextEntry(nil, []*pb.Voted{create}, 0)
	for _, name := range []string{"p2", "p4", "p1", "p3", "p5", "q"} {
		require.NoError(t, c.A.Store.Publish(name, state, entry, []replica.Checked{nil}))
		if name == "p4" {
			require.NoError(t, c.A.Store.Sync())
		}
	}
	for limit, want := range map[uint32][]string{2: {"p2", "p3"}, 9: {"p2", "p3", "p4", "p5"}} {
		page, err := service.List(t.Context(), &inspectpb.ListRequest{Prefix: "p", After: "p1", Limit: limit})
		require.NoError(t, err)
		var names []string
		for _, item := range page.Items {
			names = append(names, item.Name)
		}
		require.Equal(t, want, names)
	}
}

// laggard is a replica that is never at the position that it is asked for.
type laggard struct{ views.Replica }

func (laggard) Await(context.Context, string, uint64) error {
	return errors.New("the replica is stale")
}

func TestVerifyWaitsForAReplicaOnlyWhileItIsCatchingUp(t *testing.T) {
	t.Parallel()
	asked := make(chan chan bool)
	nodes := nodetest.New(t, git.SHA1, func(n *nodetest.Node) streams.Service {
		n.Views.Replica = laggard{n.Views.Replica}
		return &Service{Views: n.Views, Jobs: n.Jobs, IsCatchingUp: func(string) bool {
			answer := make(chan bool)
			asked <- answer
			return <-answer
		}}
	})
	verified := make(chan []Verified, 1)
	go func() {
		found, _ := NewClient(nodes.Gateway).Verify(t.Context(), "a", []Target{{Repo: nodetest.Repo, Min: 99}}) // A failure finds none.
		verified <- found
	}()
	for _, catchingUp := range []bool{true, true, false} {
		select {
		case answer := <-asked:
			answer <- catchingUp
		case <-verified:
			require.Fail(t, "verified while it was catching up")
		}
	}
	found := <-verified
	require.Len(t, found, 1)
	require.Less(t, found[0].State.GetPosition(), uint64(99))
}
