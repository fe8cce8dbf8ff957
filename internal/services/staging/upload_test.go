package staging

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/store/disk"
	"quorate/internal/tools/nodetest"
)

// counted counts the packs that a node is sent whole.
type counted struct {
	*Service
	wholePacks *atomic.Int32
	// earlier says that the node is of a release that has no uploads.
	earlier bool
}

func (c counted) Stage(stream packStream) error {
	c.wholePacks.Add(1)
	return c.Service.Stage(stream)
}

func (c counted) Register(r grpc.ServiceRegistrar) {
	service := stagingpb.Staging_ServiceDesc
	service.Streams = slices.DeleteFunc(slices.Clone(service.Streams), func(s grpc.StreamDesc) bool { return c.earlier && s.StreamName == "Upload" })
	r.RegisterService(&service, c)
}

// uploading is a cluster and a pack of 2 MiB for it.
type uploading struct {
	*cluster
	pack       []byte
	wholePacks atomic.Int32
}

func newUploading(t *testing.T, earlier ...string) *uploading {
	t.Parallel()
	u := &uploading{}
	c := nodetest.New(t, git.SHA1, func(n *nodetest.Node) streams.Service {
		return counted{NewService(n.Views, n.Jobs), &u.wholePacks, slices.Contains(earlier, n.Name)}
	})
	c.Commit(2 << 20)
	u.cluster, u.pack = &cluster{c, newClient(c)}, c.Work.Pack("main")
	return u
}

// begin uploads the first half of the pack, and waits until it is on those nodes' disks.
func (u *uploading) begin(on ...*nodetest.Node) *Upload {
	spool := &testSpool{ReaderAt: bytes.NewReader(u.pack)}
	u.T.Cleanup(func() {
		u.Gateway.Close()
		u.await(spool.closed.Load)
	})
	before := u.scratchBytes(on...)
	upload := u.client.Upload(u.Config, nodetest.Repo, nodetest.PushOf(u.pack), spool)
	upload.Grew(1 << 20)
	u.await(func() bool { return u.scratchBytes(on...) == before+int64(len(on))<<20 })
	return upload
}

func (u *uploading) finish(upload *Upload) error {
	_, err := upload.Stage(u.T.Context(), 1, nodetest.PushOf(u.pack))
	return err
}

func (u *uploading) await(holds func() bool) {
	u.T.Helper()
	require.Eventually(u.T, holds, time.Minute, time.Millisecond)
}

func (u *uploading) awaitStaged(on ...*nodetest.Node) {
	u.T.Helper()
	for _, n := range on {
		u.await(func() bool { return u.HasStaged(n, u.pack) && u.scratchBytes(n) == 0 })
	}
}

func (*uploading) scratchBytes(on ...*nodetest.Node) (sum int64) {
	for _, n := range on {
		files, _ := filepath.Glob(filepath.Join(n.Dir, disk.TempDir, "*.pack"))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				sum += info.Size()
			}
		}
	}
	return sum
}

func TestNodesTakeInAPackWhileItArrivesAndAreSentItOnce(t *testing.T) {
	u := newUploading(t)
	require.NoError(t, u.finish(u.begin(u.Nodes...)))
	u.awaitStaged(u.Nodes...)
	require.Zero(t, u.wholePacks.Load())
}

func TestAnAbandonedUploadLeavesNothing(t *testing.T) {
	u := newUploading(t)
	u.begin(u.Nodes...).Abandon()
	u.await(func() bool { return u.scratchBytes(u.Nodes...) == 0 })
	require.False(t, u.HasStaged(u.A, u.pack))
}

func TestAnUploadOfAnInvalidPackIsRejected(t *testing.T) {
	u := newUploading(t)
	u.pack[1000] ^= 1
	var rejection *git.Rejection
	require.ErrorAs(t, u.finish(u.begin(u.Nodes...)), &rejection)
	require.Equal(t, pb.Verdict_INVALID, rejection.Verdict)
	u.await(func() bool { return u.scratchBytes(u.Nodes...) == 0 })
}

func TestAnUploadIsNotTakenForThePackThatThePushDescribes(t *testing.T) {
	u := newUploading(t)
	other := bytes.Clone(u.pack)
	other[1000] ^= 1
	_, err := u.begin(u.Nodes...).Stage(t.Context(), 1, nodetest.PushOf(other))
	require.ErrorIs(t, err, streams.ErrUnavailable)
	require.False(t, u.HasStaged(u.A, other))
}

func TestAnUploadOutlivesANode(t *testing.T) {
	u := newUploading(t)
	upload := u.begin(u.Nodes...)
	u.C.Server.Close()
	require.NoError(t, u.finish(upload))
	u.awaitStaged(u.A, u.B)
}

func TestAnUploadDoesNotWaitForASilentNode(t *testing.T) {
	u := newUploading(t)
	upload := u.begin(u.Nodes...)
	u.C.Allowance.Store(0)
	require.NoError(t, u.finish(upload))
	u.awaitStaged(u.A, u.B)
}

func TestNodesOfAnEarlierReleaseAreSentTheWholePack(t *testing.T) {
	u := newUploading(t, "b", "c")
	require.NoError(t, u.finish(u.begin(u.A)))
	u.awaitStaged(u.Nodes...)
	require.EqualValues(t, 2, u.wholePacks.Load())
}

func TestSlowPushersHoldOnlyAFewPlacesAndKeepNobodyWaiting(t *testing.T) {
	u := newUploading(t)
	for range memory.SlowClients.Bytes() / uploadBytes / 2 {
		defer u.begin(u.Nodes...).Abandon()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := u.begin().Stage(ctx, 1, nodetest.PushOf(u.pack))
	require.NoError(t, err)
	require.GreaterOrEqual(t, u.wholePacks.Load(), int32(2))
}
