package tables

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// cluster has one table, of which it keeps only the commit, and control's board.
type cluster struct {
	mu     sync.Mutex
	commit []byte
	posts  map[string][]byte
}

// link is a gateway's way to a cluster, with the time of a round trip.
type link struct {
	*cluster
	delay time.Duration
}

func (l link) call() (end func()) {
	time.Sleep(l.delay)
	l.mu.Lock()
	return l.mu.Unlock
}

func (l link) BrowseBriefly(_ context.Context, _ string, q *pb.Browse) (*pb.Reading, error) {
	defer l.call()()
	found := &pb.Browsed{Made: []byte(rand.Text())}
	for range q.Revs {
		found.Objects = append(found.Objects, &pb.Browsed_Object{Id: l.commit})
	}
	return &pb.Reading{State: &pb.State{Meta: &pb.Meta{}}, Browsed: found}, nil
}

func (l link) WriteTable(_ context.Context, _ string, push *pb.Push, _ []byte) router.Answer {
	defer l.call()()
	verdict := pb.Verdict_STALE
	if bytes.Equal(push.Updates[0].Old, l.commit) {
		verdict, l.commit = pb.Verdict_ACCEPTED, push.Updates[0].New
	}
	return router.Answer{Status: router.Decided, Outcome: &pb.Outcome{Verdict: verdict}}
}

func (l link) Post(_ context.Context, _, key string, value []byte) error {
	defer l.call()()
	l.posts[key] = value
	return nil
}

func (l link) ReadPost(_ context.Context, _, key string) ([]byte, error) {
	defer l.call()()
	return l.posts[key], nil
}

func TestAGatewayThatIsFarFromTheNodesGetsItsTurnBesideABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &cluster{posts: map[string][]byte{}}
		near, far := link{shared, time.Millisecond}, link{shared, 20 * time.Millisecond}
		write := func(ts *Tables) error {
			edit := func(Rows) (Rows, error) { return Rows{"abcdef": []byte(rand.Text())}, nil }
			return ts.Update(t.Context(), Table{Repo: "app", Ref: protocol.LFSFilesRef}, []string{"abcdef"}, edit)
		}
		var load sync.WaitGroup
		var ended atomic.Bool
		load.Go(func() {
			for busy := (&Tables{Repos: near, Board: near}); !ended.Load(); {
				assert.NoError(t, write(busy))
			}
		})
		defer time.Sleep(time.Minute) // The last looks at the board end.
		defer load.Wait()
		defer ended.Store(true)
		for slow, i := (&Tables{Repos: far, Board: far}), 0; i < 10; i++ {
			began := time.Now()
			require.NoError(t, write(slow))
			require.Less(t, time.Since(began), 2*time.Second)
		}
	})
}
