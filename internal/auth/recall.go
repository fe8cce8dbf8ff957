package auth

import (
	"crypto/sha256"
	"encoding/json"
	"unsafe"
)

// Recall returns what Admit last granted for an Authorization header, and the stored name, or nil if it does not remember.
// It never blocks. It makes fewer checks, so it may decide whose turn it is, and never what is allowed.
func (a *Access) Recall(authorization []byte, name string, action Scope) (_ *Grant, repo string) {
	// The cache keeps no key that it is asked for, and a copy would cost as much as the rest of a refusal's checks.
	if t, found := a.verified.Get(unsafe.String(unsafe.SliceData(authorization), len(authorization))); found {
		if !a.now().Before(t.Expires) || a.revoked(t.ID) {
			return nil, name
		}
		return &t.Grant, name
	}
	if a.Forge == nil {
		return nil, name
	}
	question, err := json.Marshal(Question{Credential: credentialOf(string(authorization)), Name: name, Action: action})
	if d, found := a.Forge.decisions.Get(sha256.Sum256(question)); err == nil && found && d.grant != nil && a.Forge.now().Before(d.expires) {
		return d.grant, d.grant.Repo
	}
	return nil, name
}
