// Package gateway holds what the parts of a gateway share. A gateway speaks
// Git to clients and takes every write to the cluster. It keeps nothing that matters.
//
// A transport (githttp, gitssh) authenticates a client and makes a Session. It
// hands that to one of the Services: advertise opens a conversation, and push
// or fetch answers what follows. Package server/gateway puts them together.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/base/list"
	"quorate/internal/gateway/refs"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Git's two services.
const (
	UploadPack  = "git-upload-pack"
	ReceivePack = "git-receive-pack"
)

const (
	// Agent is how the server names itself to clients.
	Agent = "quorate"
	// SessionBytes is what a session counts for, apart from what its client sends
	// or fetches. So a bound on bytes is also one on sessions.
	SessionBytes = 32 << 10
	// DrainTime is how long a refused client may go on sending.
	DrainTime = 10 * time.Second
	// WriteBytes is how much is handed to a connection at a time.
	WriteBytes = 64 << 10
)

// WriteBuffers holds values of type *[WriteBytes]byte.
var WriteBuffers = sync.Pool{New: func() any { return new([WriteBytes]byte) }}

// Services is what a transport hands its sessions to.
type Services struct {
	// Advertise opens a conversation with either of Git's services.
	Advertise func(s *Session, service string) error
	// Push and Fetch answer one request that follows an advertisement.
	Push, Fetch func(*Session) error
	// LFSServer returns where Git LFS clients are sent, which is empty if the cluster serves them itself.
	LFSServer func(*Session) (string, error)
}

// Serve answers one request that follows an advertisement. It returns wire.ErrNoRequest if there was none.
func (v Services) Serve(s *Session, service string) error {
	if service == ReceivePack {
		return v.Push(s)
	}
	return v.Fetch(s)
}

// Session is one HTTP request or SSH command, of a client who is allowed to make it. Nothing may use it once its service has returned.
type Session struct {
	Ctx context.Context
	// Repo is the stored name. It changes with Route, if a read or a write finds that out of date.
	Repo  string
	Route Route
	// Names is nil unless the session is a client's.
	Names    *Names
	reroutes int
	// Subject is whom the client's token or key names.
	Subject string
	// Issuers made that token or key.
	Issuers []string
	// credential is that of its Grant.
	credential *pb.Credential
	V2         bool
	// Transfer says that an admin is importing or backing up, and Imports that its pushes are marked as an import's.
	Transfer, Imports bool
	// Restores says that they fill a stage for an admin of the whole cluster's restore, and Staged that their objects are in the stage.
	Restores, Staged bool
	// pushes says that its service is ReceivePack.
	pushes bool
	// Generation, unless zero, is the only one to which its pushes apply.
	Generation uint64
	// Operator says that the client is an admin of the whole cluster. No other is shown a table, or may stage one.
	Operator bool
	// Admin says that the client is an admin of the repository.
	Admin bool
	// MayWrite says that the client has the write scope, even if this session only reads.
	MayWrite bool
	// Writable is what the client's token or key confines a push to, and Prefixes what the client narrows it to, if anything.
	Writable auth.Writable
	Prefixes []string
	// Stale is nil unless the client is a reader who allows stale reads.
	Stale *StaleReads
	// Stateful says that one stream carries the whole conversation, so its end marks nothing.
	Stateful bool
	// MayBeCopy says that the client may be sending this push for the second time.
	MayBeCopy bool
	// SizeHint is the length of the input, or 0 if that is not known.
	SizeHint int64
	// Memory is what the session holds. The transport releases it.
	Memory admission.Reservation
	// Authorized is when the client's rights were last checked.
	Authorized time.Time
	// inDoubt says that they may have been taken away without this gateway's knowing.
	inDoubt bool
	Conn
	// Follows says that the cluster is a follower. It has no read lease, as its primary's writes wait for none.
	Follows bool
}

// Repeater is the Conn of a transport over which some clients send a push again by themselves.
type Repeater interface {
	// MayRepeat reports whether a client of that name may be doing so now.
	MayRepeat(agent string) bool
}

// NoteAgent takes in a name that a pusher gives itself. It has one in HTTP's header and one in the push, and users often replace the first.
func (s *Session) NoteAgent(agent string) {
	if conn, ok := s.Conn.(Repeater); ok && conn.MayRepeat(agent) {
		s.MayBeCopy = true
	}
}

// RightsHoldFor spares a request that arrives at once a second check of its rights.
const RightsHoldFor = 50 * time.Millisecond

// CheckRights is called once a request has been read. The client decides
// how long that takes, and its rights may have been taken away meanwhile.
func (s *Session) CheckRights() error {
	if s.Authorized.IsZero() || time.Since(s.Authorized) < RightsHoldFor {
		return nil
	}
	return s.Reauthorize(s)
}

// Conn is a transport's side of a session. Reads and writes fail once the client has been idle for too long, or the request is overdue.
type Conn interface {
	// A write is sent at once.
	io.ReadWriter
	// Reauthorize checks the client's credentials again, as of the request's start for their expiry, and updates Writable.
	Reauthorize(*Session) error
	// Begin promises the client an answer, unless one has begun. After it, an error can only cut the answer off.
	Begin()
	// Answer sends all, or the last part, of an answer.
	Answer(data []byte) error
	// List sends a listing as all of an answer.
	List(*refs.Listing) error
	// WarnStale says, before the answer, that it is of a position which may be stale.
	WarnStale(protocol.Position)
	// Interrupt sends message to a client that is still sending, and discards
	// the rest of its input for a while: Git reads no report until it has finished.
	Interrupt(message []byte)
}

// Authorize says why grant may not use a service of repo, or returns nil.
func Authorize(grant *auth.Grant, service, repo string) error {
	if err := protocol.ValidStoredName(repo); err != nil {
		return fmt.Errorf("%w: %w", ErrNoRepository, err)
	}
	if scope := ScopeOf(service); !grant.Allows(repo, scope) {
		return fmt.Errorf("%w: these credentials may not %s %s", auth.ErrForbidden, scope, repo)
	}
	return nil
}

// Grant gives the session what grant allows at an address, which must be the one that it already has, if any.
func (s *Session) Grant(grant *auth.Grant, service, address string) error {
	if had := cmp.Or(s.Route.Address, s.Repo); had != "" && had != address {
		return fmt.Errorf("%w: its name has just passed to another repository, so try again", ErrNoRepository)
	} else if s.Route.Address == "" {
		s.Route = s.Names.Guess(address)
	}
	if s.Route.AsStored && !grant.Allows(auth.Everything, auth.Admin) {
		return fmt.Errorf("%w: stored names need admin scope over %s", auth.ErrForbidden, auth.Everything)
	}
	route, hidden, err := s.Names.Follow(Asker{s.Ctx, grant, s.Stale != nil}, s.Route, ScopeOf(service))
	s.Route, s.Repo, s.Subject, s.Issuers, s.Authorized = route, route.Stored, grant.Subject, grant.Issuers, time.Now()
	s.MayWrite, s.credential = grant.Allows(route.Name, auth.Write), grant.Credential()
	s.Admin, s.Operator = grant.Allows(route.Name, auth.Admin), grant.Allows(auth.Everything, auth.Admin)
	if s.pushes = service == ReceivePack; s.pushes {
		s.Writable = grant.Writable(route.Name)
	}
	if err = cmp.Or(err, Authorize(grant, service, route.Name)); err == nil && hidden {
		return ErrNoRepository
	} else if err == nil && s.Transfer && service == ReceivePack {
		return route.RefuseFormer()
	}
	return err
}

// Credential returns that of the grant by which the client's rights were last checked.
func (s *Session) Credential() *pb.Credential { return s.credential }

// Name returns the repository's present name.
func (s *Session) Name() string { return cmp.Or(s.Route.Name, s.Repo) }

// ScopeOf returns what a service needs.
func ScopeOf(service string) auth.Scope {
	if service == ReceivePack {
		return auth.Write
	}
	return auth.Read
}

// CheckServed says why a repository in that state is not served to the session, or returns nil.
func (s *Session) CheckServed(state *pb.State) error {
	switch {
	case s.inDoubt && !state.GetMeta().GetSettings().GetStaleReads():
		return ErrRightsInDoubt
	case s.Route.Check(state) != nil:
		return ErrRenamed
	case !protocol.Exists(state), s.pushes && s.Route.AsStored && isCustomersStage(state.Meta):
		return ErrNoRepository
	case protocol.IsPartlyCopied(state):
		return ErrCopying
	case state.Meta.Settings.GetBlocked() && !s.Transfer:
		return ErrBlocked
	}
	return nil
}

// RepoOf returns the name of the repository at a URL's path.
func RepoOf(path string) string { return strings.TrimSuffix(strings.Trim(path, "/"), ".git") }

// ParsePrefixes reads the lists with which a pusher narrows its advertisement.
func ParsePrefixes(lists ...string) (prefixes []string, err error) {
	for _, text := range lists {
		for _, prefix := range list.Split(text) {
			if !strings.HasPrefix(prefix, "refs/") {
				return nil, wire.Error("each prefix of a narrow advertisement must start with refs/")
			}
			if strings.ContainsFunc(prefix, func(r rune) bool { return r < ' ' || r == 0x7f }) { // No header could pass it on to a primary.
				return nil, wire.Error("a prefix of a narrow advertisement has a control character, which no reference's name has")
			}
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, nil
}

// SendListing gathers a listing's many small pieces into few writes.
func SendListing(listing *refs.Listing, send func([]byte) error) error {
	buf := WriteBuffers.Get().(*[WriteBytes]byte)
	defer WriteBuffers.Put(buf)
	used := 0
	for piece := range listing.Pieces() {
		for piece != "" {
			n := copy(buf[used:], piece)
			piece, used = piece[n:], (used+n)%WriteBytes
			if used == 0 {
				if err := send(buf[:]); err != nil {
					return err
				}
			}
		}
	}
	return send(buf[:used])
}

// isCustomersStage is for the operator's restore. The owner of the stored name could put a stage of its own in the place of the operator's.
func isCustomersStage(meta *pb.Meta) bool {
	owner := protocol.OriginOfStage(meta).Owner
	return owner != "" && owner != protocol.OperatorsStage
}
