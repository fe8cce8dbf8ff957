// Package auth says who may do what: certificates between processes, and
// tokens and SSH keys for clients.
package auth

import (
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/base/pemfile"
	"quorate/internal/config"
)

// Role is the kind of a process.
type Role string

// The roles.
const (
	Control Role = "control"
	Node    Role = "node"
	Gateway Role = "gateway"
)

// ServerName is in the certificate of every process of the role. Dial it to accept any of them.
func (r Role) ServerName() string { return string(r) + ".quorate" }

// Identity is whom a certificate names.
type Identity struct {
	Name string
	Role Role
}

// PeerOf returns the other end of a connection made with TLS's configuration.
func PeerOf(state tls.ConnectionState) Identity {
	if len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return identityOf(state.PeerCertificates[0])
}

func identityOf(cert *x509.Certificate) Identity {
	id := Identity{Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		id.Role = Role(units[0])
	}
	return id
}

// TLS returns the process's configuration for mutual TLS, to dial and to listen
// with. To dial, clone it and set ServerName to a process's name or a role's
// ServerName: an address proves nothing. A listener agrees to the dialler's
// first application protocol. Changed files apply to new connections.
func TLS(p *config.Process) (*tls.Config, error) {
	pair, err := watchKeyPair(p.TLS.Cert, p.TLS.Key)
	if err != nil {
		return nil, err
	}
	roots, err := watch(func() (*x509.CertPool, error) { return ReadPool(p.TLS.CA) }, p.TLS.CA)
	if err != nil {
		return nil, err
	}
	if err := verifyChain([]*x509.Certificate{pair.get().Leaf}, roots.get(), p.Name); err != nil {
		return nil, fmt.Errorf("%s: %w", p.TLS.Cert, err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The standard check cannot follow a changing CA file, so VerifyConnection makes it.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.ServerName == "" {
				return errors.New("a process must be dialled by its name")
			}
			return verifyChain(state.PeerCertificates, roots.get(), state.ServerName)
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.get(), nil },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return &tls.Config{
				MinVersion:             tls.VersionTLS13,
				Certificates:           []tls.Certificate{*pair.get()},
				ClientAuth:             tls.RequireAndVerifyClientCert,
				ClientCAs:              roots.get(),
				NextProtos:             hello.SupportedProtos,
				SessionTicketsDisabled: true,
			}, nil
		},
	}, nil
}

// HTTPS returns a gateway's configuration for clients, or nil if it speaks
// plain HTTP. Changed files apply to new connections.
func HTTPS(files config.HTTPS) (*tls.Config, error) {
	if files.Cert == "" {
		return nil, nil
	}
	pair, err := watchKeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, err
	}
	settings := &tls.Config{
		MinVersion: tls.VersionTLS12,
		// Git makes one request at a time on a new connection, and HTTP/2 costs about a quarter more for that.
		NextProtos: []string{"http/1.1", "h2"},
		// Otherwise a new connection's answers go out in many small writes, though Git can use none of them early.
		DynamicRecordSizingDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			cert := pair.get()
			if _, slow := cert.PrivateKey.(*rsa.PrivateKey); slow { // Its signature takes milliseconds.
				loop.Detach()
			}
			return cert, nil
		},
	}
	withP256 := settings.Clone()
	withP256.CurvePreferences = []tls.CurveID{tls.CurveP256}
	settings.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if prefersP256(hello.SupportedCurves) {
			return withP256, nil
		}
		return nil, nil
	}
	return settings, nil
}

// prefersP256 is true of GnuTLS, and so of Debian's Git. Go would choose X25519, for which it needs half as long again.
// A client that offers a post-quantum exchange is left to Go's choice.
func prefersP256(offered []tls.CurveID) bool {
	postQuantum := func(id tls.CurveID) bool {
		return id == tls.X25519MLKEM768 || id == tls.SecP256r1MLKEM768 || id == tls.SecP384r1MLKEM1024
	}
	return len(offered) > 0 && offered[0] == tls.CurveP256 && !slices.ContainsFunc(offered, postQuantum)
}

func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, name string) error {
	options := x509.VerifyOptions{Roots: roots, DNSName: name, Intermediates: x509.NewCertPool()}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	_, err := chain[0].Verify(options)
	return err
}

func watchKeyPair(cert, key string) (*watched[tls.Certificate], error) {
	return watch(func() (*tls.Certificate, error) {
		pair, err := pemfile.KeyPair(cert, key)
		return &pair, err
	}, cert, key)
}

// ReadPool reads a file of trusted certificates.
func ReadPool(path string) (*x509.CertPool, error) {
	text, err := pemfile.Read(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, errors.New("no certificate in the file")
	}
	return pool, nil
}
