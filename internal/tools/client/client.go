// Package client calls a cluster's API. It has a generated method for each operation of openapi.yaml.
// If the server answered, a method's error is a *types.Error.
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
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

const (
	connectTimeout = 5 * time.Second
	// headStart is how much later a gateway is probed if it is not ready, or has answered 503 and some other has not.
	headStart     = time.Second
	maxErrorBytes = 1 << 20
)

// Client talks to whichever gateway answers first. It is safe for concurrent use.
type Client struct {
	// Token may be changed before the first call.
	Token string
	// TransferAs, unless empty, is every call's types.TransferHeader. It may be set before the first.
	TransferAs string
	// Process, unless nil, returns the key for types.ProofHeader, or nil if there is none. It may be set before the first call.
	Process func() (*tls.Certificate, error)
	// HTTP trusts the gateways' certificates.
	HTTP   *http.Client
	urls   []string
	chosen atomic.Pointer[string]
	// unavailable has the gateways that have answered 503. One that is cut off may still pass the probes.
	unavailable sync.Map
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
		CheckRedirect: checkRedirect,
	}}
}

// checkRedirect follows only a read to a repository's new name. Another redirect could turn a write into a GET, which might succeed.
// And whoever deletes an old name may mean to free it, and not to delete the repository that it leads to.
func checkRedirect(next *http.Request, via []*http.Request) error {
	first := via[0]
	reads := first.Method == http.MethodGet || strings.HasSuffix(first.URL.Path, "/-/excerpt") || strings.HasSuffix(first.URL.Path, "/-/objects")
	if reads && first.Context().Value(presentName{}) == nil && len(via) == 1 && next.Response.StatusCode == http.StatusTemporaryRedirect &&
		next.URL.Host == first.URL.Host && next.URL.Scheme == first.URL.Scheme && strings.HasPrefix(next.URL.Path, types.Prefix+"repos/") {
		return nil
	}
	return http.ErrUseLastResponse
}

type presentName struct{}

// AtPresentName returns a context in which a read at an old address fails as a write does, with status 307 and the present name.
func AtPresentName(ctx context.Context) context.Context {
	return context.WithValue(WithStoredNames(ctx, false), presentName{}, true)
}

type storedNames struct{}

// WithStoredNames returns a context that says whether calls name and list repositories by their stored names. That needs admin scope over all.
func WithStoredNames(ctx context.Context, stored bool) context.Context {
	return context.WithValue(ctx, storedNames{}, stored)
}

// URL returns a gateway that has answered. The choice stands until a call fails to reach it, or finds it unavailable.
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
	if !slices.ContainsFunc(c.urls, c.untried) {
		c.unavailable.Clear()
	}
	for _, url := range c.urls {
		go func() {
			url := strings.TrimSuffix(url, "/")
			if len(c.urls) > 1 && (!c.untried(url) || Status(c.probe(ctx, url+"/readyz")) == http.StatusServiceUnavailable) {
				_ = wake.After(ctx, headStart) // If that fails, so does the probe.
			}
			answers <- answer{url, c.probe(ctx, url+"/healthz")}
		}()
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

func (c *Client) untried(url string) bool {
	_, found := c.unavailable.Load(strings.TrimSuffix(url, "/"))
	return !found
}

// Ready returns nil if a push would succeed, or else the gateway's reason.
func (c *Client) Ready(ctx context.Context) error {
	url, err := c.URL(ctx)
	if err != nil {
		return err
	}
	return c.probe(ctx, url+"/readyz?all")
}

// probe asks a path that needs no token, and whose answer is only its status.
func (c *Client) probe(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := c.send(request)
	if err != nil {
		return err
	}
	return discard(answer)
}

// discard reads an answer to its end, so that its connection can be used again.
func discard(answer io.ReadCloser) error {
	defer answer.Close()
	_, err := io.Copy(io.Discard, answer)
	return err
}

// open is send for the chosen gateway, which is given up if it cannot be reached, or is unavailable and there are others.
func (c *Client) open(request *http.Request) (io.ReadCloser, error) {
	answer, err := c.send(request)
	if err != nil && Status(err) == 0 {
		c.chosen.Store(nil)
	}
	if url := c.chosen.Load(); Status(err) == http.StatusServiceUnavailable && len(c.urls) > 1 && url != nil && strings.HasPrefix(request.URL.String(), *url+"/") {
		c.unavailable.Store(*url, true)
		c.chosen.CompareAndSwap(url, nil)
	}
	return answer, err
}

// send returns the body of a successful answer.
func (c *Client) send(request *http.Request) (io.ReadCloser, error) {
	if request.Context().Value(storedNames{}) == true {
		request.Header.Set(types.StoredNamesHeader, "true")
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	e := &types.Error{Status: response.StatusCode, Version: response.Header.Get(types.VersionHeader)}
	var ofLFS struct{ Message string }
	if json.Unmarshal(text, &ofLFS) == nil {
		e.Message = ofLFS.Message
	}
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
