package staging

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/tools/nodetest"
)

// restarting ends its first hold at once.
type restarting struct {
	*Service
	restarted atomic.Bool
	renewed   *atomic.Int32
}

func (r *restarting) Register(server grpc.ServiceRegistrar) {
	stagingpb.RegisterStagingServer(server, r)
}

func (r *restarting) Hold(request *stagingpb.StageRequest, stream grpc.ServerStreamingServer[stagingpb.Staged]) error {
	if !r.restarted.Swap(true) {
		return stream.Send(&stagingpb.Staged{Disk: r.Views.Store.Watermark().GetDisk()})
	}
	r.renewed.Add(1)
	return r.Service.Hold(request, stream)
}

func TestAHoldThatANodeHasLostIsRenewed(t *testing.T) {
	t.Parallel()
	var renewed atomic.Int32
	c := nodetest.New(t, git.SHA1, func(n *nodetest.Node) streams.Service {
		return &restarting{Service: NewService(n.Views, n.Jobs), renewed: &renewed}
	})
	c.Commit(100)
	pack := c.Work.Pack("main")
	require.NoError(t, newClient(c).Hold(t.Context(), c.Config, nodetest.Repo, nodetest.PushOf(pack), pack))
	require.Eventually(t, func() bool { return renewed.Load() >= 3 }, time.Minute, 10*time.Millisecond)
}
