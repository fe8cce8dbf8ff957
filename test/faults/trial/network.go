package trial

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/config"
)

// Network is a proxy at each node's advertised address. It ends TLS with the
// cluster's own keys, because only the caller's certificate says who is calling.
type Network struct {
	keys map[string]*tls.Config

	mu      sync.Mutex
	changed *sync.Cond
	cut     map[link]bool
	slow    map[link]Slowness
	// stopped, unless nil, is told who has sent stopAfter bytes on one connection.
	stopped   chan<- string
	stopAfter int
	// trap, unless nil, cuts off the process that sends its text.
	trap *trap
}

type trap struct {
	text   []byte
	sender string
	sprung chan struct{}
}

// Slowness is what is wrong with a link that still carries everything.
type Slowness struct {
	Delay time.Duration
	// BytesPerSecond is unlimited if zero.
	BytesPerSecond int
	// Loss is the share of writes that wait for TCP to send them again, with all that follows.
	Loss float64
}

// retransmitAfter is Linux's least timeout.
const retransmitAfter = 200 * time.Millisecond

type link struct{ from, to string }

// AllNodes is Nodes with any others that the flags of New have asked for.
func (c *Trial) AllNodes() (nodes []string) {
	for _, p := range c.Processes {
		if p.Role == auth.Node {
			nodes = append(nodes, p.Name)
		}
	}
	return nodes
}

// Interpose restarts the nodes behind proxies.
func (c *Trial) Interpose() *Network {
	c.T.Helper()
	n := &Network{keys: map[string]*tls.Config{}, cut: map[link]bool{}, slow: map[link]Slowness{}}
	n.changed = sync.NewCond(&n.mu)
	c.T.Cleanup(n.Heal)
	file := func(name string) string { return filepath.Join(c.Dir, "config", name, "config.toml") }
	load := func(name string, cfg config.File) {
		require.NoError(c.T, config.Load(file(name), cfg))
		keys, err := auth.TLS(cfg.Common())
		require.NoError(c.T, err)
		n.keys[name] = keys
	}
	for _, gateway := range Gateways {
		load(gateway, config.DefaultGateway())
	}
	nodes := c.AllNodes()
	for _, node := range nodes {
		load(node, config.DefaultNode())
	}

	c.Stop(nodes...)
	for i, node := range nodes {
		// The node leaves its port too, or whoever remembers that would go round the proxy.
		address := fmt.Sprint("127.0.0.1:", c.Port+90+i)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", n.keys[node])
		require.NoError(c.T, err)
		c.T.Cleanup(func() { _ = listener.Close() })
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				go n.connect(caller.(*tls.Conn), node, address)
			}
		}()
		text, err := os.ReadFile(file(node))
		require.NoError(c.T, err)
		settings := fmt.Appendf(nil, "listen = '%s'\nadvertise = '%s'", address, listener.Addr())
		text = regexp.MustCompile(`(?m)^listen = .*\nadvertise = .*$`).ReplaceAll(text, settings)
		require.NoError(c.T, os.WriteFile(file(node), text, 0o600))
	}
	c.Up()
	c.AwaitHealth()
	return n
}

func (n *Network) connect(caller *tls.Conn, node, address string) {
	defer caller.Close()
	if caller.Handshake() != nil {
		return
	}
	state := caller.ConnectionState()
	from := auth.PeerOf(state).Name
	keys := n.keys[from].Clone()
	if keys.ServerName = node; state.NegotiatedProtocol != "" {
		keys.NextProtos = []string{state.NegotiatedProtocol}
	}
	callee, err := tls.Dial("tcp", address, keys)
	if err != nil {
		return
	}
	go n.carry(link{from, node}, caller, callee)
	n.carry(link{node, from}, callee, caller)
}

// carry holds back what a cut link is sent, its closing too, and delivers it late, as TCP would.
func (n *Network) carry(l link, from, to net.Conn) {
	defer to.Close()
	inFlight := make(chan piece, 1024)
	go n.takeIn(l, from, inFlight)
	carried := 0
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		n.mu.Lock()
		if carried += len(p.data); n.stopped != nil && carried > n.stopAfter {
			n.stopped <- l.from
			n.stopped = nil
			n.mu.Unlock()
			for range inFlight { // The rest is dropped.
			}
			return
		}
		if t := n.trap; t != nil && t.sender == l.from && bytes.Contains(p.data, t.text) {
			for node := range n.keys {
				n.cut[link{l.from, node}] = true
			}
			close(t.sprung)
			n.trap = nil
		}
		for n.cut[l] {
			n.changed.Wait()
		}
		n.mu.Unlock()
		_, _ = to.Write(p.data) // The other direction notices that it has gone, and ends this one.
	}
}

type piece struct {
	data []byte
	due  time.Time
}

// takeIn reads what a link is sent, no faster than it carries it.
func (n *Network) takeIn(l link, from net.Conn, inFlight chan<- piece) {
	defer close(inFlight)
	buffer := make([]byte, 32<<10)
	for free := time.Now(); ; {
		size, err := from.Read(buffer)
		n.mu.Lock()
		slow := n.slow[l]
		n.mu.Unlock()
		if now := time.Now(); free.Before(now) {
			free = now
		}
		if slow.BytesPerSecond > 0 {
			free = free.Add(time.Duration(size) * time.Second / time.Duration(slow.BytesPerSecond))
		}
		time.Sleep(time.Until(free))
		due := free.Add(slow.Delay)
		if rand.Float64() < slow.Loss {
			due = due.Add(retransmitAfter)
		}
		inFlight <- piece{slices.Clone(buffer[:size]), due}
		if err != nil {
			return
		}
	}
}

// SlowDown sets the slowness of the links between two sets of processes, both ways.
func (n *Network) SlowDown(a, b []string, slow Slowness) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range a {
		for _, to := range b {
			n.slow[link{from, to}], n.slow[link{to, from}] = slow, slow
		}
	}
}

// StopFirstLongAnswer has the first connection that carries so many bytes one way carry no more, apart from its closing. It tells who was sending.
func (n *Network) StopFirstLongAnswer(bytes int) (sender <-chan string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	stopped := make(chan string, 1)
	n.stopped, n.stopAfter = stopped, bytes
	return stopped
}

// BlockAt stops all that a process sends to the nodes, beginning with the first message that has a text. It closes the channel then.
func (n *Network) BlockAt(sender, text string) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trap = &trap{[]byte(text), sender, make(chan struct{})}
	return n.trap.sprung
}

// Block stops what the first processes send to the second.
func (n *Network) Block(senders, receivers []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.cut[link{from, to}] = from != to
		}
	}
}

// Split cuts every link between two sets of processes.
func (n *Network) Split(a, b []string) {
	n.Block(a, b)
	n.Block(b, a)
}

// Heal ends every cut and every slowness.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	clear(n.slow)
	n.changed.Broadcast()
}

// Everyone is the nodes and the gateways.
var Everyone = slices.Concat(Nodes, Gateways)

// Partitions are the ways to cut one node off.
var Partitions = map[string]func(n *Network, node []string){
	"from all":          func(n *Network, node []string) { n.Split(node, Everyone) },
	"from its peers":    func(n *Network, node []string) { n.Split(node, Nodes) },
	"from the gateways": func(n *Network, node []string) { n.Split(node, Gateways) },
	"from one peer":     func(n *Network, node []string) { n.Split(node, Except(Nodes, node[0])[:1]) },
	"mute":              func(n *Network, node []string) { n.Block(node, Everyone) },
	"deaf":              func(n *Network, node []string) { n.Block(Everyone, node) },
}

// Except returns names without one.
func Except(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}
