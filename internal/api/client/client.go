// Package client calls a cluster's API.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
)

const (
	connectTimeout = 5 * time.Second
	maxErrorBytes  = 1 << 20
)

// Client talks to whichever gateway answers first. It is safe for concurrent use.
type Client struct {
	// Token may be changed before the first call.
	Token string
	// Transferring marks every call as part of an import or a restore. It may be set before the first.
	Transferring bool
	// HTTP trusts the gateways' certificates.
	HTTP   *http.Client
	urls   []string
	chosen atomic.Pointer[string]
}

// New returns a client of the gateways at urls. If roots is nil it trusts the system's authorities.
func New(urls []string, token string, roots *x509.CertPool) *Client {
	return &Client{Token: token, urls: urls, HTTP: &http.Client{
		Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: roots},
			MaxIdleConnsPerHost: 64,
			IdleConnTimeout:     30 * time.Second,
		},
		// A redirect would turn a write into a GET, which might succeed.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// URL returns a gateway that has answered. The choice stands until a call fails to reach it.
func (c *Client) URL(ctx context.Context) (string, error) {
	if url := c.chosen.Load(); url != nil {
		return *url, nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	type answer struct {
		url string
		err error
	}
	answers := make(chan answer, len(c.urls))
	for _, url := range c.urls {
		url = strings.TrimSuffix(url, "/")
		go func() { answers <- answer{url, c.send(ctx, http.MethodGet, url+"/healthz", nil, nil, nil)} }()
	}
	var errs []error
	for range c.urls {
		a := <-answers
		if a.err == nil {
			c.chosen.Store(&a.url)
			return a.url, nil
		}
		errs = append(errs, a.err)
	}
	return "", fmt.Errorf("no gateway answers: %w", errors.Join(errs...))
}

// Ready returns nil if a push would succeed, or else the gateway's reason.
func (c *Client) Ready(ctx context.Context) error {
	url, err := c.URL(ctx)
	if err != nil {
		return err
	}
	return c.send(ctx, http.MethodGet, url+"/readyz?all", nil, nil, nil)
}

// Do sends in as JSON to a path under /api/v1/, and reads the answer into out.
// Either may be nil. If the server answered, the error is a *types.Error.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	return c.do(ctx, method, path, http.Header{}, in, out)
}

func (c *Client) do(ctx context.Context, method, path string, header http.Header, in, out any) error {
	url, err := c.URL(ctx)
	if err != nil {
		return err
	}
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
		header.Set("Content-Type", "application/json")
	}
	if c.Transferring {
		header.Set(types.TransferHeader, "true")
	}
	header.Set("Authorization", "Bearer "+c.Token)
	err = c.send(ctx, method, url+types.Prefix+strings.TrimPrefix(path, types.Prefix), header, body, out)
	if err != nil && Status(err) == 0 {
		c.chosen.Store(nil)
	}
	return err
}

func (c *Client) send(ctx context.Context, method, url string, header http.Header, body []byte, out any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	answer, err := c.open(request)
	if err != nil {
		return err
	}
	defer answer.Close()
	if out != nil {
		if err := json.NewDecoder(answer).Decode(out); err != nil {
			return fmt.Errorf("reading the answer from %s: %w", url, err)
		}
	}
	_, err = io.Copy(io.Discard, answer)
	return err
}

// open returns the body of a successful answer.
func (c *Client) open(request *http.Request) (io.ReadCloser, error) {
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	e := &types.Error{Status: response.StatusCode}
	if json.Unmarshal(text, e) != nil || e.Message == "" {
		e.Message = fmt.Sprintf("%s: %.500s", response.Status, bytes.TrimSpace(text))
	}
	return nil, e
}

// Status returns the HTTP status behind err, or zero if it is not the server's answer.
func Status(err error) int {
	if e, ok := errors.AsType[*types.Error](err); ok {
		return e.Status
	}
	return 0
}

func fetch[T any](ctx context.Context, c *Client, method, path string, in any) (out T, err error) {
	err = c.Do(ctx, method, path, in, &out)
	return out, err
}
