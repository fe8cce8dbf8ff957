package region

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

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
)

const (
	// LinkPath starts the paths at which regions call each other. They are no part of the API.
	LinkPath = types.Prefix + "link/"
	// termHeader has the term of the primary that a call, or a client's request that is passed on, is meant for.
	termHeader = "Quorate-Term"
	// callTimeout bounds a call whose answer is no pack.
	callTimeout = 3 * time.Minute
	// maxTries is how many addresses get a request.
	maxTries = 3
	// maxRefusalBytes is how much of a refusal is read.
	maxRefusalBytes = 4 << 10
)

// errCutOff is in the error of a request that the primary has not acted on, and never will.
var errCutOff = fmt.Errorf("%w: this follower cannot reach its primary region", router.ErrNoQuorum)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func newCall(ctx context.Context, s *standing, verb string, question message) *http.Request {
	body, _ := question.MarshalVT()                                                                      // Generated code fails only for foreign types.
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, LinkPath+verb, bytes.NewReader(body)) // The path is a constant.
	request.Header = http.Header{"Authorization": {"Bearer " + s.Secret}, termHeader: {strconv.FormatUint(s.Term, 10)}}
	return request
}

// ask puts a question to the primary. It may arrive twice.
func (r *Region) ask(ctx context.Context, s *standing, verb, key string, question, answer message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := primary{Region: r, standing: s, key: key, repeats: true}.RoundTrip(newCall(ctx, s, verb, question))
	if err != nil {
		return err
	}
	return readAnswer(response, answer)
}

func readAnswer(response *http.Response, answer message) error {
	defer response.Body.Close()
	if err := refusalIn(response); err != nil {
		return err
	}
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("%w: %s", errCutOff, err.Error())
	}
	return answer.UnmarshalVT(data)
}

// refusalIn returns nil for an answer that is a success.
func refusalIn(response *http.Response) error {
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusMisdirectedRequest:
		return errSwitching
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes)) // The status says enough.
	e := &types.Error{Status: response.StatusCode}
	if json.Unmarshal(text, e) != nil || e.Message == "" {
		e.Message = cmp.Or(string(bytes.TrimSpace(text)), response.Status)
	}
	return e
}

// primary is an http.RoundTripper that takes a request to one of the primary's addresses.
// Its error has errCutOff in it, or else gateway.ErrUnknown.
type primary struct {
	*Region
	standing *standing
	key      string
	// repeats says that the request may be sent twice, and long that it should outlast a few failed greetings.
	repeats, long bool
}

func (p primary) RoundTrip(request *http.Request) (response *http.Response, err error) {
	for range maxTries {
		var a *address
		if a, err = p.reachRegion(request.Context(), p.standing.Primary, p.key); err != nil {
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
			p.addresses.doubt(a, err)
		}
		if sent && !p.repeats {
			return nil, fmt.Errorf("%w (the link to the primary region broke: %s)", gateway.ErrUnknown, err.Error())
		}
	}
	return nil, cutOff(request.Context(), err)
}

// cutOff returns the error of a request that the link has failed. If its own caller gave it up, the error has that in it too.
func cutOff(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errCutOff, ctx.Err())
	}
	return fmt.Errorf("%w: %s", errCutOff, cause.Error())
}

// reachRegion returns an address that works. It fails only after a greeting of its own, so a link that has healed is used at once.
func (r *Region) reachRegion(ctx context.Context, region, key string) (a *address, failure error) {
	ctx, cancel := context.WithTimeout(ctx, 2*lookLasts)
	defer cancel()
	began := time.Now()
	_, err := r.await(ctx, func(*standing) bool {
		if a = r.addresses.choose(region, key); a == nil {
			failure = r.addresses.failure(region, began)
		}
		return a != nil || failure != nil
	})
	return a, cmp.Or(failure, err)
}

func (p primary) try(a *address, request *http.Request) (_ *http.Response, sent bool, _ error) {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	ctx, cancel := context.WithCancel(httptrace.WithClientTrace(request.Context(), trace))
	p.addresses.mu.Lock()
	limit := a.brief
	if p.long {
		limit = a.long
	}
	p.addresses.mu.Unlock()
	unwatch := context.AfterFunc(limit, cancel)
	end := func() { unwatch(); cancel() }

	request = request.Clone(ctx)
	request.Header.Set(termHeader, strconv.FormatUint(p.standing.Term, 10))
	if request.GetBody != nil {
		request.Body, _ = request.GetBody() // It reads from memory.
	} else if request.Body != nil {
		request.Body = io.NopCloser(request.Body) // The next try may need it.
	}
	if !p.repeats {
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
	if p.repeats && response.Header.Get(stoppingHeader) != "" {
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

func (a *address) send(request *http.Request) (*http.Response, error) {
	request.URL.Scheme, request.URL.Host, _ = strings.Cut(strings.TrimSuffix(a.url, "/"), "://")
	request.Host = ""
	return a.transport.RoundTrip(request)
}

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
