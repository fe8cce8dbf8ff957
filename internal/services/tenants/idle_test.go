package tenants

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
)

// trio is the three replicas of one repository, which expires after an hour. Only the first runs.
type trio struct {
	*testing.T
	dir   string
	nodes map[string]*Idle

	mu     sync.Mutex
	posted []string
}

func idleState(entry string) *pb.State {
	return &pb.State{Id: []byte(entry), Meta: &pb.Meta{Generation: 1, StorageId: 1, Settings: &pb.Settings{ExpireAfterSeconds: 3600}}}
}

// open starts the nodes with a last entry.
func (c *trio) open(entry string) {
	c.nodes = map[string]*Idle{}
	for _, node := range []string{"a", "b", "c"} {
		c.nodes[node] = OpenIdle(filepath.Join(c.dir, node))
		c.nodes[node].Published("app", idleState(entry))
	}
}

// run returns the entries that the first node posts within a time. All nodes then stop.
func (c *trio) run(d time.Duration) []string {
	placement := protocol.NewMap(1)
	placement.Learn(&pb.Config{Version: 1, Members: []*pb.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}})
	ctx, cancel := context.WithTimeout(c.Context(), d)
	defer cancel()
	c.posted = nil
	c.nodes["a"].watching = make(chan struct{})
	close(c.nodes["a"].watching)
	c.nodes["a"].Run(ctx, Peers{Self: "a", Map: placement, Board: c,
		Confirm: func(_ context.Context, node string, asked *tenantspb.IdleRepos) (*tenantspb.IdleRepos, error) {
			return c.nodes[node].confirm(asked), nil
		}})
	c.nodes["b"].save()
	c.nodes["c"].save()
	return c.posted
}

func (*trio) ReadPost(context.Context, string, string) ([]byte, error) { return nil, nil }

func (c *trio) Post(_ context.Context, _, _ string, value []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	post := new(tenantspb.IdleRepos)
	require.NoError(c, post.UnmarshalVT(value))
	c.posted = append(c.posted, string(post.Repos[0].Entry))
	return nil
}

func withTrio(t *testing.T, test func(*trio)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := &trio{T: t, dir: dir}
		c.open("first")
		test(c)
	})
}

func TestEachWriteStartsTheTimeAgain(t *testing.T) {
	withTrio(t, func(c *trio) {
		require.Empty(c, c.run(59*time.Minute))
		for _, node := range c.nodes {
			node.Published("app", idleState("second"))
		}
		require.Empty(c, c.run(time.Hour))
		require.Equal(c, []string{"second"}, c.run(5*time.Second))
	})
}

func TestOneReplicaAloneExpiresNothing(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.nodes["a"].began = c.nodes["a"].began.Add(-time.Hour) // Its clock has run fast.
		require.Empty(c, c.run(30*time.Minute))
		c.nodes["b"].Published("app", idleState("second"))
		c.nodes["c"].Published("app", idleState("second"))
		require.Empty(c, c.run(2*time.Hour), "it has missed a write")
	})
}

func TestARestartKeepsTheTimeButAddsNone(t *testing.T) {
	withTrio(t, func(c *trio) {
		require.Empty(c, c.run(40*time.Minute))
		time.Sleep(24 * time.Hour)
		c.open("first")
		require.Empty(c, c.run(19*time.Minute))
		require.NotEmpty(c, c.run(2*time.Minute))
		c.open("second")
		require.Empty(c, c.run(59*time.Minute), "the saved time is of another entry")
	})
}

func TestWhatIsBlockedOrUnsentNeverExpires(t *testing.T) {
	withTrio(t, func(c *trio) {
		blocked := idleState("second")
		blocked.Meta.Settings.Blocked = true
		for _, node := range c.nodes {
			node.Published("app", blocked)
			node.Published("app~unsent@1", idleState("first"))
		}
		require.Empty(c, c.run(2*time.Hour))
	})
}
