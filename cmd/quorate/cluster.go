package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"quorate/internal/auth"
	"quorate/internal/base/list"
	"quorate/internal/base/pemfile"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
)

const defaultDir = ".quorate"

// clusterFlags find a cluster. There is no flag for the token, which other users could read from the process list.
type clusterFlags struct {
	Dir  string `type:"path" placeholder:"DIR" help:"The cluster's folder. Otherwise QUORATE_URL, QUORATE_TOKEN and, for a private authority, QUORATE_CA find it; or else ${dir}."`
	JSON bool   `help:"Print JSON."`
}

// folder returns the cluster's folder, or nothing if the environment names the cluster.
func (f *clusterFlags) folder() string {
	if os.Getenv("QUORATE_URL") != "" {
		return f.Dir
	}
	return cmp.Or(f.Dir, defaultDir)
}

// givenToken allows for a token that was read from a file.
func givenToken() string { return strings.Trim(os.Getenv("QUORATE_TOKEN"), "\ufeff \t\r\n") }

// cluster returns the gateways' URLs, the token and the path of the CA file, if there is one.
func (f *clusterFlags) cluster() (*provision.Cluster, error) {
	dir := f.folder()
	if dir == "" {
		c := &provision.Cluster{
			URLs:  list.Split(os.Getenv("QUORATE_URL")),
			Token: givenToken(), CA: os.Getenv("QUORATE_CA"),
		}
		notHTTP := func(url string) bool {
			return !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://")
		}
		if len(c.URLs) == 0 || slices.ContainsFunc(c.URLs, notHTTP) {
			return nil, errors.New("each URL in QUORATE_URL must start with http:// or https://")
		}
		if c.Token == "" && os.Getenv("QUORATE_PROCESS_KEY") == "" {
			return nil, errors.New("QUORATE_URL is set, but QUORATE_TOKEN is not")
		}
		return c, nil
	}
	c, err := provision.ReadCluster(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no cluster in %s: give --dir, or set QUORATE_URL and QUORATE_TOKEN", dir)
	}
	// Someone who sets a narrow token must not act with the default folder's admin token.
	if f.Dir == "" && os.Getenv("QUORATE_TOKEN") != "" {
		c.Token = givenToken()
	}
	if c.CA != "" {
		c.CA = filepath.Join(dir, c.CA)
	}
	return c, err
}

// trusted returns the cluster, and its private authority if it has one.
func (f *clusterFlags) trusted() (*provision.Cluster, *x509.CertPool, error) {
	c, err := f.cluster()
	if err != nil || c.CA == "" {
		return c, nil, err
	}
	roots, err := auth.ReadPool(c.CA)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", c.CA, err)
	}
	return c, roots, nil
}

func (f *clusterFlags) client() (*client.Client, error) {
	c, roots, err := f.trusted()
	if err != nil {
		return nil, err
	}
	api := client.New(c.URLs, c.Token, roots)
	api.Process = f.processKey
	return api, nil
}

// processKey returns a key of the cluster's processes, or nil if the user has none.
func (f *clusterFlags) processKey() (*tls.Certificate, error) {
	if cert, key := os.Getenv("QUORATE_PROCESS_CERT"), os.Getenv("QUORATE_PROCESS_KEY"); cert != "" || key != "" {
		pair, err := pemfile.KeyPair(cert, key)
		if err != nil {
			return nil, fmt.Errorf("QUORATE_PROCESS_CERT and QUORATE_PROCESS_KEY: %w", err)
		}
		return &pair, nil
	}
	if f.folder() == "" || f.Dir == "" && os.Getenv("QUORATE_TOKEN") != "" { // Nor must a narrow token's user act with the default folder's key.
		return nil, nil
	}
	pair, err := provision.OperatorKey(f.folder())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, nil
	}
	return pair, err
}

// session is what an operating command works with.
type session struct {
	*client.Client
	ctx  context.Context
	json bool
}

// AfterApply lets the Run of each command under these flags take a *session.
func (f *clusterFlags) AfterApply(ctx context.Context, command *kong.Context) error {
	return command.BindToProvider(func() (*session, error) {
		client, err := f.client()
		return &session{client, ctx, f.JSON}, err
	})
}

// output prints value as JSON, or has text describe it. Tabs in the text align columns.
func output[T any](asJSON bool, value T, text func(io.Writer)) error {
	if asJSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	text(columns)
	return columns.Flush()
}

// done reports the end of a command that has no result but its effect.
func (s *session) done(err error, message string) error {
	if err != nil {
		return err
	}
	return output(s.json, map[string]bool{"ok": true}, func(w io.Writer) { fmt.Fprintln(w, message) })
}
