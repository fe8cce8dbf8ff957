package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"quorate/internal/consensus/protocol"
)

// Options configures a Client.
type Options struct {
	// Endpoints are the host:port addresses of etcd's members.
	Endpoints []string
	TLS       *tls.Config
	// File is where the view is saved, so that the process can start with
	// control down. It must be outside a node's data folder. Empty saves nothing.
	File string
	// Process, if it has a name, answers when status asks who is up. Nodes are asked directly.
	Process Process
	Log     *slog.Logger
}

// Change says what differs in a new view.
type Change struct {
	// Groups lists those with a new configuration.
	Groups []uint32
	// Other is set if a node, a setting or a table changed.
	Other bool
}

// Client is a process's cache of control. Its methods that take no context
// never block, and work while control is down.
type Client struct {
	options Options
	log     *slog.Logger
	link    *link
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	view    atomic.Pointer[View]
	groups  atomic.Pointer[protocol.Map]
	changed broadcast
	// ready is set once the subscribers have heard of the placement.
	ready atomic.Bool
	// publishing is held while a view is saved and its subscribers are told.
	publishing  sync.Mutex
	file        savedFile
	subscribers []func(Change)

	// incoming holds rows that are not yet saved and in view.
	incoming struct {
		sync.Mutex
		rows []*Row
		wake chan struct{}
	}
	// syncing is held while this client's rows are compared with control's.
	syncing chan struct{}
	agreed  agreement
	// synced is the last such comparison, or nil if it no longer counts.
	synced atomic.Pointer[loaded]
	// reporter is the node for which Report was called.
	reporter atomic.Pointer[string]
}

// Open reads the saved file and starts to follow control. It does not wait for control.
func Open(options Options) (*Client, error) {
	link, err := newLink(options.Endpoints, options.TLS)
	if err != nil {
		return nil, err
	}
	c := &Client{options: options, log: cmp.Or(options.Log, slog.Default()), link: link, syncing: make(chan struct{}, 1)}
	c.file.path, c.incoming.wake = options.File, make(chan struct{}, 1)
	saved, err := c.readFile()
	if err != nil {
		return nil, err
	}
	c.install(saved, saved.all())

	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.tasks.Go(func() { c.follow(ctx) })
	c.tasks.Go(func() { c.publishIncoming(ctx) })
	if options.Process.Name != "" {
		c.tasks.Go(func() { c.answerRollCalls(ctx) })
	}
	return c, nil
}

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
	saved, err := parseSnapshot(data)
	if errors.Is(err, errNoSnapshot) {
		c.log.Warn("ignoring the saved map; waiting for control", "file", c.options.File, "error", err)
		return new(View), nil
	}
	return saved, err
}

// Close stops following control.
func (c *Client) Close() {
	c.stop()
	c.link.close()
	c.tasks.Wait()
}

// Ready waits until the placement is known, from the saved file or from
// control. In a new cluster that is once the first nodes have called Report.
func (c *Client) Ready(ctx context.Context) error {
	if err := c.await(ctx, func(*View) bool { return c.ready.Load() }); err != nil {
		return fmt.Errorf("waiting for the first placement: %w", err)
	}
	return nil
}

func (c *Client) await(ctx context.Context, done func(*View) bool) error {
	for {
		changed := c.changed.next()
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

// Rules returns the newest version of the checking rules that every node has.
func (c *Client) Rules() uint32 { return c.View().Cluster().GetRules() }

// OnChange calls fn at once with only Other set, and then after each change to
// the view and the map, one call at a time. It must not block or call OnChange.
func (c *Client) OnChange(fn func(Change)) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	c.subscribers = append(c.subscribers, fn)
	fn(Change{Other: true})
}

// publish takes rows into the view. It saves them first, so that nothing acts
// on a configuration that would be lost along with control's data.
func (c *Client) publish(rows ...*Row) (before, after *View) {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	before = c.View()
	view, taken := before.with(rows)
	if len(taken) == 0 {
		return before, before
	}
	if c.options.File != "" && view.Cluster() != nil {
		if err := c.file.save(view, taken); err != nil {
			c.log.Error("cannot save the map", "error", err)
		}
	}
	c.install(view, taken)
	return before, view
}

func (c *Client) install(view *View, taken []*Row) {
	groups := c.Map()
	if groups == nil && view.Cluster() != nil {
		groups, taken = protocol.NewMap(view.Cluster().Groups), view.all()
	}
	var change Change
	for _, row := range taken {
		if row.Config == nil {
			change.Other = true
		} else if groups != nil {
			groups.Learn(row.Config)
			change.Groups = append(change.Groups, row.Config.Group)
		}
	}
	c.groups.Store(groups)
	c.view.Store(view)
	for _, fn := range c.subscribers {
		fn(change)
	}
	c.ready.Store(groups != nil)
	c.changed.fire()
}

// broadcast wakes all who wait for the next of a series of events.
type broadcast struct {
	mu sync.Mutex
	ch chan struct{}
}

func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

func (b *broadcast) fire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}
