//go:build ignore

package express

import (
	"bufio"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// writers are shared, so that only an answer that is being sent holds one.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// response implements http.ResponseWriter, and what an http.ResponseController needs.
// Its writer keeps the first error, which Flush returns.
type response struct {
	conn   *conn
	header http.Header
	// out is nil until the head is written, and after a flush.
	out   *bufio.Writer
	begun bool
	// left is what the Content-Length still promises, unless the answer is chunked.
	left     int64
	chunked  bool
	last     bool
	deadline time.Time
	err      error
}

func (w *response) Header() http.Header { return w.header }

func (w *response) writer() *bufio.Writer {
	if w.out == nil {
		w.out = writers.Get().(*bufio.Writer)
		w.out.Reset((*sender)(w))
	}
	return w.out
}

func (w *response) WriteHeader(status int) {
	if w.begun {
		return
	}
	length, err := strconv.ParseUint(w.header.Get("Content-Length"), 10, 63)
	w.begun, w.left, w.chunked, w.last = true, int64(length), err != nil, w.conn.stopping.Load()
	out := w.writer()
	b := strconv.AppendInt(append(out.AvailableBuffer(), protocol+" "...), int64(status), 10)
	b = append(append(append(b, ' '), http.StatusText(status)...), dateLine()...)
	if w.chunked {
		delete(w.header, "Content-Length")
		b = append(b, "Transfer-Encoding: chunked\r\n"...)
	}
	if w.last {
		b = append(b, "Connection: close\r\n"...)
	}
	for name, values := range w.header {
		for _, value := range values {
			if !printable(value) {
				value = oneLine.Replace(value)
			}
			b = append(append(append(append(b, name...), ": "...), value...), "\r\n"...)
		}
	}
	_, _ = out.Write(append(b, "\r\n"...))
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (w *response) Write(p []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.chunked {
		return httputil.NewChunkedWriter(w.writer()).Write(p)
	}
	if int64(len(p)) > w.left {
		return 0, http.ErrContentLength
	}
	w.left -= int64(len(p))
	return w.writer().Write(p)
}

func (w *response) FlushError() error {
	if w.WriteHeader(http.StatusOK); w.out != nil {
		_ = w.out.Flush()
		w.release()
	}
	return w.err
}

func (w *response) release() {
	if w.out != nil {
		w.out.Reset(nil)
		writers.Put(w.out)
		w.out = nil
	}
}

func (w *response) SetWriteDeadline(at time.Time) error {
	w.deadline = at
	return nil
}

// SetReadDeadline has nothing to do, as the request has arrived.
func (*response) SetReadDeadline(time.Time) error { return nil }

// EnableFullDuplex has nothing to do either.
func (*response) EnableFullDuplex() error { return nil }

// finish sends the rest, and reports whether another answer may follow.
func (w *response) finish() bool {
	if w.WriteHeader(http.StatusOK); w.chunked {
		_, _ = w.writer().WriteString("0\r\n\r\n")
	}
	return w.FlushError() == nil && w.left == 0 && !w.last
}

func (w *response) reset() {
	w.release()
	clear(w.header)
	*w = response{conn: w.conn, header: w.header}
}

// sender writes a response to its socket, until that has failed once.
type sender response

func (s *sender) Write(p []byte) (n int, _ error) {
	if s.err == nil {
		s.conn.writes.move(s.deadline)
		if n, s.err = s.conn.socket.Write(p); s.err != nil {
			s.conn.cancel()
		}
	}
	return n, s.err
}

type date struct {
	unix int64
	line string
}

var lastDate atomic.Pointer[date]

// dateLine ends the status line, and adds the Date field.
func dateLine() string {
	now, d := time.Now(), lastDate.Load()
	if d == nil || d.unix != now.Unix() {
		d = &date{now.Unix(), "\r\nDate: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(d)
	}
	return d.line
}
