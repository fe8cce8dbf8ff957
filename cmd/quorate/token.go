package main

import (
	"errors"
	"fmt"
	"io"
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
	Scope once     `required:"" enum:"read,write,admin,status" placeholder:"read|write|admin|status" help:"What may be done, to all of them."`
	Ref   []string `type:"refs" placeholder:"REF" help:"Write only this reference, or with a final / or *, this prefix. It may be repeated."`
}

// AfterApply is called by kong.
func (f *grantFlags) AfterApply() error {
	if len(f.Repo) > 0 {
		return nil
	}
	if auth.Scope(f.Scope) != auth.Status {
		return errors.New("missing flags: --repo=GLOB")
	}
	f.Repo = []string{auth.Everything}
	return nil
}

func (f *grantFlags) grant(subject string) auth.Grant {
	grant := auth.Grant{Subject: subject, Repo: f.Repo[0], Scope: auth.Scope(f.Scope), Refs: f.Ref}
	for _, repo := range f.Repo[1:] {
		grant.Also = append(grant.Also, auth.Permission{Repo: repo, Scope: grant.Scope, Refs: f.Ref})
	}
	return grant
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
