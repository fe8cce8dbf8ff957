package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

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
	PostTimeout time.Duration `default:"5m" help:"How long each script may take after a push."`
	Cache       string        `type:"path" placeholder:"FOLDER" help:"Where to keep mirrors of the repositories. The default is a folder in $TMPDIR."`
	CacheSize   byteSize      `default:"20GiB" placeholder:"SIZE" help:"What the mirrors may take. It should hold the repositories that get pushes."`
	Parallel    int           `default:"32" help:"How many pushes are checked at once. As many again may run their post-receive scripts."`
	// Scripts now have all history and all references. These are ignored, so that a command line for 0.8.0 still starts.
	Depth   int `hidden:""`
	MaxRefs int `hidden:""`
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
	cache, err := filepath.Abs(cmp.Or(c.Cache, filepath.Join(os.TempDir(), fmt.Sprint("quorate-hooks-", os.Getuid()))))
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	handler, err := hooks.New(ctx, hooks.Options{
		Folder: c.Folder, Cache: cache, CacheBytes: int64(c.CacheSize), Secret: secret, Cluster: client.New(cluster.URLs, cluster.Token, roots),
		CA: cluster.CA, PreTimeout: c.Timeout, PostTimeout: c.PostTimeout, Parallel: c.Parallel, Log: log,
	})
	if err != nil {
		return err
	}
	defer handler.Close()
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
		stop()
	case <-ctx.Done():
	}
	// A script that is cut short would run again, so those that have begun may finish.
	return errors.Join(err, server.Shutdown(context.WithoutCancel(ctx)))
}
