package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"quorate/internal/base/list"
	"quorate/internal/base/visible"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Scope is how much may be done. Read, Write, Create and Admin each include those before them.
type Scope string

// The scopes.
const (
	Read  Scope = "read"
	Write Scope = "write"
	// Create makes, forks and deletes repositories, tightens their settings and makes tokens. It lifts no restriction.
	Create Scope = "create"
	Admin  Scope = "admin"
	// Status reads the cluster's status, and nothing of any repository. Only Admin includes it.
	Status Scope = "status"
)

func (s Scope) includes(other Scope) bool {
	switch other {
	case Read:
		return s == Read || s.includes(Write)
	case Write:
		return s == Write || s.includes(Create)
	case Create, Admin, Status:
		return s == other || s == Admin
	}
	return false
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
	// Refs goes with the write scope.
	Refs Writable `json:"refs,omitzero"`
	// Also has what is allowed over other globs.
	Also []Permission `json:"also,omitempty"`
	// Issuers are the subjects of the tokens by which the grant was made, from the first admin's down.
	// An admin may name any subject, so these say whose word it is. Access sets them.
	Issuers []string `json:"issued_by,omitempty"`
	// only, unless nil, ends the grant with one repository.
	only *RepoID
	// credential is set once a client's token or key has been verified. A forge's user has none.
	credential *pb.Credential
}

// RepoID tells a repository from any other that has its name, before or after it. No rename, undelete or restore changes it.
type RepoID struct {
	Stored    string `json:"stored"`
	StorageID uint64 `json:"storage"`
}

// RepoIDOf returns that of the repository in the row with a stored name.
func RepoIDOf(stored string, meta *pb.Meta) *RepoID {
	return &RepoID{stored, meta.GetStorageId()}
}

// Only returns the one repository that g is for, or nil if g goes by names alone.
func (g *Grant) Only() *RepoID { return g.only }

// IsFor reports whether g may be used on the row with a stored name. Allows must say so too.
func (g *Grant) IsFor(stored string, meta *pb.Meta) bool {
	return g.only == nil || *g.only == *RepoIDOf(stored, meta)
}

// Credential returns what the replicas need to tell that the grant has been revoked, or nil.
func (g *Grant) Credential() *pb.Credential { return g.credential }

// Permission is a scope over the repositories that a glob matches.
type Permission struct {
	Repo  string   `json:"repo"`
	Scope Scope    `json:"scope"`
	Refs  Writable `json:"refs,omitzero"`
}

// Permissions returns all that g allows.
func (g *Grant) Permissions() []Permission {
	return append([]Permission{{g.Repo, g.Scope, g.Refs}}, g.Also...)
}

func (p Permission) allows(repo string, scope Scope) bool {
	// A stage is for its target's admins. Only the token that a webhook is given names one.
	if target, isStage := protocol.CutStage(repo); isStage && p.Repo != repo {
		repo, scope = target, Admin
	}
	// So is a fork of unsent pushes, which no later block or hiding of its parent reaches.
	if parent, isUnsent := protocol.CutUnsent(repo); isUnsent {
		repo, scope = parent, Admin
	}
	return p.Scope.includes(scope) && protocol.Glob(p.Repo, repo)
}

// Allows reports whether g has scope over repo. If repo is itself a glob, it
// reports whether g has scope over all that it matches, since only a * matches a *.
func (g *Grant) Allows(repo string, scope Scope) bool {
	return Permission{Repo: g.Repo, Scope: g.Scope}.allows(repo, scope) ||
		slices.ContainsFunc(g.Also, func(p Permission) bool { return p.allows(repo, scope) })
}

// AllowsAny reports whether g has scope over some repository.
func (g *Grant) AllowsAny(scope Scope) bool {
	return slices.ContainsFunc(g.Permissions(), func(p Permission) bool { return p.Scope.includes(scope) })
}

// Writable returns what g may write in repo.
func (g *Grant) Writable(repo string) Writable {
	all := Writable{}
	for _, p := range g.Permissions() {
		if !p.allows(repo, Write) {
			continue
		}
		if p.Refs == nil {
			return nil
		}
		all = append(all, p.Refs...)
	}
	return all
}

const maxSubjectBytes = 200

// ImportSuffix ends the pusher's name in a write of an import or a restore. No subject may end so.
const ImportSuffix = " (import)"

func (g *Grant) check() error {
	for _, p := range g.Permissions() {
		if !Admin.includes(p.Scope) {
			return fmt.Errorf("%w: scope must be read, write, create, admin or status", ErrInvalid)
		}
		if p.Scope == Status && p.Repo != Everything {
			return fmt.Errorf("%w: the status scope is of the whole cluster, so repo must be *", ErrInvalid)
		}
		if protocol.ValidRepoName(strings.ReplaceAll(p.Repo, "*", "x")) != nil {
			return fmt.Errorf("%w: repo must be a repository's name, with * for any run of characters, and %+q is not", ErrInvalid, p.Repo)
		}
		if err := p.Refs.validate(p.Scope); err != nil {
			return err
		}
	}
	if err := CheckSubject(g.Subject); err != nil {
		return fmt.Errorf("%w: subject %w", ErrInvalid, err)
	}
	return nil
}

// checkTyped is check for a new grant. Git would allow a list of references as one name, which would then match nothing.
func (g *Grant) checkTyped() error {
	for _, p := range g.Permissions() {
		if i := slices.IndexFunc(p.Refs, list.IsRefs); i >= 0 {
			return fmt.Errorf("%w: refs has %+q, which looks like a list: give each by itself", ErrInvalid, p.Refs[i])
		}
	}
	return g.check()
}

// CheckSubject returns an error, worded to follow the name of a field, unless s may name a pusher.
func CheckSubject(s string) error {
	switch {
	case s == "" || len(s) > maxSubjectBytes || !utf8.ValidString(s):
		return fmt.Errorf("must be 1 to %d bytes of printable text", maxSubjectBytes)
	case strings.HasSuffix(s, ImportSuffix):
		return fmt.Errorf("may not end in %q", ImportSuffix)
	}
	return visible.Check(s)
}

// Errors wrap one of these, and are fit to show to the client.
var (
	ErrUnauthenticated = errors.New("authentication failed")
	ErrForbidden       = errors.New("forbidden")
	ErrInvalid         = errors.New("invalid request")
	ErrConflict        = errors.New("conflict")
	ErrNotFound        = errors.New("not found")
)

// ErrMayBeNew refuses a credential that the gateway does not know, while it may have missed the change that added it.
var ErrMayBeNew = errors.New("too few nodes answer, and control is silent or may have lost data, so this gateway cannot tell whether these credentials are new; try again shortly")
