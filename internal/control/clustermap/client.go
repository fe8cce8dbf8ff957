package clustermap

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// ErrRefused starts the error of a request that is mistaken or unsafe, and changed nothing.
var ErrRefused = errors.New("refused")

// Options configures a Client.
type Options struct {
	// Endpoints are the host:port addresses of etcd's members.
	Endpoints []string
	TLS       *tls.Config
	// OwnEtcd says that etcd is the operator's, which repeats its Raft terms after a restore.
	OwnEtcd bool
	// File is where the view is saved, so that the process can start with
	// control down. It must be outside a node's data folder. Empty saves nothing.
	File string
	// Process, if it has a name, answers when status asks who is up. Nodes are asked directly.
	Process types.Process
	// Probe, unless nil, must succeed before each answer. An answer goes through any member of etcd, and so says nothing of a control's own.
	Probe func(context.Context) error
	Log   *slog.Logger
}

// Change says what differs in a new view.
type Change struct {
	// Groups lists those with a new configuration.
	Groups []uint32
	// Other is set if a node, a setting or a table changed.
	Other bool
	// values has the keys of the tables' rows that changed.
	values []string
}

// Client is a process's cache of control. Its methods that take no context
// never block, and work while control is down.
type Client struct {
	options Options
	log     *slog.Logger
	link    *Link
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	// current ends once the build is too old for the cluster.
	current context.Context
	outdate context.CancelCauseFunc

	// run is random, and answeredAt is the revision of its last answer to the roll call.
	run        string
	answeredAt atomic.Int64
	// describe is nil except in a gateway.
	describe atomic.Pointer[func() types.Presence]

	view    atomic.Pointer[View]
	groups  atomic.Pointer[protocol.Map]
	peers   peerList
	changed wake.Broadcast
	// ready is set once the subscribers have heard of the placement.
	ready atomic.Bool
	// publishing is held while a view is installed and its subscribers are told.
	publishing  sync.Mutex
	file        savedFile
	subscribers []func(Change)

	// incoming holds rows that are not yet saved and in view, and concerned is signalled if one of them cannot wait.
	incoming  rowQueue
	concerned chan struct{}
	// unsaved holds, in a gateway, rows that are in view and not yet saved.
	unsaved rowQueue
	// doubling is set while HearOfDoubling is at work.
	doubling atomic.Bool
	// doubledAt is when the client last learned of a doubling.
	doubledAt atomic.Pointer[time.Time]
	// saveFailed says that the last attempt to save failed.
	saveFailed atomic.Bool
	// copied holds, in a node, rows that are in view and not yet in the file of KeepCopy.
	copied atomic.Pointer[rowQueue]
	// confirmed is for a gateway's Relay.
	confirmed confirmation
	// announcement is the last after which a gateway has said that it has caught up.
	announcement atomic.Pointer[string]
	// epoch is the last of control's that was read.
	epoch atomic.Pointer[seenEpoch]
	// granted is when a node's answer last may have begun a gateway's lease. Its previous run may have given one just before its start.
	granted atomic.Pointer[time.Time]
	// complete is set by CompleteTables.
	complete atomic.Bool
	// compared is set once this run has taken in the tables of a verified control.
	compared atomic.Bool
	// readVoters has the names of the nodes whose tables this run has taken in.
	readVoters sync.Map
	// completedOn, unless zero, is the disk with which an earlier run completed the tables that this one has read from the file.
	completedOn uint64
	// relay, if it is set, takes a change of the tables to the nodes.
	relay atomic.Pointer[Relay]
	// fence and borrowed are set only in a cluster that is one of several regions. Changing borrowed needs publishing.
	fence    atomic.Pointer[Fence]
	borrowed atomic.Pointer[map[string]borrowedRow]
	// checkedByReport is when a node's report last found that the watch can be trusted.
	checkedByReport confirmation
	// syncing is held while this client's rows are compared with control's.
	syncing chan struct{}
	agreed  agreement
	// agreedIn is a Raft term of control's in which that had all this client's rows, or zero.
	agreedIn uint64
	// watched is the revision up to which the client has control's rows, or zero if a watch cannot go on from there.
	watched atomic.Int64
	// synced is the last such comparison, or nil if it no longer counts.
	synced atomic.Pointer[Loaded]
	// reporter is the node for which Report was called.
	reporter atomic.Pointer[string]
	// rest is set by each report that succeeds, and cleared by the next attempt.
	rest atomic.Pointer[rest]
}

// rowQueue hands rows to a goroutine that takes them in batches.
type rowQueue struct {
	mu   sync.Mutex
	rows []*Row
	wake chan struct{}
}

// add returns how many rows are waiting.
func (q *rowQueue) add(rows []*Row) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.rows = append(q.rows, rows...)
	wake.Signal(q.wake)
	return len(q.rows)
}

// take waits for rows or for the end of ctx, and returns all that there are.
func (q *rowQueue) take(ctx context.Context) []*Row {
	select {
	case <-q.wake:
	case <-ctx.Done():
	}
	return q.drain()
}

func (q *rowQueue) drain() (rows []*Row) {
	q.mu.Lock()
	defer q.mu.Unlock()
	rows, q.rows = q.rows, nil
	return rows
}

// Open reads the saved file and starts to follow control. It does not wait for control.
func Open(options Options) (*Client, error) {
	c, err := newClient(options)
	if err != nil {
		return nil, err
	}
	saved, err := c.readFile()
	if err != nil {
		return nil, err
	}
	c.completedOn = c.readCompletion(saved)
	c.install(saved, saved.all())
	c.start()
	return c, nil
}

func newClient(options Options) (*Client, error) {
	link, err := newLink(options.Endpoints, options.TLS)
	if err != nil {
		return nil, err
	}
	c := &Client{options: options, log: cmp.Or(options.Log, slog.Default()), link: link, syncing: make(chan struct{}, 1)}
	c.file.path, c.incoming.wake, c.unsaved.wake = options.File, make(chan struct{}, 1), make(chan struct{}, 1)
	c.run, c.concerned = cryptorand.Text(), make(chan struct{}, 1)
	c.current, c.outdate = context.WithCancelCause(context.Background())
	c.granted.Store(new(time.Now()))
	if c.isNode() || options.Process.Role == string(auth.Control) { // A planner that gave up sooner would begin a new term, which every node must answer.
		link.rush = func() time.Duration { return c.View().Rush() }
	}
	return c, nil
}

func (c *Client) start() {
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.tasks.Go(func() { c.follow(ctx) })
	c.tasks.Go(func() { c.publishIncoming(ctx) })
	if !c.isNode() {
		c.tasks.Go(func() { c.answerRollCalls(ctx) })
	} else {
		// Only nodes are many enough to matter, and a change of member would end a planner's term or a roll call.
		c.tasks.Go(func() {
			c.link.keepToFirstChoice(ctx, func() time.Duration { return rand.N(1 + c.View().longestRest()) })
		})
	}
	if c.savesBehind() {
		c.tasks.Go(func() {
			for ended := false; !ended; {
				ended = ctx.Err() != nil
				rows := c.unsaved.take(ctx)
				c.publishing.Lock() // The view must have no row but these.
				view, rows := c.View(), append(rows, c.unsaved.drain()...)
				c.publishing.Unlock()
				c.save(view, rows)
			}
		})
	}
}

func (c *Client) isNode() bool { return c.options.Process.Name == "" }

func (c *Client) readFile() (*View, error) {
	if c.options.File == "" {
		return new(View), nil
	}
	data, err := os.ReadFile(c.options.File)
	if errors.Is(err, fs.ErrNotExist) {
		return new(View), os.MkdirAll(filepath.Dir(c.options.File), 0o700)
	} else if err != nil {
		return nil, err
	}
	saved, room, err := parseFile(data)
	c.file.room = room
	if errors.Is(err, errNoSnapshot) {
		c.log.Warn("ignoring the saved map; waiting for control", "file", c.options.File, "error", err)
		return new(View), nil
	}
	return saved, err
}

// Close stops following control.
func (c *Client) Close() {
	c.stop()
	c.link.Close()
	c.tasks.Wait()
}

// Ready waits until the placement is known, from the saved file or from
// control. In a new cluster that is once `control found` has run.
func (c *Client) Ready(ctx context.Context) error {
	if err := c.Await(ctx, func(*View) bool { return c.ready.Load() }); err != nil {
		return fmt.Errorf("waiting for the map: %w", err)
	}
	return nil
}

// Await returns once done holds for the view.
func (c *Client) Await(ctx context.Context, done func(*View) bool) error {
	for {
		changed := c.changed.Next()
		if done(c.View()) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Map returns the groups' configurations: nil before Ready, and then always the same map.
func (c *Client) Map() *protocol.Map { return c.groups.Load() }

// View returns the latest nodes and settings.
func (c *Client) View() *View { return c.view.Load() }

// Address returns where a node listens, or "" for an unknown node.
func (c *Client) Address(node string) string { return c.View().Node(node).GetInfo().GetAddress() }

// peerList is what Peers keeps for the disk that it was last asked about.
type peerList struct {
	mu      sync.Mutex
	self    protocol.Peer
	sharing *protocol.Sharing[string]
}

// Peers returns the other nodes in the groups of which a disk is a member. The client must be Ready, and the caller must not change the result.
func (c *Client) Peers(self protocol.Peer) []string {
	known := &c.peers
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.sharing == nil || known.self != self {
		known.self, known.sharing = self, protocol.NewSharing(c.Map(), self.Node, func(config *pb.Config) []string {
			if !protocol.HasMember(config, self) {
				return nil
			}
			return protocol.NodesBeside(config, self.Node)
		}, strings.Compare)
	}
	return known.sharing.Peers()
}

// OnChange calls fn at once with only Other set, and then after each change to
// the view and the map, one call at a time. It must not block or call OnChange.
func (c *Client) OnChange(fn func(Change)) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.subscribers = append(c.subscribers, fn)
	fn(Change{Other: true})
}

// publish takes rows into the view. A node saves them first, so that it never acts
// on a configuration that would be lost along with control's data.
func (c *Client) publish(rows ...*Row) (before, after *View) {
	return c.replaceView(func(v *View) (*View, []*Row) { return v.With(rows) })
}

// publishView is publish for all the rows of a view. A client that has none takes the view itself.
func (c *Client) publishView(theirs *View) (before, after *View) {
	return c.replaceView(func(v *View) (*View, []*Row) {
		if v.len() == 0 {
			return theirs, theirs.others() // The groups' rows are installed together with the cluster's.
		}
		return v.With(theirs.all())
	})
}

func (c *Client) replaceView(next func(*View) (_ *View, taken []*Row)) (before, after *View) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	before = c.View()
	view, taken := next(before)
	if len(taken) == 0 {
		return before, before
	}
	if c.savesBehind() {
		c.install(view, taken)
		c.unsaved.add(taken)
	} else {
		c.save(view, taken)
		c.install(view, taken)
	}
	if copied := c.copied.Load(); copied != nil {
		copied.add(taken)
	}
	return before, view
}

// savesBehind reports whether rows take effect before they are saved. A gateway
// promises nothing by its map, and its stalled disk must not hold up a revocation.
func (c *Client) savesBehind() bool { return c.options.Process.Role == string(auth.Gateway) }

func (c *Client) save(view *View, changed []*Row) {
	if c.options.File == "" || view.Cluster() == nil || len(changed) == 0 {
		return
	}
	err := c.file.save(view, changed)
	c.saveFailed.Store(err != nil)
	if err != nil {
		c.log.Error("cannot save the map", "error", err)
	}
}

func (c *Client) install(view *View, taken []*Row) {
	groups := c.Map()
	if groups != nil && view.doublings > c.View().doublings {
		c.doubledAt.Store(new(time.Now()))
	}
	if groups == nil && view.Cluster() != nil {
		groups, taken = protocol.NewMap(view.Cluster().Groups), view.all()
	}
	if groups != nil && (c.Map() == nil || !c.isNode()) {
		view.double(groups)
	}
	var change Change
	for _, row := range taken {
		if row.Config == nil {
			change.Other = true
			if isValue(row) {
				change.values = append(change.values, row.Key)
			}
		} else if groups != nil {
			groups.Learn(row.Config)
			change.Groups = append(change.Groups, row.Config.Group)
		}
	}
	change.values = append(change.values, c.droppedBy(view)...)
	c.groups.Store(groups)
	c.view.Store(view)
	for _, fn := range c.subscribers {
		fn(change)
	}
	c.ready.Store(groups != nil)
	c.changed.Fire()
}

// Fresh returns a view that has every row written before the call.
func (c *Client) Fresh(ctx context.Context) (*View, error) {
	found, _, err := c.link.Get(ctx, etcd.OpGet(HeadKey), etcd.OpGet(DigestKey))
	if err != nil {
		return nil, err
	}
	if known := c.View(); known.hasDigest(found[1], headOf(found[0])) {
		return known, nil
	}
	at, err := c.link.reconcile(ctx, c.View())
	if err != nil {
		return nil, err
	}
	if at.View.Cluster() == nil {
		return nil, fmt.Errorf("%w: it has no map; if the cluster is new, run `quorate control found`", ErrUnavailable)
	}
	c.publishView(at.View)
	return c.View(), nil
}

// Amend writes the rows that propose makes of a fresh view, each only if it has not changed since.
func (c *Client) Amend(ctx context.Context, propose func(*View) ([]*Row, error)) error {
	return c.amend(ctx, c.Fresh, propose)
}

func (c *Client) amend(ctx context.Context, read func(context.Context) (*View, error), propose func(*View) ([]*Row, error)) error {
	for {
		view, err := read(ctx)
		if err != nil {
			return err
		}
		rows, err := propose(view)
		if err != nil {
			return err
		}
		n, err := c.link.Swap(ctx, view, rows)
		if err != nil {
			return err
		}
		if n == len(rows) {
			c.publish(rows...)
			return nil
		}
	}
}

// Connect opens the client that a process's configuration describes. A node
// passes no self; a gateway passes its role and address.
func Connect(cfg *config.Process, self types.Process) (*Client, error) {
	return ConnectProbed(cfg, self, nil)
}

// ConnectProbed is Connect with an Options.Probe.
func ConnectProbed(cfg *config.Process, self types.Process, probe func(context.Context) error) (*Client, error) {
	dialling, err := DialTLS(cfg)
	if err != nil {
		return nil, err
	}
	if self.Role != "" {
		self.Name = cfg.Name
	}
	return Open(Options{Endpoints: cfg.Controls, TLS: dialling, OwnEtcd: cfg.Etcd != nil, File: filepath.Join(cfg.State, "map"), Process: self, Probe: probe})
}

// DialTLS reads the files with which a process proves itself to control.
func DialTLS(cfg *config.Process) (*tls.Config, error) {
	if own := cfg.Etcd; own != nil {
		return transport.TLSInfo{TrustedCAFile: own.CA, CertFile: own.Cert, KeyFile: own.Key}.ClientConfig()
	}
	dialling, err := auth.TLS(cfg)
	if err == nil {
		dialling.ServerName = auth.Control.ServerName()
	}
	return dialling, err
}

// Link returns the client's connection to etcd.
func (c *Client) Link() *Link { return c.link }

// Changed returns a channel that is closed when the view next changes.
func (c *Client) Changed() <-chan struct{} { return c.changed.Next() }
