package auth

import (
	"crypto/x509"
	"encoding/pem"
	"slices"
	"strings"
)

// authorityName starts the name of each authority that a cluster makes for itself.
const authorityName = "Quorate CA "

// FollowRotation brings a copy of a cluster's authorities up to date with those that one of its processes trusts, oldest first. All are in PEM.
// The copy only moves forward, since machines get their files at different times. It keeps authorities of other kinds,
// and stays as it is unless it has one of the process's.
func FollowRotation(copied string, trusted []byte) string {
	had, now := splitPEM([]byte(copied)), splitPEM(trusted)
	shared := slices.IndexFunc(had, func(cert string) bool { return slices.Contains(now, cert) })
	if shared < 0 {
		return copied
	}
	added := slices.DeleteFunc(now[slices.Index(now, had[shared]):], func(cert string) bool { return slices.Contains(had, cert) })
	next := slices.Concat(slices.DeleteFunc(slices.Clone(had[:shared]), isClusterAuthority), had[shared:], added)
	if slices.Equal(next, had) {
		return copied
	}
	return strings.Join(next, "")
}

func splitPEM(text []byte) (certs []string) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certs = append(certs, string(pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: block.Bytes})))
		}
	}
	return certs
}

func isClusterAuthority(text string) bool {
	block, _ := pem.Decode([]byte(text))
	cert, err := x509.ParseCertificate(block.Bytes)
	return err == nil && strings.HasPrefix(cert.Subject.CommonName, authorityName)
}
