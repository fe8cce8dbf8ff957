package auth_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
)

func newSigner(t *testing.T) ssh.Signer {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signer, err := ssh.NewSignerFromKey(key)
	require.NoError(t, err)
	return signer
}

func register(t *testing.T, access *auth.Access, authority bool) (ssh.Signer, auth.SSHKey) {
	signer := newSigner(t)
	row, err := access.AddSSHKey(t.Context(), &auth.Token{Grant: auth.Grant{Subject: "admin"}}, auth.SSHKey{
		Grant: grant("team/*", auth.Write), PublicKey: string(ssh.MarshalAuthorizedKey(signer.PublicKey())), Authority: authority,
	})
	require.NoError(t, err)
	return signer, row
}

func certificate(t *testing.T, by ssh.Signer, edit func(*ssh.Certificate)) *ssh.Certificate {
	cert := &ssh.Certificate{
		Key: newSigner(t).PublicKey(), CertType: ssh.UserCert, ValidPrincipals: []string{"grace"},
		ValidBefore: uint64(time.Now().Add(time.Hour).Unix()),
	}
	edit(cert)
	require.NoError(t, cert.SignCert(rand.Reader, by))
	return cert
}

func TestSSHKeyWorksUntilItIsRemoved(t *testing.T) {
	access, _ := authtest.NewAccess(t)
	signer, row := register(t, access, false)
	got, err := access.VerifySSH(signer.PublicKey())
	require.NoError(t, err)
	require.EqualExportedValues(t, row.Grant, *got)

	require.NoError(t, access.RemoveSSHKey(t.Context(), row.Fingerprint))
	_, err = access.VerifySSH(signer.PublicKey())
	require.ErrorIs(t, err, auth.ErrUnauthenticated)
	require.ErrorIs(t, access.RemoveSSHKey(t.Context(), row.Fingerprint), auth.ErrNotFound)
}

func TestSSHCertificateGetsItsAuthoritysGrant(t *testing.T) {
	access, _ := authtest.NewAccess(t)
	authority, _ := register(t, access, true)
	user, _ := register(t, access, false)
	asIs := func(*ssh.Certificate) {}
	got, err := access.VerifySSH(certificate(t, authority, asIs))
	require.NoError(t, err)
	require.EqualExportedValues(t, auth.Grant{Subject: "grace", Repo: "team/*", Scope: auth.Write, Issuers: []string{"admin", "ada"}}, *got)

	altered := certificate(t, authority, asIs)
	altered.ValidPrincipals = []string{"admin"}
	for name, key := range map[string]ssh.PublicKey{
		"altered":              altered,
		"signed by a user":     certificate(t, user, asIs),
		"signed by a stranger": certificate(t, newSigner(t), asIs),
		"the authority itself": authority.PublicKey(),
		"expired":              certificate(t, authority, func(c *ssh.Certificate) { c.ValidBefore = 1 }),
		"a host's":             certificate(t, authority, func(c *ssh.Certificate) { c.CertType = ssh.HostCert }),
		"with an option":       certificate(t, authority, func(c *ssh.Certificate) { c.CriticalOptions = map[string]string{"source-address": "127.0.0.2"} }),
	} {
		_, err := access.VerifySSH(key)
		require.ErrorIs(t, err, auth.ErrUnauthenticated, name)
	}
}

func TestOnlyOnePlainPublicKeyCanBeRegistered(t *testing.T) {
	access, _ := authtest.NewAccess(t)
	line := string(ssh.MarshalAuthorizedKey(newSigner(t).PublicKey()))
	for _, text := range []string{"", "ssh-ed25519 AAAA", line + line, "restrict " + line} {
		_, err := access.AddSSHKey(t.Context(), &auth.Token{Grant: auth.Grant{Subject: "admin"}}, auth.SSHKey{Grant: grant("*", auth.Read), PublicKey: text})
		require.ErrorIs(t, err, auth.ErrInvalid, text)
	}
}

func TestSSHCertificatesAreRevokedBySerialIDOrKey(t *testing.T) {
	access, _ := authtest.NewAccess(t)
	authority, row := register(t, access, true)
	other, _ := register(t, access, true)
	issue := func(by ssh.Signer, serial uint64, id string) *ssh.Certificate {
		return certificate(t, by, func(c *ssh.Certificate) { c.Serial, c.KeyId = serial, id })
	}
	stolen := issue(authority, 3, "c")
	for cert, names := range map[*ssh.Certificate]auth.Certificates{
		issue(authority, 1, "a"): {Authority: row.Fingerprint, Serial: new(uint64(1))},
		issue(authority, 2, "b"): {Authority: row.Fingerprint, KeyID: "b"},
		stolen:                   {Key: ssh.FingerprintSHA256(stolen.Key)},
	} {
		_, err := access.VerifySSH(cert)
		require.NoError(t, err)
		require.NoError(t, access.RevokeCertificates(t.Context(), names))
		// Revoking a token forgets the revocations that have expired.
		_, err = access.Revoke(t.Context(), &auth.Token{Grant: grant(auth.Everything, auth.Admin)}, rand.Text())
		require.NoError(t, err)
		_, err = access.VerifySSH(cert)
		require.ErrorContains(t, err, "revoked")
	}
	_, err := access.VerifySSH(issue(other, 1, "b"))
	require.NoError(t, err)
	require.ErrorIs(t, access.RevokeCertificates(t.Context(), auth.Certificates{Authority: row.Fingerprint}), auth.ErrInvalid)
	require.ErrorIs(t, access.RevokeCertificates(t.Context(), auth.Certificates{Authority: "mistyped", KeyID: "a"}), auth.ErrNotFound)
}

func TestAKeyKeepsEveryoneWhoAddedIt(t *testing.T) {
	access, _ := authtest.NewAccess(t)
	key := newSigner(t).PublicKey()
	for _, by := range []string{"eve", "bob", "bob"} {
		_, err := access.AddSSHKey(t.Context(), &auth.Token{Grant: auth.Grant{Subject: by, Issuers: []string{"admin"}}}, auth.SSHKey{
			Grant: grant(by+"/*", auth.Write), PublicKey: string(ssh.MarshalAuthorizedKey(key)),
		})
		require.NoError(t, err)
	}
	got, err := access.VerifySSH(key)
	require.NoError(t, err)
	require.Equal(t, []string{"admin", "eve", "bob"}, got.Issuers)
}
