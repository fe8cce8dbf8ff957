package copying

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// This file takes a pack across the link that is too large to come with its changes.

const (
	// maxLargePacks is how many cross to one gateway at a time.
	maxLargePacks = 32
	// maxHaves is how many references say what a pack may leave out, unless all of them are being compared anyway.
	maxHaves = 8192
	// firstSilence is how long an answer may bring nothing before it is asked for again. That doubles each time, as the primary may be at work.
	firstSilence = 30 * time.Second
	// resumedHeader says that an answer leaves out what the follower has. An earlier release sends the whole pack.
	resumedHeader = "Quorate-Resumed"
)

var (
	errStalled   = fmt.Errorf("%w: a pack has stopped arriving", link.ErrCutOff)
	errOtherPack = fmt.Errorf("%w, or has been packed anew, so its pack must start again", errMoved)
)

func (c *attempt) commitWithObjects(push *pb.Push) error {
	if len(c.source.Pack) > 0 {
		return c.commit(push, bytes.NewReader(c.source.Pack))
	}
	if wants, _ := wantsAndHaves(push.Updates, nil); len(wants) == 0 {
		return c.commit(push, nil)
	}
	c.claimFamily()
	have, err := c.contents() // It fails if another gateway has brought them meanwhile.
	if err != nil {
		return err
	}
	most := math.MaxInt
	if c.source.Delta {
		most = maxHaves
	}
	q := &regionpb.PackRequest{Repo: c.repo, Generation: c.source.Summary.Generation}
	if q.Wants, q.Haves = wantsAndHaves(push.Updates, have.values(most, nil)); len(q.Wants) == 0 {
		return c.commit(push, nil)
	}
	c.largePacks <- struct{}{}
	defer func() { <-c.largePacks }()
	pack := &download{ctx: c.ctx, ask: c.askForPack, question: q, hash: sha256.New(), idleTime: c.config.Limits.IdleTime.Duration}
	defer pack.hangUp()
	return c.commit(push, pack)
}

// claimFamily keeps other gateways from large copies of the repository and its relatives, until this attempt ends.
func (c *attempt) claimFamily() {
	if c.release == nil {
		c.release = c.claim(c.ctx, protocol.FamilyOf(c.repo))
	}
}

func (c *attempt) askForPack(ctx context.Context, q *regionpb.PackRequest) (*http.Response, error) {
	if now, err := c.Region.MayCopy(); err != nil || now.Term != c.own.Term {
		return nil, cmp.Or(err, link.ErrSwitching)
	}
	return link.Primary{Peers: c.Peers, Own: c.own, Key: c.repo, Repeats: true, Long: true}.RoundTrip(link.NewCall(ctx, c.own, "pack", q))
}

// download reads a pack. If an answer breaks off or stalls, it asks for the rest, until nothing has arrived for idleTime.
type download struct {
	ctx      context.Context
	ask      func(context.Context, *regionpb.PackRequest) (*http.Response, error)
	question *regionpb.PackRequest
	hash     hash.Hash
	idleTime time.Duration
	// body is nil between two answers, and cancel ends the last request.
	body   io.ReadCloser
	cancel context.CancelFunc
}

func (d *download) Read(p []byte) (int, error) {
	for began, silence := time.Now(), min(firstSilence, d.idleTime/2); ; {
		n, err := d.readWithin(silence, p)
		d.hash.Write(p[:n])
		if d.question.Received += uint64(n); !errors.Is(err, link.ErrCutOff) {
			return n, err
		}
		if d.hangUp(); n > 0 {
			return n, nil
		}
		if errors.Is(err, errStalled) {
			silence *= 2
		} else if d.question.Received == 0 {
			return 0, err
		}
		if time.Since(began) > d.idleTime || wake.After(d.ctx, lastLook) != nil {
			return 0, err
		}
	}
}

// readWithin has link.ErrCutOff in any error after which it is worth asking again.
func (d *download) readWithin(silence time.Duration, p []byte) (n int, err error) {
	ctx := d.ctx
	if d.body == nil {
		ctx, d.cancel = context.WithCancel(ctx)
	}
	timer := time.AfterFunc(silence, d.cancel)
	defer func() {
		if !timer.Stop() && !errors.Is(err, io.EOF) {
			err = errStalled
		}
	}()
	if d.body == nil {
		if err := d.open(ctx); err != nil {
			return 0, err
		}
	}
	if n, err = d.body.Read(p); err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s", link.ErrCutOff, err.Error())
	}
	return n, err
}

func (d *download) open(ctx context.Context) error {
	d.question.ReceivedHash = d.hash.Sum(nil)
	response, err := d.ask(ctx, d.question) //nolint:bodyclose // hangUp closes it.
	if err != nil {
		return err
	}
	d.body, err = response.Body, link.RefusalIn(response)
	if response.StatusCode == http.StatusConflict || err == nil && d.question.Received > 0 && response.Header.Get(resumedHeader) == "" {
		return errOtherPack
	}
	return err
}

func (d *download) hangUp() {
	if d.cancel != nil {
		d.cancel()
	}
	if d.body != nil {
		d.body.Close()
	}
	d.body = nil
}

func (cp *Copier) sendPack(w http.ResponseWriter, call *http.Request) error {
	q := new(regionpb.PackRequest)
	if err := cmp.Or(link.ReadQuestion(call, q), protocol.ValidRepoName(q.GetRepo())); err != nil {
		return err
	}
	return sendRest(w, q, func(each func([]byte) error) error {
		return cp.Transfers.Send(call.Context(), q.Repo, q.Generation, fetchOf(q.Wants, q.Haves), each)
	})
}

// sendRest answers with what the follower lacks of a pack, provided that the pack begins as the one that broke off did.
func sendRest(w http.ResponseWriter, q *regionpb.PackRequest, pack func(each func([]byte) error) error) error {
	start, toSkip, begun := sha256.New(), q.Received, false
	err := pack(func(data []byte) error {
		if !begun {
			n := min(toSkip, uint64(len(data)))
			start.Write(data[:n])
			if data, toSkip = data[n:], toSkip-n; toSkip > 0 {
				return nil
			}
			if q.Received > 0 && !bytes.Equal(start.Sum(nil), q.ReceivedHash) {
				return errOtherPack
			}
			begun = true
			w.Header().Set(resumedHeader, "true")
		}
		_, err := w.Write(data)
		return err
	})
	switch {
	case begun && err != nil:
		panic(http.ErrAbortHandler) // A cut-off answer must not look whole.
	case !begun && (err == nil || errors.Is(err, errOtherPack) || errors.Is(err, reads.ErrGeneration)):
		return types.Errorf(http.StatusConflict, "%v", errOtherPack)
	}
	return err
}
