// Package sender ties a write to the client who asked for it, so that it cannot apply once that client has moved on (rules 26 and 27).
//
// Invariants:
//   - A write is submitted only if its client is still connected, and still has its rights, after the position that it names was read.
//     So whatever the client does once it has given up comes after that position.
//   - A request names one position for each repository. Only its own writes move that, or a new look while it is young.
package sender

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/gateway/connlimit"
	"quorate/internal/protocol/pb"
)

// youngFor is how long a request may look at a repository anew. Its first look is often a cached one from just before it came, and
// would have it overtaken by the very write that its client saw. A client that is known to have gone stops it at any age. This limit
// is for one that a proxy or a cut hides: it has hardly given up, sent the write again and undone it within that time.
const youngFor = time.Second

// ErrGone ends a request whose client has closed its connection.
var ErrGone = errors.New("the client has gone, so its write was not made")

// Sender is the client of one request. The zero value stands for the gateway itself.
type Sender struct {
	// Conn, unless nil, is the request's context, which also leads to the client's socket.
	Conn context.Context //nolint:containedctx // A Sender ends with its request.
	// Recheck, unless nil, checks the client's rights again, and returns the credential by which it has them now.
	Recheck func() (*pb.Credential, error)
	// Sent, unless it is zero, is when a follower passed the request on. It counts as having arrived then.
	Sent time.Time
	// ChoseOldValues says that the values which its updates expect are the client's, and not what the gateway has read.
	ChoseOldValues bool

	mu   sync.Mutex
	seen []sighting
	room [1]sighting
}

// sighting is the position that a request's writes to one repository name.
type sighting struct {
	repo     string
	position uint64
	// at is when the request first looked, or zero if the position is not to be renewed.
	at time.Time
	// waited is for how long the request had been here by then.
	waited time.Duration
}

func (s *sighting) isYoung() bool { return !s.at.IsZero() && s.waited+time.Since(s.at) < youngFor }

// Stands returns the credentials of a write that may be submitted now.
func (s *Sender) Stands() (credentials []*pb.Credential, _ error) {
	if s.Recheck != nil {
		credential, err := s.Recheck()
		if err != nil {
			return nil, err
		} else if credential != nil {
			credentials = append(credentials, credential)
		}
	}
	// HTTP/2 and SSH can end one request and keep the connection, which only the context shows.
	if s.Conn != nil && (s.Conn.Err() != nil || connlimit.HasLeft(s.Conn)) {
		return nil, ErrGone
	}
	return credentials, nil
}

// with calls fn with a repository's sighting, and says whether that is new.
func (s *Sender) with(repo string, fn func(_ *sighting, isNew bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.seen, func(seen sighting) bool { return seen.repo == repo })
	if i >= 0 {
		fn(&s.seen[i], false)
		return
	}
	if s.seen == nil {
		s.seen = s.room[:0]
	}
	s.seen = append(s.seen, sighting{repo: repo})
	fn(&s.seen[len(s.seen)-1], true)
}

// Saw takes note that the gateway has read a repository at a position. It counts if it is the first, or the request is young.
func (s *Sender) Saw(repo string, position uint64) {
	s.with(repo, func(seen *sighting, isNew bool) {
		if isNew {
			seen.position, seen.at = position, time.Now()
			if s.Conn != nil {
				seen.waited = connlimit.SilentFor(s.Conn)
			}
			if !s.Sent.IsZero() {
				seen.waited = max(seen.waited, seen.at.Sub(s.Sent))
			}
		} else if seen.isYoung() {
			seen.position = position
		}
	})
}

// Fix has the request's writes to a repository name a position, whatever it has seen or sees.
func (s *Sender) Fix(repo string, position uint64) {
	s.with(repo, func(seen *sighting, _ bool) { *seen = sighting{repo: repo, position: position} })
}

// Wrote takes note of a write of the request's own. Nothing had overtaken that, and it must not overtake the next.
func (s *Sender) Wrote(repo string, position uint64) {
	s.with(repo, func(seen *sighting, _ bool) { seen.position = max(seen.position, position) })
}

// Sighting is what a request knows of a repository.
type Sighting struct {
	Position uint64
	// Renewable says that a new look would count.
	Renewable bool
	// Arrived, unless it is zero, is when the request reached this machine or left a follower, and Waited how long after that Position was read.
	Arrived time.Time
	Waited  time.Duration
}

// Seen returns false if the request has not looked at a repository.
func (s *Sender) Seen(repo string) (_ Sighting, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.seen {
		if seen := &s.seen[i]; seen.repo == repo {
			return Sighting{seen.position, seen.isYoung(), seen.at.Add(-seen.waited), seen.waited}, true
		}
	}
	return Sighting{}, false
}
