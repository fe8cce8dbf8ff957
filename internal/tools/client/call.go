package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

// Header adds a header to one call.
type Header func(http.Header)

// IfGeneration makes a write apply only to that generation of the repository. Zero is any.
func IfGeneration(generation uint64) Header {
	return func(h http.Header) {
		if generation != 0 {
			h.Set("If-Match", strconv.Quote(strconv.FormatUint(generation, 10)))
		}
	}
}

// Erasing has a prune keep some objects from ever being pushed to the repository again.
func Erasing(ids []string) Header {
	return func(h http.Header) { h.Set(types.EraseHeader, strings.Join(ids, ",")) }
}

// IdempotencyKey makes a write that is sent again get its first answer. An empty key does nothing.
func IdempotencyKey(key string) Header {
	return func(h http.Header) {
		if key != "" {
			h.Set("Idempotency-Key", key)
		}
	}
}

// call is a request as the generated methods describe it.
type call struct {
	method, path string
	query        url.Values
	headers      []Header
	// body is sent as JSON unless it is nil.
	body any
}

// expand fills in a path's parameters. It escapes even their slashes, so that the server judges a name as it was given.
func expand(path string, values ...string) string {
	for _, value := range values {
		before, rest, _ := strings.Cut(path, "{")
		_, after, _ := strings.Cut(rest, "}")
		path = before + url.PathEscape(value) + after
	}
	return strings.TrimPrefix(path, "/")
}

// add sets a parameter, unless it has the zero value.
func add[T comparable](query url.Values, name string, value T) {
	if value != *new(T) {
		query.Set(name, fmt.Sprint(value))
	}
}

func addAll(query url.Values, name string, values []string) { query[name] = values }

// request sends a call once, and returns the body of its answer.
func (c *Client) request(ctx context.Context, r call) (io.ReadCloser, error) {
	gateway, err := c.URL(ctx)
	if err != nil {
		return nil, err
	}
	var body []byte
	if r.body != nil {
		body, err = json.Marshal(r.body)
		if err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, r.method, gateway+types.Prefix+r.path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = r.query.Encode()
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.TransferAs != "" {
		request.Header.Set(types.TransferHeader, c.TransferAs)
	}
	for _, header := range r.headers {
		header(request.Header)
	}
	if c.Process != nil && types.TakesProof(r.path) {
		if err := c.prove(request, r.path); err != nil {
			return nil, err
		}
	}
	return c.open(request)
}

func (c *Client) prove(request *http.Request, path string) error {
	process, err := c.Process()
	if process == nil || err != nil {
		return err
	}
	proof, err := auth.Prove(process, request.Method+" "+path)
	request.Header.Set(types.ProofHeader, proof)
	return err
}

// do makes a call whose answer has no body.
func (c *Client) do(ctx context.Context, r call) error {
	answer, err := c.stream(ctx, r)
	if err != nil {
		return err
	}
	return discard(answer)
}

// fetch makes a call whose answer is JSON.
func fetch[T any](ctx context.Context, c *Client, r call) (out T, err error) {
	answer, err := c.stream(ctx, r)
	if err != nil {
		return out, err
	}
	if err := json.NewDecoder(answer).Decode(&out); err != nil {
		answer.Close()
		c.chosen.Store(nil)
		return out, fmt.Errorf("reading the answer to %s %s: %w", r.method, r.path, err)
	}
	return out, discard(answer)
}
