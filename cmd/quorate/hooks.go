package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/tools/client"
	"quorate/internal/tools/hooks"
)

type hooksCommand struct {
	Serve hooksServeCommand `cmd:"" help:"Receive the pre-receive and post-receive webhooks, and run Git's hook scripts from a folder."`
}

type hooksServeCommand struct {
	clusterFlags
	Folder      string        `arg:"" type:"existingdir" help:"The folder with the scripts, such as pre-receive."`
	Listen      string        `required:"" placeholder:"ADDRESS" help:"The host and port to listen on."`
	Cert        string        `type:"existingfile" and:"tls" placeholder:"FILE" help:"The certificate for HTTPS, in PEM."`
	Key         string        `type:"existingfile" and:"tls" placeholder:"FILE" help:"Its key."`
	Timeout     time.Duration `default:"9s" help:"How long a push waits for its scripts. Keep it under the gateways' webhooks.timeout."`
	PostTimeout time.Duration `default:"5m" help:"How long the scripts may take after a push."`
	Depth       int           `default:"1000" help:"How many older commits the scripts have of the default branch, and of each pushed reference."`
	MaxRefs     int           `default:"5000" help:"How many other references the scripts have: all the branches if they fit, then all the tags, then all the rest."`
	Parallel    int           `default:"32" help:"How many pushes are checked at once. As many again may run their post-receive scripts."`
}

func (c *hooksServeCommand) Help() string {
	return "Set QUORATE_WEBHOOK_SECRET here and for `quorate webhooks --pre-receive URL --post-receive URL`, which sends pushes to this server."
}

func (c *hooksServeCommand) Run(ctx context.Context) error {
	secret := os.Getenv("QUORATE_WEBHOOK_SECRET")
	switch {
	case secret == "":
		return errors.New("set QUORATE_WEBHOOK_SECRET to the secret of the webhooks, or anyone could have the scripts run")
	case c.Timeout <= 0 || c.PostTimeout <= 0 || c.Parallel <= 0:
		return errors.New("--timeout, --post-timeout and --parallel must be positive")
	case min(c.Depth, c.MaxRefs) < 0 || max(c.Depth, c.MaxRefs) > types.MaxExcerptItems:
		return fmt.Errorf("--depth and --max-refs must be from 0 to %d", types.MaxExcerptItems)
	}
	cluster, roots, err := c.trusted()
	if err != nil {
		return err
	}
	if cluster.CA != "" {
		if cluster.CA, err = filepath.Abs(cluster.CA); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	// Only one server has an address, so whatever is in its folder was left by one that crashed.
	scratch := filepath.Join(os.TempDir(), fmt.Sprintf("quorate-hooks-%d-%s", os.Getuid(), listener.Addr()))
	if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	scripts, endScripts := context.WithCancel(context.WithoutCancel(ctx))
	defer endScripts()
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	handler, err := hooks.New(scripts, hooks.Options{
		Folder: c.Folder, Scratch: scratch, Secret: secret, Cluster: client.New(cluster.URLs, cluster.Token, roots), CA: cluster.CA,
		Depth: c.Depth, MaxRefs: c.MaxRefs, PreTimeout: c.Timeout, PostTimeout: c.PostTimeout, Parallel: c.Parallel, Log: log,
	})
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadTimeout: 30 * time.Second, IdleTimeout: time.Minute}
	failed := make(chan error, 1)
	go func() {
		if c.Cert != "" {
			failed <- server.ServeTLS(listener, c.Cert, c.Key)
		} else {
			failed <- server.Serve(listener)
		}
	}()
	log.Info("serving", "listen", listener.Addr(), "folder", c.Folder)
	select {
	case err = <-failed:
	case <-ctx.Done():
		err = server.Shutdown(scripts) // A script that is cut short would run again, so those that have begun may finish.
		handler.Wait()
	}
	return err
}
