// Package pemfile reads keys and certificates as editors save them, and as cat joins them.
package pemfile

import (
	"crypto/tls"
	"os"
	"strings"
)

// Tidy puts each block at the start of a line. encoding/pem passes over any other without an error,
// such as one that follows a byte order mark, or a file with no last newline.
var Tidy = strings.NewReplacer("\ufeff", "\n", "----------BEGIN", "-----\n-----BEGIN").Replace

// Read returns a file's text, tidied.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return []byte(Tidy(string(text))), err
}

// KeyPair is tls.LoadX509KeyPair for such files.
func KeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, err := Read(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := Read(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
