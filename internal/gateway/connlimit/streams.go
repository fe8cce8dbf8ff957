package connlimit

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// stream is a request on an HTTP/2 connection. The first takes its connection's place in the limit, and each further one another.
type stream struct {
	place

	mu sync.Mutex
	// control is nil once the handler has returned, after which it must not be used.
	control *http.ResponseController
}

// Streams has the requests of HTTP/2 count against the limit of their connection's listener, each for its own holder.
// A stream never waits for room, as nothing would bound the streams that wait.
func Streams(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			next.ServeHTTP(w, r)
			return
		}
		c := r.Context().Value(contextKey{}).(*place).conn
		s := &stream{control: http.NewResponseController(w)}
		s.place = place{conn: c, stream: s}
		if !c.listener.admitStream(s) {
			w.Header().Set("Retry-After", "1")
			http.Error(w, "busy: this gateway has as many requests as limits.max_connections allows", http.StatusServiceUnavailable)
			return
		}
		defer s.end()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), contextKey{}, &s.place)))
	})
}

// admitStream counts s, in the place of another if need be. It reports false if there is no room and none may be closed.
func (l *listener) admitStream(s *stream) bool {
	for !l.admit(&s.place) {
		if !l.makeRoom(l.limit, 0) { // A stream says who it is as it begins, so it needs no grace.
			return false
		}
	}
	return true
}

func (s *stream) end() {
	s.conn.listener.release(&s.place)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control = nil
}

// reset fails the request's reads and writes, and cancels its context.
// That needs a frame to be sent, so a client that reads nothing loses its connection.
func (s *stream) reset() {
	s.whileRunning(func() {
		past := time.Unix(1, 0)
		_, _ = s.control.SetReadDeadline(past), s.control.SetWriteDeadline(past) // A stream has both.
	})
	time.AfterFunc(stallTime, func() { s.whileRunning(func() { s.conn.Close() }) })
}

func (s *stream) whileRunning(fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.control != nil {
		fn()
	}
}
