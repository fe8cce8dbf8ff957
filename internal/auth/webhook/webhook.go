// Package webhook sends signed requests to addresses that users chose, without
// letting them reach the cluster's own network.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"syscall"
	"time"
	"unicode/utf8"

	"quorate/internal/protocol/pb"
)

// The headers of a request.
const (
	EventHeader     = "Quorate-Event"
	SignatureHeader = "Quorate-Signature"
)

// A pre-receive webhook whose reply has AfterHeader is called again once that push has applied, with AppliedEvent.
// The pusher waits for that reply, and is shown it.
const (
	AfterHeader  = "Quorate-Call-After"
	AppliedEvent = "push-applied"
)

// ExplainsHeader marks a pre-receive webhook's 5xx whose body is for the pusher. A proxy's error page is not.
const ExplainsHeader = "Quorate-Explains"

// RawOptions returns a push's options as bytes if any is not UTF-8, which JSON would alter. Otherwise it returns nil.
func RawOptions(options []string) (raw [][]byte) {
	if slices.ContainsFunc(options, func(option string) bool { return !utf8.ValidString(option) }) {
		for _, option := range options {
			raw = append(raw, []byte(option))
		}
	}
	return raw
}

const maxReplyBytes = 16 << 10

var errInternal = errors.New("the address is not public, and webhooks.allow does not list it")

// internal lists what is neither public nor called private by net/netip:
// "this network", carrier NAT, protocol assignments, benchmarking, reserved,
// and the IPv6 ranges that wrap an IPv4 address.
var internal = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("64:ff9b::/32"), netip.MustParsePrefix("2001::/32"), netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

// Client calls webhooks. It is safe for concurrent use.
type Client struct {
	// ReplyBytes is how much of a reply's body is read. Set it before the first call.
	ReplyBytes int64
	http       http.Client
}

// New returns a client that waits up to timeout for a reply. It calls only
// public addresses and those in allow, and follows no redirect.
func New(allow []netip.Prefix, timeout time.Duration) *Client {
	// The check is on the address dialled, so a name that changes its meaning cannot pass it.
	dialer := &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if target, err := netip.ParseAddrPort(address); err != nil || !permitted(target.Addr(), allow) {
			return errInternal
		}
		return nil
	}}
	return &Client{ReplyBytes: maxReplyBytes, http: http.Client{
		Timeout:       timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext, ForceAttemptHTTP2: true, MaxResponseHeaderBytes: maxReplyBytes,
			MaxIdleConns: 256, MaxIdleConnsPerHost: 64, IdleConnTimeout: 30 * time.Second,
			// A timeout ends only its stream, so without pings every call would go on using a connection that has died.
			// They are sent only when nothing arrives, and a server that is merely slow gets as long to answer one as for a call.
			HTTP2: &http.HTTP2Config{SendPingTimeout: timeout / 2, PingTimeout: timeout},
		},
	}}
}

func permitted(address netip.Addr, allow []netip.Prefix) bool {
	address = address.Unmap().WithZone("")
	has := func(p netip.Prefix) bool { return p.Contains(address) }
	return slices.ContainsFunc(allow, has) ||
		(address.IsGlobalUnicast() && !address.IsPrivate() && !slices.ContainsFunc(internal, has))
}

// Reply is a webhook's answer.
type Reply struct {
	Status int
	// Text is the start of the body.
	Text string
	// CallAfter says that it has AfterHeader, and Explains that it has ExplainsHeader.
	CallAfter, Explains bool
}

// OK reports whether the status is a success.
func (r Reply) OK() bool { return r.Status/100 == 2 }

// Sign returns the value of SignatureHeader for a body.
func Sign(secret string, body []byte) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(body)
	return "sha256=" + hex.EncodeToString(mac.Sum(nil))
}

// Post sends a JSON body, once. Its errors leave out the URL, which may hold a secret.
func (c *Client) Post(ctx context.Context, hook *pb.Webhook, event string, body []byte) (Reply, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, hook.GetUrl(), bytes.NewReader(body))
	if err != nil {
		return Reply{}, errors.New("the webhook's URL is not valid")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(EventHeader, event)
	request.Header.Set(SignatureHeader, Sign(hook.Secret, body))
	response, err := c.http.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if err != nil {
		return Reply{}, fmt.Errorf("call webhook: %w", err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, c.ReplyBytes))
	return Reply{
		Status: response.StatusCode, Text: string(text),
		CallAfter: response.Header.Get(AfterHeader) != "", Explains: response.Header.Get(ExplainsHeader) != "",
	}, err
}
