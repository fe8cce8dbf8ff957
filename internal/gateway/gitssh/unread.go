package gitssh

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/base/wake"
)

// The SSH library gives every channel a window of 2 MiB, and keeps in memory whatever the client sends within it, until the
// command reads that. To reserve so much for each command would allow only a few hundred at a time. So the gateway pays for
// what has really come, and reads no more from the socket while it cannot. TCP then holds the client back.

const (
	// connectionBytes is what a connection takes once it has logged in, with its first unreadStep.
	connectionBytes = 80 << 10
	// unreadStep is how much unread input is paid for at a time. It exceeds the largest packet, which is of no use until it is whole.
	unreadStep = 48 << 10
	// channelWindow is the library's.
	channelWindow = 2 << 20
	// Some of what a socket brings never reaches a command: the packets' framing, the client's acknowledgements, and
	// the messages that open and close a channel. That is under one byte in framingPer of the traffic, and channelFraming.
	framingPer, channelFraming = 128, 2 << 10
	// memoryRetry is how often a connection that is held back looks for memory that others have freed.
	memoryRetry = 250 * time.Millisecond
)

// meteredConn is a socket whose unread input is paid for. It counts nothing before charge is called.
type meteredConn struct {
	net.Conn
	// ctx ends with the connection, which hangUp brings about.
	ctx     context.Context
	hangUp  func()
	changed wake.Broadcast
	garbage memory.Brake

	mu   sync.Mutex
	held *admission.Reservation
	// unread is no less than what the library holds for the channels.
	unread int64
	// channels counts the open ones, and reading those whose commands are waiting for input.
	channels, reading int
}

// charge pays for a connection that has logged in. The reservation is released when the connection ends.
func (c *meteredConn) charge(held admission.Reservation) error {
	if err := held.Take(connectionBytes); err != nil {
		return err
	}
	c.update(func() { c.held = &held })
	context.AfterFunc(c.ctx, func() {
		c.update(func() {
			c.held.Release()
			c.held = nil
		})
	})
	return nil
}

func (c *meteredConn) Read(p []byte) (int, error) {
	for changed := c.heldBack(); changed != nil; changed = c.heldBack() {
		select {
		case <-changed:
		case <-time.After(memoryRetry):
			c.update(func() {
				if c.reading >= c.channels { // Every command has been waiting for input, so the count was of framing.
					c.unread = 0
				}
			})
		case <-c.ctx.Done():
			return 0, net.ErrClosed
		}
	}
	n, err := c.Conn.Read(p)
	c.garbage.Add(n) // The library makes a new buffer for each packet, even for input that is only discarded.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread = min(c.unread+int64(n), int64(c.channels)*channelWindow)
	return n, err
}

// Write ends the connection if it fails. The library would wait for a read to fail too. But from then on each read of a channel
// gives the write's error, so nothing takes the unread input, and a socket that is held back would never be read again.
func (c *meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err != nil {
		c.hangUp()
	}
	return n, err
}

// heldBack returns nil if the socket may be read, and otherwise a channel that is closed when that may have changed.
func (c *meteredConn) heldBack() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil || c.unread < c.paidBytes() || c.held.TakeSpare(c.unread-c.paidBytes()+unreadStep) {
		return nil
	}
	return c.changed.Next()
}

// paidBytes needs mu.
func (c *meteredConn) paidBytes() int64 { return c.held.Bytes() - connectionBytes + unreadStep }

// update changes the counts, gives back what is no longer needed, and has a waiting Read look again.
func (c *meteredConn) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.unread = max(min(c.unread, int64(c.channels)*channelWindow), 0)
	if c.held != nil {
		c.held.ShrinkTo(connectionBytes + c.unread/unreadStep*unreadStep)
	}
	c.changed.Fire()
}

// open counts a channel until closed is called.
func (c *meteredConn) open() (closed func()) {
	c.update(func() { c.channels++ })
	return func() { c.update(func() { c.channels, c.unread = c.channels-1, c.unread-channelFraming }) }
}

// meteredChannel tells its connection what its command has taken.
type meteredChannel struct {
	ssh.Channel
	conn *meteredConn
}

func (ch meteredChannel) Read(p []byte) (int, error) {
	c := ch.conn
	c.update(func() { c.reading++ })
	n, err := ch.Channel.Read(p)
	c.update(func() {
		c.reading, c.unread = c.reading-1, c.unread-int64(n+n/framingPer)
		if err != nil && c.channels == 1 { // The input has ended, so the rest was framing.
			c.unread = 0
		}
	})
	return n, err
}

func (ch meteredChannel) Write(p []byte) (int, error) {
	n, err := ch.Channel.Write(p)
	ch.conn.update(func() { ch.conn.unread -= int64(n / framingPer) })
	return n, err
}
