// Package authtest makes certificates and tokens for tests.
package authtest

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/config"
)

// CA is a throw-away certificate authority.
type CA struct {
	t         testing.TB
	file      string
	authority *auth.Authority
}

// NewCA makes one.
func NewCA(t testing.TB) *CA {
	pair, err := auth.NewAuthority()
	require.NoError(t, err)
	authority, err := auth.OpenAuthority(pair)
	require.NoError(t, err)
	return &CA{t, write(t, pair.Cert), authority}
}

// Files issues a process's certificate.
func (ca *CA) Files(name string, role auth.Role) config.TLS {
	pair, err := ca.authority.Issue(auth.Identity{Name: name, Role: role})
	require.NoError(ca.t, err)
	return config.TLS{CA: ca.file, Cert: write(ca.t, pair.Cert), Key: write(ca.t, pair.Key)}
}

// TLS issues a process's certificate and returns what auth.TLS makes of it.
func (ca *CA) TLS(name string, role auth.Role) *tls.Config {
	conf, err := auth.TLS(&config.Process{Name: name, TLS: ca.Files(name, role)})
	require.NoError(ca.t, err)
	return conf
}

// Handshake has client dial server as name, and returns whom the server saw, or the errors of both.
func Handshake(t testing.TB, client *tls.Config, name string, server *tls.Config) (auth.Identity, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer raw.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	client = client.Clone()
	client.ServerName = name
	dialled := make(chan error, 1)
	go func() { dialled <- tls.Client(raw, client).Handshake() }()
	served := accepted.(*tls.Conn)
	err = errors.Join(served.Handshake(), <-dialled)
	return auth.PeerOf(served.ConnectionState()), err
}

// NewAccess returns an Access that needs no control, and its admin token.
func NewAccess(t testing.TB) (*auth.Access, *auth.Issued) {
	key, err := auth.NewTokenKey()
	require.NoError(t, err)
	file := write(t, key)
	access, err := auth.NewAccess(file, auth.Tables{
		Keys: NewTable[auth.SigningKey](), Revoked: NewTable[auth.Revocation](), SSHKeys: NewTable[auth.KeyChange](),
	})
	require.NoError(t, err)
	admin, err := auth.AdminToken(file)
	require.NoError(t, err)
	return access, admin
}

func write(t testing.TB, text []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	return path
}

type table[T any] struct {
	// extending is held while Extend makes rows.
	extending sync.Mutex
	rows      sync.Map
}

// NewTable returns an empty one in memory. It keeps the rows under a floor.
func NewTable[T any]() auth.Table[T] { return &table[T]{} }

func (t *table[T]) Get(key string) (T, bool) {
	stored, _ := t.rows.Load(key)
	row, found := stored.(T)
	return row, found
}

func (t *table[T]) Under(prefix string) iter.Seq2[string, T] {
	var keys []string
	for key := range t.rows.Range {
		keys = append(keys, key.(string))
	}
	slices.Sort(keys)
	return func(yield func(string, T) bool) {
		for _, key := range keys {
			if row, _ := t.Get(key); strings.HasPrefix(key, prefix) && !yield(key, row) {
				return
			}
		}
	}
}

func (t *table[T]) Before(key string) (last string) {
	for other := range t.rows.Range {
		if other.(string) < key {
			last = max(last, other.(string))
		}
	}
	return last
}

func (t *table[T]) Len() (rows int) {
	for range t.rows.Range {
		rows++
	}
	return rows
}

func (*table[T]) Refresh(context.Context, string) error { return nil }

func (t *table[T]) Add(_ context.Context, rows map[string]T) error {
	for key, row := range rows {
		t.rows.LoadOrStore(key, row)
	}
	return nil
}

func (t *table[T]) Extend(ctx context.Context, _ string, next func() (map[string]T, error)) error {
	t.extending.Lock()
	defer t.extending.Unlock()
	rows, err := next()
	return errors.Join(err, t.Add(ctx, rows))
}
