package httploop

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/textproto"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxDiscardBytes is the most of a body that is read for a handler that has not, to keep the connection.
const maxDiscardBytes = 256 << 10

// refusal is the answer to a request that no handler may see.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

var errLargeHead = refusal{http.StatusRequestHeaderFieldsTooLarge, "the request's headers are too large"}

// source is what a connection's requests are read from. It keeps a copy of a head while that is read, and bounds its size.
type source struct {
	from io.Reader
	// head is nil between heads.
	head  *[]byte
	limit int
	// ended is set once the client has closed the connection.
	ended bool
}

func (s *source) full() bool { return s.head != nil && len(*s.head) >= s.limit }

func (s *source) Read(p []byte) (int, error) {
	if s.full() {
		return 0, errLargeHead
	}
	if s.head != nil {
		p = p[:min(len(p), s.limit-len(*s.head))]
	}
	n, err := s.from.Read(p)
	if s.head != nil {
		*s.head = append(*s.head, p[:n]...)
	}
	s.ended = s.ended || errors.Is(err, io.EOF)
	return n, err
}

// readRequest reads and checks a head, of which it makes a copy in scratch.
func (c *conn) readRequest(scratch *[]byte) (*http.Request, error) {
	buffered, _ := c.in.Peek(c.in.Buffered())
	*scratch = append((*scratch)[:0], buffered...)
	// The last read may take in as much as a buffer of what follows the head.
	c.source.head, c.source.limit = scratch, c.server.settings.MaxHeaderBytes+c.in.Size()
	r, err := http.ReadRequest(c.in)
	if err != nil && c.source.full() {
		err = errLargeHead
	}
	c.source.head = nil
	if err != nil {
		return nil, err
	}
	r.RemoteAddr = c.remote
	return r, check(r, *scratch)
}

// check refuses what http.ReadRequest lets through and net/http's server does not. The parser has checked the headers' values.
func check(r *http.Request, head []byte) error {
	if r.ProtoMajor != 1 {
		return refusal{http.StatusHTTPVersionNotSupported, "unsupported protocol version"}
	}
	host, given := hostHeader(r, head)
	switch {
	case !given && r.ProtoMinor > 0 && r.Method != http.MethodConnect:
		return refusal{http.StatusBadRequest, "missing required Host header"}
	case !httpguts.ValidHostHeader(host):
		return refusal{http.StatusBadRequest, "malformed Host header"}
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return refusal{http.StatusBadRequest, "invalid header name"}
		}
	}
	return nil
}

// hostHeader returns the header that the parser has removed. In the rare cases that r.Host does not tell, it parses the head again.
func hostHeader(r *http.Request, head []byte) (host string, given bool) {
	if r.Host != "" && r.URL.Host == "" {
		return r.Host, true
	}
	lines := textproto.NewReader(bufio.NewReader(bytes.NewReader(head)))
	_, _ = lines.ReadLine() // Both have succeeded once.
	header, _ := lines.ReadMIMEHeader()
	return header.Get("Host"), header["Host"] != nil
}

// refuse answers a request that could not be read, unless the connection is to blame.
func (c *conn) refuse(err error) {
	r, own := errors.AsType[refusal](err)
	_, broken := errors.AsType[*net.OpError](err)
	switch text := err.Error(); {
	case own:
	case broken || errors.Is(err, io.EOF):
		return
	// The parser's error for these has no type that it exports.
	case strings.HasPrefix(text, "unsupported transfer encoding"), strings.HasPrefix(text, "too many transfer encodings"):
		r = refusal{http.StatusNotImplemented, "unsupported transfer encoding"}
	default:
		r = refusal{http.StatusBadRequest, "malformed request"}
	}
	c.writeWithin(c.server.settings.ReadHeaderTimeout)
	_, _ = fmt.Fprintf(c.stream, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%[1]d %[2]s: %s",
		r.status, http.StatusText(r.status), r.reason)
	if r == errLargeHead {
		c.linger()
	}
}

func expectsContinue(r *http.Request) bool {
	return httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue")
}

// body is a request's, as its handler sees it. The parser's own would read all of the rest when it is closed.
type body struct {
	conn   *conn
	from   io.Reader
	cancel context.CancelFunc
	// left is below zero if the length is not known.
	left int64
	// expects says that the client waits to be told to send the body, and invite that it is still to be told.
	expects, invite bool
	// err is what the last read ended with.
	err    error
	closed bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	if b.ended() {
		return 0, io.EOF
	}
	if b.invite {
		b.invite = false
		_, _ = io.WriteString(b.conn.stream, "HTTP/1.1 100 Continue\r\n\r\n") // If it fails, so does the read.
	}
	n, err := b.from.Read(p)
	b.left, b.err = b.left-int64(n), err
	if _, broken := errors.AsType[*net.OpError](err); broken || errors.Is(err, io.ErrUnexpectedEOF) {
		b.cancel()
	} else if b.ended() {
		b.end()
	}
	return n, err
}

// end has a hang-up cancel the request from now on. A client that has sent another request behind it still wants both answers.
func (b *body) end() {
	b.err = io.EOF
	if b.conn.in.Buffered() == 0 {
		b.conn.watch(b.cancel)
	}
}

func (b *body) ended() bool { return b.err == io.EOF } //nolint:errorlint // Only the bare error marks a body's end.

func (b *body) Close() error {
	b.closed = true
	return nil
}

// discard reads a short rest, and reports whether the next request starts there.
// After an error nothing is certain: what follows a malformed chunk could be taken for a request.
func (b *body) discard() bool {
	if b.err == nil && !b.expects && b.left < maxDiscardBytes {
		b.closed = false
		_, _ = io.CopyN(io.Discard, b, maxDiscardBytes+1)
	}
	return b.ended()
}
