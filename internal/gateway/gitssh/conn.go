package gitssh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/base/wake"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
)

const (
	// keepAliveGap keeps a load balancer from taking the connection of a push that has yet to begin for idle.
	keepAliveGap = 30 * time.Second
	anyTime      = 365 * 24 * time.Hour
)

// sshConn is one channel.
type sshConn struct {
	// warnedOf is the stale position that the client was last told of.
	warnedOf protocol.Position
	channel  ssh.Channel
	idle     time.Duration
	// record is the request in progress, or the last.
	record atomic.Pointer[request.Request]
	// hangUp closes the whole connection: nothing less wakes a blocked channel.
	hangUp func()
	// drained is nil until drain is called, and is closed when the client's input ends.
	drained chan struct{}
	// ahead is input that awaitRequest has taken from the channel, and Read has yet to return.
	ahead []byte
}

var reading, writing = (*request.Request).ReadTime, (*request.Request).WriteTime

// watch ends the connection unless it is stopped in time. A client that still reads is told why.
func (c *sshConn) watch(allowed func(*request.Request, time.Duration) time.Duration) *time.Timer {
	record := c.record.Load()
	return time.AfterFunc(allowed(record, c.idle), func() {
		defer time.AfterFunc(lastWordTime, c.hangUp).Stop()
		fmt.Fprintf(c.channel.Stderr(), "fatal: %v\n", gateway.SlowError(record, c.idle))
		c.hangUp()
	})
}

// exit ends the command, as a failure if there is an error.
func (c *sshConn) exit(err error) {
	defer c.watch(writing).Stop()
	var exit struct{ Status uint32 }
	if err != nil {
		fmt.Fprintf(c.channel.Stderr(), "fatal: %s\n", wire.Printable(err.Error()))
		exit.Status = 128
	}
	_ = c.channel.CloseWrite()
	_, _ = c.channel.SendRequest("exit-status", false, ssh.Marshal(exit))
}

// awaitCommand returns the command that the client wants run. A shell is the empty command.
func (c *sshConn) awaitCommand(requests <-chan *ssh.Request) (command string, v2, ok bool) {
	defer c.watch(reading).Stop()
	for request := range requests {
		var env struct{ Name, Value string }
		var exec struct{ Command string }
		switch {
		case request.Type == "env" && ssh.Unmarshal(request.Payload, &env) == nil && env.Name == "GIT_PROTOCOL":
			v2 = wire.WantsV2(env.Value)
			_ = request.Reply(true, nil)
		case request.Type == "shell", request.Type == "exec" && ssh.Unmarshal(request.Payload, &exec) == nil:
			return exec.Command, v2, request.Reply(true, nil) == nil
		default:
			_ = request.Reply(false, nil)
		}
	}
	return "", false, false
}

// awaitRequest returns once a request has begun, or wire.ErrNoRequest if the client has no more to ask.
func (c *sshConn) awaitRequest() error {
	header := make([]byte, len(wire.FlushPacket))
	n, err := io.ReadFull(c, header)
	if errors.Is(err, io.EOF) || string(header) == wire.FlushPacket {
		return wire.ErrNoRequest
	}
	c.ahead = header[:n]
	return err
}

// awaitPush returns once the client has sent the first byte of its push, or has ended its input. Git runs its pre-push hook after
// the advertisement, and that may upload LFS files for long, to any gateway. So only the request's deadline limits this wait.
func (c *sshConn) awaitPush() error {
	waiting, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		for wake.After(waiting, keepAliveGap) == nil {
			_, _ = c.channel.SendRequest("keepalive@openssh.com", false, nil) // The read notices a failure.
		}
	}()
	first := make([]byte, 1)
	n, err := c.read(first, func(record *request.Request, _ time.Duration) time.Duration { return record.ReadTime(anyTime) })
	if c.ahead = first[:n]; errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *sshConn) Read(p []byte) (int, error) {
	if len(c.ahead) > 0 {
		n := copy(p, c.ahead)
		c.ahead = c.ahead[n:]
		return n, nil
	}
	return c.read(p, reading)
}

func (c *sshConn) read(p []byte, allowed func(*request.Request, time.Duration) time.Duration) (int, error) {
	record, timer := c.record.Load(), c.watch(allowed)
	n, err := c.channel.Read(p)
	if !timer.Stop() {
		return n, gateway.SlowError(record, c.idle)
	}
	record.Received(n)
	return n, gateway.ClientError(err)
}

func (c *sshConn) Write(p []byte) (int, error) { return len(p), c.Answer(p) }

// Begin has nothing to do, as no SSH client sends a request again.
func (*sshConn) Begin() {}

func (c *sshConn) Answer(data []byte) error {
	for part := range slices.Chunk(data, gateway.WriteBytes) {
		timer := c.watch(writing)
		_, err := c.channel.Write(part)
		timer.Stop()
		if err != nil {
			return fmt.Errorf("%w: %w", gateway.ErrClientGone, err)
		}
		c.record.Load().Sent(len(part))
	}
	return nil
}

func (c *sshConn) List(listing *refs.Listing) error { return gateway.SendListing(listing, c.Answer) }

func (c *sshConn) WarnStale(at protocol.Position) {
	if at != c.warnedOf {
		defer c.watch(writing).Stop()
		c.warnedOf = at
		fmt.Fprint(c.channel.Stderr(), gateway.StaleWarning(at))
	}
}

func (c *sshConn) Interrupt(message []byte) {
	_ = c.Answer(message)
	c.drain(gateway.DrainTime)
}

// drain discards what the client sends, until it closes its input or the time is up.
func (c *sshConn) drain(limit time.Duration) {
	if c.drained == nil { // The channel's end would wake only one of two readers.
		c.drained = make(chan struct{})
		go func() {
			defer close(c.drained)
			_, _ = io.Copy(io.Discard, c.channel)
		}()
	}
	select {
	case <-c.drained:
	case <-time.After(min(limit, c.idle)):
	}
}
