package bulk

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
)

func TestVerifyVisitsEveryRepositoryAndReportsTheUnsound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(1 << 20)
	c.push(main, c.a)
	names := []string{repo}
	for i := range 3 * verifyWorkers {
		names = append(names, fmt.Sprint("p", i))
		c.setMeta(names[i+1], c.meta(1), c.a)
	}
	require.NoError(t, c.a.store.Sync())
	c.spoil(c.a)
	var asked []Source
	for _, name := range names {
		asked = append(asked, Source{Repo: name})
	}
	found, err := c.gateway.Verify(t.Context(), "a", asked)
	require.NoError(t, err)
	var all, unsound []string
	for _, v := range found {
		if all = append(all, v.Repo); v.Fault != "" {
			unsound = append(unsound, v.Repo)
		}
	}
	require.Equal(t, names, all)
	require.Equal(t, []string{repo}, unsound)
	require.True(t, c.a.damaged.Load())
}

func TestListRepos(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	for _, name := range []string{"p3", "p1", "p2", "p4", "q"} {
		c.setMeta(name, c.meta(1), c.a)
	}
	deleted := c.meta(1)
	deleted.DeletedMs = 1
	c.setMeta("p2", deleted, c.a)
	require.NoError(t, c.a.store.Sync())
	names := func(listing Listing) (names []string) {
		listed, err := c.gateway.ListRepos(t.Context(), "a", listing)
		require.NoError(t, err)
		for _, l := range listed.Repos {
			names = append(names, fmt.Sprint(l.Repo, "@", l.State.Position))
		}
		return names
	}
	require.Equal(t, []string{"p1@1", "p3@1"}, names(Listing{Limit: 2}))
	require.Equal(t, []string{"p4@1"}, names(Listing{Prefix: "p", After: "p3", Limit: 2}))
	require.Equal(t, []string{"p2@2"}, names(Listing{Deleted: true, Limit: 2}))
	configured := c.meta(1)
	configured.Settings = &pb.Settings{}
	c.setMeta("q", configured, c.a)
	listed, err := c.gateway.ListRepos(t.Context(), "a", Listing{Prefix: "q", Limit: 1})
	require.NoError(t, err)
	require.Nil(t, listed.Repos[0].State.Meta.Settings, "a page of them would not fit a message")
	_, err = c.gateway.ListRepos(t.Context(), "a", Listing{})
	require.ErrorContains(t, err, "limit")
}

func TestListHasACreateThatIsOnlyRecorded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	create := &pb.Voted{Push: &pb.Push{Op: pb.Op_OP_CREATE}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: c.meta(1)}}
	entry, _ := protocol.NextEntry(nil, []*pb.Voted{create}, 0)
	require.NoError(t, c.a.store.Record("new", &pb.Recorded{Entry: entry}, []replica.Checked{nil}))
	page, err := c.gateway.ListRepos(t.Context(), "a", Listing{Prefix: "new", Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Repos, 1)
	require.True(t, page.Repos[0].Changing)
}
