package httploop

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// HeldBytes of a body wait for its end, so that a short one gets a length.
	HeldBytes = 2048
	// writeBytes holds the whole answer to a small fetch.
	writeBytes = 36 << 10
	// These bound the memory that a response keeps for its next use.
	maxKeptHeadBytes, maxKeptFields = 16 << 10, 32
)

var (
	responses = sync.Pool{New: func() any { return &response{fields: http.Header{}, header: http.Header{}} }}
	writers   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}
	// lineBreaks keeps a value from ending its header.
	lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")
)

// response is an http.ResponseWriter, and all the memory of its request. It serves one request after another.
type response struct {
	conn    *conn
	request http.Request
	body    body
	// fields is the request's header, and values has room for its values.
	fields, header http.Header
	values         [12]string

	// status is zero until the handler has given one. Head then has the status line and the handler's headers.
	status int
	head   []byte
	held   []byte
	// length is below zero if the body's is not known.
	length, written int64
	// typed says that the body's type need not be guessed.
	typed bool

	fullDuplex, committed, chunked, closing bool
	// out is nil while nothing waits to be sent.
	out *bufio.Writer
	err error
}

// begin follows the reading of the request's head.
func (w *response) begin(c *conn) {
	w.conn, w.length, w.closing = c, -1, w.request.Close
	w.body.open(c, &w.request)
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if status < http.StatusOK || status > 999 {
		panic(fmt.Sprint("invalid status ", status))
	}
	if w.status != 0 {
		return
	}
	w.status, w.body.invite = status, false
	w.head = append(w.head[:0], "HTTP/1.1 "...)
	if w.request.ProtoMinor == 0 {
		w.head = append(w.head[:0], "HTTP/1.0 "...)
	}
	w.head = append(strconv.AppendInt(w.head, int64(status), 10), ' ')
	w.head = append(append(w.head, http.StatusText(status)...), "\r\n"...)
	for name, values := range w.header {
		w.takeHeader(name, values)
	}
}

// takeHeader leaves those that frame the body to commit.
func (w *response) takeHeader(name string, values []string) {
	switch name {
	case "Connection":
		w.closing = w.closing || httpguts.HeaderValuesContainsToken(values, "close")
		return
	case "Content-Length":
		if length, err := strconv.ParseInt(strings.Join(values, ","), 10, 64); err == nil {
			w.length = length
		}
		return
	case "Transfer-Encoding", "Date":
		return
	case "Content-Type":
		if w.status == http.StatusNotModified {
			return
		}
		w.typed = true
	case "Content-Encoding":
		w.typed = true
	}
	if httpguts.ValidHeaderFieldName(name) {
		for _, value := range values {
			if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
				value = lineBreaks.Replace(value)
			}
			w.addHeader(name, strings.TrimSpace(value))
		}
	}
}

func (w *response) addHeader(name, value string) {
	w.head = append(append(append(append(w.head, name...), ": "...), value...), "\r\n"...)
}

func (w *response) allowsBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if len(p) > 0 && !w.allowsBody() {
		return 0, http.ErrBodyNotAllowed
	}
	if w.written += int64(len(p)); w.length >= 0 && w.written > w.length {
		return 0, http.ErrContentLength
	}
	if !w.committed && len(w.held)+len(p) <= HeldBytes {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	w.commit(p)
	if w.sendBody(p); w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

// commit sends the head and what is held, unless it has. Next is what the handler is about to add to that.
func (w *response) commit(next []byte) {
	if w.committed {
		return
	}
	w.committed = true
	w.conn.leavePlace()
	// Many clients read no answer until they have sent all of their request.
	if !w.closing && !w.fullDuplex && !w.body.discard() || w.body.expects && !w.body.ended() || w.conn.server.turnsAway.Load() {
		w.closing = true
	}
	if !w.typed && len(w.held)+len(next) > 0 {
		const sniffedBytes = 512
		w.addHeader("Content-Type", http.DetectContentType(append(w.held, next[:min(len(next), sniffedBytes)]...)))
	}
	w.addHeader("Date", date())
	w.addFraming()
	w.head = append(w.head, "\r\n"...)
	w.send(w.head)
	w.sendBody(w.held)
}

// addFraming says where the body ends, and whether the connection does.
func (w *response) addFraming() {
	old := w.request.ProtoMinor == 0
	switch {
	case !w.allowsBody():
	case w.length >= 0:
		w.head = append(strconv.AppendInt(append(w.head, "Content-Length: "...), w.length, 10), "\r\n"...)
	case w.request.Method == http.MethodHead:
	case old:
		w.closing = true
	default:
		w.chunked = true
		w.addHeader("Transfer-Encoding", "chunked")
	}
	if w.closing && !old {
		w.addHeader("Connection", "close")
	} else if !w.closing && old {
		w.addHeader("Connection", "keep-alive")
	}
}

func (w *response) sendBody(p []byte) {
	switch {
	case len(p) == 0 || w.request.Method == http.MethodHead:
	case w.chunked:
		w.head = append(strconv.AppendInt(w.head[:0], int64(len(p)), 16), "\r\n"...)
		w.send(w.head)
		w.send(p)
		w.send(w.head[len(w.head)-2:])
	default:
		w.send(p)
	}
}

func (w *response) send(p []byte) {
	if w.err != nil {
		return
	}
	if w.out == nil {
		w.out = writers.Get().(*bufio.Writer)
		w.out.Reset(w.conn.stream)
	}
	if _, w.err = w.out.Write(p); w.err != nil {
		w.conn.abandon()
	}
}

// FlushError is for http.ResponseController, as are the three methods after it.
func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.commit(nil)
	if w.out != nil {
		if w.err = w.out.Flush(); w.err != nil {
			w.conn.abandon()
		}
		w.out.Reset(nil)
		writers.Put(w.out)
		w.out = nil
	}
	return w.err
}

func (w *response) SetReadDeadline(t time.Time) error { return w.conn.socket.SetReadDeadline(t) }

func (w *response) SetWriteDeadline(t time.Time) error { return w.conn.socket.SetWriteDeadline(t) }

func (w *response) EnableFullDuplex() error {
	w.fullDuplex = true
	return nil
}

// finish ends the answer, and gives w up.
// It reports whether another request may follow, and whether the client may still be sending this one.
func (w *response) finish() (reusable, unread bool) {
	w.WriteHeader(http.StatusOK)
	bodiless := w.request.Method == http.MethodHead || !w.allowsBody()
	if !w.committed && w.length < 0 && (!bodiless || w.written > 0) {
		w.length = w.written
	}
	w.commit(nil)
	if w.chunked {
		w.head = append(w.head[:0], "0\r\n\r\n"...)
		w.send(w.head)
	}
	whole := w.FlushError() == nil && (bodiless || w.length < 0 || w.written == w.length)
	reusable = whole && !w.closing && w.body.discard()
	unread = w.err == nil && !w.body.ended() && !w.conn.ended
	w.conn.watch(false)
	w.body.closed = true
	if cap(w.head) <= maxKeptHeadBytes && len(w.fields) <= maxKeptFields {
		clear(w.fields)
		clear(w.header)
		*w = response{fields: w.fields, header: w.header, head: w.head, held: w.held[:0]}
		responses.Put(w)
	}
	return reusable, unread
}

type formattedSecond struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[formattedSecond]

func date() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &formattedSecond{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
