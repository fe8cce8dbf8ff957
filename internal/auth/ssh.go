package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"

	"quorate/internal/protocol/pb"
)

// SSHKey is a registered key, with all that it may do.
type SSHKey struct {
	Grant
	// PublicKey is a line of an authorized_keys file, without options.
	PublicKey string `json:"public_key"`
	// Authority says that the key signs user certificates. Each gets the grant,
	// with its first principal as the subject.
	Authority   bool   `json:"authority"`
	Fingerprint string `json:"fingerprint"`
}

// VerifySSH returns what a client's key or certificate allows. Call it again
// for each command, so that a key which was removed stops working.
func (a *Access) VerifySSH(key ssh.PublicKey) (*Grant, error) {
	cert, certified := key.(*ssh.Certificate)
	if certified {
		key = cert.SignatureKey
	}
	fingerprint := ssh.FingerprintSHA256(key)
	changes := a.keyChanges(fingerprint)
	row := allowedByAll(unreplaced(changes)[fingerprint])
	if row == nil || row.Authority != certified {
		if a.InDoubt() {
			return nil, ErrMayBeNew
		}
		return nil, foreign{fmt.Errorf("%w: the key is not registered", ErrUnauthenticated)}
	}
	row.credential = &pb.Credential{SshKey: fingerprint, SshKeyChanges: uint32(len(changes))}
	if !certified {
		return &row.Grant, nil
	}
	// The checker lets source-address through, for the server to enforce, so refuse every option here.
	if cert.CertType != ssh.UserCert || len(cert.CriticalOptions) > 0 ||
		len(cert.ValidPrincipals) == 0 || CheckSubject(cert.ValidPrincipals[0]) != nil {
		return nil, fmt.Errorf("%w: need a user certificate with a principal and no critical options", ErrUnauthenticated)
	}
	for _, names := range []Certificates{
		{Authority: row.Fingerprint, Serial: &cert.Serial}, {Authority: row.Fingerprint, KeyID: cert.KeyId}, {Key: ssh.FingerprintSHA256(cert.Key)},
	} {
		if a.revoked(names.String()) {
			return nil, fmt.Errorf("%w: the certificate was revoked", ErrUnauthenticated)
		}
		row.credential.Names = append(row.credential.Names, names.String())
	}
	row.Subject, row.Issuers = cert.ValidPrincipals[0], append(slices.Clip(row.Issuers), row.Subject)
	if err := (&ssh.CertChecker{Clock: a.now}).CheckCert(row.Subject, cert); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return &row.Grant, nil
}

// ParsePublicKey reads one line of an authorized_keys file, without options.
func ParsePublicKey(text string) (ssh.PublicKey, error) {
	key, _, options, rest, err := ssh.ParseAuthorizedKey([]byte(strings.TrimPrefix(text, "\ufeff")))
	if _, certified := key.(*ssh.Certificate); err != nil || certified || len(options) > 0 || len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("%w: public_key must be one public key, as in id_ed25519.pub", ErrInvalid)
	}
	return key, nil
}

// AddSSHKey registers a key, and returns its row. A key that is registered keeps its issuers, and what it was allowed over other globs.
func (a *Access) AddSSHKey(ctx context.Context, by *Token, row SSHKey) (SSHKey, error) {
	key, err := ParsePublicKey(row.PublicKey)
	if err != nil {
		return row, err
	}
	if err := row.checkTyped(); err != nil {
		return row, err
	}
	row.PublicKey, row.Fingerprint = authorizedKey(key), ssh.FingerprintSHA256(key)
	row.Issuers = by.chain()
	stored := row
	err = a.changeKey(ctx, row.Fingerprint, func(old *SSHKey) (*SSHKey, error) {
		if stored = row; old == nil {
			return &stored, nil
		}
		if old.Subject != row.Subject || old.Authority != row.Authority {
			return nil, fmt.Errorf("%w: the key is registered for %q, with authority=%t: to change either, remove it first", ErrConflict, old.Subject, old.Authority)
		}
		stored.Issuers = withIssuers(old.Issuers, row.Issuers)
		for _, kept := range old.Permissions() {
			if !slices.ContainsFunc(row.Permissions(), func(p Permission) bool { return p.Repo == kept.Repo }) {
				stored.Also = append(slices.Clip(stored.Also), kept)
			}
		}
		return &stored, nil
	})
	return stored, err
}

// lastChanges returns a key's unreplaced changes.
func (a *Access) lastChanges(fingerprint string) []KeyChange {
	return unreplaced(a.keyChanges(fingerprint))[fingerprint]
}

// changeKey replaces a key's changes by what edit makes of them, unless that is the same. Nil stands for a key that is not registered.
func (a *Access) changeKey(ctx context.Context, fingerprint string, edit func(old *SSHKey) (*SSHKey, error)) error {
	return a.tables.SSHKeys.Extend(ctx, fingerprint, func() (map[string]KeyChange, error) {
		last := a.lastChanges(fingerprint)
		key, err := edit(allowedByAll(last))
		if err != nil || len(last) == 1 && last[0].sameAs(key) {
			return nil, err
		}
		change := KeyChange{ID: rand.Text(), Fingerprint: fingerprint, SSHKey: key}
		for _, replaced := range last {
			change.Replaces = append(change.Replaces, replaced.ID)
		}
		return map[string]KeyChange{change.rowKey(): change}, nil
	})
}

func (k *SSHKey) sameAs(other *SSHKey) bool {
	return k.AllowsSame(other) && (k == nil || slices.Equal(k.Issuers, other.Issuers))
}

// AllowsSame reports whether two keys, of which either may be nil, have the same rights.
func (k *SSHKey) AllowsSame(other *SSHKey) bool { return k.rights() == other.rights() }

// Certificates names SSH certificates as OpenSSH's revocation lists do: by an authority's
// fingerprint with a serial number or a key id, or else by the fingerprint of the key that they certify.
type Certificates struct {
	Authority string  `json:"authority,omitempty"`
	Serial    *uint64 `json:"serial,omitempty"`
	KeyID     string  `json:"key_id,omitempty"`
	Key       string  `json:"key,omitempty"`
}

// String returns the key in Tables.Revoked.
func (c Certificates) String() string {
	switch {
	case c.Key != "":
		return "ssh key " + c.Key
	case c.Serial != nil:
		return fmt.Sprintf("ssh serial %s %d", c.Authority, *c.Serial)
	}
	return fmt.Sprintf("ssh id %s %q", c.Authority, c.KeyID)
}

var fingerprint = regexp.MustCompile(`^SHA256:[A-Za-z0-9+/]{43}$`)

// RevokeCertificates ends certificates for good, even those that are signed later.
func (a *Access) RevokeCertificates(ctx context.Context, c Certificates) error {
	byKey := fingerprint.MatchString(c.Key) && c == Certificates{Key: c.Key}
	byAuthority := c.Key == "" && c.Authority != "" && (c.Serial != nil) != (c.KeyID != "")
	if !byKey && !byAuthority {
		return fmt.Errorf("%w: give a key's SHA256 fingerprint alone, or an authority's with either a serial number or a key id", ErrInvalid)
	}
	if err := a.tables.SSHKeys.Refresh(ctx, cmp.Or(c.Key, c.Authority)); err != nil {
		return err
	}
	if row := allowedByAll(a.lastChanges(c.Authority)); byAuthority && (row == nil || !row.Authority) {
		return fmt.Errorf("certificate authority %w", ErrNotFound)
	}
	if byKey && allowedByAll(a.lastChanges(c.Key)) != nil {
		return fmt.Errorf("%w: that key is registered itself, and would keep its access: remove it first", ErrConflict)
	}
	return a.revoke(ctx, c.String())
}

// RemoveSSHKey ends a key's access. If that was done before, it fails only once the removal is in force at every gateway.
func (a *Access) RemoveSSHKey(ctx context.Context, fingerprint string) error {
	notFound, registered := fmt.Errorf("SSH key %w", ErrNotFound), false
	err := a.changeKey(ctx, fingerprint, func(old *SSHKey) (*SSHKey, error) {
		if registered = registered || old != nil; len(a.lastChanges(fingerprint)) == 0 {
			return nil, notFound
		}
		return nil, nil
	})
	if err == nil && !registered {
		return notFound
	}
	return err
}

// SSHKeys returns the registered keys, in order of fingerprint.
func (a *Access) SSHKeys() []SSHKey {
	return Rights{KeyChanges: a.keyChanges("")}.Union(Rights{}).SSHKeys
}
