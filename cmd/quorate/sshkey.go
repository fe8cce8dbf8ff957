package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/alecthomas/kong"

	"quorate/internal/api/client"
	"quorate/internal/api/types"
	"quorate/internal/auth"
)

type sshKeyCommand struct {
	clusterFlags
	Add    sshKeyAdd    `cmd:"" help:"Register a public key, and print its fingerprint."`
	List   sshKeyList   `cmd:"" help:"List the registered keys."`
	Remove sshKeyRemove `cmd:"" help:"End a key's access."`
}

type sshKeyAdd struct {
	File kong.FileContentFlag `arg:"" help:"The public key's file, such as ~/.ssh/id_ed25519.pub."`
	grantFlags
	Subject   string `required:"" placeholder:"NAME" help:"Who is recorded as the pusher; for an authority, only its label."`
	Authority bool   `help:"The key signs user certificates. The pusher is a certificate's first principal."`
}

func (c *sshKeyAdd) Run(s *session) error {
	// The server would refuse it, but it must not leave this machine.
	if bytes.Contains(c.File, []byte("PRIVATE KEY")) {
		return errors.New("that is a private key: give the .pub file")
	}
	key, err := s.AddSSHKey(s.ctx, auth.SSHKey{
		Grant: auth.Grant{Subject: c.Subject, Repo: c.Repo, Scope: c.Scope}, PublicKey: string(c.File), Authority: c.Authority,
	})
	if err != nil {
		return err
	}
	return output(s.json, key, func(w io.Writer) { fmt.Fprintln(w, key.Fingerprint) })
}

type sshKeyList struct{}

func (*sshKeyList) Run(s *session) error {
	keys, err := client.Collect(s.SSHKeys(s.ctx))
	if err != nil {
		return err
	}
	return output(s.json, types.SSHKeyPage{Keys: keys}, func(w io.Writer) {
		fmt.Fprintln(w, "FINGERPRINT\tSUBJECT\tREPO\tSCOPE\tAUTHORITY")
		for _, key := range keys {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%t\n", key.Fingerprint, key.Subject, key.Repo, key.Scope, key.Authority)
		}
	})
}

type sshKeyRemove struct {
	Fingerprint string `arg:"" help:"As ssh-key list and ssh-keygen -l show it."`
}

func (c *sshKeyRemove) Run(s *session) error {
	return s.done(s.RemoveSSHKey(s.ctx, c.Fingerprint), "Removed")
}
