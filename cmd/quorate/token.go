package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/tools/provision"
)

type tokenCommand struct {
	clusterFlags
	Create  tokenCreate  `cmd:"" help:"Print a new token, no wider and no longer-lived than yours."`
	Show    tokenShow    `cmd:"" help:"Describe the token in use."`
	Revoke  tokenRevoke  `cmd:"" help:"End a token, and all that were made with it."`
	Keys    tokenKeys    `cmd:"" help:"List the signing keys whose tokens are accepted."`
	Rotate  tokenRotate  `cmd:"" help:"Add a signing key, and print an admin token signed with it. With a folder, cluster.json gets it too."`
	Retire  tokenRetire  `cmd:"" help:"End a signing key, and all the tokens that it signed."`
	Recover tokenRecover `cmd:"" help:"Put a new admin token in cluster.json, signed with the folder's keys/token.key. Needs no running cluster."`
}

type grantFlags struct {
	Repo  []string `placeholder:"GLOB" help:"The repositories, required unless the scope is status. * matches any run of characters, / too. It may be repeated."`
	Scope filled   `placeholder:"read|write|create|admin|status" help:"What may be done, to all of them."`
	Grant []string `placeholder:"SCOPE:GLOB" help:"A scope over a glob of its own, in place of those two or beside them. It may be repeated."`
	Ref   []string `type:"refs" placeholder:"REF" help:"Write only this reference, or with a final / or *, this prefix. It may be repeated."`

	permissions []auth.Permission
}

// AfterApply is called by kong.
func (f *grantFlags) AfterApply() error {
	if len(f.Repo) == 0 && auth.Scope(f.Scope) == auth.Status {
		f.Repo = []string{auth.Everything}
	}
	switch {
	case f.Scope == "" && (len(f.Repo) > 0 || len(f.Grant) == 0):
		return errors.New("missing flags: --scope=read|write|create|admin|status, with --repo=GLOB; or give --grant=SCOPE:GLOB")
	case f.Scope != "" && len(f.Repo) == 0:
		return errors.New("missing flags: --repo=GLOB")
	}
	f.permissions = nil
	for _, repo := range f.Repo {
		f.permissions = append(f.permissions, auth.Permission{Repo: repo, Scope: auth.Scope(f.Scope)})
	}
	for _, text := range f.Grant {
		scope, repo, found := strings.Cut(text, ":")
		if !found {
			return fmt.Errorf("--grant takes a scope and a glob, as in read:team/*, and %q has no colon", text)
		}
		f.permissions = append(f.permissions, auth.Permission{Repo: repo, Scope: auth.Scope(scope)})
	}
	// A grant to read needs no limit. Any other gets it, so the cluster refuses one that --ref could not confine.
	onlyReads := !slices.ContainsFunc(f.permissions, func(p auth.Permission) bool { return p.Scope != auth.Read })
	for i, p := range f.permissions {
		if p.Scope != auth.Read || onlyReads {
			f.permissions[i].Refs = f.Ref
		}
	}
	return nil
}

func (f *grantFlags) grant(subject string) auth.Grant {
	first := f.permissions[0]
	return auth.Grant{Subject: subject, Repo: first.Repo, Scope: first.Scope, Refs: first.Refs, Also: f.permissions[1:]}
}

type tokenCreate struct {
	grantFlags
	Subject filled `placeholder:"NAME" help:"Who is recorded as the pusher. The default is your own subject."`
	TTL     filled `placeholder:"24h" help:"How long it lives."`
}

func (c *tokenCreate) Run(s *session) error {
	issued, err := s.CreateToken(s.ctx, types.TokenRequest{Grant: c.grant(string(c.Subject)), TTL: string(c.TTL)})
	if err != nil {
		return err
	}
	return printToken(s.json, issued)
}

func printToken(asJSON bool, issued auth.Issued) error {
	return output(asJSON, issued, func(w io.Writer) { fmt.Fprintln(w, issued.Secret) })
}

type tokenShow struct{}

func (*tokenShow) Run(s *session) error {
	t, err := s.OwnToken(s.ctx)
	if err != nil {
		return err
	}
	return output(s.json, t, func(w io.Writer) {
		fmt.Fprintf(w, "id\t%s\nsubject\t%s\n", t.ID, t.Subject)
		for _, p := range t.Permissions() {
			fmt.Fprintf(w, "repo\t%s\nscope\t%s\n", p.Repo, p.Scope)
			for _, prefix := range p.Refs {
				fmt.Fprintf(w, "ref\t%s\n", prefix)
			}
		}
		fmt.Fprintf(w, "expires\t%s\nkey\t%s\nissued by\t%q\n", t.Expires.Format(time.RFC3339), t.Key, t.Issuers)
	})
}

type tokenRevoke struct {
	Token string `arg:"" help:"The token, or its id."`
}

func (c *tokenRevoke) Run(s *session) error {
	return s.done(s.RevokeToken(s.ctx, types.RevokeRequest{Token: c.Token}), "Revoked")
}

type tokenKeys struct{}

func (*tokenKeys) Run(s *session) error {
	list, err := s.ListSigningKeys(s.ctx)
	if err != nil {
		return err
	}
	return output(s.json, list, func(w io.Writer) {
		for _, key := range list.Keys {
			if key.Created.IsZero() {
				fmt.Fprintf(w, "%s\tfrom the gateways' token_key file\n", key.ID)
			} else {
				fmt.Fprintf(w, "%s\tadded %s\n", key.ID, key.Created.Format(time.RFC3339))
			}
		}
	})
}

type tokenRotate struct {
	Leak bool `hidden:"" help:"Has no effect: every rotation answers a leak."`
}

func (c *tokenRotate) Run(s *session, parent *tokenCommand) error {
	issued, err := s.RotateSigningKey(s.ctx, types.RotateSigningKeyParams{})
	if err != nil {
		return err
	}
	if dir := parent.folder(); dir != "" {
		err = provision.ReplaceToken(dir, issued.Secret)
	}
	return errors.Join(printToken(s.json, issued), err)
}

type tokenRetire struct {
	Key string `arg:"" help:"The key's id."`
}

func (c *tokenRetire) Run(s *session) error {
	return s.done(s.RetireSigningKey(s.ctx, c.Key), "Retired")
}

type tokenRecover struct {
	NewKey bool `help:"Replace the key first, as it was retired. Then copy each gateway's token.key to its machine, and restart it."`
}

func (c *tokenRecover) Run(parent *tokenCommand) error {
	if parent.folder() == "" {
		return errors.New("this needs the cluster's folder: give --dir")
	}
	issued, err := provision.Recover(parent.folder(), c.NewKey)
	if err != nil {
		return err
	}
	return printToken(parent.JSON, *issued)
}
