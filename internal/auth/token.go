package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"quorate/internal/base/cache"
	"quorate/internal/base/memory"
	"quorate/internal/protocol/pb"
)

const (
	// DefaultTTL is the life of a token that asks for none.
	DefaultTTL = 24 * time.Hour
	// MaxTTL is the life of the first admin token. No token lives longer.
	MaxTTL = 10 * 365 * 24 * time.Hour

	maxTokenBytes = 16 << 10
	maxAncestors  = 8
)

// Token is a verified token. It is shared, and nobody changes it.
type Token struct {
	Grant
	ID      string    `json:"id"`
	Expires time.Time `json:"expires"`
	// Key is the id of the key that signed it.
	Key string `json:"key"`
	// InspectsPush says that its reads see the push that is held under its ID.
	InspectsPush bool `json:"-"`
	// ForHooks says that it was made for the operator's hook scripts, so its requests are not its tenant's. No token inherits that.
	ForHooks bool `json:"-"`
	// ancestors are the tokens that it descends from. Revoking one of them revokes it.
	ancestors []string
	// makersKeys are the other keys that signed those. Retiring one of them ends it, or a leaked token could make one that outlives its key.
	makersKeys []string
	// makersAdmin has, for each of those that gave it create scope where that maker was no admin, the globs of which it was one.
	makersAdmin [][]string
}

// keys returns the ids of the keys whose retirement ends the token.
func (t *Token) keys() []string { return append(slices.Clip(t.makersKeys), t.Key) }

func (t *Token) setCredential() {
	t.credential = &pb.Credential{Names: append(slices.Clip(t.ancestors), t.ID), SigningKeys: t.keys()}
}

// Holder names the token where a gateway shares out its room. A forge's user has no token, and goes by its subject.
func (t *Token) Holder() string { return cmp.Or(t.ID, t.Subject) }

// chain returns the issuers of whatever t makes.
func (t *Token) chain() []string { return append(slices.Clip(t.Issuers), t.Subject) }

// Issued is a new token, with the text that its holder presents.
type Issued struct {
	Token
	Secret string `json:"token"`
}

type claims struct {
	jwt.RegisteredClaims
	Repo        string       `json:"repo"`
	Scope       Scope        `json:"scope"`
	Ancestors   []string     `json:"via,omitempty"`
	Keys        []string     `json:"keys,omitempty"`
	Refs        Writable     `json:"refs,omitzero"`
	Also        []Permission `json:"also,omitempty"`
	Issuers     []string     `json:"by,omitempty"`
	Push        bool         `json:"push,omitempty"`
	Hooks       bool         `json:"hooks,omitempty"`
	MakersAdmin [][]string   `json:"makers_admin,omitempty"`
	Only        *RepoID      `json:"only,omitempty"`
}

// Access checks and issues a cluster's tokens and SSH keys. It is safe for concurrent use.
type Access struct {
	// Forge, unless nil, decides on credentials that are not the cluster's. Set it before the first request.
	Forge *Forge
	// AwaitChanges returns once the tables are confirmed or in doubt, which is nearly always at once. Set it before the first request.
	AwaitChanges func()
	// InDoubt reports whether too few could be asked for AwaitChanges to have found every change. It never blocks. Set it before the first request.
	InDoubt func() bool
	// AuthorityFile has the certificates by which Proven checks a process's. Set it before the first request.
	AuthorityFile string
	// IsRegion reports whether a secret is a follower's. Refresh copies the primary's rights, and reports whether it did.
	// Either may be nil. Set them before the first request.
	IsRegion func(secret string) bool
	Refresh  func() bool

	tables   Tables
	first    ed25519.PrivateKey
	firstID  string
	verified *cache.Cache[string, verifiedToken]
	now      func() time.Time
}

// verifiedToken has a sound signature, and the name of the row that would retire its key.
type verifiedToken struct {
	*Token
	retirementRow string
}

// NewAccess returns the access of a cluster whose first signing key is in keyFile.
func NewAccess(keyFile string, tables Tables) (*Access, error) {
	first, err := readKey[ed25519.PrivateKey](keyFile)
	if err != nil {
		return nil, err
	}
	verified := cache.New(cache.Options[string, verifiedToken]{
		Bytes: memory.Table.Bytes(),
		// A token holds about as much as its text does.
		Size: func(text string, _ verifiedToken) int64 { return 2 * int64(len(text)) },
	})
	return &Access{
		AwaitChanges: func() {}, InDoubt: func() bool { return false },
		tables: tables, first: first, firstID: keyID(first), verified: verified, now: time.Now,
	}, nil
}

// UseClock has credentials expire by now, in place of this machine's clock. Call it before the first request.
func (a *Access) UseClock(now func() time.Time) { a.now = now }

// Now returns the time by which credentials expire.
func (a *Access) Now() time.Time { return a.now() }

// Verify checks a token's signature once, and its expiry and revocation every time.
func (a *Access) Verify(secret string) (*Token, error) { return a.verifyHeader("Bearer " + secret) }

// verifyHeader is Verify for the value of an Authorization header. The cache goes by that, so a request need not decode it.
func (a *Access) verifyHeader(authorization string) (*Token, error) {
	t, ok := a.verified.Get(authorization)
	if !ok {
		secret := credentialOf(authorization).Secret
		var err error
		t.Token, err = a.parse(secret)
		if errors.Is(err, errKey) && holdsToken(secret) && a.Refresh != nil && a.Refresh() { // The primary may just have added the key.
			t.Token, err = a.parse(secret)
		}
		switch {
		case errors.Is(err, errRetired):
			return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
		case errors.Is(err, errKey) && holdsToken(secret) && a.InDoubt():
			return nil, ErrMayBeNew
		case err != nil:
			return nil, foreign{fmt.Errorf("%w: %w", ErrUnauthenticated, err)}
		}
		t.retirementRow = RetirementOf(t.Key)
		if len(authorization) <= 2*len(secret) { // Long user names must not crowd out the tokens.
			a.verified.Add(strings.Clone(authorization), t)
		}
	}
	switch {
	case !a.now().Before(t.Expires):
		return nil, fmt.Errorf("%w: the token has expired", ErrUnauthenticated)
	case a.retiredBy(t.Key, t.retirementRow):
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, errRetired)
	case slices.ContainsFunc(t.makersKeys, a.retired):
		return nil, fmt.Errorf("%w: the token was made with one whose signing key is retired", ErrUnauthenticated)
	case a.revoked(t.ID) || slices.ContainsFunc(t.ancestors, a.revoked):
		return nil, fmt.Errorf("%w: the token was revoked", ErrUnauthenticated)
	}
	return t.Token, nil
}

// AsOf returns an Access that judges expiry at an earlier time, and everything else as it is now.
// It is for checking a slow request again: that may outlast its credentials, but not their revocation.
func (a *Access) AsOf(began time.Time) *Access {
	a.AwaitChanges()
	earlier := *a
	earlier.now = func() time.Time { return a.now().Add(-time.Since(began)) }
	return &earlier
}

var (
	errKey      = errors.New("the token's signing key is not of this cluster")
	errRetired  = errors.New("the token's signing key is retired")
	errNotValid = errors.New("the token is not valid")
)

// Verify checks the expiry, as it must for a cached token.
var parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())

func (a *Access) parse(secret string) (*Token, error) {
	if secret == "" || len(secret) > maxTokenBytes {
		return nil, errors.New("give a token, as the password or as a bearer token")
	}
	var c claims
	id, err := a.parseSigned(secret, &c)
	if err != nil {
		return nil, err
	} else if c.ExpiresAt == nil {
		return nil, errNotValid
	}
	grant := Grant{Subject: c.Subject, Repo: c.Repo, Scope: c.Scope, Refs: c.Refs, Also: c.Also, Issuers: c.Issuers, only: c.Only}
	if grant.Issuers == nil { // Tokens of the first version name only their issuers' ids.
		for _, id := range c.Ancestors {
			grant.Issuers = append(grant.Issuers, "token "+id)
		}
	}
	t := &Token{
		Grant: grant, ID: c.ID, Expires: c.ExpiresAt.UTC(), Key: id, InspectsPush: c.Push, ForHooks: c.Hooks,
		ancestors: c.Ancestors, makersKeys: c.Keys, makersAdmin: c.MakersAdmin,
	}
	t.setCredential()
	return t, nil
}

// parseSigned fills in the claims of a text that one of the cluster's keys has signed, and returns that key's id.
func (a *Access) parseSigned(text string, c jwt.Claims) (id string, _ error) {
	_, err := parser.ParseWithClaims(text, c, func(t *jwt.Token) (any, error) {
		id, _ = t.Header["kid"].(string)
		if key := a.key(id); key != nil {
			return key.Public(), nil
		}
		return nil, errKey
	})
	switch {
	case a.retired(id):
		return id, errRetired
	case errors.Is(err, errKey):
		return id, errKey
	case err != nil:
		return id, errNotValid
	}
	return id, nil
}

// Issue makes a token that is no wider and lives no longer than parent. A zero
// ttl is DefaultTTL, or what is left of the parent's life.
func (a *Access) Issue(parent *Token, grant Grant, ttl time.Duration) (*Issued, error) {
	if err := grant.checkTyped(); err != nil {
		return nil, err
	}
	if err := parent.delegate(&grant); err != nil {
		return nil, err
	}
	left := parent.Expires.Sub(a.now())
	switch {
	case ttl < 0:
		return nil, fmt.Errorf("%w: ttl must be positive", ErrInvalid)
	case ttl > left:
		return nil, fmt.Errorf("%w: the new token would outlive this one, which expires at %s", ErrForbidden, parent.Expires.Format(time.RFC3339))
	case len(parent.ancestors) >= maxAncestors:
		return nil, fmt.Errorf("%w: this token is the last of a chain of %d, each made by the one before", ErrForbidden, maxAncestors)
	case ttl == 0:
		ttl = DefaultTTL
	}
	return a.issue(parent, Token{Grant: grant}, ttl)
}

// IssueReader makes a token that reads one repository as parent does, under its subject, and ends with either at the latest.
// Any scope may make one, since it can neither write nor make another.
func (a *Access) IssueReader(parent *Token, repo string, only *RepoID, ttl time.Duration, forHooks bool) (*Issued, error) {
	if !parent.Allows(repo, Read) {
		return nil, fmt.Errorf("%w: this token may not read %s", ErrForbidden, repo)
	}
	return a.issue(parent, Token{Grant: Grant{Subject: parent.Subject, Repo: repo, Scope: Read, only: only}, ForHooks: forHooks}, ttl)
}

func (a *Access) issue(parent *Token, child Token, ttl time.Duration) (*Issued, error) {
	child.Issuers = parent.chain()
	// Tokens count in seconds. Rounding up gives at least the time asked for.
	expires := a.now().Add(ttl + time.Second - 1)
	if expires.After(parent.Expires) {
		expires = parent.Expires
	}
	key, err := a.signingKey(parent.Key)
	if err != nil {
		return nil, err
	}
	child.ID, child.Expires, child.ancestors = a.newID(parent, expires), expires, append(slices.Clip(parent.ancestors), parent.ID)
	child.makersKeys, child.makersAdmin = parent.makersKeys, parent.adminGlobsFor(&child.Grant)
	if keyID(key) != parent.Key {
		child.makersKeys = parent.keys()
	}
	return sign(key, child)
}

// delegate refuses a grant that t may not hand on. Only an admin chooses any subject, since a protection rule goes by that.
// What the create scope makes has its maker's subject, or that, a slash and more.
func (t *Token) delegate(grant *Grant) error {
	creates, admin := slices.ContainsFunc(t.Permissions(), func(p Permission) bool { return p.Scope == Create }), true
	for _, p := range grant.Permissions() {
		switch {
		case t.Allows(p.Repo, Admin):
		case !creates:
			return fmt.Errorf("%w: this token is not admin of all of %s", ErrForbidden, p.Repo)
		case t.Allows(p.Repo, p.Scope) && (p.Scope == Read || t.Allows(p.Repo, Create)):
			admin = false
		default:
			return fmt.Errorf("%w: this token may not give %s scope over all of %s", ErrForbidden, p.Scope, p.Repo)
		}
	}
	if !admin && grant.Subject != t.Subject && !strings.HasPrefix(grant.Subject, t.Subject+"/") {
		grant.Subject = t.Subject + "/" + grant.Subject
	}
	return grant.check()
}

// IssueForPush makes the token with which a pre-receive webhook reads a repository, and a push that is held under the token's id.
// The cluster's own webhook gets one with ForHooks.
func (a *Access) IssueForPush(repo string, only *RepoID, ttl time.Duration, forHooks bool) (*Issued, error) {
	key, err := a.ownKey()
	if err != nil {
		return nil, err
	}
	grant := Grant{Subject: "pre-receive", Repo: repo, Scope: Read, only: only}
	return sign(key, Token{Grant: grant, Expires: a.now().Add(ttl + time.Second), InspectsPush: true, ForHooks: forHooks})
}

// ownKey returns the key for credentials that no token makes. That is the newest that has spread, whoever added it, or else the oldest.
func (a *Access) ownKey() (chosen ed25519.PrivateKey, _ error) {
	for _, info := range a.Keys() {
		if key := a.key(info.ID); key != nil && (chosen == nil || a.hasSpread(info)) {
			chosen = key
		}
	}
	if chosen == nil {
		return nil, errRetired
	}
	return chosen, nil
}

// AdminToken makes an admin token for the whole cluster from the key in keyFile.
func AdminToken(keyFile string) (*Issued, error) {
	key, err := readKey[ed25519.PrivateKey](keyFile)
	if err != nil {
		return nil, err
	}
	return sign(key, Token{Grant: Grant{Subject: "admin", Repo: Everything, Scope: Admin}, Expires: time.Now().Add(MaxTTL)})
}

var (
	// tokenHeader matches the first part of every token that sign makes, and encodedHeader finds what may be one.
	tokenHeader   = regexp.MustCompile(`^\{"alg":"EdDSA","kid":"[0-9a-f]{12}"\}$`)
	encodedHeader = regexp.MustCompile(base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"EdDSA","kid":`)) + `[\w-]{20}`)
)

// holdsToken reports whether text has the start of a token anywhere in it. One that is misplaced, cut short or followed by a line's end
// does not verify, but whoever was shown it could put it right. Any key counts, since this gateway may not have heard of the newest.
func holdsToken(text string) bool {
	return slices.ContainsFunc(encodedHeader.FindAllString(text, -1), func(encoded string) bool {
		header, _ := base64.RawURLEncoding.DecodeString(encoded) // The pattern admits only what decodes.
		return tokenHeader.Match(header)
	})
}

// sign gives a token its key, and an id if it has none, and returns it with its text.
func sign(key ed25519.PrivateKey, t Token) (*Issued, error) {
	t.ID, t.Expires, t.Key = cmp.Or(t.ID, rand.Text()), t.Expires.UTC().Truncate(time.Second), keyID(key)
	t.setCredential()
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{ID: t.ID, Subject: t.Subject, ExpiresAt: jwt.NewNumericDate(t.Expires)},
		Repo:             t.Repo, Scope: t.Scope, Refs: t.Refs, Also: t.Also, Ancestors: t.ancestors, Keys: t.makersKeys, Push: t.InspectsPush, Issuers: t.Issuers,
		MakersAdmin: t.makersAdmin, Hooks: t.ForHooks, Only: t.only,
	})
	unsigned.Header = map[string]any{"alg": jwt.SigningMethodEdDSA.Alg(), "kid": t.Key}
	secret, err := unsigned.SignedString(key)
	if len(secret) > maxTokenBytes {
		return nil, fmt.Errorf("%w: the token would be over %d bytes: give fewer or shorter globs", ErrInvalid, maxTokenBytes)
	}
	return &Issued{t, secret}, err
}
