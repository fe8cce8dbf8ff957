package gitssh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"
	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/base/panics"
	"quorate/internal/base/wake"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
)

// closeInputTime is how long a channel stays open after the answer, unless the client closes its input.
// go-git reports a failure, even of a push that applied, if it cannot do that because the answer came first.
const closeInputTime = 3 * time.Second

// command is one run of git-upload-pack or git-receive-pack. Each step of it is recorded as a request, as over HTTP.
type command struct {
	*sshConn
	server  *Server
	client  *ssh.ServerConn
	session *gateway.Session
	service string
	// name is the repository as the client wrote it. The session has the stored name.
	name string
	// began is when the present step did.
	began time.Time
	// advertised is how long the advertisement took.
	advertised time.Duration
	// served says that the command ended with an answer to Git, and not because the client had no more to ask.
	served bool
	// leave, unless nil, lets a stopping gateway exit.
	leave func()
}

func (s *Server) serveChannel(ctx context.Context, client *ssh.ServerConn, c *sshConn, requests <-chan *ssh.Request) {
	c.record.Store(request.From(ctx))
	line, v2, ok := c.awaitCommand(requests)
	if !ok {
		c.channel.Close()
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		ssh.DiscardRequests(requests)
		cancel()
	}()
	cmd := &command{sshConn: c, server: s, client: client}
	cmd.session = &gateway.Session{V2: v2, Stateful: true, Conn: cmd, Names: s.Names}
	c.exit(cmd.run(ctx, line))
	if cmd.served {
		c.drain(closeInputTime)
	} else {
		c.drain(0) // Input that nobody reads would hold back the socket, and with it the client's close.
	}
	// Only the client's own close shows that it has all of the answer. Once the socket is closed, its next packet has the kernel drop the rest.
	c.channel.Close()
	_ = wake.After(ctx, c.idle)
	if cmd.leave != nil {
		cmd.leave()
	}
}

func (c *command) run(ctx context.Context, line string) (err error) {
	defer panics.Recover(&err)
	if words := lfsCommand.FindStringSubmatch(line); words != nil {
		return c.authenticateLFS(ctx, words[1], words[2])
	}
	service, err := parseCommand(c.session, line)
	if err != nil {
		return c.step(ctx, request.Other, func() error { return err })
	}
	c.service, c.name, c.session.Repo = service, c.session.Repo, ""
	opens, continues := request.AdvertiseFetch, request.Fetch
	if service == gateway.ReceivePack {
		opens, continues = request.AdvertisePush, request.Push
	}
	c.leave, err = c.server.Drain.Enter(opens)
	if err != nil {
		return c.step(ctx, opens, func() error { return err })
	}
	err = c.step(ctx, opens, func() error { return c.server.Services.Advertise(c.session, service) })
	for again := true; again && err == nil; again = c.session.V2 && service == gateway.UploadPack {
		err = c.step(ctx, continues, func() error { return c.server.Services.Serve(c.session, service) })
		c.served = err == nil
	}
	if errors.Is(err, wire.ErrNoRequest) {
		return nil
	}
	return err
}

// step runs serve if the client may, and returns what the client is to be told.
func (c *command) step(ctx context.Context, operation request.Operation, serve func() error) error {
	ctx, record := c.server.Requests.Begin(ctx, operation, "ssh", c.client.RemoteAddr().String())
	record.Watch()
	c.record.Store(record)
	defer func() { c.advertised = record.Finish() }()
	if operation == request.Push {
		record.Add(request.Advertise, c.advertised)
	}
	s := c.session
	c.began, s.Ctx = time.Now(), ctx
	var err error
	switch operation {
	case request.Fetch: // The end of the input is no request, and to refuse it would fail a clone that has its pack.
		err = c.awaitRequest()
	case request.Push:
		err = c.awaitPush()
	}
	if err == nil {
		err = c.Reauthorize(s)
	}
	s.Memory, record.Repo = c.server.Memory.ForHolder(s.Repo, s.Subject).AsRead(!operation.Writes()), cmp.Or(s.Name(), c.name)
	defer s.Memory.Release()
	record.Subject = s.Subject
	if err == nil {
		err = c.admit(record, operation)
	}
	if err == nil {
		err = panics.Call(serve)
		record.Repo = cmp.Or(s.Name(), c.name)
	}
	switch {
	case errors.Is(err, wire.ErrNoRequest):
		record.Operation = request.Other
	case err != nil:
		gateway.End(record, err)
		text := gateway.Explain(record, err)
		if errors.Is(err, gateway.ErrNoRepository) || errors.Is(err, auth.ErrNotFound) {
			text += " (no such repository)" // SSH has no status for this, so go-git looks for words that it knows.
		}
		return errors.New(text)
	}
	return err
}

// admit holds a step to its tenant's rate. A session may carry any number of fetches, so its later steps are asked about too.
func (c *command) admit(record *request.Request, operation request.Operation) error {
	step := request.LFSCall // Git LFS logs in during a push or a clone.
	switch operation {
	case request.AdvertisePush:
		step = request.OpenPush
	case request.AdvertiseFetch:
		step = request.OpenFetch
	case request.Push:
		step = request.PostPush
	case request.Fetch:
		step = request.Round
	}
	if c.session.Repo == "" {
		return record.Admit(step, 0, request.TenantAtAnyRate)
	}
	return record.Admit(step, 0, request.Tenant)
}

// Reauthorize implements gateway.Conn. It is also called for each step, since a connection or a reader's command may outlive its key.
func (c *command) Reauthorize(*gateway.Session) error {
	key, err := ssh.ParsePublicKey([]byte(c.client.Permissions.Extensions[keyExtension]))
	if err != nil {
		return err
	}
	action := auth.LogIn
	if c.service != "" {
		action = gateway.ScopeOf(c.service)
	}
	grant, repo, err := c.server.Access.AsOf(c.began).AdmitSSH(key, c.name, action)
	if err != nil {
		return err
	}
	if c.service == "" {
		c.session.Subject = grant.Subject
		return nil
	}
	return cmp.Or(c.session.Grant(grant, c.service, repo), c.session.CheckDoubt(c.server.Access))
}

// Client implements gateway.Identified.
func (c *command) Client() gateway.Client {
	return gateway.Client{Name: c.name, SSHKey: []byte(c.client.Permissions.Extensions[keyExtension])}
}

// parseCommand reads what Git would have a shell run. A forge's names may have spaces and quotes.
func parseCommand(s *gateway.Session, command string) (service string, err error) {
	if rest, ok := strings.CutPrefix(command, "git "); ok {
		command = "git-" + rest
	}
	words, err := shellquote.Split(command)
	if err != nil || len(words) < 2 || (words[0] != gateway.UploadPack && words[0] != gateway.ReceivePack) {
		return "", errNotGit
	}
	var lists []string
	for _, flag := range words[1 : len(words)-1] {
		if list, ok := strings.CutPrefix(flag, prefixesFlag); ok && words[0] == gateway.ReceivePack {
			lists = append(lists, list)
		} else if from, ok := strings.CutPrefix(flag, "--stale-reads="); ok && words[0] == gateway.UploadPack {
			s.Stale, err = gateway.ParseStaleReads(from)
		} else {
			err = wire.Error(fmt.Sprintf("unknown argument %q", flag))
		}
		if err != nil {
			return "", err
		}
	}
	s.Repo = gateway.RepoOf(words[len(words)-1])
	s.Prefixes, err = gateway.ParsePrefixes(lists...)
	return words[0], err
}
