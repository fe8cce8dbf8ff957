package auth

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"quorate/internal/consensus/protocol"
)

// Scope is how much may be done. Each includes those before it.
type Scope string

// The scopes.
const (
	Read  Scope = "read"
	Write Scope = "write"
	Admin Scope = "admin"
)

func (s Scope) rank() int {
	switch s {
	case Read:
		return 1
	case Write:
		return 2
	case Admin:
		return 3
	}
	return 0
}

// Everything is the glob of all repositories. Admin of it is admin of the cluster.
const Everything = "*"

// Grant is what a token or an SSH key allows.
type Grant struct {
	// Subject is recorded as the pusher.
	Subject string `json:"subject"`
	// Repo is a glob, in which * matches any run of characters.
	Repo  string `json:"repo"`
	Scope Scope  `json:"scope"`
}

// Allows reports whether g has scope over repo. If repo is itself a glob, it
// reports whether g has scope over all that it matches, since only a * matches a *.
func (g *Grant) Allows(repo string, scope Scope) bool {
	return g.Scope.rank() >= scope.rank() && protocol.Glob(g.Repo, repo)
}

const maxSubjectBytes = 200

func (g *Grant) check() error {
	switch {
	case g.Scope.rank() == 0:
		return fmt.Errorf("%w: scope must be read, write or admin", ErrInvalid)
	case protocol.ValidRepoName(strings.ReplaceAll(g.Repo, "*", "x")) != nil:
		return fmt.Errorf("%w: repo must be a repository's name, with * for any run of characters", ErrInvalid)
	case !validSubject(g.Subject):
		return fmt.Errorf("%w: subject must be 1 to %d bytes of printable text", ErrInvalid, maxSubjectBytes)
	}
	return nil
}

func validSubject(s string) bool {
	return s != "" && len(s) <= maxSubjectBytes && utf8.ValidString(s) &&
		!strings.ContainsFunc(s, func(c rune) bool { return !unicode.IsPrint(c) })
}

// Errors wrap one of these, and are fit to show to the client.
var (
	ErrUnauthenticated = errors.New("authentication failed")
	ErrForbidden       = errors.New("forbidden")
	ErrInvalid         = errors.New("invalid request")
	ErrNotFound        = errors.New("not found")
)

// Table is a set of rows kept in control, and cached by each gateway so that
// Get and All never block. Put and Delete return once the cache shows them.
type Table[T any] interface {
	Get(key string) (T, bool)
	All() map[string]T
	Put(ctx context.Context, key string, row T) error
	Delete(ctx context.Context, key string) error
}

// Tables is what gateways share about access.
type Tables struct {
	Keys    Table[SigningKey]
	Revoked Table[Revocation]
	SSHKeys Table[SSHKey]
}
