package githttp

import (
	"net/http"
	"slices"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

// Paced is a response whose writes are held to the request's deadline, and earn it time.
type Paced struct {
	http.ResponseWriter
	Request *request.Request
	// Idle is how long the client may take over each part.
	Idle time.Duration
}

// Write gives each part of data its own time, so that a slow client is not taken for an idle one.
func (p Paced) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, gateway.WriteBytes) {
		_ = http.NewResponseController(p.ResponseWriter).SetWriteDeadline(time.Now().Add(p.Request.WriteTime(p.Idle)))
		n, err := p.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
		p.Request.Sent(n)
	}
	return written, nil
}

// Unwrap is for http.ResponseController.
func (p Paced) Unwrap() http.ResponseWriter { return p.ResponseWriter }
