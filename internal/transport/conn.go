package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const (
	// readBufferBytes holds a whole TLS record.
	readBufferBytes = 16 << 10
	// A batch or a message of over longBytes takes too long to encode or decode on the loop.
	longBytes = 256 << 10
	// lingerFor is how long Close waits for a peer to take the last messages.
	lingerFor = 200 * time.Millisecond
)

var errImpersonation = errors.New("a gateway may send only as a client")

// conn is one connection, after its hellos.
type conn struct {
	peer   *peer
	socket *socket
	tls    *tls.Conn
	// session is the other side's.
	session uint64
	// address is where it was dialled, if this side did that.
	dialled bool
	address string
	// toNode says that the other side's certificate is a node's.
	toNode bool

	// due wakes the writer, and batch is the writer's.
	due   loop.Signal
	batch []queued
	// encoding says that somebody has a batch in hand.
	encoding atomic.Bool
	// midBatch says that the reader has yet to deliver some of a batch's messages.
	// If that takes long, the peer's pings wait behind them, and it needs ours.
	midBatch atomic.Bool
	// delivered is set once the reader has handed on a message.
	delivered bool
	// batches counts the headers read.
	batches atomic.Uint64
	// The counts when arriving last looked, under peer.mu.
	seenBatches, seenReads uint64
}

// start has c read and written until either fails or the transport closes. It reports whether that was in time.
func (c *conn) start() bool {
	t := c.peer.t
	return t.startTask(func() {
		defer context.AfterFunc(t.ctx, func() {
			_ = c.socket.SetDeadline(time.Now().Add(lingerFor)) // It cannot fail.
			c.due.Set()
		})()
		var written loop.Signal
		loop.Go(func() {
			defer written.Set()
			if err := c.write(); err != nil {
				c.fail(err)
			}
		})
		c.fail(c.read())
		written.Wait()
	})
}

func (c *conn) fail(err error) {
	p := c.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Contains(p.conns, c) {
		p.giveUp(err)
		p.watch()
	}
}

// write is the connection's writer.
func (c *conn) write() error {
	for c.due.Wait(); !c.socket.closed.Load(); c.due.Wait() {
		closing := c.peer.t.ctx.Err() != nil
		if err := c.writeDue(closing); err != nil {
			return err
		}
		if closing {
			// Closing outright could reset the connection, and the peer would lose what it has not read.
			return c.tls.CloseWrite()
		}
	}
	return nil
}

// writeDue writes a batch if one is due, or if it is the last.
func (c *conn) writeDue(last bool) error {
	p := c.peer
	p.mu.Lock()
	if len(p.conns) == 0 || p.conns[0] != c || p.dueAt == 0 && !last {
		p.mu.Unlock()
		return nil
	}
	if p.queueBytes > longBytes || p.largeBytes > 0 {
		loop.Detach()
	}
	c.batch = p.take(c.batch)
	h := p.nextHeader(len(c.batch))
	h.report = p.t.reportFor(c.toNode, p.t.report())
	if p.told = h.report.Trouble(); p.told != (health.Trouble{}) {
		p.t.sweepSoon()
	}
	c.encoding.Store(true)
	p.mu.Unlock()

	// Read after the queue, so that it covers every write that the messages report.
	watermark := p.t.watermark()
	h.disk, h.starts, h.writes = watermark.GetDisk(), watermark.GetStarts(), watermark.GetWrites()
	h.serving, h.leadsPeak = p.t.self.serving.Load(), loop.LeadsPeak()
	h.report.Backlog, h.report.Busy, h.report.PeerRoundTrip = loop.Backlog(), loop.Busy(), p.t.monitor.PeerRoundTrip()
	err := writeBatch(c.tls, &h, c.batch)
	c.encoding.Store(false)
	p.sent(c.batch)
	sentBatches.Inc()
	sentMessages.Add(float64(len(c.batch)))
	if len(c.batch) == 0 {
		sentHeartbeats.Inc()
	}
	clear(c.batch)
	return err
}

func (c *conn) read() error {
	p, opts := c.peer, &c.peer.t.opts
	r := bufio.NewReaderSize(c.tls, readBufferBytes)
	var batchAt time.Duration
	c.socket.onRead = func() {
		if c.midBatch.Load() && p.t.now()-batchAt > health.Tick {
			p.watch()
		}
	}
	from := protocol.Peer{Node: p.name}
	neighbour := isOnThisMachine(c.socket.LocalAddr(), c.socket.RemoteAddr())
	var h header
	var watermark *pb.Watermark
	for {
		if err := h.read(r); err != nil {
			return err
		}
		c.batches.Add(1)
		if h.leadsPeak && neighbour {
			loop.FollowPeak()
		}
		if !c.toNode {
			h.serving = 0
		} else if watermark == nil || watermark.Writes != h.writes || watermark.Starts != h.starts || watermark.Disk != h.disk {
			first := watermark.GetDisk() != h.disk
			from.Disk, watermark = h.disk, &pb.Watermark{Disk: h.disk, Starts: h.starts, Writes: h.writes}
			if p.hearOf(watermark); opts.Heard != nil {
				opts.Heard(p.name, watermark, first)
			}
		}
		batchAt = p.t.now()
		p.clearsAt.Store(int64(batchAt + h.report.Backlog))
		p.mu.Lock()
		current := slices.Contains(p.conns, c)
		if current {
			p.hear(batchAt, &h, c.toNode)
		}
		p.mu.Unlock()
		if !current {
			return errReplaced
		}
		c.midBatch.Store(h.messages > 0)
		if h.messages > 0 {
			p.t.sweepSoon()
		}
		for range h.messages {
			m, err := readMessage(r)
			if err != nil {
				return err
			}
			if !c.toNode && !fromClient(m) {
				return errImpersonation
			}
			if tellsOfLoad(m) {
				loop.SetQuiet(m.Repo, m.Quiet)
			}
			if !c.deliver(from, m) {
				return errReplaced
			}
		}
		c.midBatch.Store(false)
	}
}

// isOnThisMachine reports whether a connection's far end is. It misses a peer in another container.
func isOnThisMachine(local, remote net.Addr) bool {
	near, _ := local.(*net.TCPAddr)
	far, _ := remote.(*net.TCPAddr)
	return near != nil && far != nil && (far.IP.IsLoopback() || far.IP.Equal(near.IP))
}

// deliver hands on a message, unless the connection has been closed. A peer that restarts replaces its
// connections, so no message of its earlier run is handled after one of the next (rule 20).
func (c *conn) deliver(from protocol.Peer, m *pb.Message) bool {
	c.peer.delivering.Lock()
	defer c.peer.delivering.Unlock()
	if c.socket.closed.Load() {
		return false
	}
	opts := &c.peer.t.opts
	if !c.delivered && opts.Flush != nil {
		opts.Flush()
	}
	c.delivered = true
	opts.Receive(from, m)
	return true
}

// fromClient reports whether m, and any message that it asks to have relayed, is a client's own.
func fromClient(m *pb.Message) bool {
	for ; m != nil; m = m.GetRelay().GetMessage() {
		if m.From != pb.Role_CLIENT || m.GetRelay().GetForwarded() {
			return false
		}
	}
	return true
}

// arriving reports whether more of one long batch has come since the last call. It needs peer.mu.
func (c *conn) arriving() bool {
	batches, reads := c.batches.Load(), c.socket.reads.Load()
	arriving := batches == c.seenBatches && reads != c.seenReads
	c.seenBatches, c.seenReads = batches, reads
	return arriving
}

// delivering reports whether the reader is at work, or is about to be, rather than waiting for the network.
func (c *conn) delivering() bool {
	waiting, _ := c.socket.onLoop.Waiting()
	return !waiting
}

// writing reports whether the writer is waiting for the network.
func (c *conn) writing() bool {
	_, waiting := c.socket.onLoop.Waiting()
	return waiting
}

// unread reports whether more has come for the reader. It costs a system call.
func (c *conn) unread() bool { return c.socket.onLoop.Readable() }
