package clustermap

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"quorate/internal/base/wake"
	"quorate/internal/config"
)

const (
	// AttemptTimeout is how long one member of etcd has to answer before the next is tried.
	AttemptTimeout = 2 * time.Second
	// leastTries lets a request outlast a short stall of a lone member, as it would with three.
	leastTries = 3
	// maxSlowRounds bounds how often AttemptTimeout doubles while every member is too slow. Each
	// try costs control a handshake, so a fleet in a hurry would keep it from catching up.
	maxSlowRounds = 3
	// returnGap is the least time for which a link stays away from a member that has failed it.
	returnGap = 10 * time.Second
	// windowBytes holds the whole map. To size its window by itself, gRPC would follow each answer with a ping.
	windowBytes = 4 << 20
)

// ErrUnavailable says that control cannot do what was asked now. What wraps it says why.
var ErrUnavailable = errors.New("control is unavailable")

// errWatchCancelled says that etcd has ended a watch, as it does if the revision to start from has been compacted.
var errWatchCancelled = errors.New("watch ended")

// keepAlive has the kernel notice a member whose machine is gone, while a node rests. It wakes neither process.
var keepAlive = net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 5}}

// Link is a connection to etcd. It stays with one member until that fails.
// etcd's own client spreads requests over all members and waits for those that
// are down, so one paused member would delay a third of all requests.
type Link struct {
	endpoints []string
	// choices has the endpoints in an order of the link's own, so that a failed member's clients go to all the others.
	choices []string
	tls     *tls.Config
	// left is signalled when the link gives a member up.
	left chan struct{}
	// timeouts counts the tries that ran out of time since one was quick.
	timeouts atomic.Int64
	// rush is View.Rush in a node or a control, and otherwise zero.
	rush func() time.Duration

	mu     sync.Mutex
	at     int
	conn   *grpc.ClientConn
	closed bool
}

// Dial returns a link for a command that needs no cache. It connects at the first request.
func Dial(cfg *config.Process) (*Link, error) {
	dialling, err := DialTLS(cfg)
	if err != nil {
		return nil, err
	}
	return newLink(cfg.Controls, dialling)
}

func newLink(endpoints []string, config *tls.Config) (*Link, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no address of control is configured")
	}
	choices := slices.Clone(endpoints)
	rand.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	return &Link{endpoints: endpoints, choices: choices, tls: config, left: make(chan struct{}, 1), rush: func() time.Duration { return 0 }}, nil
}

func (l *Link) dial(endpoint string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, grpc.WithNoProxy(), grpc.WithDisableServiceConfig(),
		grpc.WithTransportCredentials(credentials.NewTLS(l.tls)), grpc.WithChainUnaryInterceptor(noteWrites, withChecksums),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return keepAlive.DialContext(ctx, "tcp", address)
		}),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(256<<20)))
}

func (l *Link) current() (conn *grpc.ClientConn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, context.Canceled
	}
	if l.conn == nil {
		l.conn, err = l.dial(l.choices[l.at])
	}
	return l.conn, err
}

// drop leaves conn, which ends its watches, for the next member.
func (l *Link) drop(conn *grpc.ClientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == conn {
		_ = conn.Close()
		l.conn, l.at = nil, (l.at+1)%len(l.endpoints)
		wake.Signal(l.left)
	}
}

// keepToFirstChoice brings the link back to its first member after each failure, until ctx ends. Otherwise the
// member that was first to return from an outage would keep every client. Each try waits for returnGap and a further delay.
func (l *Link) keepToFirstChoice(ctx context.Context, delay func() time.Duration) {
	for {
		select {
		case <-l.left:
		case <-ctx.Done():
			return
		}
		for wake.After(ctx, returnGap+delay()) == nil {
			if l.returnToFirstChoice(ctx) {
				break
			}
		}
	}
}

// returnToFirstChoice changes nothing, and reports false, unless that member answers with a quorum behind it.
func (l *Link) returnToFirstChoice(ctx context.Context) bool {
	l.mu.Lock()
	there := l.at == 0
	l.mu.Unlock()
	if there {
		return true
	}
	spare, err := l.dial(l.choices[0])
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	_, err = kv(spare).Get(ctx, TermKey)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil && !l.closed {
		l.conn, l.at, spare = spare, 0, l.conn
	}
	if spare != nil {
		_ = spare.Close() // A request that this ends is tried again on the new connection.
	}
	return err == nil
}

// Close ends the link's requests and watches.
func (l *Link) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.conn != nil {
		_ = l.conn.Close()
	}
}

func kv(conn *grpc.ClientConn) etcd.KV {
	return etcd.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil)
}

func (l *Link) patience() time.Duration {
	return AttemptTimeout<<min(l.timeouts.Load()/int64(len(l.endpoints)), maxSlowRounds) + l.rush()
}

// Txn runs ops if the conditions hold, trying each member at least once. It may run twice.
func (l *Link) Txn(ctx context.Context, conditions []etcd.Cmp, ops ...etcd.Op) (reply *etcd.TxnResponse, err error) {
	for range max(len(l.endpoints), leastTries) {
		var conn *grpc.ClientConn
		conn, err = l.current()
		if err != nil {
			return nil, err
		}
		began, timeout := time.Now(), l.patience()
		attempt, cancel := context.WithTimeout(ctx, timeout)
		reply, err = kv(conn).Txn(attempt).If(conditions...).Then(ops...).Commit()
		cancel()
		if took := time.Since(began); took >= timeout {
			l.timeouts.Add(1)
		} else if err == nil && took < AttemptTimeout/4 {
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

// Entries is the answer to one read.
type Entries = *etcdserverpb.RangeResponse

// Get runs reads at one revision, which it returns too.
func (l *Link) Get(ctx context.Context, reads ...etcd.Op) ([]Entries, int64, error) {
	found, header, err := l.read(ctx, reads...)
	return found, header.GetRevision(), err
}

func (l *Link) read(ctx context.Context, reads ...etcd.Op) ([]Entries, *etcdserverpb.ResponseHeader, error) {
	reply, err := l.Txn(ctx, nil, reads...)
	if err != nil {
		return nil, nil, err
	}
	found := make([]Entries, len(reads))
	for i, r := range reply.Responses {
		found[i] = r.GetResponseRange()
	}
	return found, reply.Header, nil
}

// First returns the value of a single key and the revision that wrote it, which is zero if none has.
func First(found Entries) ([]byte, int64) {
	if len(found.Kvs) == 0 {
		return nil, 0
	}
	return found.Kvs[0].Value, found.Kvs[0].ModRevision
}

// Watch calls fn with each batch of keys put under prefix after a revision. It
// returns when fn fails, the connection breaks or that revision is compacted.
func (l *Link) Watch(ctx context.Context, prefix string, after int64, fn func(Entries) error) error {
	return l.watchThrough(ctx, prefix, prefix, after, fn)
}

// watchThrough is Watch for the keys from first through those that start with last.
func (l *Link) watchThrough(ctx context.Context, first, last string, after int64, fn func(Entries) error) error {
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
			Key: []byte(first), RangeEnd: []byte(etcd.GetPrefixRangeEnd(last)), StartRevision: after + 1,
			Filters: []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NODELETE},
		},
	}})
	for err == nil {
		var reply *etcdserverpb.WatchResponse
		reply, err = stream.Recv()
		if err != nil {
			break
		}
		if reply.Canceled {
			return fmt.Errorf("%w: %s", errWatchCancelled, reply.CancelReason)
		}
		batch := &etcdserverpb.RangeResponse{}
		for _, event := range reply.Events {
			batch.Kvs = append(batch.Kvs, event.Kv)
		}
		if err = stripChecksums(batch.Kvs); err == nil && len(batch.Kvs) > 0 {
			err = fn(batch)
		}
	}
	return err
}

// staysConnected waits, and reports whether a connection lasted for all of that time.
func staysConnected(ctx context.Context, conn *grpc.ClientConn, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return !conn.WaitForStateChange(ctx, connectivity.Ready)
}

// Answers reports whether one member of etcd is running, with or without a majority.
func (l *Link) Answers(ctx context.Context, endpoint string) bool {
	conn, err := l.dial(endpoint)
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
	return err == nil
}

// Endpoints returns the addresses of etcd's members.
func (l *Link) Endpoints() []string { return l.endpoints }
