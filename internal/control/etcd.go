package control

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// Keys in etcd. Every client watches those under sharedKeys, and no others.
const (
	sharedKeys = "/quorate/shared/"
	rowKeys    = sharedKeys + "row/"
	// reignKey changes when a planner takes over.
	reignKey = sharedKeys + "reign"
	// headKey gets a random value with every row that is written.
	headKey = "/quorate/head"
	// checkpointKey holds a Snapshot, which is exact unless headKey was written later.
	checkpointKey = "/quorate/checkpoint"
	// planKey is the planner's heartbeat, and says what it is doing.
	planKey     = "/quorate/plan"
	reportKeys  = "/quorate/report/"
	rollCallKey = "/quorate/roll-call"
	processKeys = "/quorate/process/"
)

const (
	// attemptTimeout is how long one member of etcd has to answer before the next is tried.
	attemptTimeout = 2 * time.Second
	// maxSlowRounds bounds how often that doubles while every member is too slow. Each
	// try costs control a handshake, so a fleet in a hurry would keep it from catching up.
	maxSlowRounds = 3
	// batchRows keeps a transaction within etcd's default limit of 128 operations.
	batchRows = 120
	// batchBytes keeps it within the default limit of 1.5 MiB.
	batchBytes = 1 << 20
)

// ErrUnavailable says that no member of control answered with a quorum behind it.
var ErrUnavailable = errors.New("control is not answering")

// link is a connection to etcd. It stays with one member until that fails.
// etcd's own client spreads requests over all members and waits for those that
// are down, so one paused member would delay a third of all requests.
type link struct {
	endpoints []string
	tls       *tls.Config
	// timeouts counts the tries that ran out of time since one was quick.
	timeouts atomic.Int64

	mu     sync.Mutex
	at     int
	conn   *grpc.ClientConn
	closed bool
}

func newLink(endpoints []string, config *tls.Config) (*link, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no address of control is configured")
	}
	return &link{endpoints: endpoints, tls: config, at: rand.IntN(len(endpoints))}, nil
}

func (l *link) dial(endpoint string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, grpc.WithNoProxy(), grpc.WithDisableServiceConfig(),
		grpc.WithTransportCredentials(credentials.NewTLS(l.tls)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(256<<20)))
}

func (l *link) current() (conn *grpc.ClientConn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, context.Canceled
	}
	if l.conn == nil {
		l.conn, err = l.dial(l.endpoints[l.at])
	}
	return l.conn, err
}

// drop leaves conn, which ends its watches, for the next member.
func (l *link) drop(conn *grpc.ClientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == conn {
		_ = conn.Close()
		l.conn, l.at = nil, (l.at+1)%len(l.endpoints)
	}
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed = true; l.conn != nil {
		_ = l.conn.Close()
	}
}

func kv(conn *grpc.ClientConn) etcd.KV {
	return etcd.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil)
}

// txn runs ops if the conditions hold, trying each member once. It may run twice.
func (l *link) txn(ctx context.Context, conditions []etcd.Cmp, ops ...etcd.Op) (reply *etcd.TxnResponse, err error) {
	for range len(l.endpoints) {
		var conn *grpc.ClientConn
		if conn, err = l.current(); err != nil {
			return nil, err
		}
		began, patience := time.Now(), attemptTimeout<<min(l.timeouts.Load()/int64(len(l.endpoints)), maxSlowRounds)
		attempt, cancel := context.WithTimeout(ctx, patience)
		reply, err = kv(conn).Txn(attempt).If(conditions...).Then(ops...).Commit()
		cancel()
		if took := time.Since(began); took >= patience {
			l.timeouts.Add(1)
		} else if err == nil && took < attemptTimeout/4 {
			l.timeouts.Store(0)
		}
		if err == nil {
			return reply, nil
		}
		// A caller's hurry is no reason to reconnect, which would add to the load of a slow member.
		// Nor is a full quota, which all members share: reconnecting would end the watch, and cost a reload.
		if ctx.Err() != nil || errors.Is(err, rpctypes.ErrNoSpace) {
			break
		}
		l.drop(conn)
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// entries is the answer to one read.
type entries = *etcdserverpb.RangeResponse

// get runs reads at one revision, which it returns too.
func (l *link) get(ctx context.Context, reads ...etcd.Op) ([]entries, int64, error) {
	reply, err := l.txn(ctx, nil, reads...)
	if err != nil {
		return nil, 0, err
	}
	found := make([]entries, len(reads))
	for i, r := range reply.Responses {
		found[i] = r.GetResponseRange()
	}
	return found, reply.Header.Revision, nil
}

// first returns the value of a single key and the revision that wrote it, which is zero if none has.
func first(found entries) ([]byte, int64) {
	if len(found.Kvs) == 0 {
		return nil, 0
	}
	return found.Kvs[0].Value, found.Kvs[0].ModRevision
}

// watch calls fn with each batch of keys put under prefix after a revision. It
// returns when fn fails, the connection breaks or that revision is compacted.
func (l *link) watch(ctx context.Context, prefix string, after int64, fn func(entries) error) error {
	conn, err := l.current()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := etcdserverpb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			Key: []byte(prefix), RangeEnd: []byte(etcd.GetPrefixRangeEnd(prefix)), StartRevision: after + 1,
			Filters: []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NODELETE},
		},
	}})
	for err == nil {
		var reply *etcdserverpb.WatchResponse
		if reply, err = stream.Recv(); err != nil {
			break
		}
		if reply.Canceled {
			return errors.New("watch ended: " + reply.CancelReason)
		}
		batch := &etcdserverpb.RangeResponse{}
		for _, event := range reply.Events {
			batch.Kvs = append(batch.Kvs, event.Kv)
		}
		if len(batch.Kvs) > 0 {
			err = fn(batch)
		}
	}
	return err
}

// holds is the condition that key has exactly this row, or none if it is nil.
func holds(key string, row *Row) etcd.Cmp {
	if row == nil {
		return etcd.Compare(etcd.CreateRevision(rowKeys+key), "=", 0)
	}
	return etcd.Compare(etcd.Value(rowKeys+key), "=", encode(row))
}

// unchanged is the condition that key was last written at a revision, or never if that is zero.
func unchanged(key string, revision int64) []etcd.Cmp {
	return []etcd.Cmp{etcd.Compare(etcd.ModRevision(key), "=", revision)}
}

func put(row *Row) etcd.Op { return etcd.OpPut(rowKeys+row.Key, encode(row)) }

func touchHead() etcd.Op { return etcd.OpPut(headKey, strconv.FormatUint(rand.Uint64(), 36)) }

// head names one state of the rows, even in an etcd that has gone back in time and on again.
type head struct {
	value    string
	revision int64
}

func headOf(found entries) head {
	value, revision := first(found)
	return head{string(value), revision}
}

// swap writes each row if the conditions hold and control still has what base
// has in its place. It returns how many it wrote.
func (l *link) swap(ctx context.Context, base *View, rows []*Row, conditions ...etcd.Cmp) (int, error) {
	var written atomic.Int64
	var batches errgroup.Group
	batches.SetLimit(4)
	for batch := range inBatches(base, rows) {
		batches.Go(func() error {
			ops := make([]etcd.Op, 0, len(batch)+1)
			for _, row := range batch {
				ops = append(ops, etcd.OpTxn([]etcd.Cmp{holds(row.Key, base.like(row))}, []etcd.Op{put(row)}, nil))
			}
			reply, err := l.txn(ctx, conditions, append(ops, touchHead())...)
			if err != nil {
				return err
			}
			for _, r := range reply.Responses {
				if r.GetResponseTxn().GetSucceeded() {
					written.Add(1)
				}
			}
			return nil
		})
	}
	err := batches.Wait()
	return int(written.Load()), err
}

// inBatches cuts rows into what one transaction may hold. Each row goes with the one that it replaces.
func inBatches(base *View, rows []*Row) iter.Seq[[]*Row] {
	return func(yield func([]*Row) bool) {
		for len(rows) > 0 {
			n, size := 0, 0
			for ; n < min(len(rows), batchRows) && size < batchBytes; n++ {
				size += rows[n].SizeVT() + base.like(rows[n]).SizeVT()
			}
			if !yield(rows[:n]) {
				return
			}
			rows = rows[n:]
		}
	}
}

func parseRows(found entries) ([]*Row, error) {
	rows := make([]*Row, len(found.Kvs))
	for i, kv := range found.Kvs {
		rows[i] = new(Row)
		if err := rows[i].UnmarshalVT(kv.Value); err != nil {
			return nil, fmt.Errorf("reading %q: %w", kv.Key, err)
		}
	}
	return rows, nil
}

// parseRow returns the row of a single key, or nil.
func parseRow(found entries) (*Row, error) {
	rows, err := parseRows(found)
	if len(rows) == 0 {
		return nil, err
	}
	return rows[0], nil
}

// loaded is control's rows at a revision, and the reign at that revision.
type loaded struct {
	view     *View
	revision int64
	reign    string
	head     head
}

// current is the condition that no row has changed since.
func (at loaded) current() []etcd.Cmp {
	return []etcd.Cmp{etcd.Compare(etcd.ModRevision(headKey), "<", at.revision+1)}
}

// load reads every row: from the checkpoint, which costs etcd far less, if that is exact.
func (l *link) load(ctx context.Context) (loaded, error) {
	found, revision, err := l.get(ctx, etcd.OpGet(reignKey), etcd.OpGet(checkpointKey), etcd.OpGet(headKey))
	if err != nil {
		return loaded{}, err
	}
	var view *View
	checkpoint, written := first(found[1])
	if written > 0 && written >= headOf(found[2]).revision {
		view, err = parseSnapshot(checkpoint)
	} else if found, revision, err = l.get(ctx, etcd.OpGet(reignKey), etcd.OpGet(rowKeys, etcd.WithPrefix()), etcd.OpGet(headKey)); err == nil {
		var rows []*Row
		rows, err = parseRows(found[1])
		view = viewOf(rows)
	}
	if err != nil {
		return loaded{}, err
	}
	reign, _ := first(found[0])
	return loaded{view, revision, string(reign), headOf(found[2])}, checkFormat(view.Cluster().GetFormat())
}
