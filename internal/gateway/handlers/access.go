package handlers

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/xhit/go-str2duration/v2"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/protocol/pb"
)

// rightsCheck is what it takes to check a call's credentials again.
type rightsCheck struct {
	access *auth.Access
	scope  auth.Scope
	at     time.Time
}

// proven returns the rights of a request that has the cluster's key in place of a token.
func proven(access *auth.Access, r *http.Request) (*auth.Token, bool) {
	path := strings.TrimPrefix(r.URL.Path, types.Prefix)
	if !types.TakesProof(path) {
		return nil, false
	}
	return access.Proven(r.Method+" "+path, r.Header.Get(types.ProofHeader))
}

// authenticate returns the rights of a request that is about no repository.
func authenticate(access *auth.Access, r *http.Request) (*auth.Token, error) {
	if token, ok := proven(access, r); ok {
		return token, nil
	}
	return access.Authenticate(r)
}

// Doubt returns nil if the gateway can decide a request. Nodes that are gone are given up through the API, which cannot wait for those same nodes.
func Doubt(access *auth.Access, r *http.Request) error {
	if !access.InDoubt() {
		return nil
	}
	if _, ok := proven(access, r); ok {
		return nil
	}
	if types.TakesProof(strings.TrimPrefix(r.URL.Path, types.Prefix)) {
		return fmt.Errorf("%w; start more nodes, or %s", gateway.ErrRightsInDoubt, giveProof)
	}
	return gateway.ErrRightsInDoubt
}

const giveProof = "prove that you hold the cluster's keys: give --dir, or set QUORATE_PROCESS_CERT and QUORATE_PROCESS_KEY to any process's files"

// checkRights is called after a wait that the client controls, during which its rights may have been taken away.
func (c *call) checkRights() error {
	was := c.admitted
	if time.Since(was.at) < gateway.RightsHoldFor {
		return nil
	}
	access := was.access.AsOf(was.at)
	if err := Doubt(access, c.Request); err != nil {
		return err
	}
	if c.repo == "" {
		_, err := authenticate(access, c.Request)
		return err
	}
	token, _, err := access.Admit(c.Request, c.name, cmp.Or(was.scope, auth.Read))
	if err != nil {
		return err
	}
	c.token = token
	return c.need(c.route.Name, was.scope)
}

// recheck is the Recheck of the call's Sender. It leaves the call the token that it has, which may be for a higher scope than its route's.
func (c *call) recheck() (*pb.Credential, error) {
	again := *c
	err := again.checkRights()
	return again.token.Credential(), err
}

// audit logs a change of access, which no repository's feed records.
func (c *call) audit(what string, args ...any) {
	slog.Info(what, append(args, "by", c.token.Subject, "by_token", c.token.ID, "issued_by", c.token.Issuers)...)
}

func (s *Server) createToken(c *call) error {
	request, err := decode[types.TokenRequest](c)
	if err != nil {
		return err
	}
	var ttl time.Duration
	if request.TTL != "" {
		ttl, err = str2duration.ParseDuration(request.TTL)
		if err != nil || ttl <= 0 {
			return invalid(`ttl must be a positive duration, such as "90m", "24h" or "30d"`)
		}
	}
	request.Subject = cmp.Or(request.Subject, c.token.Subject)
	issued, err := s.Access.Issue(c.token, request.Grant, ttl)
	if err != nil {
		return err
	}
	c.audit("token created", "id", issued.ID, "subject", issued.Subject, "repo", issued.Repo, "scope", issued.Scope, "also", issued.Also, "expires", issued.Expires)
	return reply(c, http.StatusCreated, issued)
}

func (s *Server) showToken(c *call) error { return reply(c, http.StatusOK, c.token) }

func (s *Server) revokeToken(c *call) error {
	request, err := decode[types.RevokeRequest](c)
	if err != nil {
		return err
	}
	id, err := s.Access.Revoke(c.Context(), c.token, request.Token)
	if err == nil {
		c.audit("token revoked", "id", id)
	}
	return c.done(err)
}

func (s *Server) listSigningKeys(c *call) error {
	return reply(c, http.StatusOK, types.KeyList{Keys: s.Access.Keys()})
}

func (s *Server) rotateSigningKey(c *call) error {
	issued, err := s.Access.Rotate(c.Context(), c.token)
	if err != nil {
		return err
	}
	c.audit("signing key added", "key", issued.Key, "id", issued.ID)
	return reply(c, http.StatusCreated, issued)
}

func (s *Server) retireSigningKey(c *call) error {
	err := s.Access.Retire(c.Context(), c.token, c.query("id"))
	if err == nil {
		c.audit("signing key retired", "key", c.query("id"))
	}
	return c.done(err)
}

func (s *Server) listSSHKeys(c *call) error {
	limit, err := c.limit(types.MaxPage)
	if err != nil {
		return err
	}
	after := c.query("after")
	page := types.SSHKeyPage{Keys: slices.DeleteFunc(s.Access.SSHKeys(), func(key auth.SSHKey) bool { return key.Fingerprint <= after })}
	if len(page.Keys) > limit {
		page.Keys, page.Next = page.Keys[:limit], page.Keys[limit-1].Fingerprint
	}
	return reply(c, http.StatusOK, page)
}

func (s *Server) addSSHKey(c *call) error {
	key, err := decode[auth.SSHKey](c)
	if err != nil {
		return err
	}
	key, err = s.Access.AddSSHKey(c.Context(), c.token, key)
	if err != nil {
		return err
	}
	c.audit("SSH key added", "fingerprint", key.Fingerprint, "subject", key.Subject, "repo", key.Repo, "scope", key.Scope, "also", key.Also)
	return reply(c, http.StatusCreated, key)
}

func (s *Server) removeSSHKey(c *call) error {
	err := s.Access.RemoveSSHKey(c.Context(), c.query("fingerprint"))
	if err == nil {
		c.audit("SSH key removed", "fingerprint", c.query("fingerprint"))
	}
	return c.done(err)
}

func (s *Server) revokeCertificates(c *call) error {
	names, err := decode[auth.Certificates](c)
	if err == nil {
		err = s.Access.RevokeCertificates(c.Context(), names)
	}
	if err == nil {
		c.audit("SSH certificates revoked", "which", names.String())
	}
	return c.done(err)
}
