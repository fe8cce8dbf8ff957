// Package link is how a gateway reaches other regions, and answers them. It knows which of their addresses work, and whether a primary
// still has its lease. It reads no greeting, and knows nothing of repositories.
//
// peers.go keeps greeting each address, lease.go sums up how that ends, call.go asks the primary, and answer.go is the other side.
// clocks.go lets the primary tell how long a write was on its way.
package link

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/terms"
)

const (
	// Path starts the paths at which regions call each other. They are no part of the API.
	Path = types.Prefix + "link/"
	// termHeader has the term of the primary that a call, or a client's request that is passed on, is meant for.
	termHeader = "Quorate-Term"
	// callTimeout bounds a call whose answer is no pack.
	callTimeout = 3 * time.Minute
	// maxTries is how many addresses get a request.
	maxTries = 3
	// MaxRefusalBytes is how much of a refusal is read.
	MaxRefusalBytes = 4 << 10
)

// ErrCutOff is in the error of a request that the primary has not acted on, and never will.
var ErrCutOff = fmt.Errorf("%w: this follower cannot reach its primary region", router.ErrNoQuorum)

// ErrOutdated refuses a region that this release does not work with.
var ErrOutdated error = types.Errorf(http.StatusConflict,
	"one of the two regions runs a release before 0.8.0, or has not finished its upgrade to that: "+
		"upgrade it to 0.8.0 (32f0088c), and run `quorate control finalize` there")

// ErrSwitching refuses what was meant for a term that has ended, or has not begun.
var ErrSwitching = fmt.Errorf("%w: the primary region is changing, try again shortly", admission.ErrBusy)

// Message is a question or an answer.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// NewCall returns the request for a question, in the name of a region.
func NewCall(ctx context.Context, own *terms.Record, verb string, question Message) *http.Request {
	// Neither can fail: the message is generated code, and the path is a constant.
	body, _ := question.MarshalVT()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, Path+verb, bytes.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + own.Secret}, termHeader: {strconv.FormatUint(own.Term, 10)}}
	return request
}

// Ask puts a question to a region's primary. It may arrive twice. Questions with one key go to one address.
func (ps *Peers) Ask(ctx context.Context, own *terms.Record, verb, key string, question, answer Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := Primary{Peers: ps, Own: own, Key: key, Repeats: true}.RoundTrip(NewCall(ctx, own, verb, question))
	if err != nil {
		return err
	}
	return readAnswer(response, answer)
}

// Hello sends a greeting to this very address.
func (a *Address) Hello(ctx context.Context, own *terms.Record, question, answer Message) error {
	ctx, cancel := context.WithTimeout(ctx, HelloTimeout)
	defer cancel()
	call := NewCall(ctx, own, "hello", question)
	if a.Removed { // Its address may be somebody else's by now.
		call.Header.Del("Authorization")
	}
	response, err := a.send(call)
	if err != nil {
		return err
	}
	return readAnswer(response, answer)
}

func readAnswer(response *http.Response, answer Message) error {
	defer response.Body.Close()
	if err := RefusalIn(response); err != nil {
		return err
	}
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("%w: %s", ErrCutOff, err.Error())
	}
	return answer.UnmarshalVT(data)
}

// RefusalIn returns nil for an answer that is a success.
func RefusalIn(response *http.Response) error {
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusMisdirectedRequest:
		return ErrSwitching
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, MaxRefusalBytes)) // The status says enough.
	e := &types.Error{Status: response.StatusCode}
	if json.Unmarshal(text, e) != nil || e.Message == "" {
		e.Message = cmp.Or(string(bytes.TrimSpace(text)), response.Status)
	}
	return e
}

// Primary is an http.RoundTripper that takes a request to one of the primary's addresses.
// Its error has ErrCutOff in it, or else gateway.ErrUnknown.
type Primary struct {
	Peers *Peers
	// Own names the primary and its term.
	Own *terms.Record
	Key string
	// Repeats says that the request may be sent twice, and Long that it should outlast a few failed greetings.
	Repeats, Long bool
	// Sent, unless it is zero, is when a client's write was passed on. The primary judges it as of then, however late it arrives.
	Sent time.Time
}

// RoundTrip tries another address if that is safe.
func (p Primary) RoundTrip(request *http.Request) (response *http.Response, err error) {
	for range maxTries {
		var a *Address
		if a, err = p.Peers.reach(request.Context(), p.Own.Primary, p.Key); err != nil {
			break
		}
		var sent bool
		if response, sent, err = p.try(a, request); err == nil {
			if response.StatusCode == http.StatusMisdirectedRequest {
				wake.Signal(a.hurry)
			}
			return response, nil
		}
		if request.Context().Err() == nil {
			p.Peers.doubt(a, err)
		}
		if sent && !p.Repeats {
			return nil, fmt.Errorf("%w (the link to the primary region broke: %s)", gateway.ErrUnknown, err.Error())
		}
	}
	return nil, CutOff(request.Context(), err)
}

// CutOff returns the error of a request that the link has failed. If its own caller gave it up, the error has that in it too.
func CutOff(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrCutOff, ctx.Err())
	}
	return fmt.Errorf("%w: %s", ErrCutOff, cause.Error())
}

// Reach returns nil once an address of a region works.
func (ps *Peers) Reach(ctx context.Context, region string) error {
	_, err := ps.reach(ctx, region, "")
	return err
}

// reach returns an address that works. It fails only after a greeting of its own, so a link that has healed is used at once.
func (ps *Peers) reach(ctx context.Context, region, key string) (*Address, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*LookLasts)
	defer cancel()
	for began := time.Now(); ; {
		next := ps.Changed.Next()
		if a := ps.choose(region, key); a != nil {
			return a, nil
		} else if failure := ps.failureSince(region, began); failure != nil {
			return nil, failure
		}
		select {
		case <-next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p Primary) try(a *Address, request *http.Request) (_ *http.Response, sent bool, _ error) {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	ctx, cancel := context.WithCancel(httptrace.WithClientTrace(request.Context(), trace))
	p.Peers.mu.Lock()
	limit := a.brief
	if p.Long {
		limit = a.long
	}
	p.Peers.mu.Unlock()
	unwatch := context.AfterFunc(limit, cancel)
	end := func() { unwatch(); cancel() }

	request = request.Clone(ctx)
	request.Header.Set(termHeader, strconv.FormatUint(p.Own.Term, 10))
	if !p.Sent.IsZero() {
		a.clocks.stamp(request.Header, p.Sent)
	}
	if request.GetBody != nil {
		request.Body, _ = request.GetBody() // It reads from memory.
	} else if request.Body != nil {
		request.Body = io.NopCloser(request.Body) // The next try may need it.
	}
	if !p.Repeats {
		forbidReplay(request.Header)
	}
	response, err := a.send(request)
	if err == nil && response.StatusCode < http.StatusOK {
		response.Body.Close()
		err = fmt.Errorf("the answer has the status %d", response.StatusCode)
	}
	if err != nil {
		end()
		return nil, connected.Load(), err
	}
	response.Body = &answerBody{response.Body, end}
	if p.Repeats && response.Header.Get(stoppingHeader) != "" {
		response.Body.Close()
		return nil, true, gateway.ErrStopping
	}
	return response, true, nil
}

// forbidReplay keeps an http.Transport from sending a write again when a connection breaks, as it does if the header's map has one of these keys.
// Not every write has a use for them. HTTP ignores case, so the primary gets them all the same.
func forbidReplay(header http.Header) {
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		if values, found := header[name]; found {
			delete(header, name)
			header[strings.ToLower(name)] = values
		}
	}
}

func (a *Address) send(request *http.Request) (*http.Response, error) {
	request.URL.Scheme, request.URL.Host, _ = strings.Cut(strings.TrimSuffix(a.url, "/"), "://")
	request.Host = ""
	asked := time.Now()
	response, err := a.transport.RoundTrip(request)
	if err == nil {
		a.clocks.hear(response.Header, asked, time.Now())
	}
	return response, err
}

var receivedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_follower_received_bytes_total", Help: "Bytes of the primary's answers to this gateway.",
})

// answerBody counts what crosses the link.
type answerBody struct {
	io.ReadCloser
	end func()
}

func (b *answerBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	receivedBytes.Add(float64(n))
	return n, err
}

func (b *answerBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
