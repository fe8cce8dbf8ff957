package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

// CreateToken makes a token no wider than the client's.
func (c *Client) CreateToken(ctx context.Context, request types.TokenRequest) (auth.Issued, error) {
	return fetch[auth.Issued](ctx, c, http.MethodPost, "tokens", request)
}

// OwnToken describes the client's token.
func (c *Client) OwnToken(ctx context.Context) (auth.Token, error) {
	return fetch[auth.Token](ctx, c, http.MethodGet, "tokens/self", nil)
}

// RevokeToken ends a token, given as itself or by its id.
func (c *Client) RevokeToken(ctx context.Context, token string) error {
	return c.Do(ctx, http.MethodPost, "tokens/revoke", types.RevokeRequest{Token: token}, nil)
}

// SigningKeys lists the keys whose tokens are accepted.
func (c *Client) SigningKeys(ctx context.Context) (types.KeyList, error) {
	return fetch[types.KeyList](ctx, c, http.MethodGet, "signing-keys", nil)
}

// RotateKey adds a signing key, and returns the like of the client's token, signed with it.
func (c *Client) RotateKey(ctx context.Context) (auth.Issued, error) {
	return fetch[auth.Issued](ctx, c, http.MethodPost, "signing-keys", nil)
}

// RetireKey ends a signing key and its tokens.
func (c *Client) RetireKey(ctx context.Context, id string) error {
	return c.Do(ctx, http.MethodDelete, "signing-keys?id="+url.QueryEscape(id), nil, nil)
}

// AddSSHKey registers a key or a certificate authority.
func (c *Client) AddSSHKey(ctx context.Context, key auth.SSHKey) (auth.SSHKey, error) {
	return fetch[auth.SSHKey](ctx, c, http.MethodPost, "ssh-keys", key)
}

// RemoveSSHKey ends a key's access.
func (c *Client) RemoveSSHKey(ctx context.Context, fingerprint string) error {
	return c.Do(ctx, http.MethodDelete, "ssh-keys?fingerprint="+url.QueryEscape(fingerprint), nil, nil)
}

// SSHKeys yields the registered keys.
func (c *Client) SSHKeys(ctx context.Context) iter.Seq2[auth.SSHKey, error] {
	return pages(ctx, c, "ssh-keys", url.Values{}, func(p types.SSHKeyPage) ([]auth.SSHKey, string) { return p.Keys, p.Next })
}

// RevokeCertificates ends SSH certificates.
func (c *Client) RevokeCertificates(ctx context.Context, names auth.Certificates) error {
	return c.Do(ctx, http.MethodPost, "ssh-keys/revoke", names, nil)
}
