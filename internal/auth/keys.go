package auth

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"golang.org/x/crypto/ssh"

	"quorate/internal/base/pemfile"
)

// NewTokenKey returns the text of a new key file for signing tokens.
func NewTokenKey() ([]byte, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return encodeKey(key)
}

// NewHostKey returns the text of a new SSH host key file. It has a key of each kind that clients may insist on, the best first.
func NewHostKey() (text []byte, err error) {
	_, first, err1 := ed25519.GenerateKey(nil)
	second, err2 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	third, err3 := rsa.GenerateKey(rand.Reader, 3072)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	for _, key := range []crypto.PrivateKey{first, second, third} {
		block, err := ssh.MarshalPrivateKey(key, "quorate")
		if err != nil {
			return nil, err
		}
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return text, nil
}

// HostKeys reads a file of one or more SSH private keys.
func HostKeys(path string) (keys []ssh.Signer, _ error) {
	text, err := pemfile.Read(path)
	if err != nil {
		return nil, err
	}
	for len(keys) == 0 || len(bytes.TrimSpace(text)) > 0 {
		key, err := ssh.ParsePrivateKey(text)
		if err != nil {
			return nil, fmt.Errorf("%s: key %d: %w", path, len(keys)+1, err)
		}
		keys = append(keys, key)
		_, text = pem.Decode(text)
	}
	return keys, nil
}

func encodeKey(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

func readKey[K crypto.Signer](path string) (key K, err error) {
	text, err := pemfile.Read(path)
	if err != nil {
		return key, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(K); ok {
			return key, nil
		}
	}
	return key, fmt.Errorf("%s does not hold a PEM-encoded %T", path, key)
}
