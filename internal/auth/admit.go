package auth

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/crypto/ssh"

	"quorate/internal/protocol"
)

func credentialOf(authorization string) Credential {
	if scheme, secret, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return Credential{Type: "bearer", Secret: secret}
	}
	r := http.Request{Header: http.Header{"Authorization": {authorization}}}
	if user, password, ok := r.BasicAuth(); ok {
		return Credential{Type: "basic", User: user, Secret: password}
	}
	return Credential{Type: "none"}
}

// Authenticate verifies a request's bearer token or basic-auth password as a token of the cluster.
func (a *Access) Authenticate(r *http.Request) (*Token, error) {
	return a.verifyHeader(r.Header.Get("Authorization"))
}

// Admit is Authenticate for a request about one repository, whose stored name it returns too. The forge, if there is one,
// decides on whatever is not a token of the cluster. The caller still checks that the token allows the action.
func (a *Access) Admit(r *http.Request, name string, action Scope) (_ *Token, repo string, _ error) {
	if credential, relayed := strings.CutPrefix(r.Header.Get("Authorization"), relayedScheme); relayed {
		return a.admitRelayed(credential, name, action)
	}
	token, err := a.Authenticate(r)
	if a.Forge == nil || !errors.As(err, new(foreign)) {
		return token, name, err
	}
	credential := credentialOf(r.Header.Get("Authorization"))
	if holdsToken(credential.User) || holdsToken(credential.Secret) {
		return nil, name, fmt.Errorf("%w: give the cluster's token whole and with nothing around it, as the password or as a bearer token", ErrUnauthenticated)
	}
	target, isStage := protocol.CutStage(name)
	if isStage || action == Create { // A forge knows no such action.
		action = Admin
	}
	grant, err := a.Forge.Ask(Question{Credential: credential, Name: target, Action: action})
	if errors.Is(err, ErrForgeFailed) && credential.Type == "none" {
		// Git sends its credentials only after a 401, and the cluster's tokens work without the forge.
		err = fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	if err != nil {
		return nil, name, err
	}
	return &Token{Grant: *grant}, grant.Repo + name[len(target):], nil
}

// AdmitSSH is Admit for a key. A certificate never goes to the forge, which might take it for one that had been checked.
func (a *Access) AdmitSSH(key ssh.PublicKey, name string, action Scope) (_ *Grant, repo string, _ error) {
	grant, err := a.VerifySSH(key)
	if err != nil && action == LogIn && a.Refresh != nil && a.Refresh() { // It may just have been added at the primary.
		grant, err = a.VerifySSH(key)
	}
	if _, certified := key.(*ssh.Certificate); a.Forge == nil || certified || !errors.As(err, new(foreign)) {
		return grant, name, err
	}
	credential := Credential{Type: "ssh-key", PublicKey: authorizedKey(key), Fingerprint: ssh.FingerprintSHA256(key)}
	grant, err = a.Forge.Ask(Question{Credential: credential, Name: name, Action: action})
	if err != nil {
		return nil, name, err
	}
	return grant, grant.Repo, nil
}

// foreign marks the refusal of a credential that is not the cluster's. One that has expired or was revoked is not foreign.
type foreign struct{ error }

func (f foreign) Unwrap() error { return f.error }

func authorizedKey(key ssh.PublicKey) string {
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key)))
}
