// Package lfs serves Git LFS: the batch API with its basic transfers, and the locking API.
//
// A file's bytes are in a bucket that all gateways share. Whether a repository has the file is a row in one of its tables.
//
// Invariants:
//   - A row is written only once its file is durable, and has been found to match its id.
//   - A file is served only through a row, and a row can name only a file of its own family.
//   - A file's key has a random part, so deleting a file that no row names cannot race with a new upload of the same bytes.
//     Only a restore brings a row back for such a key, and condemned.go says what keeps its file from being deleted.
//   - A file is confirmed or deleted only in the store that has the cluster's mark.
package lfs

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/tables"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// MediaType is that of every request and answer but a file.
	MediaType = "application/vnd.git-lfs+json"
	// maxRequestBytes holds a batch of tables.MaxKeys files several times over.
	maxRequestBytes = 1 << 20
)

// Service answers the calls of Git LFS. It is safe for concurrent use.
type Service struct {
	Cluster router.Cluster
	Tables  *tables.Tables
	Store   *Store
	Limits  *config.Limits
	Tenancy *tenancy.Limits
	// Level returns the cluster's.
	Level func() uint32
	// EachRepo is handlers.Server.EachRepo.
	EachRepo func(ctx context.Context, each func(name string, _ protocol.Position)) error
	// EachFork is handlers.Server.EachFork.
	EachFork func(ctx context.Context, family string, each func(name string, state *pb.State)) error
	// RenamedRelatives, unless nil, is that of handlers.Server.
	RenamedRelatives func(ctx context.Context, stored, name string) ([]string, error)
	// PassOn has the primary region answer a call, unless this region can, and reports whether it did.
	PassOn func(c *Call, writes bool) (answered bool, _ error)

	secrets secrets
}

// Call is a request of a client who may read the repository.
type Call struct {
	Ctx     context.Context
	Request *http.Request
	// Body and Answer are held to the request's deadlines.
	Body   io.Reader
	Answer http.ResponseWriter
	// Content is what has been read of Body, which is all of it unless the call is an upload.
	Content []byte
	// Repo is the stored name, which Route has led to.
	Repo  string
	Route gateway.Route
	// Base is the URL by which the client knows the repository's LFS server, and Path what follows that and a slash.
	Base   *url.URL
	Path   string
	Memory *admission.Reservation
	// Transfer says that an admin is importing, saving or restoring, which no block and no quota stops.
	Transfer bool
	// Authorize checks, as of now, that the client has a scope over Repo.
	Authorize func(auth.Scope) (*auth.Token, error)

	scope auth.Scope
	token *auth.Token
	meta  *pb.Meta
	// digest is that of the references, as of meta.
	digest []byte
	// opened is a time from before meta was read.
	opened time.Time
}

// Recheck checks again that the client has the scope that its call needs. Its rights may have ended while it was sending or waiting.
func (c *Call) Recheck() (err error) {
	c.token, err = c.Authorize(c.scope)
	return err
}

// Refusal is an error of the client's that has a status of its own.
type Refusal struct {
	Status  int    `json:"-"`
	Message string `json:"message"`
	// Lock is the one that is in the way of another.
	Lock *Lock `json:"lock,omitempty"`
}

func (r *Refusal) Error() string { return r.Message }

// Unwrap makes it the client's fault.
func (r *Refusal) Unwrap() error { return wire.Error(r.Message) }

func refuse(status int, format string, args ...any) *Refusal {
	return &Refusal{Status: status, Message: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) *Refusal {
	return refuse(http.StatusUnprocessableEntity, format, args...)
}

// Serve answers a call, unless it returns an error.
func (s *Service) Serve(c *Call) error {
	area, rest, _ := strings.Cut(c.Path, "/")
	lockID, unlocks := strings.CutSuffix(rest, "/unlock")
	switch call := c.Request.Method + " " + area; {
	case c.Path == "": // A follower asks this, to learn whether clients are sent to another server.
		c.Answer.WriteHeader(http.StatusNoContent)
		return nil
	case call == "GET admin" && c.Transfer:
		return s.serveAdmin(c)
	case c.Request.Method == http.MethodPost && c.Path == types.LFSEraseCall && c.Transfer:
		return s.erase(c)
	case call == "POST objects" && rest == "batch":
		s.chooseLoginHeader(c)
		return withRequest(s, c, s.batch)
	case call == "GET objects", call == "HEAD objects":
		return s.here(c, auth.Read, func() error { return s.download(c, rest) })
	case call == "PUT objects":
		return s.here(c, auth.Write, func() error { return s.upload(c, rest) })
	case call == "GET locks" && rest == "":
		return s.here(c, auth.Read, func() error { return s.listLocks(c) })
	case call == "POST locks" && rest == "":
		return withRequest(s, c, s.lock)
	case call == "POST locks" && rest == "verify":
		return withRequest(s, c, s.verifyLocks)
	case call == "POST locks" && unlocks:
		return withRequest(s, c, func(c *Call, r unlockRequest) error { return s.unlock(c, lockID, r) })
	}
	return errNoCall
}

var errNoCall = refuse(http.StatusNotFound, "Git LFS has no such call")

// scoped is the body of a request, which says what the request needs.
type scoped interface{ scope() auth.Scope }

// withRequest reads a call's JSON, and has handle answer it.
func withRequest[R scoped](s *Service, c *Call, handle func(*Call, R) error) error {
	var request R
	if err := c.decode(&request); err != nil {
		return err
	}
	return s.here(c, request.scope(), func() error { return handle(c, request) })
}

func (c *Call) decode(request any) error {
	var text bytes.Buffer
	if size, err := io.Copy(gateway.Charged{To: &text, Memory: c.Memory}, io.LimitReader(c.Body, maxRequestBytes+1)); err != nil {
		return err
	} else if size > maxRequestBytes {
		return refuse(http.StatusRequestEntityTooLarge, "a request may have at most %d bytes", maxRequestBytes)
	}
	c.Content = text.Bytes()
	if err := json.Unmarshal(c.Content, request); err != nil {
		return invalid("the body is not the JSON that this call takes: %v", err)
	}
	return nil
}

// here calls answer if the client has a scope, the repository is served, and this is the region to answer.
func (s *Service) here(c *Call, scope auth.Scope, answer func() error) error {
	c.scope = scope
	if err := c.Recheck(); err != nil {
		return err
	}
	if answered, err := s.PassOn(c, scope != auth.Read); answered || err != nil {
		return err
	}
	if err := s.open(c); err != nil {
		return err
	}
	// The files of a long import or restore must not go to a repository that has taken the name meanwhile.
	if meant, _ := types.GenerationIn(c.Request.Header); c.Transfer && meant != 0 && meant != c.meta.Generation {
		return gateway.ErrNoRepository
	}
	return answer()
}

// open reads what the repository is now.
func (s *Service) open(c *Call) error {
	c.opened = time.Now()
	state, _, err := router.Current(c.Ctx, s.Cluster, c.Repo)
	switch {
	case err != nil:
		return err
	case c.Route.Check(state) != nil:
		return gateway.ErrRenamed
	case !protocol.Exists(state):
		return gateway.ErrNoRepository
	case state.Meta.Settings.GetBlocked() && !c.Transfer:
		return gateway.ErrBlocked
	}
	c.meta, c.digest = state.Meta, state.Digest
	return nil
}

var errReadOnly = refuse(http.StatusForbidden, "the repository is read-only")

// isReadOnly spares a restore, which only brings the files of rows that are there.
func (c *Call) isReadOnly() bool { return c.meta.Settings.GetReadOnly() && !c.Transfer }

func (c *Call) table(ref string) tables.Table {
	return tables.Table{Repo: c.Repo, Generation: c.meta.Generation, Ref: ref, Name: c.Route.PushName()}
}

// upkeep returns the table of files for writes that add no file, which a block or read-only does not stop.
func (c *Call) upkeep() tables.Table {
	t := c.table(protocol.LFSFilesRef)
	t.Upkeep = true
	return t
}

func (c *Call) isOperator() bool { return c.token.Allows(auth.Everything, auth.Admin) }

// restores reports whether the call brings back the files of a backup, as they were.
func (c *Call) restores() bool {
	return c.Transfer && c.token != nil && c.isOperator() && c.Request.Header.Get(types.TransferHeader) != types.TransferAsImport
}

func (c *Call) reply(status int, body any) error {
	c.Answer.Header().Set("Content-Type", MediaType)
	c.Answer.WriteHeader(status)
	_ = json.NewEncoder(c.Answer).Encode(body) // A client that has gone is told nothing.
	return nil
}

// decodeRow reads a row that a gateway has written. Only an admin's restore could have stored any other.
func decodeRow[T any](text []byte) (row T, _ error) {
	if err := json.Unmarshal(text, &row); err != nil {
		return row, errors.Join(errBadRow, err)
	}
	return row, nil
}

var errBadRow = errors.New("a row of the repository's tables for Git LFS is not valid")

func encodeRow(row any) []byte {
	text, _ := json.Marshal(row) // Rows have only strings, numbers and times.
	return text
}
