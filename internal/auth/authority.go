package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	authorityLife   = 20 * 365 * 24 * time.Hour
	certificateLife = 2 * 365 * 24 * time.Hour
	clockSkew       = 24 * time.Hour

	httpsOrganization = "Quorate gateway"
)

// KeyPair is the text of a certificate file and of its key file.
type KeyPair struct{ Cert, Key []byte }

// Authority is the cluster's certificate authority.
type Authority struct{ pair tls.Certificate }

// NewAuthority returns the files of a new certificate authority.
func NewAuthority() (KeyPair, error) {
	return certify(&x509.Certificate{
		Subject:  pkix.Name{CommonName: authorityName + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityLife),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
}

// OpenAuthority reads what NewAuthority returned.
func OpenAuthority(files KeyPair) (*Authority, error) {
	pair, err := tls.X509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	return &Authority{pair}, nil
}

// Certificate returns the text of the file that has the authority trusted.
func (a *Authority) Certificate() []byte { return encodeCertificate(a.pair.Leaf.Raw) }

// Issue makes a process's certificate.
func (a *Authority) Issue(id Identity) (KeyPair, error) {
	cert := leaf(pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}})
	cert.DNSNames = []string{id.Name, id.Role.ServerName()}
	cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	return certify(cert, a)
}

// IssueHTTPS makes the certificate that a gateway at host shows to clients who
// trust this authority. It opens no connection between processes.
func (a *Authority) IssueHTTPS(host string) (KeyPair, error) {
	cert := leaf(pkix.Name{Organization: []string{httpsOrganization}})
	if ip := net.ParseIP(host); ip != nil {
		cert.IPAddresses = []net.IP{ip}
	} else {
		cert.DNSNames = []string{host}
	}
	return certify(cert, a)
}

// IsIssuedHTTPS reports whether IssueHTTPS made the certificate in a file's text, under whichever authority.
func IsIssuedHTTPS(text []byte) bool {
	block, _ := pem.Decode(text)
	if block == nil {
		return false
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	return err == nil && slices.Contains(cert.Subject.Organization, httpsOrganization)
}

func leaf(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:     subject,
		NotAfter:    time.Now().Add(certificateLife),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
}

// certify gives cert a new key, and has issuer sign it or, if that is nil, the key itself.
func certify(cert *x509.Certificate, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &Authority{tls.Certificate{Leaf: cert, PrivateKey: key}}
	}
	cert.NotBefore = time.Now().Add(-clockSkew)
	der, err := x509.CreateCertificate(rand.Reader, cert, issuer.pair.Leaf, key.Public(), issuer.pair.PrivateKey)
	if err != nil {
		return KeyPair{}, err
	}
	keyText, err := encodeKey(key)
	return KeyPair{encodeCertificate(der), keyText}, err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
