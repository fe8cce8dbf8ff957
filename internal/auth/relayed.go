package auth

import (
	"encoding/base64"
	"fmt"
	"strings"

	"golang.org/x/crypto/ssh"
)

// relayedScheme starts the Authorization header with which a follower says that its client has logged in with an SSH key.
const relayedScheme = "Quorate-Relayed "

// Relayed returns that header, for the follower with a secret.
func Relayed(secret string, sshKey []byte) string {
	return relayedScheme + secret + " " + base64.StdEncoding.EncodeToString(sshKey)
}

// admitRelayed believes only that the client holds the key. What the key may do is this cluster's to say.
func (a *Access) admitRelayed(credential, name string, action Scope) (_ *Token, repo string, _ error) {
	secret, encoded, _ := strings.Cut(credential, " ")
	data, _ := base64.StdEncoding.DecodeString(encoded) // What is malformed is no key.
	key, err := ssh.ParsePublicKey(data)
	if err != nil || a.IsRegion == nil || !a.IsRegion(secret) {
		return nil, name, fmt.Errorf("%w: only a follower of this cluster may pass on an SSH key", ErrUnauthenticated)
	}
	grant, repo, err := a.AdmitSSH(key, name, action)
	if err != nil {
		return nil, name, err
	}
	return &Token{Grant: *grant}, repo, nil
}
