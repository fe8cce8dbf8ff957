package gitssh

import (
	"context"
	"encoding/json"
	"net/url"
	"regexp"
	"strings"

	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/request"
)

// lfsCommand finds the name and the operation. Git LFS does not quote the name as Git does.
var lfsCommand = regexp.MustCompile(`^git-lfs-authenticate +(.+) +(download|upload)\b`)

// authenticateLFS tells Git LFS where its server is and, if that is this cluster, what to show there.
func (c *command) authenticateLFS(ctx context.Context, name, operation string) error {
	c.service, c.name = gateway.UploadPack, gateway.RepoOf(strings.Trim(name, `'"`))
	return c.step(ctx, request.Other, func() error {
		server, err := c.server.Services.LFSServer(c.session)
		action := lfs.Action{Href: server} // The client has its own credentials for another server, which decides who may upload.
		if err == nil && server == "" {
			action, err = c.logInToLFS(operation)
		}
		if err != nil {
			return err
		}
		return json.NewEncoder(c.session).Encode(action)
	})
}

func (c *command) logInToLFS(operation string) (action lfs.Action, _ error) {
	if operation == "upload" {
		c.service = gateway.ReceivePack
		if err := c.Reauthorize(c.session); err != nil {
			return action, err
		}
	}
	if base := c.server.HTTPURL; base != "" {
		action.Href = strings.TrimSuffix(base, "/") + (&url.URL{Path: "/" + c.name + ".git/info/lfs"}).EscapedPath()
	}
	header, err := c.server.Access.IssueForLFS(c.Client().SSHKey, c.name, gateway.ScopeOf(c.service))
	// The client asks again a little early, as a request that it has begun may wait for its turn.
	action.Header, action.ExpiresIn = map[string]string{"Authorization": header}, int(auth.LFSLoginLife.Seconds()*0.9)
	return action, err
}
