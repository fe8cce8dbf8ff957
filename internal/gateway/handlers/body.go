package handlers

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

// This file is the only reader of a call's body. A body has arrived whole before anything is decided by it, or passed on to another region.

const (
	maxBodyBytes, maxCommitBodyBytes = 4 << 20, 32 << 20
	// bodyCopies is how many times a body is in memory: as JSON, decoded, and in the message to the nodes.
	bodyCopies = 3
	// Each bodyStepBytes of a body must arrive within bodyStepTime, as memory is held for all of it meanwhile.
	bodyStepBytes, bodyStepTime = 64 << 10, 30 * time.Second
)

// memoryFor returns the reservation for a call. A repository's admins have a share of their own, so they can block one whose clients have used up theirs.
func (s *Server) memoryFor(c *call, r route) admission.Reservation {
	if c.administers(r) {
		return s.Memory.ForHolder("admins of "+c.repo, c.token.Holder())
	}
	return s.Memory.ForHolder(c.repo, c.token.Holder()).AsRead(c.Method == http.MethodGet)
}

// receive reads the body into c.body, and counts it in c.held. It then checks the caller's rights again.
func (s *Server) receive(c *call, r route) error {
	if c.ContentLength == 0 {
		return nil
	}
	limit, why := int64(maxBodyBytes), ""
	if r.takes.body && r.path == repoPath+"/-/commits" {
		limit = maxCommitBodyBytes
	}
	if fits := s.Memory.Limit() / bodyCopies; fits < limit && c.ContentLength <= limit { // To say busy would have it sent again for ever.
		limit, why = fits, ", which is all that this gateway's limits.request_memory_bytes allows"
	}
	text, err := c.readBody(limit)
	switch _, large := errors.AsType[*http.MaxBytesError](err); {
	case large:
		return problem(http.StatusRequestEntityTooLarge, "the body is larger than %d bytes%s", limit, why)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return problem(http.StatusRequestTimeout, "the body came too slowly: each %d bytes may take %v, within limits.request_time", bodyStepBytes, bodyStepTime)
	case errors.Is(err, admission.ErrBusy):
		return err
	case err != nil:
		return invalid("reading the body: %v", err)
	}
	c.body = bytes.TrimSpace(text)
	return c.checkRights()
}

// readBody pays for a known length at once, so that a body which is let in is not refused halfway.
func (c *call) readBody(limit int64) ([]byte, error) {
	if c.ContentLength > limit {
		return nil, &http.MaxBytesError{Limit: limit}
	}
	known := max(c.ContentLength, 0)
	if err := c.held.Take(bodyCopies * known); err != nil {
		return nil, err
	}
	c.invited = true
	text := bytes.NewBuffer(make([]byte, 0, known+bytes.MinRead))
	deadlines, record := http.NewResponseController(c.w), request.From(c.Context())
	from := &metered{from: http.MaxBytesReader(c.w, c.Body, limit), record: record, held: c.held, paid: known > 0}
	for {
		_ = deadlines.SetReadDeadline(time.Now().Add(record.ReadTime(bodyStepTime)))
		n, err := text.ReadFrom(io.LimitReader(from, bodyStepBytes))
		if err != nil {
			return nil, err
		}
		if n < bodyStepBytes {
			_ = deadlines.SetReadDeadline(time.Time{})
			return text.Bytes(), nil
		}
	}
}

// metered is a body whose bytes earn their request time, and cost it memory unless that is paid.
type metered struct {
	from   io.Reader
	record *request.Request
	held   *admission.Reservation
	paid   bool
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	if m.record.Received(n); n > 0 && !m.paid {
		err = cmp.Or(m.held.Take(bodyCopies*int64(n)), err)
	}
	return n, err
}

// discardBody lets a known client finish sending. Many read no answer before that, and would see only a broken connection.
func (c *call) discardBody() {
	if c.token == nil || c.ContentLength == 0 || c.body != nil || c.Header.Get("Expect") != "" && !c.invited {
		return
	}
	deadlines := http.NewResponseController(c.w)
	_ = deadlines.SetReadDeadline(time.Now().Add(gateway.DrainTime))
	if _, err := io.Copy(io.Discard, c.Body); err == nil { // Otherwise the connection is closed after the answer.
		_ = deadlines.SetReadDeadline(time.Time{})
	}
}
