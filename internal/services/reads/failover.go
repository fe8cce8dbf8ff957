package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc"

	"quorate/internal/base/admission"
	"quorate/internal/base/jobs"
	"quorate/internal/base/wake"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
)

const (
	// In the first pass over the replicas, each has hurriedTimeout to take up a read and to
	// answer each ping with its disk. After that, one that is only slow is better than none.
	hurriedTimeout = 500 * time.Millisecond
	// maxPasses gives a node that is restarting about ten seconds.
	maxPasses = 12
	// maxTakenUp bounds the attempts that cost a node any work.
	maxTakenUp = 6
	// receivingBytes is what an attempt holds beside its stream's window: a chunk as it came and decoded, the answer's head, and stacks.
	receivingBytes = 2*streams.ChunkBytes + 48<<10
)

var (
	errSlow = errors.New("slow to take up the read, or its disk has stalled")
	// errNoMemory is the gateway's own refusal, so no other node would help.
	errNoMemory = fmt.Errorf("%w: this gateway has too many transfers, try again shortly", admission.ErrBusy)
	errFailed   = errors.New("this repository's replicas are answering, but the read failed on them")
)

// asker says whose share of the memory a read takes.
type asker struct{ repo, subject string }

// attempt is one node's try at a read. Its context ends if the node goes silent, and with the attempt.
type attempt struct {
	node string
	ctx  context.Context
	stub readspb.ReadsClient
	end  func()
	// explain turns a stream's error into the reason for it.
	explain func(error) error
	// untaken ends the attempt unless the node takes up the read in time.
	untaken *time.Timer
	// detach keeps the attempt from ending with its caller's context.
	detach              func() bool
	takenUp, handedOver bool
}

// awaitTakeUp returns once the node has a current replica for the read, or the stream has failed.
func (a *attempt) awaitTakeUp(stream grpc.ClientStream) {
	header, _ := stream.Header() // If this fails, so does the first Recv, with the reason.
	a.untaken.Stop()
	a.takenUp = header != nil
}

// handOver copies a stream to w. The attempt may then outlive its caller, for others who read the same answer.
func (a *attempt) handOver(stream grpc.ClientStream, w *spool.Writer, repo, subject string) {
	a.detach()
	a.handedOver = true
	go func() {
		defer a.end()
		defer context.AfterFunc(w.Context(), a.end)()
		transfer := jobs.SharedTransfers().Begin(repo, subject) // While it is paused, the stream's window holds back the node too.
		defer transfer.End()
		w.End(a.explain(streams.EachChunk(stream, func(data []byte) error {
			if _, err := w.Write(data); err != nil {
				return err
			}
			return transfer.Sent(a.ctx, len(data))
		})))
	}()
}

// spoolFromAny is fromAny for an answer that goes to a spool.
//
// Replicas pack differently, so one cannot go on from another's bytes. The
// reader is therefore returned only when the answer is whole, and until then any
// failure starts it again elsewhere. If it does not fit, it is returned when the spool is full.
func (c *Client) spoolFromAny(ctx context.Context, who asker, nodes []string, open func(*attempt) (*spool.Reader, error)) (*spool.Reader, error) {
	var whole *spool.Reader
	var taken error
	err := c.fromAny(ctx, who, nodes, func(a *attempt) error {
		r, err := open(a)
		if err != nil {
			return err
		}
		if err := r.Await(ctx); err != nil {
			if r.Close(); !errors.Is(err, spool.ErrTaken) {
				return err
			}
			taken = err // That is no failure of the node's.
			return nil
		}
		whole = r
		return nil
	})
	return whole, cmp.Or(err, taken)
}

// fromAny has one node after another try a read until one succeeds.
func (c *Client) fromAny(ctx context.Context, who asker, nodes []string, read func(*attempt) error) error {
	pauses := backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, Multiplier: 2, MaxInterval: time.Second}
	var failures []error
	// A node whose Git has given up is not asked again, as that may take as long and end the same way.
	stopped := map[string]error{}
	// tried has the nodes whose last attempt found a current replica, and failed at the work itself.
	tried := map[string]bool{}
	for pass, takenUp := 0, 0; takenUp < maxTakenUp && (pass < maxPasses || c.streams.AwaitsRestart(ctx)); pass++ {
		failures = nil
		for _, node := range nodes {
			if err := stopped[node]; err != nil {
				failures = append(failures, err)
				continue
			}
			taken, err := c.try(ctx, who, node, pass == 0, read)
			switch {
			case err == nil || ctx.Err() != nil || errors.Is(err, errNoMemory):
				return err
			case errors.Is(err, ErrGeneration):
				return ErrGeneration
			case taken:
				takenUp++
			}
			// On one alone, the cause may be that replica's: its packs, its disk, its machine's memory or its version of Git.
			for _, gaveUp := range []error{ErrGitStopped, ErrTooCostly} {
				if errors.Is(err, gaveUp) {
					if stopped[node] = err; len(stopped) == min(2, len(nodes)) {
						return gaveUp
					}
				}
			}
			if delete(tried, node); stopped[node] != nil || taken && errors.As(err, new(streams.Failure)) {
				tried[node] = true
			}
			retries.Inc()
			failures = append(failures, err)
		}
		if err := wake.After(ctx, pauses.NextBackOff()); err != nil {
			return err
		}
	}
	if 2*len(tried) > len(nodes) { // Nobody should go looking for nodes that are down.
		return fmt.Errorf("%w: %v", errFailed, failures)
	}
	return streams.Unavailable(failures)
}

// reserve waits until there is memory for a stream, and returns the window that it has paid for. A node fills the whole window
// whenever the client is slow and the spool is full. A wide one only makes a single stream faster, so a crowd does without.
func reserve(ctx context.Context, held *admission.Reservation) (streams.Window, error) {
	if err := held.Await(ctx, receivingBytes+int64(streams.Least)); err != nil {
		return 0, cmp.Or(ctx.Err(), errNoMemory)
	}
	if held.TakeSpare(int64(streams.Wide - streams.Least)) {
		return streams.Wide, nil
	}
	return streams.Least, nil
}

func (c *Client) try(ctx context.Context, who asker, node string, hurried bool, read func(*attempt) error) (takenUp bool, _ error) {
	held := c.receiving.ForHolder(who.repo, who.subject)
	window, err := reserve(ctx, &held)
	if err != nil {
		return false, err
	}
	session, err := c.streams.Open(c.streams.Context(), node, window)
	if err != nil {
		held.Release()
		return false, err
	}
	end := sync.OnceFunc(func() {
		session.Cancel(nil)
		held.Release()
	})
	stub := readspb.NewReadsClient(session.Conn)
	giveUp, timeout := func() { session.Cancel(errSlow) }, views.AwaitFor+streams.PingTimeout
	if hurried {
		timeout = c.hurry
		streams.Watch(session.Ctx, stub.PingDisk, 2*timeout, giveUp)
	}
	a := &attempt{node: node, ctx: session.Ctx, stub: stub, end: end, explain: session.Explain, untaken: time.AfterFunc(timeout, giveUp)}
	a.detach = context.AfterFunc(ctx, a.end)
	defer a.untaken.Stop()
	err = read(a)
	if !a.handedOver {
		err = a.explain(err)
		a.detach()
		a.end()
	}
	return a.takenUp, err
}
