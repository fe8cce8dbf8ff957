package types

import "quorate/internal/auth"

// TokenRequest asks for a token. Its subject defaults to the caller's.
type TokenRequest struct {
	auth.Grant
	// TTL is a duration such as "24h".
	TTL string `json:"ttl,omitempty"`
}

// RevokeRequest names a token by itself or by its id.
type RevokeRequest struct {
	Token string `json:"token"`
}

// KeyList is the signing keys in use, oldest first.
type KeyList struct {
	Keys []auth.KeyInfo `json:"keys"`
}

// SSHKeyPage is some SSH keys in order of fingerprint.
type SSHKeyPage struct {
	Keys []auth.SSHKey `json:"keys"`
	// Next is the following page's after. The last page has none.
	Next string `json:"next,omitempty"`
}
