package auth

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"golang.org/x/crypto/ssh"
)

// SSHKey is a row of Tables.SSHKeys, whose key is the fingerprint.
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
	row, ok := a.tables.SSHKeys.Get(ssh.FingerprintSHA256(key))
	if !ok || row.Authority != certified {
		return nil, fmt.Errorf("%w: the key is not registered", ErrUnauthenticated)
	}
	if !certified {
		return &row.Grant, nil
	}
	// The checker lets source-address through, for the server to enforce, so refuse every option here.
	if cert.CertType != ssh.UserCert || len(cert.CriticalOptions) > 0 ||
		len(cert.ValidPrincipals) == 0 || !validSubject(cert.ValidPrincipals[0]) {
		return nil, fmt.Errorf("%w: need a user certificate with a principal and no critical options", ErrUnauthenticated)
	}
	row.Subject = cert.ValidPrincipals[0]
	if err := (&ssh.CertChecker{Clock: a.now}).CheckCert(row.Subject, cert); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return &row.Grant, nil
}

// AddSSHKey registers a key, in place of any grant that it had, and returns the row.
func (a *Access) AddSSHKey(ctx context.Context, row SSHKey) (SSHKey, error) {
	key, _, options, rest, err := ssh.ParseAuthorizedKey([]byte(row.PublicKey))
	if _, certified := key.(*ssh.Certificate); err != nil || certified || len(options) > 0 || len(bytes.TrimSpace(rest)) > 0 {
		return row, fmt.Errorf("%w: public_key must be one public key, as in id_ed25519.pub", ErrInvalid)
	}
	if err := row.check(); err != nil {
		return row, err
	}
	row.PublicKey, row.Fingerprint = strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key))), ssh.FingerprintSHA256(key)
	return row, a.tables.SSHKeys.Put(ctx, row.Fingerprint, row)
}

// RemoveSSHKey ends a key's access.
func (a *Access) RemoveSSHKey(ctx context.Context, fingerprint string) error {
	if _, ok := a.tables.SSHKeys.Get(fingerprint); !ok {
		return fmt.Errorf("SSH key %w", ErrNotFound)
	}
	return a.tables.SSHKeys.Delete(ctx, fingerprint)
}

// SSHKeys returns the registered keys by fingerprint.
func (a *Access) SSHKeys() map[string]SSHKey { return a.tables.SSHKeys.All() }
