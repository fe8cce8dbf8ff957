package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
)

const (
	// alpn tells connections for messages from those for streams.
	alpn = "quorate-messages"

	redialAfter      = 50 * time.Millisecond
	redialGapPerPeer = 20 * time.Millisecond
	slowRedialGap    = time.Second
	redialSpread     = 7 * time.Second
	// When a whole fleet starts at once, handshakes queue for the processor. Giving up on them would only add more.
	handshakeTimeout = 30 * time.Second
	// TCP sends a lost SYN again only after a second, so a redial gives up and
	// starts again sooner. Now and then one waits, in case the path has become slow.
	quickConnectTimeout = 100 * time.Millisecond
	connectTimeout      = 3 * time.Second
	quickConnectsInARow = 100
	// patientAfter is how many refusals show that a peer is not running.
	patientAfter = 5
	// A process begins handshakesPerCore at a time for each of its cores, so that a zone's return leaves it time for pushes.
	// One with a peer that is paused or far away gives up its turn after longestTurn.
	handshakesPerCore = 4
	longestTurn       = 100 * time.Millisecond
)

var (
	errNoAddress = errors.New("not a known node")
	errConnected = errors.New("the peer has connected meanwhile")
)

// dialer is the state of this side's attempts to connect.
type dialer struct {
	dialling  bool
	dialledAt time.Duration
	failures  int
	// refusals counts the failures in a row in which nothing listened at the peer's address.
	refusals int
	// connectTook is how long TCP last needed, or zero.
	connectTook time.Duration
	// complaint is the last failure logged.
	complaint string
	// incompatible says that the last dial reached the peer, which had no wire version in common.
	incompatible bool
}

// beatUnconnected redials, and reports whether the pair needs the next tick. It needs mu.
func (p *peer) beatUnconnected(r *round) bool {
	if r.now-p.usedAt < idleGap && !p.willCall() {
		r.absent++
		r.next = min(r.next, max(health.SlowTick, p.redialGap()/10))
		p.dialAfter(p.redialGap())
		return true
	}
	p.dialAfter(idleGap)
	return false
}

// willCall reports whether the peer is a node that is not running, which calls this one as it starts.
// When a fleet starts, the redials of the first nodes would starve the last. It needs mu.
func (p *peer) willCall() bool { return p.t.opts.Watermark != nil && p.dialer.refusals >= patientAfter }

// redialGap grows with the number of absent peers, or a lost zone would cost a fleet more dials than it has
// requests. Each pair has a gap of its own then, so that the zone's return is not all handshakes at once.
func (p *peer) redialGap() time.Duration {
	absent := time.Duration(p.t.absent.Load())
	if absent <= fewPeers {
		if p.t.count.Load() > fewPeers { // A whole fleet is dialling a lost machine, and so tries less often the longer that lasts.
			absent += time.Duration(p.dialer.failures)
		}
		return min(max(redialAfter, absent*redialGapPerPeer), slowRedialGap)
	}
	return p.longRedialGap()
}

// longRedialGap is for a peer that is not expected soon.
func (p *peer) longRedialGap() time.Duration {
	if p.t.count.Load() <= fewPeers {
		return slowRedialGap
	}
	return slowRedialGap + time.Duration(p.session%uint64(redialSpread))
}

// dialAfter dials unless it has done so within pause. It needs mu.
func (p *peer) dialAfter(pause time.Duration) {
	now := p.t.now()
	if p.dialer.dialling || now-p.dialer.dialledAt < pause {
		return
	}
	timeout := connectTimeout
	if p.dialer.connectTook > 0 && (p.dialer.failures+1)%quickConnectsInARow != 0 {
		timeout = min(timeout, quickConnectTimeout+2*p.dialer.connectTook)
	}
	p.dialer.dialledAt = now
	p.dialer.dialling = p.t.spawn(func() {
		c, err := p.dial(timeout)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dialer.dialling = false
		_, p.dialer.incompatible = errors.AsType[*versionError](err)
		switch {
		case err == nil:
			p.dialer.complaint = ""
			p.attach(c)
		case len(p.conns) == 0:
			p.dialer.failures++
			p.dialer.refusals++
			if !errors.Is(err, syscall.ECONNREFUSED) {
				p.dialer.refusals = 0
			}
			p.disconnect(err)
			p.complain(err)
		}
	})
}

// complain logs a failure to connect, once for each cause. It needs mu.
func (p *peer) complain(err error) {
	cause := err
	for errors.Unwrap(cause) != nil {
		cause = errors.Unwrap(cause)
	}
	if cause.Error() != p.dialer.complaint && !errors.Is(err, errNoAddress) && p.t.ctx.Err() == nil {
		p.dialer.complaint = cause.Error()
		p.t.opts.Log.Warn("cannot connect", "peer", p.name, "error", err)
	}
}

func (p *peer) dial(timeout time.Duration) (*conn, error) {
	t := p.t
	address := t.opts.Address(p.name)
	if address == "" {
		return nil, errNoAddress
	}
	start := t.now()
	raw, err := (&net.Dialer{Timeout: timeout}).DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	p.dialer.connectTook = t.now() - start
	p.mu.Unlock()

	p.awaitPeer()
	endTurn, err := p.awaitTurn()
	defer endTurn()
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	config := t.tlsConfig(t.ownALPN())
	config.ServerName = p.name
	c := &conn{peer: p, socket: &socket{Conn: raw}, dialled: true, address: address}
	c.tls = tls.Client(c.socket, config)
	return c, t.handshake(c, func(who auth.Identity) error {
		if who.Name != p.name || !c.toNode {
			return fmt.Errorf("%s is the address of %s %q", address, who.Role, who.Name)
		}
		if err := p.makeRoom(); err != nil {
			return err
		}
		return c.greet()
	})
}

// isConnected reports whether the pair has a connection that is not in an outage. It needs mu.
func (p *peer) isConnected() bool { return len(p.conns) > 0 && !p.inOutage() }

// awaitPeer follows a dial that TCP has answered. It waits for as long as the pair may get by without this side's handshake.
func (p *peer) awaitPeer() {
	for began := p.t.now(); p.t.ctx.Err() == nil; _ = wake.After(p.t.ctx, health.SlowestTick) { // The loop looks at the error.
		p.mu.Lock()
		done := p.isConnected() || p.t.now()-began >= p.patience()
		p.mu.Unlock()
		if done {
			return
		}
	}
}

// patience has only one end of a pair shake hands. It needs mu.
func (p *peer) patience() time.Duration {
	isNode := p.t.opts.Watermark != nil
	switch {
	case p.inOutage() && isNode && p.t.opts.Name > p.name: // Both ends are dialling.
		return 2 * healsWithin
	case p.inOutage():
		return healsWithin
	case isNode && p.dialer.refusals > 0: // The peer has just started, and calls its partners.
		return healsWithin
	default:
		return 0
	}
}

// makeRoom gives up a connection that has stayed silent through a new one's handshake. The hello then tells the peer so.
func (p *peer) makeRoom() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.inOutage():
		p.giveUp(errSilent)
	case p.outage.endedAt > p.dialer.dialledAt:
		return errConnected
	}
	return nil
}

// awaitTurn waits until a handshake may begin, and fails if none is needed any more. The caller ends the turn either way.
func (p *peer) awaitTurn() (end func(), _ error) {
	p.t.handshakes <- struct{}{} // Each turn ends soon.
	turn, end := context.WithCancel(p.t.ctx)
	go func() {
		// Each tick comes late in a process that is short of time. It then begins no more, and more of its peers call first.
		for range longestTurn / health.SlowTick {
			_ = wake.After(turn, health.SlowTick) // It returns at once when the turn has ended.
		}
		<-p.t.handshakes
	}()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isConnected() {
		return end, errConnected
	}
	return end, p.t.ctx.Err()
}

// ownALPN is what the process offers when it dials. The hello has no room for the doublings.
func (t *Transport) ownALPN() string { return alpn + strings.Repeat("+", int(t.opts.Doublings)) }

// doubledALPN is what a node offers that has doubled once more.
func (t *Transport) doubledALPN() string { return t.ownALPN() + "+" }

func (t *Transport) tlsConfig(protocols ...string) *tls.Config {
	config := t.opts.TLS.Clone()
	config.NextProtos = protocols
	return config
}

// handshake learns who is at the other end of c and then calls next, all
// within a bounded time. It closes c if anything fails, and otherwise moves a connection for messages to the loop.
func (t *Transport) handshake(c *conn, next func(auth.Identity) error) (err error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	release := context.AfterFunc(ctx, func() { c.socket.Close() })
	defer func() {
		if !release() {
			err = fmt.Errorf("handshake: %w", ctx.Err())
			return
		}
		if err == nil && c.peer != nil {
			err = c.socket.moveToLoop()
		}
		if err != nil {
			c.socket.Close()
		}
	}()
	if err := c.tls.Handshake(); err != nil {
		return err
	}
	who := auth.PeerOf(c.tls.ConnectionState())
	c.toNode = who.Role == auth.Node
	return next(who)
}

// versionError says that two processes have no wire version in common.
type versionError struct {
	peer         string
	theirs, mine protocol.Versions
}

func (e *versionError) Error() string {
	text := fmt.Sprintf("%s speaks wire %v and this process speaks %v: upgrade the older of the two", e.peer, e.theirs, e.mine)
	if e.theirs.Oldest < protocol.OldestLevel { // Its cluster has not been finalized at that level, as far as it knows.
		text += "; " + protocol.UpgradeStep
	}
	return text
}

// Incompatible reports whether a node runs, as far as the last dial shows, but has no wire version in common with this process.
func (t *Transport) Incompatible(node string) bool {
	p := t.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.dialer.incompatible && len(p.conns) == 0
}

// greet exchanges hellos.
func (c *conn) greet() error {
	c.peer.mu.Lock()
	mine := hello{versions: c.peer.t.opts.Versions, session: c.peer.session}
	c.peer.mu.Unlock()
	if level := c.peer.t.opts.Level; level != nil {
		mine.versions = mine.versions.From(level())
	}
	if err := mine.write(c.tls); err != nil {
		return err
	}
	theirs, err := readHello(c.tls)
	if err != nil {
		return err
	}
	if !mine.versions.Overlaps(theirs.versions) {
		return &versionError{peer: c.peer.name, theirs: theirs.versions, mine: mine.versions}
	}
	c.session = theirs.session
	return nil
}
